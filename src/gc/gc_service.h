#pragma once

#include "gc/gc_options.h"
#include "gc/gc_protocol.h"
#include "gc/polled_job.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "store/server/store_node.h"

namespace varve::gc {

// A store node's part in garbage collection: it walks the mark tasks that a coordinator
// assigns, passes marks to its LocalStore, and sweeps and compacts that. It keeps nothing durable.
// Thread: the event loop of store_node, to which all arguments belong. Destroy server first.
class GcService {
 public:
  // server listens on NodeRecord::store_address. cluster_store reads from all nodes.
  GcService(rpc::RpcClient& rpc, rpc::RpcServer& server, store::ObjectStore& cluster_store,
            store::StoreNode& store_node, GcOptions options = {});

 private:
  Task<Result<GcUsage>> get_usage(GcEmpty request);
  Task<Result<GcSubscription>> subscribe_to_marks(GcSubscribeRequest request);
  Task<Result<GcEmpty>> add_marks(GcMarkBatch batch);
  Task<Result<GcEmpty>> finish_mark_task(GcEndMarker marker);
  Task<Result<GcMarkTaskResponse>> poll_mark_task(GcMarkTaskRequest request);
  Task<Result<GcSweepResponse>> poll_sweep(GcSweepRequest request);

  Task<Result<GcMarkTaskResponse>> walk_mark_task(GcMarkTaskRequest request);
  Task<Result<GcSweepResponse>> sweep_and_compact(GcEpoch epoch);
  Status validate_epoch(GcEpoch epoch);

  rpc::RpcClient& rpc_;
  store::ObjectStore& cluster_store_;
  store::StoreNode& store_node_;
  store::LocalStore& local_store_;
  GcOptions options_;
  // A repeated request gets the partitions that the LocalStore subscribed to, not the current ones.
  std::optional<GcEpoch> subscribed_epoch_;
  GcSubscription subscription_;
  PolledJob<GcMarkTaskResponse> mark_task_job_;
  PolledJob<GcSweepResponse> sweep_job_;
};

}  // namespace varve::gc
