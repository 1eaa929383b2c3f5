#pragma once

#include "checker/history_checker.h"
#include "sim_harness/workload_state.h"

namespace varve {

// These functions collect observations for the history checker. They return the errors of the
// cluster, and report what is wrong in itself as a failure of the simulation.

// Also checks that no entry has expired before its retention, in true time.
Task<Result<admin::DiskDetails>> describe_disk(WorkloadState& state, TrackedDisk& disk);
// Extends disk.observations.log through the last entry, and checks that known entries are
// unchanged.
Task<Status> audit_log(WorkloadState& state, TrackedDisk& disk);
// Reads a range of a past state through its export, delay after opening it. A length of zero reads
// the whole disk.
Task<Status> read_past_state(WorkloadState& state, TrackedDisk& disk, checker::LoggedEntry range,
                             Duration delay = {});
Task<Status> read_snapshot(WorkloadState& state, TrackedDisk& disk, TrackedSnapshot snapshot);
// Reads a new clone as an observation of its origin's state, which the checker settles before the
// clone.
Task<Status> read_origin_state(WorkloadState& state, TrackedDisk& origin, const TrackedDisk& clone);
// Reads the whole oldest and latest states, the snapshots, and the blocks that each retained entry
// changed, or those of max_entry_count random entries.
Task<Status> read_retained_states(WorkloadState& state, TrackedDisk& disk, size_t max_entry_count);
// Runs the history checker on all observations.
Result<checker::CheckSummary> check_observations(const WorkloadState& state);

}  // namespace varve
