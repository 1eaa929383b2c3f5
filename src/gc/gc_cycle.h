#pragma once

#include <deque>
#include <map>
#include <set>

#include "disk/catalog/disk_roots.h"
#include "gc/gc_client.h"
#include "gc/gc_status.h"
#include "meta/node_context.h"

namespace varve::gc {

// Returns the store address of every store node that is not lost.
std::map<NodeId, std::string> list_store_addresses(const meta::Membership& membership);

// The marking and sweeping of one epoch. Every node subscribes first. The first half of the mark
// tasks then walks the heads, and the second half the distinct base layers that the first has
// found. Invariant: the second half starts only when the first has finished, so a node that has all
// end markers has all marks. Thread: one event loop.
class GcCycle {
 public:
  // Reports into summary, whose epoch is set.
  GcCycle(meta::NodeContext context, const GcOptions& options, GcSummary& summary);

  Task<Status> mark_objects(disk::DiskRoots roots);
  Task<Status> sweep_nodes();

 private:
  struct MarkTask {
    GcMarkTaskRequest request;
    size_t attempt_count = 0;
  };

  Task<Status> subscribe_node(std::string address);
  std::deque<MarkTask> create_mark_tasks(uint32_t first_index) const;
  Task<Status> run_mark_tasks(std::deque<MarkTask> mark_tasks);
  Task<Status> run_worker(std::string address);
  Task<Status> run_mark_task(std::string address, GcMarkTaskRequest request);
  Task<Status> sweep_node(std::string address);
  // Awaits step(address) for all nodes at once, and turns errors into warnings. kAborted, which
  // means that a newer epoch has begun, is returned instead.
  Task<Status> run_on_all_nodes(Task<Status> (GcCycle::*step)(std::string));

  meta::NodeContext context_;
  const GcOptions& options_;
  GcSummary& summary_;
  std::map<NodeId, std::string> addresses_;
  std::map<std::string, GcSubscription> subscriptions_;  // By address.
  std::vector<std::string> worker_addresses_;
  std::set<std::string> base_layers_;

  std::deque<MarkTask> queued_mark_tasks_;
  size_t running_mark_task_count_ = 0;
  Status last_mark_task_error_;
  bool has_failed_ = false;
  Condition has_mark_task_ended_;
};

}  // namespace varve::gc
