#pragma once

#include "gc/gc_options.h"
#include "gc/gc_protocol.h"
#include "gc/object_walker.h"
#include "rpc/rpc_client.h"

namespace varve::gc {

// Sends the marks of one task to every node that subscribed to their partition.
// Invariant: a subscriber receives the end marker only after it has acknowledged every mark.
// Thread: one event loop; flush_if_full calls may overlap.
class MarkSender final : public MarkSink {
 public:
  // request and options outlive the sender.
  MarkSender(rpc::RpcClient& rpc, const GcOptions& options, const GcTaskRequest& request);

  void add_mark(const Hash& hash) override;
  Task<> flush_if_full() override;
  // Sends the remaining marks and the end markers, after all flush_if_full calls have returned.
  Task<GcTaskResponse> finish();

 private:
  static constexpr size_t max_unacknowledged_batch_count = 32;

  struct Subscriber {
    const GcSubscription& subscription;
    GcMarkBatch batch;
    bool has_failed = false;
  };

  // Starts sending the marks of the subscribers that have at least min_mark_count.
  Task<> send_batches(size_t min_mark_count);
  Task<> send_batch(Subscriber& subscriber, Semaphore::Permit permit);
  Task<> send_end_marker(Subscriber& subscriber);

  rpc::RpcClient& rpc_;
  const GcOptions& options_;
  const GcTaskRequest& request_;
  const MonotonicTime start_time_ = Scheduler::get_current().get_monotonic_time();
  std::vector<Subscriber> subscribers_;
  std::vector<absl::InlinedVector<uint32_t, 4>> subscriber_indexes_;  // By partition.
  bool has_full_batch_ = false;
  uint64_t mark_count_ = 0;
  Semaphore send_window_{max_unacknowledged_batch_count};
  TaskGroup sends_;
};

}  // namespace varve::gc
