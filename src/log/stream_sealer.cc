#include "log/stream_sealer.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <set>

#include "base/safety_rule.h"
#include "health/second_domain_timeout.h"
#include "log/failure_domains.h"
#include "log/log_node_client.h"
#include "log/log_node_registration.h"
#include "log/member_selection.h"
#include "log/seal_quorum.h"
#include "meta/transaction_runner.h"
#include "runtime/combinators.h"

namespace varve::log {
namespace {

constexpr size_t max_concurrent_copy_count = 8;
constexpr Duration copy_retry_interval = 100ms;

// One attempt to recover a stream.
class StreamSealer {
 public:
  StreamSealer(meta::NodeContext context, StreamId id, StreamOptions options)
      : context_(context), id_(id), key_(get_stream_key(id)), options_(options) {}

  Task<Result<StreamRecord>> record_end() {
    VARVE_CO_RETURN_IF_ERROR(co_await fence_stream());
    if (record_.value.is_recovered()) co_return record_.value;
    VARVE_CO_RETURN_IF_ERROR(co_await seal_open_segments());
    // Further replies can show copies that then need not be made.
    const MonotonicTime deadline = context_.runtime.get_monotonic_time() + options_.min_hedge_delay;
    while (!seals_.empty() && co_await has_observations_.wait_until(deadline)) {
    }
    const StreamTail tail = find_stream_tail(record_.value, replies_);
    // A successor serves these batches, so they must survive two losses like acknowledged ones.
    if (is_rule_enforced("log.replicate_tail")) {
      VARVE_CO_RETURN_IF_ERROR(co_await for_each_concurrently(
          tail.holders.size(), max_concurrent_copy_count, [&](size_t index) {
            return replicate_batch(get_next(tail.acknowledged_through, index + 1),
                                   tail.holders[index]);
          }));
    }
    VARVE_CO_RETURN_IF_ERROR(co_await commit_end(tail.get_last_batch()));
    co_return record_.value;
  }

 private:
  Status adopt_record(const meta::KeyValue& entry) {
    if (!entry.exists()) {
      return make_error(StatusCode::kNotFound, "stream_id={} does not exist", id_);
    }
    VARVE_ASSIGN_OR_RETURN(record_, meta::parse_versioned<StreamRecord>(entry));
    return {};
  }

  // Afterwards record_ is value, or the newer record that prevented the write.
  Task<Status> replace_record(StreamRecord value) {
    meta::Transaction transaction;
    transaction.put(key_, record_.revision, value.SerializeAsString());
    VARVE_CO_ASSIGN_OR_RETURN(const meta::CommitResult result,
                              co_await meta::commit_transaction(context_.meta, {}, transaction));
    if (!result.is_applied) co_return adopt_record(result.current_values.front());
    record_ = {std::move(value), result.revision};
    co_return Status();
  }

  Task<Status> fence_stream() {
    // A plain read is faster, and may be stale if the record is then replaced by compare-and-swap.
    VARVE_CO_ASSIGN_OR_RETURN(const meta::KeyValue hint, co_await context_.meta.get(key_));
    if (!adopt_record(hint).ok() || record_.value.is_fenced()) {
      VARVE_CO_ASSIGN_OR_RETURN(const auto entries, co_await context_.meta.get_current({key_}));
      VARVE_CO_RETURN_IF_ERROR(adopt_record(entries.front()));
    }
    while (!record_.value.is_fenced()) {
      StreamRecord fenced_record = record_.value;
      fenced_record.set_is_fenced(true);
      VARVE_CO_RETURN_IF_ERROR(co_await replace_record(std::move(fenced_record)));
    }
    co_return Status();
  }

  Task<Status> seal_open_segments() {
    for (const SegmentRecord& segment : record_.value.segments()) {
      if (segment.is_closed()) continue;
      // The writer may not have switched to its newest segment yet.
      if (!is_rule_enforced("log.seal_every_open_segment")) open_segments_.clear();
      open_segments_.push_back(segment);
    }
    std::vector<SegmentMember> members;
    for (const SegmentRecord& segment : open_segments_) {
      members.insert(members.end(), segment.members().begin(), segment.members().end());
    }
    const std::vector<NodeId> nodes = list_distinct_nodes(members);
    for (const NodeId node_id : nodes) seals_.spawn(seal_on_node(node_id));
    bool has_requested_marks = false;
    while (!has_enough_observations()) {
      if (!has_requested_marks && are_open_segments_sealed()) {
        has_requested_marks = true;
        loss_mark_read_.spawn(read_loss_marks(nodes));
      } else if (seals_.empty() && loss_mark_read_.empty()) {
        co_return describe_missing_nodes(members);
      } else {
        co_await has_observations_.wait();
      }
    }
    co_return Status();
  }

