#pragma once

#include "gc/gc_client.h"
#include "gc/object_walker.h"
#include "store/mark.h"

namespace varve::gc {

// Sends the marks of one mark task to every node that subscribed to their partition, at a rate that
// yields to the other work of the event loop. Invariant: a subscriber receives the end marker only
// after it has acknowledged every mark. Thread: one event loop; flush_if_full calls may overlap.
class MarkSender : public MarkSink {
 public:
  // request and options outlive the sender. Precondition: the subscribed partitions are valid.
  MarkSender(rpc::RpcClient& rpc, const GcOptions& options, const GcMarkTaskRequest& request);

  void add_mark(const Hash& hash) override;
  Task<Status> flush_if_full() override;
  // Sends the remaining marks and the end markers, after all flush_if_full calls have returned.
  Task<GcMarkTaskResponse> finish();

 private:
  struct Subscriber {
    std::string address;
    std::vector<store::Mark> marks;
    bool has_failed = false;
  };

  // Sends the marks of the subscribers that have at least min_mark_count.
  Task<> send_batches(size_t min_mark_count);
  Task<Status> send_marks(Subscriber& subscriber);
  Task<Status> send_end_marker(Subscriber& subscriber);
  Task<> limit_rate();

  rpc::RpcClient& rpc_;
  const GcOptions& options_;
  const GcMarkTaskRequest& request_;
  std::vector<Subscriber> subscribers_;
  std::vector<absl::InlinedVector<uint32_t, 4>> subscriber_indexes_;  // By partition.
  bool has_full_batch_ = false;
  uint64_t mark_count_ = 0;
  uint64_t paced_mark_count_ = 0;
  bool is_loop_busy_ = false;
  Semaphore pacing_mutex_{1};
};

}  // namespace varve::gc
