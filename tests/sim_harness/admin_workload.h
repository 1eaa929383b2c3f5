#pragma once

#include "sim_harness/workload_state.h"

namespace varve {

inline constexpr Duration long_retention = 1h;

// Creates disk under a new name, and tracks it if that is acknowledged. disk has a size or a source
// with a sequence number, and a retention.
Task<Result<TrackedDisk*>> create_tracked_disk(WorkloadState& state, admin::NewDisk disk);

// Issues one random administrative operation after another until is_stopping: clones, images,
// restores of one or several disks, snapshots, replays, resizes, moves, deletes and reads of past
// states, often at the edge of the retention window.
Task<> run_admin_workload(WorkloadState& state, const bool& is_stopping);

}  // namespace varve
