#pragma once

#include <deque>

#include "disk/fold/fold_pipeline.h"

namespace varve::disk {

// Gives up disks of a live stream without folding them. The record of such a disk names the batches
// that hold its unfolded entries. The next owner reads them from the log nodes, as after a
// takeover, but fences nothing. Invariant: the log nodes keep those batches
// until no record names them.
class DiskHandover {
 public:
  DiskHandover(StreamState& stream, FoldPipeline& fold_pipeline)
      : stream_(stream), fold_pipeline_(fold_pipeline) {}

  bool can_hand_over(const OwnedDisk& disk) const;
  // Closes disk and commits its record. The caller holds disk.operation_mutex. It fails only if the
  // stream is fenced, and continues if the caller is cancelled.
  Task<Status> hand_over_disk(OwnedDisk& disk, NodeId next_node_id);

 private:
  struct Request {
    std::shared_ptr<OwnedDisk> disk;
    NodeId next_node_id{};
    BatchNumber held_after{};
    BatchNumber last_batch{};
    Future<Status> result;
  };
  using Group = std::vector<Request>;  // They share one transaction.

  Task<> commit_queued_requests();
  Task<Status> commit_group(const Group& group);
  Task<> release_batches_after_next_fold(Group group);
  // Returns whether a record still names the group's batches.
  Task<bool> check_records(const Group& group);
  Task<> request_acquisition(DiskId disk_id, NodeId next_node_id);
  Task<> remove_disks(Group group);

  StreamState& stream_;
  FoldPipeline& fold_pipeline_;
  std::deque<Request> queue_;
  TaskGroup commit_task_;
  TaskGroup tasks_;
};

}  // namespace varve::disk
