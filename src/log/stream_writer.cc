#include "log/stream_writer.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/safety_rule.h"
#include "log/failure_domains.h"
#include "log/member_selection.h"

namespace varve::log {
namespace {

constexpr Duration creation_retry_interval = 50ms;
constexpr Duration max_watch_pause = 10s;
constexpr Duration etcd_retry_interval = 500ms;
constexpr int lease_latency_multiple = 10;
constexpr int max_lease_factor = 8;

Duration get_etcd_check_interval(const StreamOptions& options) {
  return options.max_time_without_etcd / 10;
}

// An outage of etcd can begin just before a check.
Duration get_max_fence_delay(const StreamOptions& options) {
  return options.max_time_without_etcd + get_etcd_check_interval(options);
}

SegmentRecord create_segment(std::span<const SegmentMember> members, BatchNumber durable_through) {
  SegmentRecord segment;
  segment.mutable_members()->Assign(members.begin(), members.end());
  segment.set_first_batch(get_value(durable_through) + 1);
  return segment;
}

bool includes_all_members(std::span<const SegmentMember> members, const SegmentRecord& segment) {
  return std::ranges::all_of(segment.members(), [&](const SegmentMember& expected) {
    return std::ranges::any_of(members, [&](const SegmentMember& member) {
      return member.node_id() == expected.node_id() &&
             member.start_count() == expected.start_count();
    });
  });
}

}  // namespace

Task<std::unique_ptr<StreamWriter>> StreamWriter::create(meta::NodeContext context,
                                                         uint32_t thread_index,
                                                         StreamOptions options) {
  while (true) {
    std::unique_ptr<StreamWriter> writer(new StreamWriter(context, thread_index, options));
    if ((co_await writer->record_first_segment()).ok()) co_return writer;
    co_await sleep_for(creation_retry_interval);
  }
}

StreamWriter::StreamWriter(meta::NodeContext context, uint32_t thread_index, StreamOptions options)
    : context_(context),
      thread_index_(thread_index),
      options_(options),
      id_{std::max<uint64_t>(context.runtime.get_random(), 1)},
      checksum_key_{context.runtime.get_random()},
      record_writer_(context.meta, id_) {}

Task<Status> StreamWriter::record_first_segment() {
  const auto members = co_await select_members(context_, thread_index_, {}, options_);
  if (members.size() < write_quorum) {
    co_return make_error(StatusCode::kUnavailable, "only {} log nodes are live", members.size());
  }
  const auto initialize_record = [&](StreamRecord& record) {
    record.set_node_id(get_value(context_.node_id));
    record.set_checksum_key(get_value(checksum_key_));
    record.set_thread_index(thread_index_);
    record.set_lease_period_ns(options_.lease_period / 1ns);
    record.set_max_fence_delay_ns(get_max_fence_delay(options_) / 1ns);
    *record.add_segments() = create_segment(members, BatchNumber{});
  };
  // A deleted key has revision zero again, so the stream's key alone would not stop a delayed copy
  // of this transaction from recreating the stream after its deletion.
  const std::string creator_key =
      fmt::format("{}{}/{}", stream_creator_key_prefix, context_.node_id, thread_index_);
  VARVE_CO_ASSIGN_OR_RETURN(const auto creator, co_await context_.meta.get_current({creator_key}));
  meta::Transaction transaction;
  if (is_rule_enforced("log.create_stream_once")) {
    transaction.put(creator_key, creator.front().revision, get_stream_key(id_));
  }
  const MonotonicTime commit_time = context_.runtime.get_monotonic_time();
  VARVE_CO_RETURN_IF_ERROR(
      (co_await record_writer_.commit(std::move(transaction), initialize_record)).status());
  replicator_.emplace(context_, id_, checksum_key_, get_current_segment(), options_);
  replicator_->set_acknowledgement_deadline(commit_time + get_max_fence_delay(options_));
  tasks_.spawn(extend_acknowledgement_deadline(commit_time));
  tasks_.spawn(run_rolls());
  tasks_.spawn(maintain_idle_mark());
  tasks_.spawn(watch_for_fence());
  co_return Status();
}

Task<Result<meta::Revision>> StreamWriter::commit(meta::Transaction transaction,
                                                  std::optional<FoldPoint> fold_point) {
  const Future<Result<meta::Revision>> result;
  tasks_.spawn(run_commit(std::move(transaction), fold_point, result));
  co_return co_await result.wait_for_value();
}

Task<> StreamWriter::run_commit(meta::Transaction transaction, std::optional<FoldPoint> fold_point,
                                Future<Result<meta::Revision>> result) {
  const auto revision = co_await update_record(std::move(transaction), [&](StreamRecord& record) {
    BatchNumber dropped_through = fold_point ? fold_point->folded_through : folded_through_;
    if (!holds_.empty() && is_rule_enforced("log.hold_handed_over_batches")) {
      dropped_through = std::min(dropped_through, *holds_.begin());
    }
    record.set_folded_through(std::max(record.folded_through(), get_value(dropped_through)));
    if (!fold_point) return;
    VARVE_CHECK(get_value(fold_point->folded_through) >= record.folded_through() &&
                    fold_point->folded_through <= get_durable_batch_number(),
                "folded_through={} is outside [{}, {}]", fold_point->folded_through,
                record.folded_through(), get_durable_batch_number());
    record.set_root(serialize_hash(fold_point->root));
  });
  if (revision.ok() && fold_point) folded_through_ = fold_point->folded_through;
  result.set_value(revision);
}

Task<Result<meta::Revision>> StreamWriter::update_record(
    meta::Transaction transaction, std::function<void(StreamRecord&)> mutate) {
  Result<meta::Revision> revision =
      co_await record_writer_.commit(std::move(transaction), std::move(mutate));
  if (revision.status().code() == StatusCode::kFailedPrecondition) replicator_->mark_fenced();
  replicator_->set_fold_point(BatchNumber{record_writer_.get_record().folded_through()});
  co_return revision;
}

Task<> StreamWriter::watch_for_fence() {
  // Every fold commit ends the watch. While the log nodes respond, they report a takeover anyway.
  co_await record_writer_.wait_until_fenced([this]() -> Task<> {
    const MonotonicTime deadline = context_.runtime.get_monotonic_time() + max_watch_pause;
    do {
      co_await sleep_for(options_.lease_period);
    } while (replicator_->has_lease() && context_.runtime.get_monotonic_time() < deadline);
  });
  replicator_->mark_fenced();
}

// check_time precedes a request that found the stream unfenced. A watch would not do, since a
// member of etcd that is cut off reports no change.
Task<> StreamWriter::extend_acknowledgement_deadline(MonotonicTime check_time) {
  const std::vector<std::string> keys{get_stream_key(id_)};
  while (!is_fenced()) {
    co_await sleep_until(std::max(check_time + get_etcd_check_interval(options_),
                                  context_.runtime.get_monotonic_time() + etcd_retry_interval));
    const MonotonicTime request_time = context_.runtime.get_monotonic_time();
    const auto entries = co_await context_.meta.get_current(keys);
    if (!entries.ok()) continue;
    const auto record = meta::parse_versioned<StreamRecord>(entries->front());
    if (!record.ok()) continue;
    if (!record->exists() || record->value.is_fenced()) co_return replicator_->mark_fenced();
    check_time = request_time;
    replicator_->set_acknowledgement_deadline(check_time + get_max_fence_delay(options_));
  }
}

// After all members have restarted, recovery needs each of them unless the stream is marked idle.
// The mark waits for a fold, so it costs at most two commits per fold.
Task<> StreamWriter::maintain_idle_mark() {
  while (!is_fenced()) {
    const BatchNumber last_batch = get_durable_batch_number();
    co_await sleep_for(options_.idle_mark_delay);
    if (!replicator_->is_idle() || last_batch != get_durable_batch_number() ||
        get_value(last_batch) != record_writer_.get_record().folded_through()) {
      continue;
    }
    replicator_->begin_idle_mark();
    const auto set_mark = [&](StreamRecord& record) {
      record.set_idle_after_batch(get_value(last_batch));
    };
    if (!(co_await update_record({}, set_mark)).ok()) co_return;
    if (replicator_->is_idle() && last_batch == get_durable_batch_number()) {
      co_await replicator_->wait_for_batch_after_idle_mark();
    }
    if (!(co_await update_record({}, &StreamRecord::clear_idle_after_batch)).ok()) co_return;
    replicator_->end_idle_mark();
  }
}

// Recovery waits for the period in the record, so the writer never uses a longer one.
Task<Status> StreamWriter::adapt_lease_period() {
  const Duration recorded_period(record_writer_.get_record().lease_period_ns());
  const Duration required_period = lease_latency_multiple * replicator_->get_quorum_latency();
  Duration period = recorded_period;
  while (period < std::min(required_period, max_lease_factor * options_.lease_period)) period *= 2;
  while (period > std::max(3 * required_period, options_.lease_period)) period /= 2;
  if (period == recorded_period) co_return Status();
  VARVE_CO_RETURN_IF_ERROR(co_await update_record(
      {}, [period](StreamRecord& record) { record.set_lease_period_ns(period / 1ns); }));
  replicator_->set_lease_period(period);
  co_return Status();
}

Task<> StreamWriter::run_rolls() {
  while (!is_fenced()) {
    if (replicator_->get_members().has_write_quorum()) {
      co_await replicator_->wait_for_member_failure(options_.roll_check_interval);
    } else {
      co_await sleep_for(options_.member_failure_timeout / 20);
    }
    if (has_single_domain_batches()) replicator_->request_high_priority_fold();
    if (!(co_await adapt_lease_period()).ok()) co_return;
    std::vector<SegmentMember> members =
        replicator_->get_members().list_healthy_members(context_.runtime.get_monotonic_time());
    const bool has_failed_member = members.size() < replicator_->get_members().size();
    const bool is_forced = context_.runtime.should_inject_fault("log.roll_without_cause");
    if (!has_failed_member && !can_improve_segment() && !is_forced) continue;
    if (has_failed_member) replicator_->request_high_priority_fold();
    members = co_await select_members(context_, thread_index_, std::move(members), options_);
    const bool is_unchanged = members.size() == replicator_->get_members().size() &&
                              includes_all_members(members, get_current_segment());
    if (members.size() < write_quorum || (is_unchanged && !is_forced)) continue;
    if (!(co_await roll_segment(std::move(members))).ok()) co_return;
  }
}

const SegmentRecord& StreamWriter::get_current_segment() const {
  return *record_writer_.get_record().segments().rbegin();
}

bool StreamWriter::can_improve_segment() const {
  const auto& members = get_current_segment().members();
  size_t candidate_count = 0;
  for (const auto& [node_id, node] : context_.membership.get_nodes()) {
    if (!node.is_draining() && !node.is_removed()) {
      candidate_count += node.log_address().empty() ? 0 : 1;
    } else if (std::ranges::count(members, get_value(node_id), &SegmentMember::node_id) > 0) {
      return true;
    }
  }
  const std::set<NodeId> impaired_nodes = context_.health.get_verdict().impaired_log_nodes;
  const size_t usable_count = std::ranges::count_if(members, [&](const SegmentMember& member) {
    return !impaired_nodes.contains(NodeId{member.node_id()});
  });
  return (usable_count < max_member_count && size_t(members.size()) < candidate_count) ||
         can_spread_members(context_, replicator_->get_members().list_node_ids());
}

// Appends continue in the old segment until the new one is recorded, so a roll never waits for etcd
// on the path of a write. Fails only if the stream is fenced.
Task<Status> StreamWriter::roll_segment(std::vector<SegmentMember> members) {
  const bool loses_member = !includes_all_members(members, get_current_segment());
  const auto add_segment = [&](StreamRecord& record) {
    // Recovery does not seal a closed segment, so it must be out of use.
    if (!is_rule_enforced("log.leave_segment_before_closing")) {
      close_segments(record, record.segments_size(), get_durable_batch_number());
    }
    *record.add_segments() = create_segment(members, get_durable_batch_number());
  };
  VARVE_CO_RETURN_IF_ERROR((co_await update_record({}, add_segment)).status());
  const bool had_dominant_domain =
      find_dominant_domain(context_, replicator_->get_members().list_node_ids()).has_value();
  replicator_->switch_segment(get_current_segment());
  if (loses_member || had_dominant_domain) replicator_->request_high_priority_fold();
  spdlog::info("stream rolled: stream_id={} members={}", id_, list_distinct_nodes(members));
  const auto close_old_segment = [last_batch = get_durable_batch_number()](StreamRecord& record) {
    close_segments(record, record.segments_size() - 1, last_batch);
  };
  co_return (co_await update_record({}, close_old_segment)).status();
}

}  // namespace varve::log
