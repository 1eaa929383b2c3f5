#include "disk/catalog/disk_point.h"

#include "base/parse.h"

namespace varve::disk {

Result<DiskVersion> parse_disk_version(std::string_view text, WallTime now) {
  const size_t separator_index = text.find('@');
  DiskVersion version{.name = std::string(text.substr(0, separator_index))};
  VARVE_RETURN_IF_ERROR(validate_name(version.name));
  if (separator_index == std::string_view::npos) return version;

  const std::string_view point = text.substr(separator_index + 1);
  if (point.find_first_not_of("0123456789") == std::string_view::npos) {
    VARVE_ASSIGN_OR_RETURN(const uint64_t sequence, parse_unsigned(point));
    version.point = SequenceNumber{sequence};
  } else {
    VARVE_ASSIGN_OR_RETURN(version.point, parse_time(point, now));
  }
  return version;
}

}  // namespace varve::disk