  bool are_open_segments_sealed() const {
    return std::ranges::all_of(open_segments_, [&](const SegmentRecord& segment) {
      return is_segment_sealed(segment, replies_);
    });
  }

  bool has_enough_observations() const {
    return can_prove_end(record_.value, open_segments_, replies_, loss_marks_);
  }

  Status describe_missing_nodes(std::span<const SegmentMember> members) const {
    std::set<NodeId> unresponsive_nodes;
    std::set<NodeId> damaged_nodes;
    for (const SegmentMember& member : members) {
      const auto reply = replies_.find(NodeId{member.node_id()});
      if (reply == replies_.end()) {
        unresponsive_nodes.insert(NodeId{member.node_id()});
      } else if (reply->second.lost_through_start_count() >= member.start_count()) {
        damaged_nodes.insert(reply->first);
      }
    }
    return make_error(StatusCode::kUnavailable,
                      "recovery of stream_id={} waits for log nodes [{}]; log nodes [{}] have lost "
                      "their data",
                      id_, fmt::join(unresponsive_nodes, ", "), fmt::join(damaged_nodes, ", "));
  }

  Task<> seal_on_node(NodeId node_id) {
    auto response = co_await parse_log_response<SealResponse>(send_recovery_request(
        context_, node_id, id_, seal_method, SealRequest(), options_.short_request_timeout));
    if (response.ok()) replies_[node_id] = *std::move(response);
    has_observations_.notify_all();
  }

  // An unresponsive node can return from NODE_STATE_LOST, so a cached record is not enough.
  Task<> read_loss_marks(std::vector<NodeId> nodes) {
    std::vector<std::string> keys;
    for (const NodeId node_id : nodes) {
      keys.insert(keys.end(), {meta::get_node_key(node_id), get_log_node_key(node_id)});
    }
    const auto entries = co_await context_.meta.get_current(std::move(keys));
    for (size_t index = 0; entries.ok() && index < nodes.size(); ++index) {
      const auto node = meta::parse_versioned<meta::NodeRecord>((*entries)[2 * index]);
      const auto log_node = meta::parse_versioned<LogNodeRecord>((*entries)[2 * index + 1]);
      if (!node.ok() || !log_node.ok()) continue;
      // A node that runs without the log role stays up, and never replies.
      const bool is_lost = node->value.state() == meta::NODE_STATE_LOST ||
                           node->value.is_log_lost() || node->value.log_address().empty();
      loss_marks_[nodes[index]] = is_lost ? UINT64_MAX : log_node->value.lost_through_start_count();
    }
    has_observations_.notify_all();
  }

  // Nodes that have replied come first, and members that have not come last.
  std::vector<NodeId> list_copy_targets(std::span<const NodeId> holders) const {
    const std::vector<NodeId> members = list_distinct_nodes(list_batch_holders(record_.value));
    std::multimap<std::pair<bool, bool>, NodeId> ranked_targets;
    for (const NodeId node_id :
         rank_log_nodes(context_.membership.get_nodes(), context_.node_id, 0)) {
      if (std::ranges::count(holders, node_id) > 0) continue;
      const bool is_member = std::ranges::count(members, node_id) > 0;
      ranked_targets.emplace(std::pair(!replies_.contains(node_id), is_member), node_id);
    }
    std::vector<NodeId> targets;
    for (const auto& [rank, node_id] : ranked_targets) targets.push_back(node_id);
    return targets;
  }

  // Returns the failure domain without which holders cannot decode their batch, if it is dominant.
  std::optional<std::string> find_required_domain(BatchHolders holders) const {
    if (has_second_domain_timed_out_) return std::nullopt;
    std::optional<std::string> domain = find_dominant_domain(context_, holders.nodes);
    if (!domain || !is_rule_enforced("log.tail_in_two_failure_domains")) return std::nullopt;
    const auto is_inside = [&](NodeId node_id) { return is_in_domain(context_, node_id, *domain); };
    std::erase_if(holders.nodes, is_inside);
    std::erase_if(holders.copy_nodes, is_inside);
    return holders.can_decode() ? std::nullopt : domain;
  }

