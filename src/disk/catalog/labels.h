#pragma once

#include "base/result.h"
#include "disk/catalog/disk_record.pb.h"

namespace varve::disk {

inline constexpr size_t max_label_count = 32;
// Of the clone that replaces a sealed disk. The value is that disk's id, in hexadecimal.
inline constexpr const char* sealed_disk_label_key = "recovered-from";

// Fails without an effect if settings would have more than max_label_count labels.
Status apply_label_change(DiskSettings& settings, const LabelChange& change);

}  // namespace varve::disk
