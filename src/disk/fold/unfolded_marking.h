#pragma once

#include "disk/state/stream_state.h"

namespace varve::disk {

// Marks, for the collection cycle gc_epoch, the blocks that unfolded entries of a stream refer to
// (stored_payload.h). Afterwards the stream logs no reference to blocks that the cycle has not
// marked. It waits for the stream of a failed server to be fenced. The cycle must not sweep unless
// this has succeeded for every stream that existed at the epoch's revision.
Task<Status> mark_unfolded_blocks(ServerContext& context, GcEpoch gc_epoch, StreamId stream_id);

// Like ObjectStore::retain, for the blocks that acknowledged entries refer to, but skips those that
// every store node has denied having. No retry can bring them back, and once the entries are folded
// the check of references names their disks. Returns how many it has skipped.
Task<Result<size_t>> retain_referenced_blocks(store::ObjectStore& store, std::vector<Hash> hashes,
                                              GcEpoch gc_epoch);

// The part of mark_unfolded_blocks that the writer of a live stream performs.
Task<Status> mark_own_unfolded_blocks(StreamState& stream, GcEpoch gc_epoch);

// Marks the blocks of those entries that were put before gc_epoch, and publishes the striped ones.
// Each of entries has a reference, which is loaded.
Task<Status> mark_references(store::ObjectStore& store, std::vector<UnfoldedEntry> entries,
                             GcEpoch gc_epoch);

}  // namespace varve::disk
