#pragma once

#include "disk/ownership/stream_state.h"

// Keeps a disk whose fold needs a missing object from stopping the folds of its stream. Its entries
// stay unfolded and readable, and its writes wait, until the object returns or the disk is purged.
namespace varve::disk {

// Returns status, the result of a step of the fold of disk. kNotFound makes later folds skip disk.
Status record_fold_result(OwnedDisk& disk, const Status& status);

// Sets FoldFailure::is_skipped for the next fold, which retries at most one disk and only if
// may_retry, and copies the entries of the skipped disks out of the stream's log.
Task<Status> select_skipped_disks(StreamState& stream, bool may_retry);
// Fails if the log cannot drop the batches of cut, since they have a skipped disk's only copies.
Status check_skipped_entries(const FoldCut& cut);
// Call it once cut is published, before the backlog drops it.
void record_skipped_entries(const FoldCut& cut);
// Call it after a successful fold.
void resume_retried_disk(StreamState& stream);

}  // namespace varve::disk
