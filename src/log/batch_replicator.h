#pragma once

#include "base/metrics.h"
#include "log/append_calls.h"
#include "log/batch_builder.h"
#include "log/log_protocol.h"
#include "log/quorum_confirmer.h"
#include "log/segment_members.h"
#include "log/tick_schedule.h"
#include "meta/cluster/node_context.h"
#include "runtime/serial_writer_detector.h"
#include "runtime/task_group.h"

namespace varve::log {

// Sends a stream's batches and heartbeats to the members of its current segment. It never calls
// etcd. A batch goes to the three best members; a copy that fails, or times out after another copy
// has been stored, goes to the next best. When all members are slow, none times out.
// A large batch goes to four members as fragments instead, while four are usable.
// Invariant: the durable batch number covers only batches with three copies, or four fragments, in
// one segment. If it has a dominant failure domain, the members outside that can decode the batch,
// unless none of them has been usable for health::second_domain_timeout.
// Thread: one event loop.
class BatchReplicator {
 public:
  BatchReplicator(meta::NodeContext context, StreamId stream_id, ChecksumKey checksum_key,
                  const SegmentRecord& segment, const StreamOptions& options);

  AppendedEntry append(const EntryHeader& header, ByteSpan payload, WriteClass write_class);
  // Discards the acknowledgements and the lease of the current segment, and resends the batches
  // that are not durable.
  void switch_segment(const SegmentRecord& segment);
  // folded_through is committed in etcd.
  void set_fold_point(BatchNumber folded_through) { folded_through_ = folded_through; }
  // Makes a fold high-priority until it covers the batches that are durable now.
  void request_high_priority_fold();
  void mark_fenced();
  // After deadline no batch becomes durable and no read is confirmed, until the next call.
  void set_acknowledgement_deadline(MonotonicTime deadline);
  void set_lease_period(Duration period);
  // The next batch becomes durable only on all members, unless end_idle_mark is called first.
  void begin_idle_mark() { batch_after_idle_mark_ = get_next(durable_through_); }
  void end_idle_mark();
  // Resumes when that batch is first sent.
  Waiter wait_for_batch_after_idle_mark() { return has_batch_after_idle_mark_.wait(); }

  BatchNumber get_durable_batch_number() const { return durable_through_; }
  bool has_lease() const;
  PendingConfirmation request_confirmation();
  QuorumConfirmer& get_confirmer() { return confirmer_; }
  bool is_fenced() const { return is_fenced_; }
  bool is_idle() const { return window_.empty() && builder_.is_empty(); }
  // The smoothed time in which three members respond.
  Duration get_quorum_latency() const;
  Duration get_smoothed_latency() const { return smoothed_latency_; }
  Duration get_stall_duration() const;
  // Likewise, but a wait in the queues of working members does not count. No other writer's batches
  // would leave those sooner.
  Duration get_failure_duration() const;
  // True if the oldest batch lacks only its copy outside the dominant failure domain.
  bool awaits_second_domain() const;
  // True while a batch that became durable after health::second_domain_timeout is unfolded.
  bool has_single_domain_batches() const { return folded_through_ < single_domain_through_; }
  bool is_fold_high_priority() const { return folded_through_ < high_priority_through_; }
  const SegmentMembers& get_members() const { return members_; }
  Waiter wait_for_progress() { return has_progress_.wait(); }
  // Resumes early when a member has restarted or the write quorum is lost.
  Waiter wait_for_member_failure(Duration timeout) { return has_failure_.wait_for(timeout); }

 private:
  enum class CopyState { absent, pending, durable };
  struct Copy {
    CopyState state = CopyState::absent;
    MonotonicTime send_time;
  };
  struct InFlightBatch {
    size_t immediate_entry_count = 0;
    bool is_periodic = false;
    bool is_coded = false;  // copies then describes fragments. Once cleared, it is never set.
    BufferChain bytes;
    std::array<Copy, max_member_count> copies;
    // Of the first copy that became durable.
    MonotonicTime first_reply_time;
    Duration first_latency{};

    size_t count_durable_copies() const;
    size_t get_quorum() const;
    // The number of its copies or fragments that determine it.
    size_t get_decodable_count() const;
    void fall_back_to_copies();
  };

