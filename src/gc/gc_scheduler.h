#pragma once

#include "gc/gc_coordinator.h"
#include "meta/prefix_watcher.h"
#include "store/placement/placement_view.h"

namespace varve::gc {

// Has a coordinator continue the open cycle, serve requests, and start the cycles that
// gc_schedule.h calls for. The controller has one while it holds that role. Thread: one event loop.
class GcScheduler {
 public:
  GcScheduler(meta::NodeContext context, GcCoordinator& coordinator);

 private:
  Task<> run_schedule();
  Task<Status> run_due_cycles();
  bool lacks_space() const;
  // Tells the disk servers whether writes should wait for space, instead of failing.
  Task<Status> publish_space_expectation();
  // Returns why a new cycle is due, or an empty string. An estimate sets is_history_expired.
  Task<Result<std::string_view>> find_reason(const GcCycleRecord& record, bool& is_history_expired);

  meta::NodeContext context_;
  GcCoordinator& coordinator_;
  GcScheduleOptions options_;
  GcRequests requests_;
  // Represents the last cycle if there has been none.
  GcSummary initial_summary_;
  MonotonicTime next_estimate_time_ = MonotonicTime::min();
  bool was_space_short_ = false;  // That started the cycle that has just ended.
  bool has_cycle_ended_early_ = false;
  // While clients lack space: since when, or the end of the last cycle that has helped.
  std::optional<MonotonicTime> shortage_time_;
  // Cycles have not helped for get_shortage_timeout after shortage_time_.
  bool is_garbage_exhausted_ = false;
  store::PlacementView placement_{context_.meta};
  meta::PrefixWatcher request_watcher_;
  TaskGroup tasks_;
};

}  // namespace varve::gc
