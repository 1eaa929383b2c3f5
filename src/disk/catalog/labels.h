#pragma once

#include "base/result.h"
#include "disk/catalog/disk_record.pb.h"

namespace varve::disk {

inline constexpr size_t max_label_count = 32;

// Fails without an effect if settings would have more than max_label_count labels.
Status apply_label_change(DiskSettings& settings, const LabelChange& change);

}  // namespace varve::disk
