#pragma once

#include <array>
#include <functional>

#include "base/metrics.h"
#include "log/confirmation_schedule.h"
#include "log/segment_members.h"
#include "runtime/runtime.h"
#include "runtime/task_group.h"

namespace varve::log {

// Numbers the reads of a stream in their order of arrival, from 1.
enum class ReadNumber : uint64_t {};

struct PendingConfirmation {
  ReadNumber read_number{};
  MonotonicTime arrival_time;  // Affects only when heartbeats are sent.
};

// Proves, without a clock, that a stream had no successor when a read arrived. The read is
// confirmed once three members of one segment have each accepted a batch or heartbeat that was sent
// after its arrival. Recovery seals all but two members first, so no successor had served anything
// by then. Unless other traffic confirms a read in time, a round of heartbeats does. One round runs
// at a time, for all reads that have arrived. Thread: one event loop.
class QuorumConfirmer {
 public:
  // Returns whether that member of the current segment accepted a heartbeat, which it has also
  // reported to record_acceptance.
  using HeartbeatSender = std::function<Task<bool>(size_t member_index)>;

  QuorumConfirmer(Runtime& runtime, const SegmentMembers& members, Duration hedge_delay,
                  HeartbeatSender send_heartbeat);

  // Call it when a read arrives. See ConfirmationSchedule for batch_reply_time.
  PendingConfirmation request_confirmation(MonotonicTime batch_reply_time);
  // Call one of these two once the read's data is ready. If try_confirm returns false, call
  // wait_until_confirmed, which returns false after the deadline or after stop.
  bool try_confirm(PendingConfirmation request);
  Task<bool> wait_until_confirmed(PendingConfirmation request, MonotonicTime deadline);

  // A sender takes this number before it sends a request, and passes it to record_acceptance.
  ReadNumber get_last_read_number() const { return last_read_number_; }
  void record_acceptance(size_t member_index, ReadNumber last_read_number);
  void record_batch(MonotonicTime reply_time) { schedule_.record_batch(reply_time); }
  // Call it whenever the members are replaced. It discards their replies.
  void reset_members();
  // No further read is confirmed.
  void stop();

 private:
  struct MemberProgress {
    ReadNumber accepted_through{};
    size_t pending_count = 0;
    bool is_late = false;  // It has not accepted a heartbeat since one outlasted the hedge delay.
  };

  void request_round(ReadNumber read_number);
  bool is_round_running() const { return confirmed_through_ < round_read_number_; }
  Task<> run_rounds();
  void send_to_best_members();
  void send_to_remaining_members();
  Task<> confirm_with_member(size_t member_index);

  Runtime& runtime_;
  const SegmentMembers& members_;
  const Duration hedge_delay_;
  const HeartbeatSender send_heartbeat_;
  ConfirmationSchedule schedule_;
  std::array<MemberProgress, max_member_count> progress_;
  ReadNumber last_read_number_{};
  ReadNumber urgent_through_{};     // These reads wait for no other traffic.
  ReadNumber round_read_number_{};  // The last read before the start of the latest round.
  ReadNumber confirmed_through_{};
  bool is_stopped_ = false;
  Condition has_urgent_read_;
  Condition has_result_;
  prometheus::Counter& round_metric_ = get_counter(
      "varve_log_confirmation_rounds_total", "Rounds of heartbeats that were sent for reads.");
  TaskGroup heartbeats_;
  TaskGroup tasks_;
};

}  // namespace varve::log
