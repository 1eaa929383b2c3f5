#pragma once

#include <optional>

#include "disk/catalog/disk_record.pb.h"
#include "history/disk_head.h"
#include "log/entry.h"

// How entries change a disk's AttachmentState. The owner applies the rules when it sequences an
// entry, the fold when it writes a head, and a new owner to the entries that it recovers.
namespace varve::disk {

// A shared disk remembers this many writers that have not detached. Beyond that it forgets one that
// does not number its requests, or else fences the oldest.
inline constexpr size_t max_numbered_attachment_count = 1024;

// Bounds a disk's record. Further detachments become durable only through a new head.
inline constexpr size_t max_detachment_count = 256;

SessionId make_session_id(DiskEpoch epoch, uint32_t counter);
// An attachment has a secret if its counter is odd and above this, which no older release reaches.
inline constexpr uint32_t secret_counter_base = uint32_t{1} << 31;
bool has_resumption_secret(SessionId id);
// Zero if id has none. Every owner of the disk derives the same value.
uint64_t derive_resumption_secret(const DiskRecord& record, SessionId id);
Status check_resumption_secret(const DiskRecord& record, SessionId id,
                               std::optional<uint64_t> secret);
// Returns the id below which a deletion or an accepted loss has fenced every attachment.
SessionId get_recorded_fence(const DiskRecord& record);
// Returns the state of the head that record names, with the record's fence and detachments.
history::AttachmentState apply_disk_record(history::AttachmentState state,
                                           const DiskRecord& record);
// True if state has a writer whose disconnect an owner would have recorded.
bool has_tracked_writer(const history::AttachmentState& state, DiskEpoch first_tracked_epoch);
// The refusal of a change without --force.
Status make_attached_writer_error(const DiskRecord& record);

bool is_attachment_fenced(const history::AttachmentState& state, SessionId id);
// True if an attachment that has written has since detached, so that no head needs it. state is the
// owner's.
bool has_detached(const history::AttachmentState& state, SessionId id);
// Zero if the attachment has no numbered entry.
uint64_t get_last_request_number(const history::AttachmentState& state, SessionId id);
bool is_request_applied(const history::AttachmentState& state, SessionId id,
                        uint64_t request_number);
void fence_attachments_below(history::AttachmentState& state, SessionId id);
void record_entry(history::AttachmentState& state, const log::EntryHeader& entry,
                  bool is_disk_shared);

}  // namespace varve::disk
