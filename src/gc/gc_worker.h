#pragma once

#include "gc/gc_options.h"
#include "gc/gc_protocol.h"
#include "gc/polled_job.h"
#include "store/stripe/stripe_collector.h"

namespace varve::gc {

// The jobs of a store node that reach every store, its own too, only through requests: mark tasks
// and the collection of stripes. They can therefore run on another event loop than the LocalStore.
// Thread: the poll methods may be called on any loop. No loop may be running when it is destroyed.
class GcWorker {
 public:
  // All belong to the loop of context, on which the jobs run. store reads from all nodes.
  struct Services {
    meta::NodeContext context;
    store::ObjectStore& store;
    store::PlacementView& placement;
    store::StorePeers& peers;
  };
  // Only the poll that starts the job uses the fields after request.
  struct StripeJob {
    GcJobRequest request;
    double max_garbage_ratio = 0;
    double free_ratio = 0;
    std::optional<store::StripeErasure> erasure;
  };
  struct ErasureResult {
    GcEpoch epoch{};
    Result<std::set<store::StripeId>> unerased_ids;
  };
  struct StripeProgress {
    GcStripeResponse response;
    bool has_tried_all_groups = false;            // In the epoch of the request.
    std::optional<ErasureResult> erasure_result;  // Of a job that has ended since the last poll.
  };

  GcWorker(Services services, const GcOptions& options);
  ~GcWorker();

  Task<Result<GcTaskResponse>> poll_task(GcTaskRequest request);
  Task<Result<StripeProgress>> poll_stripe_collection(StripeJob job);

 private:
  struct Jobs {
    PolledJob<GcTaskResponse> mark_task;
    PolledJob<GcStripeResponse> stripe_collection;
    TaskGroup polls;
  };

  Task<Result<StripeProgress>> poll_stripe_job(StripeJob job);
  Task<Result<GcStripeResponse>> collect_stripes(StripeJob job);

  Services services_;
  const GcOptions& options_;
  struct {
    GcEpoch epoch{};
    uint64_t cursor = 0;
  } stripe_progress_;
  GcEpoch sampled_epoch_{};             // The last in which the collector has tried all its groups.
  MonotonicTime last_collection_time_;  // The start of the last collector, or of this worker.
  std::optional<ErasureResult> erasure_result_;
  std::unique_ptr<Jobs> jobs_;
};

}  // namespace varve::gc
