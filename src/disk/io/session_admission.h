#pragma once

#include "disk/io/origin_table.h"
#include "disk/ownership/owned_stream.h"

namespace varve::disk {

// Opens or resumes a session of a live disk, for any kind of request: a new client's, a gateway's
// join or resumption, that of a named attachment, or that of a client whose origin origins records.
// The disk remembers the last refusal of a client.
Task<Result<std::unique_ptr<exports::Attachment>>> open_live_session(LocalDisk local,
                                                                     exports::AttachRequest request,
                                                                     OriginTable& origins);

// Has origins refuse or record a new session of an image or a past state.
Task<Status> admit_read_only_session(exports::AttachRequest request, exports::Attachment& session,
                                     OriginTable& origins);

}  // namespace varve::disk
