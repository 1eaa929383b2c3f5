#pragma once

#include <functional>

#include "base/session_id.h"
#include "disk/catalog/disk_record.pb.h"

namespace varve::disk {

// Attachments and sessions take their ids from one counter per epoch. Its values are odd and above
// 2^31; only sessions of releases without resumption secrets have others.
SessionId make_session_id(DiskEpoch epoch, uint32_t index);
bool has_resumption_secret(SessionId id);

// Returns the id below which record has revoked every attachment. The head's fence can be higher.
AttachmentId get_oldest_valid_id(const DiskRecord& record);

// Gives each named attachment of record from oldest_valid_id on a new id, in the same order. An
// in-place restore, a replay and an undeletion do this after they have chosen their fence, so the
// hosts need no new attachment, and a VM that still has a former name is refused.
void replace_named_attachments(DiskRecord& record, AttachmentId oldest_valid_id,
                               const std::function<SessionId()>& allocate_id);
// The same with the first ids of epoch, in which none has been allocated.
void replace_named_attachments(DiskRecord& record, AttachmentId oldest_valid_id, DiskEpoch epoch);

}  // namespace varve::disk
