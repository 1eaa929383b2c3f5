#pragma once

#include <atomic>
#include <memory>
#include <mutex>

#include "meta/revision_floor.h"
#include "rpc/incarnation_table.h"
#include "runtime/condition.h"
#include "runtime/runtime.h"

namespace varve::meta {

inline constexpr std::string_view incarnation_key_prefix = "incarnations/";

// The error of a process whose node id belongs to another. Its code alone does not show that.
Status make_superseded_error(std::string_view message);
bool is_superseded_error(const Status& status);

// Makes a process wait for the metadata journal. Thread: any event loop.
class JournalGate {
 public:
  virtual ~JournalGate() = default;
  // Returns once a recovery would keep revision, or with kUnavailable after a few seconds.
  virtual Task<Status> wait_until_journaled(Revision revision) = 0;
};

// One process's use of etcd, shared by the MetaStores of all its event loops. It knows whether etcd
// responds, from their requests and one poll. It also holds the process's incarnation: the revision
// at which it wrote "incarnations/<id>". A later process with that id supersedes it, and etcd then
// applies none of its transactions.
// Thread: register_process and wait_until_superseded on the control loop; the rest on any loop.
class EtcdSession {
 public:
  // etcd is polled once it has not responded to any request of the process for this long.
  static constexpr Duration poll_interval = 950ms;

  // floor outlives this object. If it is null, the stores accept every state of etcd.
  EtcdSession(NodeId node_id, RevisionFloor* floor);

  // Each commit of the result puts the identity key of the floor. After register_process it also
  // compares the incarnation, and fails with kUnavailable if that has changed. This object outlives
  // the result.
  std::unique_ptr<MetaStore> adopt_store(std::unique_ptr<MetaStore> store);
  // From now on the stores return a response only once journal has its revision, unless all its
  // keys concern only nodes or the audit log. So no code can act on what a recovery would undo.
  void set_journal(JournalGate* journal) { journal_ = journal; }

  // Supersedes every earlier process. Waits through an etcd outage.
  Task<Status> register_process(MetaStore& meta);
  // Polls etcd, and returns a superseded error once another process has registered. Meanwhile it
  // adds the registrations of other nodes to the table.
  Task<Status> wait_until_superseded(MetaStore& meta);
  rpc::IncarnationTable& get_incarnation_table() { return table_; }

  // True once polls have failed for 2 s, in which etcd has responded to no other request either.
  bool lacks_etcd() const { return lacks_etcd_; }
  // Is notified when lacks_etcd becomes true. Thread: the control loop.
  Condition& get_outage_condition() { return has_outage_begun_; }
  MonotonicTime get_last_response_time() const { return last_response_time_; }

  // Why the process does not use etcd although it responds, or OK. While it is set, the stores send
  // nothing, and fail each request with it.
  Status get_refusal() const;
  void set_refusal(Status refusal);

 private:
  class SessionStore;
  class JournaledStore;

  Task<> detect_outage(MonotonicTime poll_time);

  const NodeId node_id_;
  const std::string incarnation_key_;
  RevisionFloor* const floor_;
  JournalGate* journal_ = nullptr;
  std::atomic<Revision> incarnation_{};
  rpc::IncarnationTable table_;
  std::atomic<bool> lacks_etcd_ = false;
  Condition has_outage_begun_;
  std::atomic<MonotonicTime> last_response_time_;
  mutable std::mutex refusal_mutex_;
  Status refusal_;
};

}  // namespace varve::meta
