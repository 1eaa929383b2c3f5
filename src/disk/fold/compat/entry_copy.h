#pragma once

#include "disk/state/stream_state.h"

// Before cluster version 3 a record cannot list stored entries. So the entries of a disk that folds
// skip are copied to a new stream, and the record names only that one among its fenced streams. A
// later owner recovers them as after a takeover.
namespace varve::disk {

// Marks the blocks that the unfolded entries of the disk refer to.
using MarkReferences = std::function<Task<Status>(GcEpoch)>;

// Copies the durable entries of a skipped disk, or replaces a copy that has an impaired holder.
// Clears FoldFailure::is_skipped if the log does not take the copy, since only a fold of the disk
// then frees its log space. Precondition: no fold is running.
Task<Status> update_entry_copy(StreamState& stream, std::shared_ptr<OwnedDisk> disk,
                               MarkReferences mark_references);

// True if disk has unfolded entries whose copy is in one of the cluster's several failure domains.
bool has_single_domain_copy(const ServerContext& context, const OwnedDisk& disk);

}  // namespace varve::disk
