#pragma once

#include "gc/erasure_service.h"
#include "gc/gc_options.h"
#include "gc/gc_protocol.h"
#include "gc/gc_worker.h"
#include "gc/polled_job.h"
#include "rpc/rpc_server.h"
#include "store/node/store_node.h"

namespace varve::gc {

// A store node's part in garbage collection: it runs the mark tasks that a coordinator assigns,
// passes marks to its LocalStore, and sweeps and compacts that.
// Thread: the event loop of store_node, to which context and server belong. Destroy server first.
class GcService {
 public:
  // server listens on NodeRecord::store_address. worker_services may belong to another loop.
  GcService(meta::NodeContext context, rpc::RpcServer& server, store::StoreNode& store_node,
            GcWorker::Services worker_services, GcOptions options = {});

 private:
  Task<Result<GcUsage>> get_usage(GcUsageRequest request);
  Task<Result<GcSubscription>> subscribe_to_marks(GcSubscribeRequest request);
  Task<Result<GcTaskResponse>> poll_task(GcTaskRequest request);
  Task<Result<GcEmpty>> add_marks(GcMarkBatch batch);
  Task<Result<GcEmpty>> finish_task(GcEndMarker marker);
  Task<Result<GcEmpty>> complete_marks(GcCompletion completion);
  Task<Result<GcSweepResponse>> poll_sweep(GcJobRequest request);
  Task<Result<GcStripeResponse>> poll_stripe_collection(GcJobRequest request);
  Task<Result<GcCompactResponse>> poll_compaction(GcJobRequest request);
  Task<Result<GcLookupResponse>> find_stored(GcLookup lookup);
  Task<Result<GcLookupResponse>> find_unmarked(GcLookup lookup);
  Task<Result<GcFilterPage>> read_filters(GcFilterRequest request);

  Task<std::vector<bool>> find_live_blocks(GcEpoch epoch, std::vector<Hash> hashes);
  Task<Result<GcSweepResponse>> sweep_store(GcJobRequest request);
  Task<Result<GcCompactResponse>> compact_store();

  meta::NodeContext context_;
  store::StoreNode& store_node_;
  store::LocalStore& local_store_;
  GcOptions options_;
  ErasureService erasure_;
  int64_t takeover_revision_ = 0;  // Of the newest coordinator that has assigned a task.
  GcTaskRequest last_task_;
  GcWorker worker_;
  PolledJob<GcSweepResponse> sweep_job_;
  // The last check of all locators.
  struct {
    GcEpoch epoch{};
    uint64_t initial_inconclusive_count = 0;
  } locator_check_;
  PolledJob<GcCompactResponse> compaction_job_;
  uint64_t compaction_epoch_ = 0;
  struct {
    GcEpoch epoch{};
    uint64_t initial_reclaimed_bytes = 0;
  } thorough_sweep_;
};

// Returns the services of a worker on the loop of store_node.
GcWorker::Services get_local_worker_services(meta::NodeContext context,
                                             store::ObjectStore& cluster_store,
                                             store::StoreNode& store_node);

}  // namespace varve::gc
