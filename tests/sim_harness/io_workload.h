#pragma once

#include "sim_harness/workload_state.h"

namespace varve {

// Starts clients of disk in disk.clients: a succession of writers, two of them on a shared disk,
// and sometimes a reader. Each connects to a random node or to the gateway. A stalled connection is
// replaced but stays open, so that its requests can arrive late.
void start_disk_clients(WorkloadState& state, TrackedDisk& disk);

// Writes to disk and reads all of it, once directly and once through the gateway.
Task<Status> exercise_disk(WorkloadState& state, TrackedDisk& disk);

}  // namespace varve
