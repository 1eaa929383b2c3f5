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
  // The writers of small merges, which share a put. Each put costs every store node a sync.
  struct FlushBatch {
    std::vector<store::ObjectWriter*> writers;
    Future<Status> result;
  };

  Task<> run_merge(std::shared_ptr<OwnedDisk> disk);
  Task<Status> merge_disk(OwnedDisk& disk);
  // A small flush waits briefly for the merges that hold or await a slot.
  Task<Status> flush_merge(store::ObjectWriter& writer);

  StreamState& stream_;
  GcEpoch gc_epoch_{};
  // More than one, so that a merge of a large disk does not delay all others.
  Semaphore merge_slots_{3};
  Condition merge_progress_;  // Notified when a merge joins next_batch_ or ends.
  FlushBatch next_batch_;
  TaskGroup merges_;
};

}  // namespace varve::disk
