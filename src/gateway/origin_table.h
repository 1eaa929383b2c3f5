#pragma once

#include <map>
#include <set>

#include "gateway/gateway_attachment.h"
#include "gateway/origins/origin_store.h"

namespace varve::gateway {

// Decides which attachment a client of the gateway gets, from the record of its origin and export
// name (docs/nbd.md).
//
// Invariant: from the reply to a handshake until NBD_CMD_DISC, the stored record lists the session
// as open, or has_lost_session. Only the exit of the client's process, or unblock_origins, deletes
// a record that has a lost session. Thread: the event loop of router.
class OriginTable {
 public:
  explicit OriginTable(GatewayRouter& router) : router_(router) {}

  // Until this is called, the records are only in memory. records are those of the last gateway.
  void use_store(std::shared_ptr<OriginStore> store, std::vector<OriginRecord> records);
  // Follows use_store. Adds each disk that a process had open, or was about to reopen.
  void add_former_disks(ClientFloors& floors);
  // Continues a session of the last gateway. If its record has been deleted, it gets a new one.
  void track_kept_session(GatewayAttachment& session, bool is_named);
  // Follows the last track_kept_session. The other sessions of the last gateway are lost.
  void end_recovery();
  // Returns the choice with which a kept connection of cluster version 2 must open a new session.
  std::optional<nbd::ExportChoice> begin_awaited_join(const exports::ExportInfo& info);
  // Follows track_kept_session of that new session.
  void end_awaited_join(const exports::ExportInfo& former_info);

  // Opens a session, which joins an attachment if the connection may be the return of its client.
  // If that attachment is revoked, the result is kPermissionDenied.
  Task<Result<std::unique_ptr<GatewayAttachment>>> open_session(ClientOrigin origin,
                                                                std::string export_name,
                                                                std::string gateway_address);
  // Deletes the revoked attachments of the exports of a disk, except those whose clients are
  // connected. An empty origin selects all. Returns the origin of each.
  Task<Result<std::vector<std::string>>> unblock_origins(std::string disk_name, std::string origin);
  // Detaches a session that no record lists.
  void discard_export(nbd::OpenedExport opened);

 private:
  using SessionKey = std::pair<DiskId, SessionId>;
  // An attachment as it was when it was listed.
  struct Candidate {
    uint64_t record_id = 0;
    ClientOrigin origin;
    std::string export_name;
    RecordedAttachment attachment;
  };
  struct SessionLocation {
    uint64_t record_id = 0;
    RecordedAttachment* attachment = nullptr;
    RecordedSession* session = nullptr;
  };
  struct StoredRecord {
    OriginRecord value;
    std::optional<Future<Status>> next_save;  // Covers every change so far.
    bool is_saving = false;
  };

  std::vector<Candidate> list_candidates(absl::FunctionRef<bool(const OriginRecord&)> filter) const;
  RecordedAttachment* find_attachment(uint64_t record_id, const RecordedAttachment& attachment);
  std::optional<SessionLocation> find_session(SessionKey key);
  Task<bool> is_suspect(Candidate candidate);
  bool has_only_readers_of_name(const ClientOrigin& origin, const std::string& export_name) const;
  bool has_client(const Candidate& candidate);
  Task<Result<nbd::OpenedExport>> open_export(std::vector<Candidate> candidates,
                                              std::string export_name, std::string gateway_address);
  Task<Result<nbd::OpenedExport>> open_named_export(std::vector<Candidate> candidates,
                                                    std::string export_name);
  Task<Result<bool>> is_revoked(Candidate candidate);
  Task<exports::Floor> read_former_floor(RecordedAttachment attachment);

  // Returns the id of the record that now lists session.
  uint64_t add_session(GatewayAttachment& session, std::vector<std::string> export_names);
  void track_session(GatewayAttachment& session);
  Future<Status> end_session(SessionKey key, bool is_lost);
  void suspend_session(SessionKey key);
  void remove_session(SessionKey key);
  void detach_session(SessionKey key);  // It has no connection.

  // Drops the attachments that have neither a session nor a lost one.
  Future<Status> save_record(uint64_t record_id);
  Task<> run_saves(uint64_t record_id);
  Task<> remove_exited_clients();

  GatewayRouter& router_;
  std::shared_ptr<OriginStore> store_;
  bool has_recovery_ended_ = false;
  std::map<uint64_t, StoredRecord> records_;
  std::map<SessionKey, uint64_t> record_ids_;
  std::map<SessionKey, exports::TrackedSession*> trackers_;
  std::set<SessionKey> joining_sessions_;
  std::set<std::pair<int32_t, std::string>> running_handshakes_;
  Condition has_handshake_ended_;
  Condition has_record_changed_;
  // Each concurrent save starts a thread, which lasts as long as the process.
  Semaphore save_slots_{2};
  TaskGroup tasks_;
};

}  // namespace varve::gateway
