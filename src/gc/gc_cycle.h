#pragma once

#include "gc/cycle_nodes.h"
#include "gc/cycle_record.h"
#include "gc/gc_status.h"
#include "gc/mark_planner.h"

namespace varve::gc {

// One coordinator's attempt at the open cycle of a record. Every step is idempotent, and skips the
// work that the nodes have saved. It updates the record's damage report, which the caller saves.
// Invariant: the nodes are told the list of all tasks only after each has finished and its findings
// have been read. Thread: one event loop.
class GcCycle {
 public:
  GcCycle(meta::NodeContext context, store::ObjectStore& store, const GcOptions& options,
          CycleRecordWriter& writer, GcStatus& status);

  Task<Status> mark_objects();
  // Lets the nodes use their marks. Precondition: the logs are marked too.
  Task<Status> complete_marks();
  Task<Status> sweep_nodes();
  // Follows the sweep.
  Task<Status> collect_stripes();
  const GcSummary& get_summary() const { return summary_; }

 private:
  // Has the other nodes collect the groups of failed_ids.
  Task<Status> collect_stripes_of_nodes(std::set<uint32_t> failed_ids);
  // Sets ends_early if faults have delayed the stripes for longer than a new cycle would take.
  Task<bool> check_stripe_timeout();
  GcJobRequest create_stripe_request();
  void record_stripe_response(NodeId id, const GcStripeResponse& response);
  // Returns the work of the cycle, including all that was saved before the call.
  Task<Result<GcWorkRecord>> load_current_work();
  // Adds to walk_errors_, and reloads work_.
  Task<Status> run_tasks(std::vector<MarkTask> tasks);

  meta::NodeContext context_;
  const GcOptions& options_;
  CycleRecordWriter& writer_;
  GcStatus& status_;
  const GcOpenCycle cycle_;
  GcSummary summary_;
  CycleNodes nodes_;
  MarkPlanner planner_;
  GcCompletion completion_;
  WalkErrors walk_errors_;
  GcWorkRecord work_;
  MonotonicTime next_timeout_check_time_;
  bool has_stripe_timeout_expired_ = false;
};

}  // namespace varve::gc
