#include "log/stream_loss.h"

#include <spdlog/spdlog.h>

#include "log/batch_holders.h"
#include "log/log_node_client.h"
#include "log/stream_redundancy.h"
#include "log/stream_sealer.h"
#include "meta/transaction_runner.h"

namespace varve::log {
namespace {

bool is_node_removed(const meta::Membership& membership, NodeId id) {
  const meta::NodeRecord* node = membership.find_node(id);
  return node != nullptr && node->is_removed();
}

// Also seals the stream on that node, unless request is for a handover.
Task<Status> add_stored_batches(meta::NodeContext context, NodeId node_id, StreamId id,
                                ReadEntriesRequest request, Duration timeout,
                                HoldersByBatch& holders) {
  while (true) {
    VARVE_CO_ASSIGN_OR_RETURN(
        const auto page, co_await parse_log_response<ReadEntriesResponse>(send_recovery_request(
                             context, node_id, id, read_entries_method, request, timeout)));
    add_holder(node_id, page, holders);
    if (page.next_batch() <= request.first_batch()) co_return Status();
    request.set_first_batch(page.next_batch());
  }
}

// Returns the end of the gapless run from request.first_batch(), or nullopt if the run reaches
// request.last_batch().
Task<Result<std::optional<BatchNumber>>> survey_holders(meta::NodeContext context, StreamId id,
                                                        const StreamRecord& record,
                                                        ReadEntriesRequest request,
                                                        Duration timeout) {
  HoldersByBatch holders;
  Status first_holder_error;
  for (const NodeId node_id : list_distinct_nodes(list_batch_holders(record))) {
    if (is_node_removed(context.membership, node_id)) continue;
    const Status status =
        co_await add_stored_batches(context, node_id, id, request, timeout, holders);
    if (status.ok()) continue;
    first_holder_error.Update(make_error(
        StatusCode::kUnavailable,
        "node {} may hold writes of stream_id={}; start it or remove it: {}", node_id, id, status));
  }
  uint64_t last_batch = request.first_batch() - 1;
  while (holders[last_batch + 1].can_decode()) ++last_batch;
  if (last_batch >= request.last_batch()) co_return std::nullopt;
  VARVE_CO_RETURN_IF_ERROR(first_holder_error);
  co_return BatchNumber{last_batch};
}

}  // namespace

bool has_lost_segment(const StreamRecord& record, const meta::Membership& membership,
                      const LogNodeRecords& log_nodes) {
  const auto is_lost = [&](const SegmentMember& member) {
    const auto log_node = log_nodes.find(NodeId{member.node_id()});
    return is_node_removed(membership, NodeId{member.node_id()}) ||
           (log_node != log_nodes.end() &&
            log_node->second.lost_through_start_count() >= member.start_count());
  };
  return std::ranges::any_of(record.segments(), [&](const SegmentRecord& segment) {
    return std::cmp_greater(std::ranges::count_if(segment.members(), is_lost),
                            tolerated_loss_count);
  });
}

Task<Result<std::optional<StreamLoss>>> find_stream_loss(meta::NodeContext context, StreamId id,
                                                         StreamOptions options) {
  const Status recovery_status = (co_await record_stream_end(context, id, options)).status();
  VARVE_CO_RETURN_IF_ERROR(co_await context.membership.refresh());
  VARVE_CO_ASSIGN_OR_RETURN(const auto log_nodes, co_await list_log_node_records(context.meta));
  VARVE_CO_ASSIGN_OR_RETURN(const auto entries,
                            co_await context.meta.get_current({get_stream_key(id)}));
  VARVE_CO_ASSIGN_OR_RETURN(auto record, meta::parse_versioned<StreamRecord>(entries.front()));
  if (!record.exists()) co_return std::nullopt;
  if (!record.value.is_recovered() &&
      !(record.value.is_fenced() &&
        has_lost_segment(record.value, context.membership, log_nodes))) {
    co_return recovery_status;
  }
  ReadEntriesRequest request;
  request.set_first_batch(record.value.folded_through() + 1);
  request.set_last_batch(record.value.is_recovered() ? record.value.last_batch() : UINT64_MAX);
  VARVE_CO_ASSIGN_OR_RETURN(
      const std::optional<BatchNumber> last_intact_batch,
      co_await survey_holders(context, id, record.value, request, options.long_request_timeout));
  if (!last_intact_batch) co_return std::nullopt;
  co_return StreamLoss{std::move(record), *last_intact_batch};
}

Task<Result<std::optional<BatchNumber>>> find_held_batch_loss(meta::NodeContext context,
                                                              StreamId id, StreamRecord record,
                                                              BatchNumber first_batch,
                                                              BatchNumber last_batch,
                                                              StreamOptions options) {
  VARVE_CO_RETURN_IF_ERROR(co_await context.membership.refresh());
  VARVE_CO_ASSIGN_OR_RETURN(const auto log_nodes, co_await list_log_node_records(context.meta));
  if (!has_lost_segment(record, context.membership, log_nodes)) co_return std::nullopt;
  ReadEntriesRequest request;
  request.mutable_target()->set_is_handover(true);
  request.set_first_batch(get_value(first_batch));
  request.set_last_batch(get_value(last_batch));
  co_return co_await survey_holders(context, id, record, request, options.long_request_timeout);
}

Task<Status> accept_stream_loss(meta::NodeContext context, StreamId id, StreamLoss loss,
                                meta::OperationGuard guard) {
  StreamRecord& record = loss.record.value;
  record.set_is_recovered(true);
  record.set_last_batch(get_value(loss.last_intact_batch));
  record.set_accepted_loss_count(record.accepted_loss_count() + 1);
  close_segments(record, record.segments_size(), loss.last_intact_batch);
  meta::Transaction transaction;
  transaction.put(get_stream_key(id), loss.record.revision, record.SerializeAsString());
  VARVE_CO_ASSIGN_OR_RETURN(
      const meta::CommitResult result,
      co_await meta::commit_transaction(context.meta, {.guard = guard}, std::move(transaction)));
  if (!result.is_applied) {
    co_return make_error(StatusCode::kAborted, "the record of stream_id={} has changed", id);
  }
  spdlog::warn("accepted the loss of batches: stream_id={} folded_through={} last_batch={}", id,
               record.folded_through(), record.last_batch());
  co_return Status();
}

}  // namespace varve::log
