#pragma once

#include "disk/ownership/stream_state.h"

namespace varve::disk {

// Marks, for the collection cycle gc_epoch, the blocks that unfolded entries of a stream refer to
// (stored_payload.h). Afterwards the stream logs no reference to blocks that the cycle has not
// marked. It waits for the stream of a failed server to be fenced. The cycle must not sweep unless
// this has succeeded for every stream that existed at the epoch's revision.
Task<Status> mark_unfolded_blocks(ServerContext& context, GcEpoch gc_epoch, StreamId stream_id);

// The part of it that the writer of a live stream performs.
Task<Status> mark_own_unfolded_blocks(StreamState& stream, GcEpoch gc_epoch);

}  // namespace varve::disk
