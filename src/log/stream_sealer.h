#pragma once

#include "log/stream_options.h"
#include "log/stream_record.h"
#include "meta/cluster/node_context.h"

namespace varve::log {

// Fences a stream and returns its record once is_recovered is set, by this call or by another.
// The end is recorded only after the writer has lost its quorum and every batch up to it has had
// three copies, so whoever reads it may serve at once. Errors are those of
// RecoveredStream::recover.
Task<Result<StreamRecord>> record_stream_end(meta::NodeContext context, StreamId id,
                                             StreamOptions options);

}  // namespace varve::log
