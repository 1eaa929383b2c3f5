#pragma once

#include "disk/state/server_context.h"

namespace varve::disk {

// Returns kUnavailable if a stream other than own_stream_id serves the read-only attachment, and
// only its rate limit keeps it from replying. An older gateway takes that wait for a
// stall, and on each stream that let it resume the wait would begin again.
Task<Status> check_snapshot_is_not_throttled(ServerContext& context, DiskId disk_id,
                                             SessionId session_id, StreamId own_stream_id);

}  // namespace varve::disk
