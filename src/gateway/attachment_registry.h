#pragma once

#include <map>

#include "gateway/attachment_file.h"
#include "gateway/gateway_router.h"

namespace varve::gateway {

// The files of a gateway's attachments (docs/formats/gateway.md). One that no caller holds is
// suspended. The files of one process and disk are a group, and the attachment of the group's last
// writer is its fence.
//
// Invariant: a connection that may be the return of a lost one writes only while that fence holds.
// A lost connection is missing until its client has closed its socket and a further connection has
// arrived. A group is unsettled while one is missing, while one that may be a return has not
// written, and once a return has found the fence failed, unless its writers have closed. Then every
// handshake may be a return, and no file of the group ends. After an attempt to reconnect may have
// failed, a group also stays unsettled until the next attempt is overdue or its fence is written.
//
// Read-only exports are in no group. The file of a missing one outlasts its attachment, and names
// the state that a possible return must get.
// Thread: the event loop of router.
class AttachmentRegistry {
 public:
  struct Reconnection {
    std::shared_ptr<AttachmentFile> file;  // A suspended attachment to resume. May be null.
    exports::ExportInfo writer;
    uint64_t writer_last_sent = 0;
    std::shared_ptr<const void> handshake_token;  // Keeps the group unsettled.
  };

  // Loads the files that earlier gateways of this host and keeper_name have left.
  AttachmentRegistry(GatewayRouter& router, const std::filesystem::path& state_directory,
                     const std::string& keeper_name);

  // Says that recover_file has been called for every connection that the keeper held.
  void end_recovery();
  bool has_recovery_ended() const { return recovery_end_.is_ready(); }
  // Exceeds the request numbers of all earlier gateways.
  uint64_t get_number_floor() const { return number_floor_; }
  // Returns the attachment's file, which it creates if necessary, or null if none is of use.
  std::shared_ptr<AttachmentFile> open_file(std::string_view peer_address,
                                            const exports::ExportInfo& info,
                                            const RequestNumberBounds& bounds);
  // Like open_file, for a connection that the keeper held. The result can be another attachment's.
  std::shared_ptr<AttachmentFile> recover_file(std::string_view peer_address,
                                               const exports::ExportInfo& info,
                                               const RequestNumberBounds& bounds);
  // Returns nothing if the handshake cannot be a return.
  Task<std::optional<Reconnection>> find_reconnection(std::string peer_address,
                                                      std::string export_name);
  // Returns the read-only exports whose return the handshake may be.
  Task<std::vector<exports::ExportInfo>> find_missing_readers(std::string peer_address,
                                                              std::string export_name);
  // The client may repeat the handshake after a delay.
  void record_failed_handshake(std::string_view peer_address, std::string_view export_name);
  // The handshake that may be a return has completed on file.
  void record_return(const AttachmentFile& file);
  // The connection of file has closed. Returns false if the attachment must be kept.
  bool try_close_file(AttachmentFile& file);
  // Returns the fence of the group of file, which may be file itself.
  const AttachmentFile& find_writer(const AttachmentFile& file) const;
  // Returns null unless file is suspended.
  std::shared_ptr<AttachmentFile> try_acquire_file(const AttachmentFile& file);

 private:
  class ProcessCache;
  // A copy of a shared_ptr would end the suspension.
  using Group = std::vector<const std::shared_ptr<AttachmentFile>*>;

  std::filesystem::path get_path(DiskId disk_id, SessionId session_id) const;
  void move_files_of_former_host_names(const std::string& keeper_name);
  void load_file(const std::filesystem::path& path);
  // Includes file, and no other file that is closed. Does not check that the process still runs.
  Group list_group(const AttachmentFile& file) const;
  // Records the lost connections, and closes the suspended files if the group is settled. Returns
  // true if it is unsettled.
  bool update_group(const Group& group);
  // Records the loss of its connection.
  bool is_missing_reader(const std::shared_ptr<AttachmentFile>& file, ProcessCache& processes);
  void detach_retained_writers(const Group& group);
  void sweep_files();
  Task<> detach_abandoned_attachments();

  GatewayRouter& router_;
  const std::filesystem::path directory_;
  const std::string pid_scope_;
  const std::string network_namespace_;
  const uint64_t number_floor_;
  const std::shared_ptr<FileJobQueue> jobs_ = std::make_shared<FileJobQueue>();
  std::map<std::filesystem::path, std::shared_ptr<AttachmentFile>> files_;
  Future<bool> recovery_end_;
  TaskGroup tasks_;
};

}  // namespace varve::gateway
