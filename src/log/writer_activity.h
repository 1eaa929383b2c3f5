#pragma once

#include "log/stream_record.h"
#include "meta/cluster/node_context.h"

namespace varve::log {

// Returns whether two members of the stream's newest segment, apart from the writer's own node,
// may have accepted a batch or a heartbeat within max_age. It seals nothing, and is only a hint.
Task<bool> is_writer_active(meta::NodeContext context, StreamId id, StreamRecord record,
                            Duration max_age);

}  // namespace varve::log