  Task<Status> replicate_batch(BatchNumber batch_number, BatchHolders holders) {
    if (holders.has_full_redundancy() && !find_required_domain(holders)) co_return Status();
    const Duration hedge_delay = 2 * options_.min_hedge_delay;
    CopyBatchRequest request;
    Buffer fragment;
    VARVE_CO_RETURN_IF_ERROR(co_await call_nodes_with_hedging(
        holders.nodes, 1, hedge_delay,
        [&](NodeId node_id) { return read_batch(node_id, batch_number, fragment, request); }));
    const auto add_copy = [&](NodeId node_id) { return copy_batch(node_id, request, holders); };
    if (!holders.has_full_redundancy()) {
      VARVE_CO_RETURN_IF_ERROR(co_await call_nodes_with_hedging(
          list_copy_targets(holders.copy_nodes), write_quorum - holders.copy_nodes.size(),
          hedge_delay, add_copy));
    }
    const std::optional<std::string> domain = find_required_domain(holders);
    if (!domain) co_return Status();
    std::vector<NodeId> targets = list_copy_targets(holders.copy_nodes);
    std::erase_if(targets,
                  [&](NodeId node_id) { return is_in_domain(context_, node_id, *domain); });
    const auto copy_to_second_domain = [&]() -> Task<Status> {
      while (!(co_await call_nodes_with_hedging(targets, 1, hedge_delay, add_copy)).ok()) {
        co_await sleep_for(copy_retry_interval);
      }
      co_return Status();
    };
    // The successor folds recovered entries at once, and the health is degraded until then.
    const Status status =
        co_await run_with_timeout(health::second_domain_timeout, copy_to_second_domain());
    has_second_domain_timed_out_ |= !status.ok();
    co_return Status();
  }

  // The first call that receives a fragment fails, and leaves it in first_fragment for the second.
  Task<Status> read_batch(NodeId node_id, BatchNumber batch_number, Buffer& first_fragment,
                          CopyBatchRequest& result) {
    ReadBatchRequest request;
    request.set_batch_number(get_value(batch_number));
    VARVE_CO_ASSIGN_OR_RETURN(
        Buffer batch, co_await send_recovery_request(context_, node_id, id_, read_batch_method,
                                                     request, options_.long_request_timeout));
    VARVE_CO_ASSIGN_OR_RETURN(const BatchHeader header, verify_batch(batch));
    if (header.batch_number != batch_number) {
      co_return make_error(StatusCode::kDataLoss, "received batch_number={} instead of {}",
                           header.batch_number, batch_number);
    }
    if (header.is_fragment()) {
      if (first_fragment.empty()) {
        first_fragment = batch;
        co_return make_error(StatusCode::kNotFound, "batch_number={} needs a second fragment",
                             batch_number);
      }
      VARVE_CO_ASSIGN_OR_RETURN(batch, decode_batch(first_fragment, batch));
    }
    result.set_batch(batch.data(), batch.size());
    co_return Status();
  }

  Task<Status> copy_batch(NodeId node_id, const CopyBatchRequest& request, BatchHolders& holders) {
    VARVE_CO_ASSIGN_OR_RETURN(
        const auto response,
        co_await parse_log_response<CopyBatchResponse>(send_recovery_request(
            context_, node_id, id_, copy_batch_method, request, options_.long_request_timeout)));
    extra_holders_.try_emplace(node_id, response.start_count());
    if (std::ranges::count(holders.nodes, node_id) == 0) holders.nodes.push_back(node_id);
    holders.copy_nodes.push_back(node_id);
    co_return Status();
  }

  Task<Status> commit_end(BatchNumber last_batch) {
    // Recoverers that get responses from different nodes find different ends, and one may be
    // serving.
    do {
      StreamRecord ended_record = record_.value;
      ended_record.set_is_recovered(true);
      ended_record.set_last_batch(get_value(last_batch));
      close_segments(ended_record, ended_record.segments_size(), last_batch);
      add_extra_holders(ended_record);
      VARVE_CO_RETURN_IF_ERROR(co_await replace_record(std::move(ended_record)));
    } while (!record_.value.is_recovered() ||
             (record_.value.last_batch() != get_value(last_batch) &&
              !is_rule_enforced("log.first_end_is_final")));
    spdlog::info("stream recovered: stream_id={} folded_through={} last_batch={}", id_,
                 record_.value.folded_through(), record_.value.last_batch());
    co_return Status();
  }

  void add_extra_holders(StreamRecord& record) const {
    for (const auto& [node_id, start_count] : extra_holders_) {
      SegmentMember& holder = *record.add_extra_holders();
      holder.set_node_id(get_value(node_id));
      holder.set_start_count(start_count);
    }
  }

  meta::NodeContext context_;
  const StreamId id_;
  const std::string key_;
  const StreamOptions options_;
  meta::Versioned<StreamRecord> record_;
  std::vector<SegmentRecord> open_segments_;
  SealReplies replies_;
  LossMarks loss_marks_;
  std::map<NodeId, uint64_t> extra_holders_;  // With their start counts.
  bool has_second_domain_timed_out_ = false;
  Condition has_observations_;
  TaskGroup seals_;
  TaskGroup loss_mark_read_;
};

}  // namespace

Task<Result<StreamRecord>> record_stream_end(meta::NodeContext context, StreamId id,
                                             StreamOptions options) {
  StreamSealer sealer(context, id, options);
  co_return co_await sealer.record_end();
}

}  // namespace varve::log
