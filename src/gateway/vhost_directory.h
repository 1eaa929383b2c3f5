#pragma once

#include <filesystem>

#include "exports/attachment_name.h"

namespace varve::gateway {

// The directory GATEWAY_SOCKET.vhost. Each served attachment has a socket there, and beside it a
// symbolic link whose target is the export name, which can be too long for the path of a socket.
class VhostDirectory {
 public:
  // Fails unless gateway_address is the path of a Unix socket.
  static Result<VhostDirectory> find(std::string_view gateway_address);

  std::filesystem::path get_socket_path(const exports::AttachmentName& name) const;
  std::vector<exports::AttachmentName> list_names() const;
  Status add_name(const exports::AttachmentName& name) const;
  // Also deletes the socket.
  void remove_name(const exports::AttachmentName& name) const;

 private:
  explicit VhostDirectory(std::filesystem::path path) : path_(std::move(path)) {}

  std::filesystem::path get_link_path(const exports::AttachmentName& name) const;

  std::filesystem::path path_;
};

}  // namespace varve::gateway
