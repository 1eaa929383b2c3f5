#pragma once

#include <functional>

#include "meta/cluster/node_context.h"
#include "meta/operation_guard.h"

// The changes to a node's record. Each is a compare-and-swap, so any node may make them.
namespace varve::control {

// Publishes the addresses, failure domain and capacity of record, and marks the node up. Keeps a
// drain, waits through an etcd outage, and refuses a removed node, and the address of another node
// that has not been removed.
Task<Status> register_node(meta::MetaStore& meta, meta::NodeRecord record);
// Has no effect on a removed node.
Task<Status> set_node_state(meta::MetaStore& meta, NodeId id, meta::NodeState state);
Task<Status> set_log_lost(meta::MetaStore& meta, NodeId id, bool is_lost);
// These two refuse to leave fewer than three log or store nodes, or no server, in service. They
// are serialized, and check_redundancy, if set, sees the earlier ones in context.membership.
Task<Status> set_node_draining(meta::NodeContext context, NodeId id, bool is_draining,
                               meta::OperationGuard guard = {});
Task<Status> remove_node(meta::NodeContext context, NodeId id,
                         std::function<Task<Status>()> check_redundancy = {},
                         meta::OperationGuard guard = {});

Status make_removed_node_error(NodeId id);

// False if the node's control loop does not respond within timeout.
Task<bool> ping_node(meta::NodeContext context, NodeId id, Duration timeout);

template <typename Response, typename Request>
Task<Result<Response>> call_control_node(meta::NodeContext context, NodeId id, rpc::Method method,
                                         Request request, Duration timeout) {
  const meta::NodeRecord* node = context.membership.find_node(id);
  if (node == nullptr) co_return make_error(StatusCode::kUnavailable, "node_id={} is unknown", id);
  co_return co_await context.rpc.call_with_message<Response>(node->control_address(), method,
                                                             std::move(request), timeout);
}

}  // namespace varve::control
