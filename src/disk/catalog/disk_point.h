#pragma once

#include <optional>
#include <string>
#include <variant>

#include "base/ids.h"
#include "base/result.h"
#include "base/units.h"

namespace varve::disk {

// NAME, or NAME:ID for one of the disks that have or had that name. Every function that looks a
// disk up by its name accepts both.
struct DiskName {
  bool matches(uint64_t disk_id) const { return !id || *id == DiskId{disk_id}; }

  std::string name;
  std::optional<DiskId> id;
};

Result<DiskName> parse_disk_name(std::string_view text);
// Returns NAME:ID, which selects that disk even if its name passes to another.
std::string format_qualified_name(std::string_view name, uint64_t disk_id);

struct LatestPoint {};
struct SnapshotPoint {
  std::string name;  // NAME or NAME:ID, as for a disk.
};
using DiskPoint = std::variant<LatestPoint, SequenceNumber, WallTime, SnapshotPoint>;

inline constexpr std::string_view snapshot_point_prefix = "snapshot:";

// One state of a disk or image.
struct DiskVersion {
  std::string name;
  DiskPoint point;
};

// Parses NAME, NAME@SEQUENCE, NAME@TIME or NAME@snapshot:SNAPSHOT.
Result<DiskVersion> parse_disk_version(std::string_view text, WallTime now);

}  // namespace varve::disk
