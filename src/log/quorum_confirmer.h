#pragma once

#include <array>
#include <functional>

#include "log/segment_members.h"
#include "runtime/runtime.h"
#include "runtime/task_group.h"

namespace varve::log {

enum class ConfirmationRound : uint64_t {};

// Proves, without a clock, that a stream had no successor at some moment. A round sends heartbeats,
// and is confirmed once three members of one segment have accepted those. Recovery seals all but
// two members first, so no successor had served anything when that round started. One round runs at
// a time, and all requests since its start share the next. Thread: one event loop.
class QuorumConfirmer {
 public:
  // Returns whether that member of the current segment accepted a heartbeat.
  using HeartbeatSender = std::function<Task<bool>(size_t member_index)>;

  QuorumConfirmer(Runtime& runtime, const SegmentMembers& members, Duration hedge_delay,
                  HeartbeatSender send_heartbeat);

  // Returns a round that starts after this call.
  ConfirmationRound request_round();
  bool is_confirmed(ConfirmationRound round) const { return round <= confirmed_round_; }
  // Returns false after the deadline or after stop.
  Task<bool> wait_until_confirmed(ConfirmationRound round, MonotonicTime deadline);

  // Call it whenever the members are replaced. It discards their replies.
  void reset_members();
  // No further round is confirmed.
  void stop();

 private:
  struct MemberProgress {
    ConfirmationRound accepted_round{};
    size_t pending_count = 0;
    bool is_late = false;  // It has not accepted a heartbeat since one outlasted the hedge delay.
  };

  Task<> run_rounds();
  void send_to_best_members();
  void send_to_remaining_members();
  Task<> confirm_with_member(size_t member_index);

  Runtime& runtime_;
  const SegmentMembers& members_;
  const Duration hedge_delay_;
  const HeartbeatSender send_heartbeat_;
  std::array<MemberProgress, max_member_count> progress_;
  ConfirmationRound requested_round_{};
  ConfirmationRound started_round_{};
  ConfirmationRound confirmed_round_{};
  bool is_stopped_ = false;
  Condition has_request_;
  Condition has_result_;
  TaskGroup heartbeats_;
  TaskGroup tasks_;
};

}  // namespace varve::log
