#pragma once

#include "meta/cluster/node_context.h"
#include "rpc/rpc_server.h"
#include "store/engine/local_store.h"
#include "store/server/store_node_options.h"

namespace varve::store {

struct StripeNode;

// The store role: serves a LocalStore to the cluster, and repairs, hands off and scrubs its
// objects. Thread: owned by one event loop. Destroy the RpcServer first.
class StoreNode {
 public:
  // Opens the LocalStore, reports to etcd whether it has lost data, waiting through an outage,
  // enables collection and registers the handlers. The caller makes server listen afterwards.
  static Task<Result<std::unique_ptr<StoreNode>>> open(meta::NodeContext context,
                                                       rpc::RpcServer& server,
                                                       StoreNodeOptions options);
  ~StoreNode();

  LocalStore& get_local_store();
  StripeNode& get_stripe_node();
  bool has_excluded_device() const;
  // The result may be called on any event loop while this object exists.
  DirectReadPlanner get_direct_read_planner();
  // The partitions of which this node may hold objects, as an owner or otherwise; ascending.
  std::vector<PartitionIndex> get_held_partitions() const;
  // Drops the sampled locators whose stripes are gone, and copies the duplicates to all owners.
  // A partition in which a live block loses its only locator leaves sweep.intact_partitions.
  // Returns how many sampled live blocks cannot be decoded without lost nodes.
  Task<uint64_t> check_swept_locators(SweepResult& sweep, LiveBlockFinder find_live_blocks);

 private:
  struct Components;

  explicit StoreNode(std::unique_ptr<Components> components);

  std::unique_ptr<Components> components_;
};

}  // namespace varve::store
