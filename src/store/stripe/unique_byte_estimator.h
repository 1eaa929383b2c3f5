#pragma once

#include "runtime/task_group.h"
#include "store/engine/local_store.h"
#include "store/placement/placement_view.h"

namespace varve::store {

// Estimates a node's share of the bytes that the cluster would store without redundancy. That takes
// a scan of its fragments' index entries, on which it spends at most 1% of the time.
// Thread: owned by one event loop.
class UniqueByteEstimator {
 public:
  UniqueByteEstimator(LocalStore& store, const PlacementView& placement)
      : store_(store), placement_(placement) {}

  // Waits only briefly for a scan, and otherwise scales the result of the previous one.
  Task<uint64_t> estimate_unique_bytes();

 private:
  Task<> scan_fragments();

  LocalStore& store_;
  const PlacementView& placement_;
  double unique_ratio_ = 1.0 / copy_count;
  MonotonicTime next_scan_time_;
  Condition has_scan_ended_;
  TaskGroup scans_;
};

}  // namespace varve::store
