#include "disk/catalog/disk_point.h"

#include <charconv>

#include "base/parse.h"
#include "base/project_name.h"

namespace varve::disk {

Result<DiskName> parse_disk_name(std::string_view text) {
  const size_t separator_index = text.find(':');
  DiskName disk{.name = std::string(text.substr(0, separator_index))};
  VARVE_RETURN_IF_ERROR(validate_scoped_name(disk.name));
  if (separator_index == std::string_view::npos) return disk;

  const std::string_view digits = text.substr(separator_index + 1);
  uint64_t id = 0;
  std::from_chars(digits.begin(), digits.end(), id, 16);
  disk.id = DiskId{id};
  if (digits == fmt::format("{:016x}", id)) return disk;
  return make_error(StatusCode::kInvalidArgument,
                    "invalid name '{}': expected NAME, or NAME:ID with the 16 hexadecimal digits "
                    "that `varve disk list --deleted` shows",
                    text.substr(0, 2 * max_name_length));
}

std::string format_qualified_name(std::string_view name, uint64_t disk_id) {
  return fmt::format("{}:{:016x}", name, disk_id);
}

Result<DiskVersion> parse_disk_version(std::string_view text, WallTime now) {
  const size_t separator_index = text.find('@');
  DiskVersion version{.name = std::string(text.substr(0, separator_index))};
  VARVE_RETURN_IF_ERROR(parse_disk_name(version.name));
  if (separator_index == std::string_view::npos) return version;

  const std::string_view point = text.substr(separator_index + 1);
  if (point.find_first_not_of("0123456789") == std::string_view::npos) {
    VARVE_ASSIGN_OR_RETURN(const uint64_t sequence, parse_unsigned(point));
    version.point = SequenceNumber{sequence};
  } else if (point.starts_with(snapshot_point_prefix)) {
    const std::string_view snapshot_name = point.substr(snapshot_point_prefix.size());
    VARVE_RETURN_IF_ERROR(parse_disk_name(snapshot_name));
    version.point = SnapshotPoint{std::string(snapshot_name)};
  } else {
    VARVE_ASSIGN_OR_RETURN(version.point, parse_time(point, now));
  }
  return version;
}

}  // namespace varve::disk
