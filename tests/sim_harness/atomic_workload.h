#pragma once

#include "sim_harness/workload_state.h"

// Administrative changes of disk and of up to two other disks. The caller has set disk.is_changing.
namespace varve {

// Restores them in one operation, which it sometimes cancels. Every member is recorded with the
// operation's decision, so the history checker finds a member that has not followed it.
Task<Status> restore_several_disks(WorkloadState& state, TrackedDisk& disk);
// Takes a snapshot of a group of them.
Task<Status> snapshot_several_disks(WorkloadState& state, TrackedDisk& disk);
// Reads one snapshot of disk, if it has any, and sometimes deletes it.
Task<Status> read_or_delete_snapshot(WorkloadState& state, TrackedDisk& disk);

}  // namespace varve
