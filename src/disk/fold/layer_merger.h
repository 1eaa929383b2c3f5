#pragma once

#include "disk/state/stream_state.h"
#include "runtime/task_group.h"

namespace varve::disk {

// Merges the layers of a stream's disks in the background, one merge per disk at a time. It leaves
// each result in OwnedDisk::merge for the next fold to install.
class LayerMerger {
 public:
  explicit LayerMerger(StreamState& stream) : stream_(stream) {}

  // Merges write under the last epoch that was observed here, which saves each a read from etcd.
  // The fold that installs a merge renews it if that epoch is stale.
  void observe_gc_epoch(GcEpoch gc_epoch) { gc_epoch_ = std::max(gc_epoch_, gc_epoch); }
  void start_merge_if_due(const std::shared_ptr<OwnedDisk>& disk);
  // Waits until deadline for the merges of the disks that have no unfolded entry. Returns whether a
  // fold can install any of them.
  Task<bool> wait_for_idle_disks(MonotonicTime deadline);

 private:
  Task<> run_merge(std::shared_ptr<OwnedDisk> disk);
  Task<Status> merge_disk(OwnedDisk& disk);

  StreamState& stream_;
  GcEpoch gc_epoch_{};
  // More than one, so that a merge of a large disk does not delay all others.
  Semaphore merge_slots_{3};
  Condition has_merge_ended_;
  TaskGroup merges_;
};

}  // namespace varve::disk
