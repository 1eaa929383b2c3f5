#pragma once

#include <map>

#include "gateway/attachment_file.h"
#include "gateway/gateway_router.h"

namespace varve::gateway {

// The files of a gateway's attachments (docs/formats/gateway.md). One that no caller holds is
// suspended: it awaits the next connection of its process, and is detached once none can come.
//
// The connections of one process cannot be told apart. If several attachments of one disk are
// suspended, only that of its last writer is kept. Each connection then opens a new attachment,
// and the first to write exchanges it for the kept one.
// Thread: the event loop of router.
class AttachmentRegistry {
 public:
  // Loads the files that earlier gateways of this host and keeper_name have left.
  AttachmentRegistry(GatewayRouter& router, const std::filesystem::path& state_directory,
                     const std::string& keeper_name);

  // Says that open_file has been called for every connection that the keeper held.
  void end_recovery();
  bool has_recovery_ended() const { return recovery_end_.is_ready(); }
  // Returns the attachment's file, which it creates if necessary, or null if none is of use.
  std::shared_ptr<AttachmentFile> open_file(std::string_view peer_address,
                                            const exports::ExportInfo& info,
                                            const RequestNumberBounds& bounds,
                                            AttachmentId writer_attachment_id = {});
  // Returns the suspended attachment of the peer's process and the disk, or else one that has
  // is_resumed_by_write and has failed, or null. The caller resumes it unless it has that flag.
  Task<std::shared_ptr<AttachmentFile>> find_suspended(std::string peer_address,
                                                       std::string export_name);
  // Returns null if the attachment has been closed.
  const AttachmentFile* find_file(DiskId disk_id, AttachmentId attachment_id) const;
  // Returns null unless the attachment is suspended. Sets is_resuming.
  std::shared_ptr<AttachmentFile> try_acquire_file(DiskId disk_id, AttachmentId attachment_id);

 private:
  std::filesystem::path get_path(DiskId disk_id, AttachmentId attachment_id) const;
  void load_file(const std::filesystem::path& path);
  Task<> detach_abandoned_attachments();

  GatewayRouter& router_;
  const std::filesystem::path directory_;
  const std::string pid_scope_;
  const std::shared_ptr<FileJobQueue> jobs_ = std::make_shared<FileJobQueue>();
  std::map<std::filesystem::path, std::shared_ptr<AttachmentFile>> files_;
  Future<bool> recovery_end_;
  TaskGroup tasks_;
};

}  // namespace varve::gateway
