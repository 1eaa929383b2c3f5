#pragma once

#include <set>

#include "base/hash.h"
#include "log/batch_replicator.h"
#include "log/stream_record_writer.h"

namespace varve::log {

// The progress of a fold, recorded in the stream's record.
struct FoldPoint {
  BatchNumber folded_through{};  // At most the durable batch number.
  Hash root;
};

// Appends entries to one stream. Batch numbers start at 1. Failures of log nodes and of etcd delay
// it and never surface as errors; the only terminal state is fenced. Thread: one event loop.
class StreamWriter {
 public:
  // Records a new stream with a random id and its first segment; waits for three live log nodes.
  static Task<std::unique_ptr<StreamWriter>> create(meta::NodeContext context,
                                                    uint32_t thread_index, StreamOptions options);

  StreamId get_id() const { return id_; }
  // Returns a value that no client can predict, and that differs for each label.
  uint64_t derive_secret(uint64_t label) const {
    return compute_keyed_checksum(checksum_key_, get_object_bytes(label));
  }

  // Copies the entry into the open batch. It never refuses: the caller bounds the unfolded bytes.
  AppendedEntry append(const EntryHeader& header, ByteSpan payload, WriteClass write_class) {
    return replicator_->append(header, payload, write_class);
  }
  // This batch and all earlier ones are durable on three nodes.
  BatchNumber get_durable_batch_number() const { return replicator_->get_durable_batch_number(); }
  Duration get_smoothed_latency() const { return replicator_->get_smoothed_latency(); }
  // Reads the clock. True if three members have responded within the lease period. It is only a
  // hint that the log works: a successor may exist. False once fenced.
  bool has_lease() const { return replicator_->has_lease(); }
  // Once the returned request is confirmed, no successor had served anything before this call.
  PendingConfirmation request_confirmation() { return replicator_->request_confirmation(); }
  // The fast path of wait_until_confirmed. Call either when the read's data is ready.
  bool try_confirm(PendingConfirmation request) {
    return replicator_->get_confirmer().try_confirm(request);
  }
  // Returns false after the deadline, or if the stream is fenced first.
  Task<bool> wait_until_confirmed(PendingConfirmation request,
                                  MonotonicTime deadline = MonotonicTime::max()) {
    return replicator_->get_confirmer().wait_until_confirmed(request, deadline);
  }
  // True once the writer knows that the stream is fenced. It finds out within about a lease period.
  bool is_fenced() const { return replicator_->is_fenced(); }
  // How long the writer has been without a renewal of its lease or, with batches outstanding,
  // without an advance of the durable batch number.
  Duration get_stall_duration() const { return replicator_->get_stall_duration(); }
  Duration get_failure_duration() const { return replicator_->get_failure_duration(); }
  bool awaits_second_domain() const { return replicator_->awaits_second_domain(); }
  bool has_single_domain_batches() const { return replicator_->has_single_domain_batches(); }
  // True if unfolded entries are in a segment that has lost a member; a fold restores redundancy.
  bool is_fold_high_priority() const { return replicator_->is_fold_high_priority(); }
  // Resumes after the durable batch number advances, the lease is renewed, the stream is fenced,
  // or a fold becomes high-priority.
  Waiter wait_for_progress() { return replicator_->wait_for_progress(); }

  // Applies transaction (at most 127 comparisons) atomically with a write of the stream's record,
  // hence only while the stream is not fenced, and then lets log nodes drop the folded batches.
  // Calls are serialized, and wait through etcd outages. Returns the revision of the write;
  // kAborted if a comparison of transaction failed and nothing was applied; or kFailedPrecondition
  // if the stream is fenced, in which case the outcome is unknown. Cancelling the caller does not
  // stop the commit.
  Task<Result<meta::Revision>> commit(meta::Transaction transaction,
                                      std::optional<FoldPoint> fold_point);

  // Keeps the batches that are unfolded now on the log nodes, whatever is folded later, until the
  // first commit after release_batches is called with the result.
  BatchNumber hold_unfolded_batches() { return *holds_.insert(folded_through_); }
  void release_batches(BatchNumber held_after) { holds_.erase(holds_.find(held_after)); }
  BatchNumber get_recorded_fold_point() const {
    return BatchNumber{record_writer_.get_record().folded_through()};
  }

 private:
  StreamWriter(meta::NodeContext context, uint32_t thread_index, StreamOptions options);

  Task<Status> record_first_segment();
  Task<Result<meta::Revision>> update_record(meta::Transaction transaction,
                                             std::function<void(StreamRecord&)> mutate);
  Task<> run_commit(meta::Transaction transaction, std::optional<FoldPoint> fold_point,
                    Future<Result<meta::Revision>> result);
  Task<> watch_for_fence();
  Task<> extend_acknowledgement_deadline(MonotonicTime check_time);

  Task<> maintain_idle_mark();
  Task<Status> adapt_lease_period();

  Task<> run_rolls();
  const SegmentRecord& get_current_segment() const;
  // True if a member is leaving or has an impaired device, or the segment is short of members or
  // failure domains that the cluster has.
  bool can_improve_segment() const;
  Task<Status> roll_segment(std::vector<SegmentMember> members);

  meta::NodeContext context_;
  const uint32_t thread_index_;
  const StreamOptions options_;
  const StreamId id_;
  const ChecksumKey checksum_key_;
  StreamRecordWriter record_writer_;
  BatchNumber folded_through_{};  // Of the last fold, even if a hold keeps the record behind it.
  std::multiset<BatchNumber> holds_;
  std::optional<BatchReplicator> replicator_;
  TaskGroup tasks_;
};

}  // namespace varve::log
