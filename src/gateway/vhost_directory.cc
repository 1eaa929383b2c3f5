#include "gateway/vhost_directory.h"

#include <algorithm>

namespace varve::gateway {

namespace fs = std::filesystem;

Result<VhostDirectory> VhostDirectory::find(std::string_view gateway_address) {
  if (gateway_address.find('/') != std::string_view::npos)
    return VhostDirectory(fmt::format("{}.vhost", gateway_address));
  return make_error(StatusCode::kInvalidArgument,
                    "vhost-user needs a gateway that listens on a Unix socket, not on '{}'",
                    gateway_address);
}

fs::path VhostDirectory::get_socket_path(const exports::AttachmentName& name) const {
  return path_ / fmt::format("{:016x}-{:x}", name.disk_id, name.attachment_id);
}

fs::path VhostDirectory::get_link_path(const exports::AttachmentName& name) const {
  return get_socket_path(name).replace_extension("name");
}

std::vector<exports::AttachmentName> VhostDirectory::list_names() const {
  std::vector<exports::AttachmentName> names;
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(path_, error)) {
    Result<exports::AttachmentName> name =
        exports::AttachmentName::parse(fs::read_symlink(entry, error).string());
    if (name.ok() && get_link_path(*name) == entry.path()) names.push_back(*std::move(name));
  }
  std::ranges::sort(names, {}, &exports::AttachmentName::format);
  return names;
}

Status VhostDirectory::add_name(const exports::AttachmentName& name) const {
  std::error_code error;
  fs::create_directory(path_, error);
  if (!error) fs::create_symlink(name.format(), get_link_path(name), error);
  if (!error || error == std::errc::file_exists) return {};
  return make_error(StatusCode::kFailedPrecondition, "cannot write to path={}: {}", path_.string(),
                    error.message());
}

void VhostDirectory::remove_name(const exports::AttachmentName& name) const {
  std::error_code error;
  fs::remove(get_socket_path(name), error);
  fs::remove(get_link_path(name), error);
}

}  // namespace varve::gateway
