#pragma once

#include "disk/ownership/stream_state.h"

namespace varve::disk {

// Marks, for the collection cycle gc_epoch, the blocks that unfolded entries of any stream refer to
// (stored_payload.h). Afterwards no stream logs a reference to blocks that the cycle has not
// marked. It waits for the streams of failed servers to be fenced. The cycle must not sweep unless
// this succeeds. revision is that of the epoch or a later one.
Task<Status> mark_unfolded_blocks(ServerContext& context, GcEpoch gc_epoch,
                                  meta::Revision revision);

// The part of it that the writer of a live stream performs.
Task<Status> mark_own_unfolded_blocks(StreamState& stream, GcEpoch gc_epoch);

}  // namespace varve::disk
