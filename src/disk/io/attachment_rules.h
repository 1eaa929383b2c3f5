#pragma once

#include "disk/disk_record.pb.h"
#include "history/disk_head.h"
#include "log/entry.h"

// How entries change a disk's AttachmentState. The owner applies the rules when it sequences an
// entry, the fold when it writes a head, and a new owner to the entries that it recovers.
namespace varve::disk {

// A shared disk remembers this many writers that number their requests and have not detached, and
// fences older ones.
inline constexpr size_t max_numbered_attachment_count = 1024;

// A gateway notices within this time that the owner of an idle disk has failed, and resumes.
inline constexpr Duration resumption_timeout = 3s;

AttachmentId make_attachment_id(DiskEpoch epoch, uint32_t counter);
// Returns the id below which a deletion or an accepted loss has fenced every attachment.
AttachmentId get_recorded_fence(const DiskRecord& record);

bool is_attachment_fenced(const history::AttachmentState& state, AttachmentId id);
// True if an attachment that has written numbered requests has since detached, so that no head
// needs its last request number. state is the owner's.
bool has_detached(const history::AttachmentState& state, AttachmentId id);
// Zero if the attachment has no numbered entry.
uint64_t get_last_request_number(const history::AttachmentState& state, AttachmentId id);
bool is_request_applied(const history::AttachmentState& state, AttachmentId id,
                        uint64_t request_number);
void fence_attachments_below(history::AttachmentState& state, AttachmentId id);
void record_entry(history::AttachmentState& state, const log::EntryHeader& entry,
                  bool is_disk_shared);

}  // namespace varve::disk
