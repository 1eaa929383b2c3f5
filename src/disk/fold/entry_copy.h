#pragma once

#include "disk/state/stream_state.h"

namespace varve::disk {

// Copies the durable unfolded entries of disk to a new stream, and names only that one among the
// record's fenced streams. The log of stream, and those of former owners, then need not keep them,
// and a later owner recovers them as after a takeover. Sets FoldFailure::copied_sequence.
// Precondition: no fold is running. Fails with kAborted while an operation runs on the disk, and
// with kDeadlineExceeded if the log takes no batch for some seconds.
Task<Status> copy_unfolded_entries(StreamState& stream, std::shared_ptr<OwnedDisk> disk);

// True if a holder of one of the fenced streams of disk is down, has restarted or is leaving, or if
// the copy is in one failure domain and a second one is available.
Task<Result<bool>> has_impaired_copy(ServerContext& context, const OwnedDisk& disk);

// True if disk has unfolded entries whose copy is in one of the cluster's several failure domains.
bool has_single_domain_copy(const ServerContext& context, const OwnedDisk& disk);

}  // namespace varve::disk
