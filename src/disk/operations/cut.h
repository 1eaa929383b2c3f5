#pragma once

#include "disk/server/disk_server.h"

namespace varve::disk {

struct CutPoint {
  SequenceNumber sequence{};
  // The disk has a write without a floor near or after the time of the cut, so its order with the
  // other disks' writes depends on the clocks. Never true for the current state or for one disk.
  bool may_be_unordered = false;
};

// Selects one sequence for each of disks: the last at or before time or, without time, a current
// one. If the result has a write, it has every write of the same client process that was
// acknowledged before that one was submitted (docs/groups.md). The current state has that property
// for all clients together, includes every write that was acknowledged before the call, and holds
// the disks' writes for at most max_cut_hold_duration per attempt.
//
// The selected entries are durable, but neither folded nor pinned. disks may be deleted or images.
// Errors: kOutOfRange if time is in the future or before a disk's history, kFailedPrecondition if
// it is ambiguous, and kUnavailable after operation_timeout.
// Precondition: the cluster version is at least 3. Thread: the event loop of server.
Task<Result<std::vector<CutPoint>>> select_cut(DiskServer& server, std::vector<DiskRecord> disks,
                                               std::optional<WallTime> time);

}  // namespace varve::disk
