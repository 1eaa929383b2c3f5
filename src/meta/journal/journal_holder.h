#pragma once

#include <set>

#include "meta/journal/journal_file.h"
#include "meta/revision_floor.h"
#include "rpc/rpc_server.h"

namespace varve::meta {

// Keeps this node's copy of etcd while other nodes ask for it: a listing, and then every change
// from a watch. It does nothing until the first request, and stops some minutes after the last.
// Thread: the control loop. Destroy the RpcServer first.
class JournalHolder {
 public:
  struct Services {
    Runtime& runtime;
    MetaStore& meta;  // Its responses do not wait for the journal.
    RevisionFloor& floor;
    rpc::RpcServer& server;
  };

  JournalHolder(NodeId node_id, RecoveryCount recovery_count, Services services,
                std::string data_directory);

  // Raises the floor to the journal of the node's earlier processes. Call it before listening.
  Task<> load_position();
  // From now on this process acknowledges nothing, and begins no write of its files.
  void refuse_requests(Status refusal);
  // Likewise, for a recovery.
  void seal();
  // Why the files cannot be written, or OK.
  Status get_write_error() const { return refusal_.ok() ? write_error_ : Status(); }
  // False after a failure or a refusal, and from a request until the first listing is synced.
  bool can_acknowledge() const;

 private:
  Task<Result<SyncJournalResponse>> handle_sync(SyncJournalRequest request);
  void record_request();
  Task<> hold_while_requested();
  // Writes a listing and the changes after it, until an error or until is_requested is false.
  Task<Status> write_listing_and_changes();
  // Restarts a watch that fails or stalls. Returns once only a new listing can continue.
  Task<> watch_changes();
  // Returns once the watch has ended, or has delivered nothing that is awaited for stall_timeout_.
  Task<> supervise_watch(const std::optional<Status>& watch_status);
  Task<bool> wait_for_delivery(Duration timeout, const std::optional<Status>& watch_status);
  Task<> put_barrier();
  void receive_changes(std::vector<Change> changes);
  void observe_entry(const JournalEntry& entry);
  bool is_requested() const;

  const NodeId node_id_;
  const RecoveryCount recovery_count_;
  const Services services_;
  JournalWriter writer_;
  Status refusal_;  // Permanent: the node is sealed or removed, or lacks the journal's device.
  Status error_;    // Why the last listing or write has failed, until the next listing is synced.
  Status write_error_;  // Likewise, without the errors of etcd.
  MonotonicTime last_request_time_;
  std::multiset<Revision> awaited_revisions_;

  Revision received_revision_{};
  Revision synced_revision_{};  // By this process.
  std::set<std::string> node_keys_;
  JournalEntries unwritten_changes_;
  uint64_t unwritten_bytes_ = 0;
  bool needs_listing_ = false;
  Duration stall_timeout_{};

  Condition has_watch_event_;  // The watch has delivered or ended, or a request has arrived.
  Condition has_work_;         // For write_listing_and_changes.
  Condition has_result_;       // For handle_sync.
  TaskGroup barrier_task_;
  TaskGroup tasks_;
};

}  // namespace varve::meta
