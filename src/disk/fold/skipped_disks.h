#pragma once

#include "disk/state/stream_state.h"

// Keeps a disk whose fold needs a missing object from stopping the folds of its stream. Its entries
// stay unfolded and readable, and its writes wait, until the object returns or the disk is purged.
namespace varve::disk {

// Makes later folds skip disk, for which an object could not be read. Returns an error that names
// it.
Status record_fold_failure(OwnedDisk& disk, const Status& status);
// MonotonicTime::max() if no disk is skipped.
MonotonicTime get_next_retry_time(const StreamState& stream);

// Sets FoldFailure::is_skipped for the next fold, which retries at most one disk and only if
// may_retry, and moves the entries of the skipped disks from the log to the store.
Task<Status> select_skipped_disks(StreamState& stream, bool may_retry);
// Fails if the log cannot drop the batches of cut, since they have a skipped disk's only copies.
Status check_skipped_entries(const FoldCut& cut);
// Call it once cut is published, before the backlog drops it.
void record_skipped_entries(const FoldCut& cut);
// Call it after a successful fold.
void resume_retried_disk(StreamState& stream);

}  // namespace varve::disk
