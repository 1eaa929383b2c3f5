#pragma once

#include <charconv>
#include <string>

#include "base/ids.h"
#include "base/result.h"

namespace varve::exports {

// The export name of a named attachment: NAME+DISK_ID-ATTACHMENT_ID.
struct AttachmentName {
  static bool has_attachment(std::string_view export_name) {
    return export_name.substr(0, export_name.find('@')).find('+') != std::string_view::npos;
  }
  static Result<AttachmentName> parse(std::string_view export_name);

  std::string format() const {
    return fmt::format("{}+{:016x}-{:x}", disk_name, disk_id, attachment_id);
  }

  std::string disk_name;
  DiskId disk_id{};
  AttachmentId attachment_id{};
};

inline Result<AttachmentName> AttachmentName::parse(std::string_view export_name) {
  const auto parse_id_after = [&](size_t index) {
    uint64_t id = 0;
    if (index != std::string_view::npos)
      std::from_chars(export_name.data() + index + 1, export_name.end(), id, 16);
    return id;
  };
  const size_t plus_index = export_name.find('+');
  AttachmentName name{.disk_name = std::string(export_name.substr(0, plus_index)),
                      .disk_id = DiskId{parse_id_after(plus_index)},
                      .attachment_id = AttachmentId{parse_id_after(export_name.rfind('-'))}};
  if (name.format() == export_name && name.disk_id != DiskId{} &&
      name.attachment_id != AttachmentId{}) {
    return name;
  }
  return make_error(StatusCode::kInvalidArgument,
                    "invalid export name '{}': expected NAME+DISK_ID-ATTACHMENT_ID, as `varve disk "
                    "attach` prints it",
                    export_name.substr(0, 256));
}

}  // namespace varve::exports
