#include "log/quorum_confirmer.h"

#include <algorithm>
#include <numeric>

namespace varve::log {

QuorumConfirmer::QuorumConfirmer(Runtime& runtime, const SegmentMembers& members,
                                 Duration hedge_delay, HeartbeatSender send_heartbeat)
    : runtime_(runtime),
      members_(members),
      hedge_delay_(hedge_delay),
      send_heartbeat_(std::move(send_heartbeat)) {
  tasks_.spawn(run_rounds());
}

ConfirmationRound QuorumConfirmer::request_round() {
  has_request_.notify_all();
  return requested_round_ = get_next(started_round_);
}

Task<bool> QuorumConfirmer::wait_until_confirmed(ConfirmationRound round, MonotonicTime deadline) {
  while (!is_confirmed(round) && !is_stopped_ && co_await has_result_.wait_until(deadline)) {
  }
  co_return is_confirmed(round);
}

void QuorumConfirmer::reset_members() {
  heartbeats_.cancel_all();
  progress_ = {};
  if (!is_confirmed(started_round_)) send_to_best_members();
}

void QuorumConfirmer::stop() {
  is_stopped_ = true;
  has_result_.notify_all();
}

Task<> QuorumConfirmer::run_rounds() {
  while (!is_stopped_) {
    while (is_confirmed(requested_round_)) co_await has_request_.wait();
    co_await runtime_.wait_for_end_of_iteration();
    started_round_ = requested_round_;
    send_to_best_members();
    while (!is_confirmed(started_round_) && !is_stopped_) {
      if (!co_await has_result_.wait_for(hedge_delay_)) send_to_remaining_members();
    }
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
    if (progress.accepted_round == started_round_) continue;
    if (progress.pending_count > 0) {
      progress.is_late = true;
    } else {
      heartbeats_.spawn(confirm_with_member(index));
    }
  }
}

Task<> QuorumConfirmer::confirm_with_member(size_t member_index) {
  const ConfirmationRound round = started_round_;
  MemberProgress& progress = progress_[member_index];
  ++progress.pending_count;
  const bool is_accepted = co_await send_heartbeat_(member_index);
  --progress.pending_count;
  progress.is_late = !is_accepted;
  if (!is_accepted || is_stopped_) co_return;
  progress.accepted_round = std::max(progress.accepted_round, round);
  const size_t accepted_count =
      std::ranges::count(progress_, round, &MemberProgress::accepted_round);
  if (accepted_count < write_quorum || is_confirmed(round)) co_return;
  confirmed_round_ = round;
  has_result_.notify_all();
}

}  // namespace varve::log
