#pragma once

#include <array>
#include <functional>

#include "base/metrics.h"
#include "log/confirmation_schedule.h"
#include "log/segment_members.h"
#include "meta/cluster/seal_tokens.h"
#include "runtime/runtime.h"
#include "runtime/task_group.h"

namespace varve::log {

using meta::ReadNumber;

struct PendingConfirmation {
  ReadNumber read_number{};
  MonotonicTime arrival_time;  // Affects only when heartbeats are sent.
};

// Proves, without a clock, that a stream had no successor when a read arrived. The read is
// confirmed once three members of one segment have each shown that they had not sealed the stream
// after its arrival. Recovery seals all but two members first, so no successor had served anything
// by then. A member shows that by accepting a batch or a heartbeat, or by answering a store request
// with the SealToken of such an acceptance; the token of this process is read from memory. A round
// of heartbeats supplies what that traffic lacks. One round runs at a time, for all reads that have
// arrived. Thread: one event loop.
class QuorumConfirmer {
 public:
  // Returns whether that member of the current segment accepted a heartbeat, which it has also
  // reported to record_acceptance.
  using HeartbeatSender = std::function<Task<bool>(size_t member_index)>;

  // No read is confirmed while may_confirm returns false.
  QuorumConfirmer(Runtime& runtime, NodeId own_node_id, meta::SealTokens& tokens,
                  const SegmentMembers& members, Duration hedge_delay,
                  HeartbeatSender send_heartbeat, std::function<bool()> may_confirm);
  QuorumConfirmer(const QuorumConfirmer&) = delete;
  ~QuorumConfirmer() { runtime_.change_silent_completion_count(-silent_reply_count_); }

  // Call it when a read arrives. See ConfirmationSchedule for batch_reply_time.
  PendingConfirmation request_confirmation(MonotonicTime batch_reply_time);
  // Call one of these two once the read's data is ready. If try_confirm returns false, call
  // wait_until_confirmed, which returns false after the deadline or after stop.
  bool try_confirm(PendingConfirmation request);
  Task<bool> wait_until_confirmed(PendingConfirmation request, MonotonicTime deadline);

  // read_number is the last one before the accepted request was sent.
  void record_acceptance(size_t member_index, ReadNumber read_number, meta::SealToken token);
  void record_batch(MonotonicTime reply_time) { schedule_.record_batch(reply_time); }
  // Call it whenever the members are replaced. It discards their replies.
  void reset_members();
  // No further read is confirmed.
  void stop();

 private:
  struct MemberProgress {
    ReadNumber unsealed_through{};  // It had not sealed the stream when this read arrived.
    meta::SealToken token{};        // Of its last acceptance.
    size_t pending_count = 0;
    bool is_late = false;  // It has not accepted a heartbeat since one outlasted the hedge delay.
  };

  // Returns nothing unless the member is known to have the token of its acceptance.
  std::optional<meta::SealTokens::Peer> find_store_peer(size_t member_index) const;
  void collect_store_responses();
  void update_confirmed_reads();

  bool is_read_waiting() const;
  bool needs_round() const;
  bool is_round_running() const;
  Task<> run_rounds();
  void start_round();
  void send_to_remaining_members();
  Task<> confirm_with_member(size_t member_index);
  void update_silent_reply_count();

  Runtime& runtime_;
  const NodeId own_node_id_;
  meta::SealTokens& tokens_;
  const SegmentMembers& members_;
  const Duration hedge_delay_;
  const HeartbeatSender send_heartbeat_;
  const std::function<bool()> may_confirm_;
  ConfirmationSchedule schedule_;
  std::array<MemberProgress, max_member_count> progress_;
  ReadNumber scheduled_through_{};  // The last read that asked for a round when it arrived.
  ReadNumber awaited_through_{};    // The last read that waits with its data.
  ReadNumber confirmed_through_{};
  ReadNumber round_read_number_{};  // The last read before the start of the latest round.
  // The members from which that round needs an acceptance; store responses supply the others.
  size_t round_member_count_ = 0;
  bool may_replies_be_silent_ = false;
  int silent_reply_count_ = 0;  // Has been added to the count of runtime_.
  bool is_stopped_ = false;
  Condition may_need_round_;
  Condition has_acceptance_;
  Condition has_result_;
  prometheus::Counter& heartbeat_metric_ =
      get_counter("varve_log_read_heartbeats_total", "Heartbeats that were sent to confirm reads.");
  TaskGroup heartbeats_;
  TaskGroup tasks_;
};

}  // namespace varve::log
