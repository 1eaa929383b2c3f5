#pragma once

#include "health/peer_health.h"
#include "meta/cluster/membership.h"
#include "meta/cluster/seal_tokens.h"
#include "meta/cluster_clock.h"
#include "meta/meta_store.h"
#include "rpc/rpc_client.h"
#include "runtime/runtime.h"

namespace varve::meta {

// The services of one event loop of a node. They outlive everything that holds a copy.
struct NodeContext {
  NodeId node_id;
  Runtime& runtime;
  MetaStore& meta;
  rpc::RpcClient& rpc;
  Membership& membership;
  const ClusterClock& clock;
  health::PeerHealth& health;  // Shared by all event loops of the node.
  SealTokens& seal_tokens;

  ClusterTime get_cluster_time() const { return clock.get_time(runtime.get_monotonic_time()); }
  // For diagnosis, which must also work with too few nodes for the metadata journal.
  NodeContext get_unjournaled_context() const {
    return {node_id, runtime,    meta.get_unjournaled_store(), rpc, membership, clock,
            health,  seal_tokens};
  }
};

}  // namespace varve::meta
