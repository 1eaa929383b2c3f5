#include "log/batch_replicator.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/safety_rule.h"
#include "health/second_domain_timeout.h"
#include "log/batch_holders.h"
#include "log/failure_domains.h"
#include "log/log_node_client.h"

namespace varve::log {
namespace {

// Entries that wait for no tick are held while this many batches of their kind are in flight,
// unless there are enough of them to repay the fixed cost of a batch.
constexpr int group_commit_depth = 2;
constexpr size_t efficient_entry_count = 64;
constexpr int hedge_latency_multiple = 3;
constexpr int latency_smoothing_divisor = 8;

AppendOutcome parse_outcome(const Result<Buffer>& response) {
  if (response.ok()) return ByteReader(*response).read<AppendOutcome>();
  return response.status().code() == StatusCode::kResourceExhausted ? AppendOutcome::full
                                                                    : AppendOutcome::failed;
}

// Returns zero for the response of an older release.
meta::SealToken parse_seal_token(ByteSpan response) {
  ByteReader reader(response);
  reader.read<AppendOutcome>();
  return reader.read<meta::SealToken>();
}

bool renews_lease(const Result<Buffer>& response) {
  const AppendOutcome outcome = parse_outcome(response);
  return outcome == AppendOutcome::accepted || (outcome == AppendOutcome::full && response.ok());
}

}  // namespace

size_t BatchReplicator::InFlightBatch::count_durable_copies() const {
  return std::ranges::count(copies, CopyState::durable, &Copy::state);
}

size_t BatchReplicator::InFlightBatch::get_quorum() const {
  return is_coded && is_rule_enforced("log.four_fragments") ? coded_write_quorum : write_quorum;
}

size_t BatchReplicator::InFlightBatch::get_decodable_count() const {
  return is_coded ? data_fragment_count : 1;
}

void BatchReplicator::InFlightBatch::fall_back_to_copies() {
  if (std::exchange(is_coded, false) && is_rule_enforced("log.fragment_is_no_copy")) copies = {};
}

BatchReplicator::BatchReplicator(meta::NodeContext context, StreamId stream_id,
                                 ChecksumKey checksum_key, const SegmentRecord& segment,
                                 const StreamOptions& options)
    : context_(context),
      stream_id_(stream_id),
      checksum_key_(checksum_key),
      options_(options),
      builder_(stream_id, options),
      members_(segment, options),
      renewal_time_(context.runtime.get_monotonic_time()) {
  tasks_.spawn(run_sender());
  tasks_.spawn(run_heartbeats());
}

AppendedEntry BatchReplicator::append(const EntryHeader& header, ByteSpan payload,
                                      WriteClass write_class) {
  const MonotonicTime now = context_.runtime.get_monotonic_time();
  if (builder_.is_empty() && window_.empty()) progress_time_ = now;
  if (write_class == WriteClass::synchronous) {
    context_.runtime.get_deferred_input().suspend();
  } else {
    ticks_.record_entry(header.disk_id, payload.size());
  }
  // Otherwise run_ticks does.
  if (!ticks_.is_periodic()) ticks_.update_period(now, smoothed_latency_);
  bool allows_edges = context_.membership.has_version(meta::ClusterVersion::v4);
  const ByteSpan compressed_payload = compressor_.try_compress(header, payload, allows_edges, now);
  if (!compressed_payload.empty()) payload = compressed_payload;
  compressor_.record_duration(now, context_.runtime.get_monotonic_time());
  if (write_class == WriteClass::asynchronous && ticks_.is_pairing() && builder_.is_empty() &&
      payload.size() < options_.min_coded_batch_size) {
    pairing_deadline_ = now + ticks_.get_pairing_timeout();
  } else if (write_class == WriteClass::synchronous || !ticks_.is_periodic()) {
    add_immediate_entry(now);
  }
  // With CRC32C, the stale payload under a torn frame can pass for the new one.
  const bool is_keyed = is_rule_enforced("log.keyed_checksums");
  AppendedEntry entry =
      builder_.append(header, payload, is_keyed ? checksum_key_ : no_checksum_key);
  if (tick_task_.empty() || can_admit_batch()) has_work_.notify_all();
  return entry;
}

void BatchReplicator::add_immediate_entry(MonotonicTime now) {
  pairing_deadline_ = MonotonicTime::max();
  ++immediate_entry_count_;
  const MonotonicTime poll_deadline = serial_writer_.record_arrival(1, now);
  if (!ticks_.is_periodic()) context_.runtime.poll_until(poll_deadline);
}

PendingConfirmation BatchReplicator::request_confirmation() {
  const MonotonicTime next_tick_time = context_.runtime.get_next_reaping_time();
  return confirmer_.request_confirmation(tick_task_.empty() ? MonotonicTime::max()
                                                            : next_tick_time + smoothed_latency_);
}

void BatchReplicator::switch_segment(const SegmentRecord& segment) {
  appends_.abandon_calls();
  heartbeats_.cancel_all();
  members_ = SegmentMembers(segment, options_);
  update_demotions();
  update_dominant_domain();
  update_second_domain_timeout(context_.runtime.get_monotonic_time());
  lease_expiry_time_ = MonotonicTime::min();
  confirmer_.reset_members();
  for (InFlightBatch& batch : window_) {
    // Members of two segments can have the same index, and recovery counts nodes as fragments.
    batch.fall_back_to_copies();
    for (Copy& copy : batch.copies) {
      // Recovery consults one segment's quorum at a time, which can miss copies split over two.
      if (copy.state == CopyState::pending || is_rule_enforced("log.copies_in_one_segment")) {
        copy = {};
      }
    }
  }
  send_heartbeats(MonotonicTime::max(), true);
  has_work_.notify_all();
}

void BatchReplicator::request_high_priority_fold() {
  high_priority_through_ = durable_through_;
  if (is_fold_high_priority()) has_progress_.notify_all();
}

void BatchReplicator::mark_fenced() {
  is_fenced_ = true;
  confirmer_.stop();
  has_progress_.notify_all();
}

void BatchReplicator::set_acknowledgement_deadline(MonotonicTime deadline) {
  acknowledgement_deadline_ = deadline;
  if (!is_fenced_) advance_durable_batch(context_.runtime.get_monotonic_time());
  has_work_.notify_all();
}

void BatchReplicator::set_lease_period(Duration period) {
  lease_period_ = period;
  lease_expiry_time_ = std::min(lease_expiry_time_, renewal_time_ + period);
}

void BatchReplicator::end_idle_mark() {
  batch_after_idle_mark_ = {};
  if (!is_fenced_) advance_durable_batch(context_.runtime.get_monotonic_time());
  has_work_.notify_all();
}

Duration BatchReplicator::get_quorum_latency() const {
  std::vector<Duration> latencies(members_.size());
  for (size_t member_index = 0; member_index < members_.size(); ++member_index) {
    const NodeId node_id = members_.get_node_id(member_index);
    latencies[member_index] =
        std::max(context_.health.get_smoothed_latency(node_id, health::RequestKind::append),
                 context_.health.get_smoothed_latency(node_id, health::RequestKind::ping));
  }
  std::ranges::sort(latencies);
  return latencies[write_quorum - 1];
}

bool BatchReplicator::has_lease() const {
  return !is_fenced_ && context_.runtime.get_monotonic_time() < lease_expiry_time_;
}

Duration BatchReplicator::get_stall_duration() const {
  return context_.runtime.get_monotonic_time() -
         (is_idle() ? renewal_time_ : std::min(renewal_time_, progress_time_));
}

Duration BatchReplicator::get_failure_duration() const {
  size_t expected_count = 0, queued_count = 0;
  for (size_t index = 0; !window_.empty() && index < members_.size(); ++index) {
    const Copy& copy = window_.front().copies[index];
    const bool is_queued =
        copy.state == CopyState::pending && is_queued_at_member(index, copy.send_time);
    queued_count += is_queued ? 1 : 0;
    expected_count += is_queued || copy.state == CopyState::durable ? 1 : 0;
  }
  if (queued_count == 0 || expected_count < get_required_copy_count(0)) return get_stall_duration();
  return context_.runtime.get_monotonic_time() - renewal_time_;
}

// A member receives requests in order, and accepts none while its device is stalled.
bool BatchReplicator::is_queued_at_member(size_t member_index, MonotonicTime send_time) const {
  const MonotonicTime renewal_time = members_[member_index].renewal_time;
  const Duration max_age = options_.member_failure_timeout + lease_period_;
  return renewal_time > send_time &&
         context_.runtime.get_monotonic_time() < renewal_time + max_age &&
         is_rule_enforced("log.append_waits_in_advancing_queue");
}

bool BatchReplicator::awaits_second_domain() const {
  return !window_.empty() && window_.front().count_durable_copies() >= write_quorum &&
         !survives_domain_loss(window_.front());
}

Task<> BatchReplicator::run_ticks() {
  Runtime& runtime = context_.runtime;
  const absl::Cleanup stop_deferral = [&] { runtime.get_deferred_input().stop(); };
  while (ticks_.is_periodic() && !is_fenced_) {
    const MonotonicTime now = runtime.get_monotonic_time();
    const MonotonicTime next_tick_time =
        now + ticks_.get_delay_to_next_tick(context_.clock.get_time(now).wall_time);
    runtime.get_deferred_input().reap(now, next_tick_time);
    if (runtime.get_deferred_input().is_active())
      co_await runtime.get_deferred_input().wait_until_drained();
    is_tick_due_ = true;
    has_work_.notify_all();
    co_await sleep_until(next_tick_time);
    ticks_.update_period(next_tick_time, smoothed_latency_);
  }
  is_tick_due_ = true;
  has_work_.notify_all();
}

Task<> BatchReplicator::run_sender() {
  while (true) {
    // A failure within send_missing_copies has notified nobody.
    if (has_unhandled_failure_) {
      co_await context_.runtime.wait_for_next_iteration();
    } else if (!can_admit_batch()) {
      co_await has_work_.wait_until(
          std::min({get_next_hedge_time(), appends_.get_next_deadline(), pairing_deadline_}));
    }
    co_await context_.runtime.wait_for_end_of_iteration();
    if (is_fenced_) co_return;
    const MonotonicTime now = context_.runtime.get_monotonic_time();
    if (ticks_.is_periodic() && tick_task_.empty()) tick_task_.spawn(run_ticks());
    if (now >= pairing_deadline_) add_immediate_entry(now);
    admit_batches(now);
    appends_.expire_calls(now, [this](const SentAppend& append) {
      return is_queued_at_member(append.member_index, append.stamp.send_time);
    });
    mark_timed_out_members(now);
    has_unhandled_failure_ = false;
    send_missing_copies(now);
  }
}

bool BatchReplicator::can_admit_batch() const {
  if (builder_.is_empty() || in_flight_bytes_ >= options_.max_in_flight_bytes) return false;
  if (builder_.has_full_batch()) return true;
  // On a congested network, fewer batches cost fewer packets, and are large enough to be coded.
  const size_t half_depth = divide_rounding_up(options_.pipeline_depth, 2);
  const bool is_congested = smoothed_latency_ > half_depth * options_.max_batch_delay;
  if (window_.size() >= (is_congested ? half_depth : options_.pipeline_depth)) return false;
  if (is_tick_due_) return true;
  if (immediate_entry_count_ == 0) return false;
  const auto has_immediate_entries = [](const InFlightBatch& batch) {
    return batch.immediate_entry_count > 0;
  };
  return immediate_entry_count_ >= efficient_entry_count ||
         std::ranges::count_if(window_, has_immediate_entries) < group_commit_depth;
}

void BatchReplicator::admit_batches(MonotonicTime now) {
  while (can_admit_batch()) {
    const size_t immediate_count = std::min(immediate_entry_count_, builder_.get_entry_count());
    immediate_entry_count_ -= immediate_count;
    pairing_deadline_ = MonotonicTime::max();
    window_.push_back({.immediate_entry_count = immediate_count,
                       .is_periodic = is_tick_due_ && immediate_count == 0,
                       .bytes = builder_.take_batch(durable_through_)});
    in_flight_bytes_ += get_total_size(window_.back().bytes);
    window_.back().is_coded = should_code_newest_batch();
    confirmer_.record_batch(now + smoothed_latency_);
    batch_metric_.Increment();
  }
  if (builder_.is_empty()) is_tick_due_ = false;
}

bool BatchReplicator::should_code_newest_batch() const {
  const BufferChain& bytes = window_.back().bytes;
  // Recovery may receive the batch after an idle mark from only one member.
  const bool follows_idle_mark =
      get_next(durable_through_, window_.size()) == batch_after_idle_mark_ &&
      is_rule_enforced("log.batch_after_idle_mark_is_whole");
  return get_total_size(bytes) >= options_.min_coded_batch_size && !follows_idle_mark &&
         get_checksum_key(bytes.front()) != no_checksum_key;
}

void BatchReplicator::mark_timed_out_members(MonotonicTime now) {
  for (const InFlightBatch& batch : window_) {
    for (size_t member_index = 0; member_index < members_.size(); ++member_index) {
      const MonotonicTime hedge_time = get_hedge_time(batch, member_index);
      if (hedge_time <= now || (hedge_time != MonotonicTime::max() &&
                                context_.runtime.should_inject_fault("log.hedge_early"))) {
        record_failure(member_index, batch.copies[member_index].send_time);
        hedge_metric_.Increment();
      }
    }
  }
}

void BatchReplicator::send_missing_copies(MonotonicTime now) {
  for (size_t batch_index = 0; batch_index < window_.size(); ++batch_index) {
    InFlightBatch& batch = window_[batch_index];
    const SegmentMembers::Indexes usable_members = members_.list_usable_members();
    SegmentMembers::Indexes outside_members;
    for (const size_t member_index : usable_members) {
      if (!members_[member_index].is_in_dominant_domain) outside_members.push_back(member_index);
    }
    if (usable_members.size() < coded_write_quorum ||
        outside_members.size() < data_fragment_count) {
      batch.fall_back_to_copies();
    }
    has_batch_after_idle_mark_.notify_all();
    send_copies(batch_index, outside_members, count_copies_outside_dominant_domain(batch),
                batch.get_decodable_count(), now);
    send_copies(batch_index, usable_members, batch.count_durable_copies(),
                std::max(get_required_copy_count(batch_index), write_quorum), now);
  }
}

void BatchReplicator::send_copies(size_t batch_index, const SegmentMembers::Indexes& candidates,
                                  size_t durable_count, size_t required_count, MonotonicTime now) {
  const InFlightBatch& batch = window_[batch_index];
  size_t expected_count = durable_count;
  for (const size_t member_index : candidates) {
    if (batch.copies[member_index].state == CopyState::pending) ++expected_count;
  }
  for (const size_t member_index : candidates) {
    if (expected_count >= required_count) break;
    if (batch.copies[member_index].state != CopyState::absent) continue;
    send_copy(member_index, batch_index, now);
    ++expected_count;
  }
}

MonotonicTime BatchReplicator::get_hedge_time(const InFlightBatch& batch, size_t member_index) {
  const Copy& copy = batch.copies[member_index];
  if (copy.state != CopyState::pending || members_[member_index].suspect_since) {
    return MonotonicTime::max();
  }
  const size_t durable_count = batch.count_durable_copies();
  if (durable_count == 0 || (durable_count >= batch.get_quorum() && survives_domain_loss(batch))) {
    return MonotonicTime::max();
  }
  return std::max(copy.send_time, batch.first_reply_time) +
         std::max({options_.min_hedge_delay, hedge_latency_multiple * smoothed_latency_,
                   batch.first_latency});
}

MonotonicTime BatchReplicator::get_next_hedge_time() {
  MonotonicTime next_time = MonotonicTime::max();
  for (const InFlightBatch& batch : window_) {
    for (size_t member_index = 0; member_index < members_.size(); ++member_index) {
      next_time = std::min(next_time, get_hedge_time(batch, member_index));
    }
  }
  return next_time;
}

void BatchReplicator::send_copy(size_t member_index, size_t batch_index, MonotonicTime now) {
  InFlightBatch& batch = window_[batch_index];
  MemberState& member = members_[member_index];
  batch.copies[member_index] = {CopyState::pending, now};
  ++member.pending_append_count;
  const SentAppend append{member_index, get_next(durable_through_, batch_index + 1), batch.is_coded,
                          make_stamp(now)};
  if (member.peer == nullptr) {
    const Result<std::string> address =
        find_log_address(context_, members_.get_node_id(member_index));
    if (!address.ok()) return handle_append_response(append, address.status());
    member.peer = &context_.rpc.get_peer(*address);
  }
  absl::InlinedVector<Buffer, 4> body;
  body.push_back(encode_append_header(member_index));
  if (batch.is_coded) {
    body.push_back(encode_fragment(batch.bytes, member_index));
  } else {
    body.insert(body.end(), batch.bytes.begin(), batch.bytes.end());
  }
  appends_.start_call(*member.peer, batch.is_periodic ? periodic_append_method : append_method,
                      body, append);
}

void BatchReplicator::handle_append_response(const SentAppend& append,
                                             const Result<Buffer>& response) {
  const size_t member_index = append.member_index;
  --members_[member_index].pending_append_count;
  const bool is_accepted = handle_response(member_index, response, append.stamp);
  if (is_accepted) {
    clear_suspicion(member_index);
    context_.health.record_response(members_.get_node_id(member_index), health::RequestKind::append,
                                    append.stamp.send_time);
  }
  has_unhandled_failure_ |= !is_accepted;
  has_work_.notify_all();
  if (is_fenced_ || append.batch_number <= durable_through_) return;
  InFlightBatch& batch = window_[get_value(append.batch_number) - get_value(durable_through_) - 1];
  if (append.is_fragment != batch.is_coded) return;
  batch.copies[member_index].state = is_accepted ? CopyState::durable : CopyState::absent;
  if (is_accepted) record_durable_copy(batch, member_index);
}

void BatchReplicator::record_durable_copy(InFlightBatch& batch, size_t member_index) {
  const MonotonicTime now = context_.runtime.get_monotonic_time();
  const Duration latency = now - batch.copies[member_index].send_time;
  if (batch.count_durable_copies() == 1) {
    batch.first_reply_time = now;
    batch.first_latency = latency;
  } else if (batch.count_durable_copies() + 1 == batch.get_quorum()) {
    // A pause of this process or of the network is not the members' smoothed latency.
    const Duration sample = std::min(latency, options_.min_hedge_delay + 2 * smoothed_latency_);
    smoothed_latency_ += (sample - smoothed_latency_) / latency_smoothing_divisor;
  }
  advance_durable_batch(now);
}

size_t BatchReplicator::get_required_copy_count(size_t batch_index) const {
  // Recovery concludes from any three members that an idle stream has no further batch.
  if (get_next(durable_through_, batch_index + 1) == batch_after_idle_mark_ &&
      is_rule_enforced("log.batch_after_idle_mark_needs_all_members")) {
    return members_.size();
  }
  return is_rule_enforced("log.three_copies") ? window_[batch_index].get_quorum() : 2;
}

size_t BatchReplicator::count_copies_outside_dominant_domain(const InFlightBatch& batch) const {
  size_t copy_count = 0;
  for (size_t member_index = 0; member_index < members_.size(); ++member_index) {
    if (batch.copies[member_index].state == CopyState::durable &&
        !members_[member_index].is_in_dominant_domain) {
      ++copy_count;
    }
  }
  return copy_count;
}

bool BatchReplicator::survives_domain_loss(const InFlightBatch& batch) const {
  return count_copies_outside_dominant_domain(batch) >= batch.get_decodable_count() ||
         !is_rule_enforced("log.two_failure_domains");
}

bool BatchReplicator::may_acknowledge(MonotonicTime now) const {
  return now < acknowledgement_deadline_ || !is_rule_enforced("log.acknowledgement_needs_etcd");
}

void BatchReplicator::advance_durable_batch(MonotonicTime now) {
  if (!may_acknowledge(now)) return;
  while (!window_.empty() && window_.front().count_durable_copies() >= get_required_copy_count(0)) {
    if (!survives_domain_loss(window_.front())) {
      if (now < second_domain_deadline_) break;
      single_domain_through_ = get_next(durable_through_);
    }
    in_flight_bytes_ -= get_total_size(window_.front().bytes);
    serial_writer_.record_completion(window_.front().immediate_entry_count);
    window_.pop_front();
    durable_through_ = get_next(durable_through_);
    progress_time_ = now;
    has_progress_.notify_all();
  }
}

void BatchReplicator::update_demotions() {
  for (size_t member_index = 0; member_index < members_.size(); ++member_index) {
    members_[member_index].is_demoted = !context_.health.is_healthy(
        members_.get_node_id(member_index), health::RequestKind::append);
  }
}

bool BatchReplicator::update_dominant_domain() {
  const auto domain = find_dominant_domain(context_, members_.list_node_ids());
  bool has_changed = false;
  for (size_t member_index = 0; member_index < members_.size(); ++member_index) {
    const bool is_inside =
        domain && is_in_domain(context_, members_.get_node_id(member_index), *domain);
    has_changed |=
        std::exchange(members_[member_index].is_in_dominant_domain, is_inside) != is_inside;
  }
  return has_changed;
}

void BatchReplicator::update_second_domain_timeout(MonotonicTime now) {
  bool has_dominant_domain = false;
  bool has_usable_outside_member = false;
  for (size_t member_index = 0; member_index < members_.size(); ++member_index) {
    const MemberState& member = members_[member_index];
    has_dominant_domain |= member.is_in_dominant_domain;
    has_usable_outside_member |= !member.is_in_dominant_domain && !member.suspect_since;
  }
  second_domain_deadline_ =
      has_dominant_domain && !has_usable_outside_member
          ? std::min(second_domain_deadline_, now + health::second_domain_timeout)
          : MonotonicTime::max();
}

void BatchReplicator::clear_suspicion(size_t member_index) {
  if (std::exchange(members_[member_index].suspect_since, std::nullopt)) {
    update_second_domain_timeout(context_.runtime.get_monotonic_time());
  }
}

Task<> BatchReplicator::run_heartbeats() {
  while (!is_fenced_) {
    const Duration interval = lease_period_ * 3 / 10;
    const Duration retry_delay = std::min(2 * options_.min_hedge_delay, interval / 2);
    const MonotonicTime now = context_.runtime.get_monotonic_time();
    const Duration hedge_timeout =
        std::max(lease_period_ * 3 / 4, hedge_latency_multiple * smoothed_latency_);
    update_demotions();
    const bool has_domain_changed = update_dominant_domain();
    update_second_domain_timeout(now);
    // The durable batches may be in one domain, and later ones are useless without them.
    if (has_domain_changed) request_high_priority_fold();
    if (has_domain_changed || now >= second_domain_deadline_) {
      advance_durable_batch(now);
      has_work_.notify_all();
    }
    for (size_t member_index = 0; member_index < members_.size(); ++member_index) {
      if (now - members_[member_index].heartbeat_send_time.value_or(now) >= hedge_timeout) {
        record_failure(member_index, now - hedge_timeout);
      }
    }
    const MonotonicTime threshold = now - interval / 3;
    send_heartbeats(threshold, false);
    while (renewal_time_ < threshold && co_await has_progress_.wait_until(now + retry_delay)) {
    }
    if (renewal_time_ < threshold) send_heartbeats(threshold, true);
    if (!members_.has_write_quorum() || co_await has_failure_.wait_until(now + interval))
      co_await sleep_until(now + retry_delay);
  }
}

void BatchReplicator::send_heartbeats(MonotonicTime threshold, bool include_spares) {
  const MonotonicTime now = context_.runtime.get_monotonic_time();
  const SegmentMembers::Indexes usable_members = members_.list_usable_members();
  for (size_t member_index = 0; member_index < members_.size(); ++member_index) {
    const MemberState& member = members_[member_index];
    const size_t rank = std::ranges::find(usable_members, member_index) - usable_members.begin();
    // A spare is not needed for the lease, so it is only checked for failure.
    const bool is_due =
        member.suspect_since || member.renewal_time < (rank < write_quorum || include_spares
                                                           ? threshold
                                                           : now - options_.member_failure_timeout);
    if (is_due && !member.heartbeat_send_time && !member.has_restarted) {
      heartbeats_.spawn(send_heartbeat(member_index, now));
    }
  }
}

Task<> BatchReplicator::send_heartbeat(size_t member_index, MonotonicTime now) {
  members_[member_index].heartbeat_send_time = now;
  const RequestStamp stamp = make_stamp(now);
  const Result<Buffer> response = co_await call_with_heartbeat(member_index);
  MemberState& member = members_[member_index];
  member.heartbeat_send_time.reset();
  if (response.ok()) {
    context_.health.record_response(members_.get_node_id(member_index), health::RequestKind::ping,
                                    now);
  }
  // A heartbeat touches no disk, so it does not clear a member whose append has timed out.
  if (handle_response(member_index, response, stamp) && member.suspect_since &&
      member.pending_append_count == 0) {
    clear_suspicion(member_index);
    has_work_.notify_all();
  }
}

Task<bool> BatchReplicator::send_confirmation(size_t member_index) {
  const RequestStamp stamp = make_stamp(context_.runtime.get_monotonic_time());
  const Result<Buffer> response = co_await call_with_heartbeat(member_index);
  handle_response(member_index, response, stamp);
  co_return renews_lease(response);
}

Buffer BatchReplicator::encode_append_header(size_t member_index) const {
  const SegmentMember& member = members_[member_index].identity;
  return Buffer::copy_from(get_object_bytes(AppendHeader{.node_id = NodeId{member.node_id()},
                                                         .start_count = member.start_count(),
                                                         .stream_id = stream_id_,
                                                         .acknowledged_through = durable_through_,
                                                         .folded_through = folded_through_}));
}

Task<Result<Buffer>> BatchReplicator::call_with_heartbeat(size_t member_index) {
  return call_log_node(context_, members_.get_node_id(member_index), append_method,
                       {encode_append_header(member_index)}, options_.short_request_timeout);
}

bool BatchReplicator::handle_response(size_t member_index, const Result<Buffer>& response,
                                      RequestStamp stamp) {
  const AppendOutcome outcome = parse_outcome(response);
  MemberState& member = members_[member_index];
  if (renews_lease(response)) {
    confirmer_.record_acceptance(member_index, stamp.last_read_number, parse_seal_token(*response));
    member.renewal_time = std::max(member.renewal_time, stamp.send_time);
    const MonotonicTime renewal_time = members_.get_renewal_time();
    if (renewal_time + lease_period_ > lease_expiry_time_) {
      lease_expiry_time_ = renewal_time + lease_period_;
      renewal_time_ = std::max(renewal_time_, renewal_time);
      has_progress_.notify_all();
    }
  }
  if (outcome == AppendOutcome::accepted) return true;
  if (outcome == AppendOutcome::sealed) mark_fenced();
  if (outcome == AppendOutcome::full) request_high_priority_fold();
  if (outcome == AppendOutcome::restarted) {
    member.has_restarted = true;
    has_failure_.notify_all();
  }
  if (outcome == AppendOutcome::failed) {
    record_failure(member_index, stamp.send_time);
  } else {
    mark_suspect(member_index, context_.runtime.get_monotonic_time());
  }
  return false;
}

void BatchReplicator::record_failure(size_t member_index, MonotonicTime send_time) {
  context_.health.record_failure(members_.get_node_id(member_index), health::RequestKind::append,
                                 send_time);
  mark_suspect(member_index, context_.runtime.get_monotonic_time());
}

void BatchReplicator::mark_suspect(size_t member_index, MonotonicTime now) {
  members_.mark_suspect(member_index, now);
  has_work_.notify_all();
  if (!members_.has_write_quorum()) has_failure_.notify_all();
}

}  // namespace varve::log
