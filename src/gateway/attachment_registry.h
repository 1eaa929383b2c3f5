#pragma once

#include <map>

#include "gateway/attachment_file.h"
#include "gateway/gateway_router.h"

namespace varve::gateway {

// The files of a gateway's attachments (docs/formats/gateway.md). One that no caller holds is
// suspended: it awaits the next connection of its process, and is detached once none can come.
//
// The connections of one process cannot be told apart. The first to return resumes the attachment
// of its last writer, and the later ones are bound to that attachment's disk and fence. Until the
// owner accepts a write on it, the first of them to write takes it, and none can close it for the
// others.
// Thread: the event loop of router.
class AttachmentRegistry {
 public:
  struct Reconnection {
    std::shared_ptr<AttachmentFile> file;  // Was suspended, and has is_resuming. May be null.
    // The attachment of the process's writer, unless file is to be resumed as a writer's.
    std::optional<exports::ExportInfo> writer;
    uint64_t writer_last_sent = 0;
  };

  // Loads the files that earlier gateways of this host and keeper_name have left.
  AttachmentRegistry(GatewayRouter& router, const std::filesystem::path& state_directory,
                     const std::string& keeper_name);

  // Says that open_file has been called for every connection that the keeper held.
  void end_recovery();
  bool has_recovery_ended() const { return recovery_end_.is_ready(); }
  // Returns the attachment's file, which it creates if necessary, or null if none is of use.
  std::shared_ptr<AttachmentFile> open_file(std::string_view peer_address,
                                            const exports::ExportInfo& info,
                                            const RequestNumberBounds& bounds);
  Task<Reconnection> find_reconnection(std::string peer_address, std::string export_name);
  // The connection of file has closed. Returns false if the attachment must be kept.
  bool try_close_file(AttachmentFile& file);
  // The owner has accepted a write on file, so its missing siblings are readers, unless they
  // have written to a shared disk.
  void confirm_writer(AttachmentFile& file);
  // Returns null if the attachment has been closed.
  const AttachmentFile* find_file(DiskId disk_id, AttachmentId attachment_id) const;
  // Returns null unless the attachment is suspended.
  std::shared_ptr<AttachmentFile> try_acquire_file(DiskId disk_id, AttachmentId attachment_id);

 private:
  std::filesystem::path get_path(DiskId disk_id, AttachmentId attachment_id) const;
  void load_file(const std::filesystem::path& path);
  // Returns the other attachments of the process and disk that are suspended or bound to writer.
  std::vector<const std::shared_ptr<AttachmentFile>*> list_siblings(
      const AttachmentFile& writer) const;
  bool try_close_suspended_sibling(const AttachmentFile& writer);
  void close_unused_retained_files();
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
