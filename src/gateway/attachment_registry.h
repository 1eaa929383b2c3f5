#pragma once

#include <map>

#include "gateway/attachment_file.h"
#include "gateway/gateway_router.h"

namespace varve::gateway {

// The files of a gateway's attachments (docs/formats/gateway.md). One that no caller holds is
// suspended: it awaits the next connection of its process, and is detached once none can come.
// Thread: the event loop of router.
class AttachmentRegistry {
 public:
  // Loads the files that earlier gateways of this host and keeper_name have left.
  AttachmentRegistry(GatewayRouter& router, const std::filesystem::path& state_directory,
                     const std::string& keeper_name);

  // Says that open_file has been called for every connection that the keeper held.
  void end_recovery();
  // Returns the attachment's file, which it creates if necessary, or null if none is of use.
  std::shared_ptr<AttachmentFile> open_file(std::string_view peer_address,
                                            const exports::ExportInfo& info,
                                            const RequestNumberBounds& bounds);
  // Returns null unless the peer's process has a suspended attachment of the disk.
  Task<std::shared_ptr<AttachmentFile>> find_suspended(std::string peer_address,
                                                       std::string export_name);
  // Forgets the process's suspended attachments of that disk that precede newer.
  void close_older_attachments(const AttachmentRecord& newer);

 private:
  void load_file(const std::filesystem::path& path);
  Task<> detach_abandoned_attachments();

  GatewayRouter& router_;
  const std::filesystem::path directory_;
  const std::string pid_scope_;
  std::map<std::filesystem::path, std::shared_ptr<AttachmentFile>> files_;
  Future<bool> recovery_end_;
  TaskGroup tasks_;
};

}  // namespace varve::gateway
