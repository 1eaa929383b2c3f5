#include "log/quorum_confirmer.h"

#include <algorithm>
#include <numeric>

#include "base/safety_rule.h"

namespace varve::log {

QuorumConfirmer::QuorumConfirmer(Runtime& runtime, const SegmentMembers& members,
                                 Duration hedge_delay, HeartbeatSender send_heartbeat)
    : runtime_(runtime),
      members_(members),
      hedge_delay_(hedge_delay),
      send_heartbeat_(std::move(send_heartbeat)) {
  tasks_.spawn(run_rounds());
}

PendingConfirmation QuorumConfirmer::request_confirmation(MonotonicTime batch_reply_time) {
  const MonotonicTime now = runtime_.get_monotonic_time();
  last_read_number_ = get_next(last_read_number_);
  if (schedule_.should_start_round(now, batch_reply_time)) request_round(last_read_number_);
  return {last_read_number_, now};
}

bool QuorumConfirmer::try_confirm(PendingConfirmation request) {
  if (request.read_number > confirmed_through_) return false;
  schedule_.record_read_duration(runtime_.get_monotonic_time() - request.arrival_time);
  return true;
}

Task<bool> QuorumConfirmer::wait_until_confirmed(PendingConfirmation request,
                                                 MonotonicTime deadline) {
  schedule_.record_read_duration(runtime_.get_monotonic_time() - request.arrival_time);
  request_round(request.read_number);
  while (request.read_number > confirmed_through_ && !is_stopped_ &&
         co_await has_result_.wait_until(deadline)) {
  }
  co_return request.read_number <= confirmed_through_;
}

void QuorumConfirmer::record_acceptance(size_t member_index, ReadNumber last_read_number) {
  if (!is_rule_enforced("log.confirmation_needs_later_request"))
    last_read_number = last_read_number_;
  ReadNumber& accepted_through = progress_[member_index].accepted_through;
  if (last_read_number <= accepted_through || is_stopped_) return;
  accepted_through = last_read_number;
  std::array<ReadNumber, max_member_count> numbers{};
  std::ranges::transform(progress_, numbers.begin(), &MemberProgress::accepted_through);
  std::ranges::sort(numbers, std::greater());
  if (numbers[write_quorum - 1] <= confirmed_through_) return;
  confirmed_through_ = numbers[write_quorum - 1];
  has_result_.notify_all();
}

void QuorumConfirmer::reset_members() {
  heartbeats_.cancel_all();
  progress_ = {};
  if (is_round_running()) send_to_best_members();
}

void QuorumConfirmer::stop() {
  is_stopped_ = true;
  has_result_.notify_all();
}

void QuorumConfirmer::request_round(ReadNumber read_number) {
  urgent_through_ = std::max(urgent_through_, read_number);
  if (urgent_through_ > confirmed_through_) has_urgent_read_.notify_all();
}

Task<> QuorumConfirmer::run_rounds() {
  while (!is_stopped_) {
    while (urgent_through_ <= confirmed_through_) co_await has_urgent_read_.wait();
    co_await runtime_.wait_for_end_of_iteration();
    if (urgent_through_ <= confirmed_through_) continue;
    const MonotonicTime start_time = runtime_.get_monotonic_time();
    round_read_number_ = last_read_number_;
    schedule_.record_round_start();
    round_metric_.Increment();
    send_to_best_members();
    for (MonotonicTime hedge_time = start_time + hedge_delay_;
         is_round_running() && !is_stopped_;) {
      if (co_await has_result_.wait_until(hedge_time)) continue;
      send_to_remaining_members();
      hedge_time = runtime_.get_monotonic_time() + hedge_delay_;
    }
    schedule_.record_round_duration(runtime_.get_monotonic_time() - start_time);
  }
}

void QuorumConfirmer::send_to_best_members() {
  SegmentMembers::Indexes indexes(members_.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::sort(indexes, {}, [&](size_t index) {
    return std::tuple(progress_[index].is_late, members_[index].suspect_since.has_value(),
                      members_[index].is_demoted, index);
  });
  for (const size_t index : std::span(indexes).first(write_quorum)) {
    heartbeats_.spawn(confirm_with_member(index));
  }
}

void QuorumConfirmer::send_to_remaining_members() {
  for (size_t index = 0; index < members_.size(); ++index) {
    MemberProgress& progress = progress_[index];
    if (progress.accepted_through >= round_read_number_) continue;
    if (progress.pending_count > 0) {
      progress.is_late = true;
    } else {
      heartbeats_.spawn(confirm_with_member(index));
    }
  }
}

Task<> QuorumConfirmer::confirm_with_member(size_t member_index) {
  MemberProgress& progress = progress_[member_index];
  ++progress.pending_count;
  progress.is_late = !co_await send_heartbeat_(member_index);
  --progress.pending_count;
}

}  // namespace varve::log
