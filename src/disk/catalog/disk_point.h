#pragma once

#include <string>
#include <variant>

#include "base/ids.h"
#include "base/result.h"
#include "base/units.h"

namespace varve::disk {

struct LatestPoint {};
using DiskPoint = std::variant<LatestPoint, SequenceNumber, WallTime>;

// One state of a disk or image.
struct DiskVersion {
  std::string name;
  DiskPoint point;
};

// Parses NAME, NAME@SEQUENCE or NAME@TIME.
Result<DiskVersion> parse_disk_version(std::string_view text, WallTime now);

}  // namespace varve::disk
