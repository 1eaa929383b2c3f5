#pragma once

#include "disk/ownership/owned_disk.h"
#include "disk/server_context.h"
#include "runtime/task_group.h"

namespace varve::disk {

// Merges the layers of a stream's disks in the background, one merge per disk at a time. It leaves
// each result in OwnedDisk::finished_merge for the next fold to install.
class LayerMerger {
 public:
  explicit LayerMerger(ServerContext& context) : context_(context) {}

  // Merges write under the last epoch that was observed here, which saves each a read from etcd.
  // The fold that installs a merge renews it if that epoch is stale.
  void observe_gc_epoch(GcEpoch gc_epoch) { gc_epoch_ = std::max(gc_epoch_, gc_epoch); }
  void start_merge_if_due(const std::shared_ptr<OwnedDisk>& disk);

 private:
  Task<> run_merge(std::shared_ptr<OwnedDisk> disk);
  Task<Status> merge_disk(OwnedDisk& disk);

  ServerContext& context_;
  GcEpoch gc_epoch_{};
  // More than one, so that a merge of a large disk does not delay all others.
  Semaphore merge_slots_{3};
  TaskGroup merges_;
};

}  // namespace varve::disk