  void add_immediate_entry(MonotonicTime now);
  Task<> run_ticks();
  Task<> run_sender();
  // True if the oldest unsent batch leaves now.
  bool can_admit_batch() const;
  void admit_batches(MonotonicTime now);
  bool should_code_newest_batch() const;
  // True if the member has received the request of send_time, and has shown recently that its
  // device completes writes.
  bool is_queued_at_member(size_t member_index, MonotonicTime send_time) const;
  void mark_timed_out_members(MonotonicTime now);
  void send_missing_copies(MonotonicTime now);
  // Sends to candidates, in order, until required_count copies are durable or pending.
  void send_copies(size_t batch_index, const SegmentMembers::Indexes& candidates,
                   size_t durable_count, size_t required_count, MonotonicTime now);
  // Returns when the copy times out, or MonotonicTime::max() if its timeout has not started.
  MonotonicTime get_hedge_time(const InFlightBatch& batch, size_t member_index);
  MonotonicTime get_next_hedge_time();
  void send_copy(size_t member_index, size_t batch_index, MonotonicTime now);
  void handle_append_response(const SentAppend& append, const Result<Buffer>& response);
  void record_durable_copy(InFlightBatch& batch, size_t member_index);

  size_t get_required_copy_count(size_t batch_index) const;
  size_t count_copies_outside_dominant_domain(const InFlightBatch& batch) const;
  bool survives_domain_loss(const InFlightBatch& batch) const;
  bool may_acknowledge(MonotonicTime now) const;
  void advance_durable_batch(MonotonicTime now);

  void update_demotions();
  // Returns whether a member has entered or left the dominant domain.
  bool update_dominant_domain();
  // Starts the timeout while no member outside the dominant domain is usable, and else resets it.
  void update_second_domain_timeout(MonotonicTime now);
  void clear_suspicion(size_t member_index);
  Task<> run_heartbeats();
  // Sends to the members that have not renewed the lease since threshold.
  void send_heartbeats(MonotonicTime threshold, bool include_spares);
  Task<> send_heartbeat(size_t member_index, MonotonicTime now);
  Task<bool> send_confirmation(size_t member_index);

  Buffer encode_append_header(size_t member_index) const;
  Task<Result<Buffer>> call_with_heartbeat(size_t member_index);
  RequestStamp make_stamp(MonotonicTime now) const {
    return {now, context_.seal_tokens.get_last_read_number()};
  }
  // Updates the lease, the confirmed reads and the member's health. Returns whether the request was
  // accepted.
  bool handle_response(size_t member_index, const Result<Buffer>& response, RequestStamp stamp);
  void mark_suspect(size_t member_index, MonotonicTime now);
  void record_failure(size_t member_index, MonotonicTime send_time);

  meta::NodeContext context_;
  const StreamId stream_id_;
  const ChecksumKey checksum_key_;
  const StreamOptions options_;
  BatchBuilder builder_;
  size_t immediate_entry_count_ = 0;  // The entries in builder_ that wait for no tick.
  SerialWriterDetector serial_writer_;
  TickSchedule ticks_{options_.max_batch_delay};
  bool is_tick_due_ = false;  // A tick has passed, and its entries have not left.
  // When the first entry in builder_ becomes immediate, if it waits for a second one.
  MonotonicTime pairing_deadline_ = MonotonicTime::max();
  PayloadCompressor compressor_;
  SegmentMembers members_;
  std::deque<InFlightBatch> window_;  // The batches after durable_through_.
  uint64_t in_flight_bytes_ = 0;
  BatchNumber durable_through_{};
  BatchNumber folded_through_{};
  BatchNumber high_priority_through_{};
  BatchNumber single_domain_through_{};
  MonotonicTime second_domain_deadline_ = MonotonicTime::max();  // It outlasts a segment.
  bool is_fenced_ = false;
  MonotonicTime acknowledgement_deadline_ = MonotonicTime::min();
  BatchNumber batch_after_idle_mark_{};
  Condition has_batch_after_idle_mark_;
  Duration lease_period_ = options_.lease_period;
  MonotonicTime lease_expiry_time_ = MonotonicTime::min();
  MonotonicTime renewal_time_;          // In any segment.
  MonotonicTime progress_time_;         // Of the last advance, or of the first append since.
  Duration smoothed_latency_{};         // A moving average of each batch's second-fastest copy.
  bool has_unhandled_failure_ = false;  // Of an append, since the sender last chose members.
  Condition has_work_;
  Condition has_progress_;
  Condition has_failure_;
  prometheus::Counter& batch_metric_ =
      get_counter("varve_log_batches_total", "Batches sent by stream writers.");
  prometheus::Counter& hedge_metric_ =
      get_counter("varve_log_hedges_total", "Appends that exceeded their hedge timeout.");
  QuorumConfirmer confirmer_{
      context_.runtime,
      context_.node_id,
      context_.seal_tokens,
      members_,
      options_.min_hedge_delay,
      std::bind_front(&BatchReplicator::send_confirmation, this),
      [this] { return may_acknowledge(context_.runtime.get_monotonic_time()); }};
  // The requests to the current segment.
  AppendCalls appends_{options_.long_request_timeout,
                       std::bind_front(&BatchReplicator::handle_append_response, this)};
  TaskGroup heartbeats_;
  TaskGroup tick_task_;
  TaskGroup tasks_;
};

}  // namespace varve::log
