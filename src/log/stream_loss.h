#pragma once

#include "log/stream_options.h"
#include "log/stream_record.h"
#include "log/stream_redundancy.h"
#include "meta/cluster/node_context.h"
#include "meta/operation_guard.h"
#include "meta/transactions.h"

// Ends a stream that has lost more members than recovery tolerates. Only an administrator's command
// calls this, because it gives up acknowledged batches.
namespace varve::log {

struct StreamLoss {
  meta::Versioned<StreamRecord> record;
  // The end of the gapless run of batches that the remaining holders have.
  BatchNumber last_intact_batch{};
};

// Whether more members of a segment are removed or have lost their log than recovery tolerates.
bool has_lost_segment(const StreamRecord& record, const meta::Membership& membership,
                      const LogNodeRecords& log_nodes);

// Fences the stream. Returns nullopt if it can be recovered in full, or has been deleted.
// kUnavailable means that a node which may have the missing batches is unresponsive but not
// removed.
Task<Result<std::optional<StreamLoss>>> find_stream_loss(meta::NodeContext context, StreamId id,
                                                         StreamOptions options);

// For the batches that a live stream holds for a disk that it has handed over. Returns the end of
// their gapless run, or nullopt if none is lost. Seals nothing, and fails like find_stream_loss.
Task<Result<std::optional<BatchNumber>>> find_held_batch_loss(meta::NodeContext context,
                                                              StreamId id, StreamRecord record,
                                                              BatchNumber first_batch,
                                                              BatchNumber last_batch,
                                                              StreamOptions options);

// Records last_intact_batch as the stream's end. kAborted means that its record has changed.
Task<Status> accept_stream_loss(meta::NodeContext context, StreamId id, StreamLoss loss,
                                meta::OperationGuard guard);

}  // namespace varve::log
