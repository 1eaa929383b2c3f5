#include "node/device_label.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <map>

#include "node/compat/legacy_device_files.h"

namespace varve::node {
namespace {

Path get_superseded_path(const Path& directory) { return directory / "superseded"; }

}  // namespace

Path get_label_path(const Path& directory) { return directory / "device"; }

Result<DeviceLabel> read_device_label(const Path& directory) {
  const Path path = get_label_path(directory);
  VARVE_ASSIGN_OR_RETURN(const std::string text, read_text_file(path));
  std::map<std::string, std::string> fields = absl::StrSplit(text, absl::ByAnyChar("= \n"));
  uint64_t id = 0;
  uint64_t previous_id = 0;
  if (fields["version"] != "1" || !absl::SimpleHexAtoi(fields["device_id"], &id) ||
      !absl::SimpleHexAtoi(fields["previous_id"], &previous_id)) {
    return make_error(StatusCode::kDataLoss, "'{}' is not a device label of version 1",
                      path.string());
  }
  return DeviceLabel{DeviceId{id}, DeviceId{previous_id}};
}

Status write_device_label(const Path& directory, DeviceLabel label) {
  return write_private_file(get_label_path(directory),
                            fmt::format("version=1 device_id={:016x} previous_id={:016x}\n",
                                        get_value(label.id), get_value(label.previous_id)));
}

bool is_device_recorded(const Path& directory) {
  return is_existing_path(get_label_path(directory)) || !read_legacy_mount_point(directory).empty();
}

Status mark_device_superseded(const Path& directory) {
  // A rename also succeeds on a full device.
  for (const Path& path : {get_legacy_generation_path(directory), get_label_path(directory)}) {
    if (!is_existing_path(path)) continue;
    VARVE_RETURN_IF_ERROR(rename_durably(path, get_superseded_path(directory)));
  }
  return is_device_superseded(directory) ? Status()
                                         : write_private_file(get_superseded_path(directory), "");
}

bool is_device_superseded(const Path& directory) {
  return is_existing_path(get_superseded_path(directory));
}

std::string describe_superseded_device(const Path& directory, NodeId id) {
  return fmt::format(
      "another process replaced the one that last used this directory as node {}; to return to "
      "this one, stop the other and delete '{}'",
      id, get_superseded_path(directory).string());
}

}  // namespace varve::node
