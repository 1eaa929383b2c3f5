#pragma once

#include "disk/catalog/attachment_ids.h"
#include "history/disk_head.h"
#include "log/entry.h"
#include "meta/cluster/cluster_version.h"

// How entries change a disk's AttachmentState. The owner applies the rules when it sequences an
// entry, the fold when it writes a head, and a new owner to the entries that it recovers.
namespace varve::disk {

using history::SessionRank;

// A shared disk remembers this many writers that have not detached. Beyond that it forgets one that
// does not number its requests, or else fences the oldest.
inline constexpr size_t max_numbered_attachment_count = 1024;

// The rank of the session that creates its attachment, which has the same id.
inline SessionRank make_first_rank(SessionId id) { return {AttachmentId{get_value(id)}, id}; }
inline SessionRank make_first_rank(AttachmentId id) { return {id, SessionId{get_value(id)}}; }

// Returns null unless `disk attach` has created id, and it has not been detached.
const NamedAttachment* find_named_attachment(const DiskRecord& record, AttachmentId id);
Status make_missing_attachment_error(const DiskRecord& record);
// Removes the named attachment id from record. Another one of its host inherits its grant.
Result<NamedAttachment> extract_named_attachment(DiskRecord& record, AttachmentId id);

// Every owner of the disk derives the same value. The secret of any session also permits a join of
// its attachment. A detachment invalidates the secrets of a named attachment.
uint64_t derive_resumption_secret(const DiskRecord& record, SessionRank rank);
Status check_resumption_secret(const DiskRecord& record, SessionRank rank, uint64_t secret);

// Returns the state of the head that record names, with the record's fence and detachments.
history::AttachmentState apply_disk_record(history::AttachmentState state,
                                           const DiskRecord& record);
// True if state has a writer whose disconnect an owner would have recorded.
bool has_tracked_writer(const history::AttachmentState& state, DiskEpoch first_tracked_epoch);
// The refusal of a change without --force.
Status make_attached_writer_error(const DiskRecord& record);

bool is_session_fenced(const history::AttachmentState& state, SessionRank rank);
inline bool is_attachment_revoked(const history::AttachmentState& state, AttachmentId id) {
  return id < state.fence.attachment_id;
}
// Zero if the session has no numbered entry.
uint64_t get_last_request_number(const history::AttachmentState& state, SessionId id);
bool is_request_applied(const history::AttachmentState& state, SessionId id,
                        uint64_t request_number);

// Has no effect unless fence is above that of state. Forgets the writers that it fences.
void raise_fence(history::AttachmentState& state, SessionRank fence);
// Returns EntryHeader::joined_attachment_id for the next entry of the session with rank.
AttachmentId get_joined_attachment_id(const history::AttachmentState& state, SessionRank rank,
                                      bool is_disk_shared, meta::ClusterVersion cluster_version);
// Returns the attachment of the writer id.
AttachmentId get_attachment_id(const history::AttachmentState& state, SessionId id);
void forget_writer(history::AttachmentState& state, SessionId id);
void record_entry(history::AttachmentState& state, const log::EntryHeader& entry,
                  bool is_disk_shared);
// Forgets the writer id if last_request_number is that of its last entry. So a detachment may be
// applied at any time and repeatedly.
void record_detachment(history::AttachmentState& state, SessionId id, uint64_t last_request_number);

}  // namespace varve::disk
