#pragma once

#include <atomic>
#include <memory>

#include "meta/meta_store.h"
#include "rpc/incarnation_table.h"
#include "runtime/runtime.h"

namespace varve::meta {

// The error of a process whose node id belongs to another. Its code alone does not show that.
Status make_superseded_error(std::string_view message);
bool is_superseded_error(const Status& status);

// One process's tenure of a node id: the revision at which it wrote "incarnations/<id>". A later
// process with that id supersedes it, and etcd then applies none of its transactions.
// Thread: lacks_etcd, guard_commits, get_table and their results on any loop; everything else on
// the control loop.
class Incarnation {
 public:
  explicit Incarnation(NodeId node_id);

  // Supersedes every earlier process. Waits through an etcd outage.
  Task<> register_process(MetaStore& meta);
  // Polls etcd, and returns a superseded error once another process has registered. Meanwhile it
  // adds the registrations of other nodes to the table.
  Task<Status> wait_until_superseded(MetaStore& meta);
  // True if the last poll of wait_until_superseded failed.
  bool lacks_etcd() const { return lacks_etcd_; }

  // After register_process, each commit of the result also compares the incarnation, and fails with
  // kUnavailable if that has changed. This object outlives the result.
  std::unique_ptr<MetaStore> guard_commits(std::unique_ptr<MetaStore> store);
  rpc::IncarnationTable& get_table() { return table_; }

 private:
  class GuardedStore;

  const NodeId node_id_;
  const std::string key_;
  std::atomic<Revision> revision_{};
  rpc::IncarnationTable table_;
  std::atomic<bool> lacks_etcd_ = false;
};

}  // namespace varve::meta
