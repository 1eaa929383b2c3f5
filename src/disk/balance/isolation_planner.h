#pragma once

#include "base/units.h"
#include "disk/balance/balance_plan.h"

namespace varve::disk {

// Separates a disk that causes most of its thread's load from its neighbours by moving that disk,
// so that the neighbours are not paused.
class IsolationPlanner {
 public:
  // Bursts of other disks would otherwise move the same disk in every pass.
  static constexpr Duration min_move_interval = 5min;

  // Chooses only destinations with less than half of the neighbours' cost, and each at most once.
  std::vector<DiskMove> plan_moves(const std::map<NodeId, LoadResponse>& loads, MonotonicTime now);

 private:
  std::map<DiskId, MonotonicTime> move_times_;
};

}  // namespace varve::disk
