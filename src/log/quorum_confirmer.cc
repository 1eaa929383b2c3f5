#include "log/quorum_confirmer.h"

#include <algorithm>

#include "base/safety_rule.h"

namespace varve::log {

QuorumConfirmer::QuorumConfirmer(Runtime& runtime, NodeId own_node_id, meta::SealTokens& tokens,
                                 const SegmentMembers& members, Duration hedge_delay,
                                 HeartbeatSender send_heartbeat, std::function<bool()> may_confirm)
    : runtime_(runtime),
      own_node_id_(own_node_id),
      tokens_(tokens),
      members_(members),
      hedge_delay_(hedge_delay),
      send_heartbeat_(std::move(send_heartbeat)),
      may_confirm_(std::move(may_confirm)) {
  tasks_.spawn(run_rounds());
}

PendingConfirmation QuorumConfirmer::request_confirmation(MonotonicTime batch_reply_time) {
  const PendingConfirmation request{tokens_.record_read(), runtime_.get_monotonic_time()};
  if (schedule_.should_start_round(request.arrival_time, batch_reply_time)) {
    scheduled_through_ = request.read_number;
    may_need_round_.notify_all();
  }
  return request;
}

bool QuorumConfirmer::try_confirm(PendingConfirmation request) {
  if (request.read_number > confirmed_through_) collect_store_responses();
  if (request.read_number > confirmed_through_) return false;
  schedule_.record_read_duration(runtime_.get_monotonic_time() - request.arrival_time);
  return true;
}

Task<bool> QuorumConfirmer::wait_until_confirmed(PendingConfirmation request,
                                                 MonotonicTime deadline) {
  if (try_confirm(request)) co_return true;
  schedule_.record_read_duration(runtime_.get_monotonic_time() - request.arrival_time);
  awaited_through_ = std::max(awaited_through_, request.read_number);
  may_need_round_.notify_all();
  update_silent_reply_count();
  while (request.read_number > confirmed_through_ && !is_stopped_ &&
         co_await has_result_.wait_until(deadline)) {
  }
  co_return request.read_number <= confirmed_through_;
}

void QuorumConfirmer::record_acceptance(size_t member_index, ReadNumber read_number,
                                        meta::SealToken token) {
  if (!is_rule_enforced("log.confirmation_needs_later_request"))
    read_number = tokens_.get_last_read_number();
  MemberProgress& progress = progress_[member_index];
  progress.token = token;
  if (read_number <= progress.unsealed_through || !may_confirm_()) return;
  progress.unsealed_through = read_number;
  update_confirmed_reads();
}

void QuorumConfirmer::reset_members() {
  const bool was_round_running = is_round_running();
  heartbeats_.cancel_all();
  progress_ = {};
  round_member_count_ = 0;
  if (was_round_running) start_round();
  update_silent_reply_count();
}

void QuorumConfirmer::stop() {
  is_stopped_ = true;
  has_result_.notify_all();
}

std::optional<meta::SealTokens::Peer> QuorumConfirmer::find_store_peer(size_t member_index) const {
  const meta::SealToken token = progress_[member_index].token;
  const NodeId id = members_.get_node_id(member_index);
  const meta::SealTokens::Peer peer =
      id == own_node_id_ ? tokens_.get_own_state() : tokens_.get_peer(id);
  if (token == meta::SealToken{} || peer.token != token) return std::nullopt;
  return peer;
}

void QuorumConfirmer::collect_store_responses() {
  if (!may_confirm_()) return;
  for (size_t index = 0; index < members_.size(); ++index) {
    ReadNumber& read_number = progress_[index].unsealed_through;
    if (const auto peer = find_store_peer(index))
      read_number = std::max(read_number, peer->answered_through);
  }
  update_confirmed_reads();
}

void QuorumConfirmer::update_confirmed_reads() {
  if (is_stopped_) return;
  std::array<ReadNumber, max_member_count> numbers{};
  std::ranges::transform(progress_, numbers.begin(), &MemberProgress::unsealed_through);
  std::ranges::sort(numbers, std::greater());
  if (numbers[write_quorum - 1] > confirmed_through_) {
    confirmed_through_ = numbers[write_quorum - 1];
    has_result_.notify_all();
  }
  update_silent_reply_count();
  if (!is_round_running()) has_acceptance_.notify_all();
}

bool QuorumConfirmer::is_read_waiting() const { return awaited_through_ > confirmed_through_; }

bool QuorumConfirmer::needs_round() const {
  return is_read_waiting() || scheduled_through_ > std::max(confirmed_through_, round_read_number_);
}

bool QuorumConfirmer::is_round_running() const {
  const size_t member_count = std::ranges::count_if(progress_, [this](const auto& progress) {
    return progress.unsealed_through >= round_read_number_;
  });
  return member_count < round_member_count_ && !is_stopped_;
}

Task<> QuorumConfirmer::run_rounds() {
  while (!is_stopped_) {
    while (!needs_round()) co_await may_need_round_.wait();
    // The first store requests of a read leave at the end of the iteration in which it arrived.
    co_await (is_read_waiting() ? runtime_.wait_for_end_of_iteration()
                                : runtime_.wait_for_next_iteration());
    collect_store_responses();
    if (!needs_round() || is_stopped_) continue;
    const MonotonicTime start_time = runtime_.get_monotonic_time();
    const bool is_measured = schedule_.should_measure_round();
    may_replies_be_silent_ = !is_measured;
    start_round();
    while (is_round_running()) {
      update_silent_reply_count();
      if (co_await has_acceptance_.wait_for(hedge_delay_)) continue;
      may_replies_be_silent_ = false;
      send_to_remaining_members();
    }
    update_silent_reply_count();
    if (is_measured) schedule_.record_round_duration(runtime_.get_monotonic_time() - start_time);
  }
}

// The store's response may be slow, so a read that has its data relies on heartbeats alone.
void QuorumConfirmer::start_round() {
  round_read_number_ = is_read_waiting() ? awaited_through_ : scheduled_through_;
  SegmentMembers::Indexes candidates;
  size_t missing_count = round_member_count_ = write_quorum;
  for (size_t index = 0; index < members_.size() && missing_count > 0; ++index) {
    const auto peer = is_read_waiting() ? std::nullopt : find_store_peer(index);
    if (progress_[index].unsealed_through >= round_read_number_) {
      --missing_count;
    } else if (peer && peer->requested_through >= round_read_number_) {
      --missing_count;
      --round_member_count_;
    } else {
      candidates.push_back(index);
    }
  }
  if (!is_read_waiting() || missing_count == write_quorum) schedule_.record_round_start();
  std::ranges::sort(candidates, {}, [&](size_t index) {
    return std::tuple(progress_[index].is_late, members_[index].suspect_since.has_value(),
                      members_[index].is_demoted, index);
  });
  for (const size_t index : std::span(candidates).first(missing_count)) {
    heartbeats_.spawn(confirm_with_member(index));
  }
}

void QuorumConfirmer::send_to_remaining_members() {
  for (size_t index = 0; index < members_.size(); ++index) {
    MemberProgress& progress = progress_[index];
    if (progress.unsealed_through >= round_read_number_) continue;
    if (progress.pending_count > 0) {
      progress.is_late = true;
    } else {
      heartbeats_.spawn(confirm_with_member(index));
    }
  }
}

Task<> QuorumConfirmer::confirm_with_member(size_t member_index) {
  MemberProgress& progress = progress_[member_index];
  heartbeat_metric_.Increment();
  ++progress.pending_count;
  progress.is_late = !co_await send_heartbeat_(member_index);
  --progress.pending_count;
  update_silent_reply_count();
}

// A reply need not wake the loop before the data of the reads is ready, and then only the last one
// of the round must.
void QuorumConfirmer::update_silent_reply_count() {
  int count = 0;
  if (may_replies_be_silent_ && is_round_running()) {
    for (size_t index = 0; index < members_.size(); ++index) {
      const MemberProgress& progress = progress_[index];
      count += progress.pending_count > 0 && progress.unsealed_through < round_read_number_ &&
               !progress.is_late && members_.get_node_id(index) != own_node_id_;
    }
    if (count > 0 && is_read_waiting()) --count;
  }
  runtime_.change_silent_completion_count(count - std::exchange(silent_reply_count_, count));
}

}  // namespace varve::log
