#pragma once

#include "disk/state/stream_state.h"

// Makes detachments durable. Invariant from cluster version 3 on: each detachment of an owned disk
// that its head lacks is in an unfolded batch of the owner's stream, or in a stream that the disk's
// record names.
namespace varve::disk {

bool can_log_detachments(const StreamState& stream);
// Appends the detachment of the writer id, without admission. Precondition: can_log_detachments.
void log_detachment(StreamState& stream, OwnedDisk& disk, SessionId id);
// Appends the detachments that the stream has never logged, if can_log_detachments.
void log_missing_detachments(StreamState& stream, OwnedDisk& disk);

// True if every later owner will know that id has detached, or if id is no detached writer.
bool is_detachment_durable(const StreamState& stream, const OwnedDisk& disk, SessionId id);
bool are_detachments_durable(const StreamState& stream, const OwnedDisk& disk);
// True if a head that ends at last_sequence would drop a detachment.
bool has_foldable_detachment(const OwnedDisk& disk, SequenceNumber last_sequence);

// Precedes a fold that drops the batches through last_batch. Appends again those of their
// detachments that its heads cannot include. head_sequences has the last sequence of each new head.
Task<> relog_unfolded_detachments(StreamState& stream, BatchNumber last_batch,
                                  std::map<DiskId, SequenceNumber> head_sequences);

// Drops those ended_attachment_ids of record whose writers no later owner can find.
void drop_ended_attachments(const StreamState& stream, const OwnedDisk& disk, DiskRecord& record);
// Copies what the owner keeps in memory between two commits of the disk's record.
void copy_owner_state(const StreamState& stream, const OwnedDisk& disk, DiskRecord& record);

}  // namespace varve::disk
