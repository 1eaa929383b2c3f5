#pragma once

#include <deque>

#include "gc/cycle_nodes.h"
#include "gc/gc_status.h"
#include "gc/mark_planner.h"

namespace varve::gc {

// Runs mark tasks on the store nodes, one per node at a time, until every node has every end
// marker. The nodes say which they have, so a task is repeated only for those that missed it.
// Thread: one event loop.
class TaskDispatcher {
 public:
  // common_request has the fields that all tasks share.
  TaskDispatcher(meta::NodeContext context, const GcOptions& options, CycleNodes& nodes,
                 GcStatus& status, GcTaskRequest common_request);

  // Returns the errors of the tasks that no worker could finish. If there is none, it excludes the
  // nodes that lack an end marker. Call it once.
  Task<Result<WalkErrors>> run_tasks(std::vector<MarkTask> tasks);

 private:
  enum class TaskState { idle, queued, running, failed };
  struct Entry {
    MarkTask task;
    TaskState state = TaskState::idle;
    bool has_started = false;
    bool was_abandoned = false;
    bool is_finished = false;  // Some attempt has walked it and saved its findings.
    size_t failure_count = 0;
  };
  struct Member {
    NodeId id{};
    std::string address;
    std::optional<GcSubscription> subscription;  // Absent after a failure.
    std::set<uint64_t> missing_task_ids;
    // Set from a failure until the node next receives an end marker.
    std::optional<MonotonicTime> failure_time;
    Status last_error;
    GcTaskRequest last_task;  // As of the subscription.
  };

  Task<> keep_subscribed(Member& member);
  void accept_subscription(Member& member, GcSubscription subscription);
  void record_failure(Member& member, const Status& error);
  void record_finished_task(Entry& entry);
  // Queues entry if it is idle and a subscribed node lacks it.
  void queue_if_needed(Entry& entry);
  GcTaskRequest create_request(const Entry& entry) const;
  // Dequeues the entry of worker.last_task, which an earlier coordinator has started. Returns null
  // if there is none to continue.
  Entry* adopt_task(Member& worker);
  Task<> run_worker(Member& worker, Entry* adopted_entry);
  Task<> run_attempt(Member& worker, Entry& entry, GcTaskRequest request);
  Task<Result<GcTaskResponse>> poll_task(const Member& worker, Entry& entry,
                                         const GcTaskRequest& request);
  bool decide_to_abandon(Entry& entry, const GcTaskRequest& request);
  void record_response(Entry& entry, const GcTaskRequest& request, const GcTaskResponse& response);
  bool is_awaited(const Member& member) const;
  Task<> wait_while(std::function<bool()> predicate);

  meta::NodeContext context_;
  const GcOptions& options_;
  CycleNodes& nodes_;
  GcStatus& status_;
  GcTaskRequest common_request_;
  std::vector<Entry> entries_;
  std::vector<Member> members_;
  std::deque<Entry*> queue_;
  size_t unsettled_task_count_ = 0;  // Neither finished nor failed.
  WalkErrors errors_;
  Status abort_status_;
  Condition has_changed_;
};

}  // namespace varve::gc
