#pragma once

#include "control/grant_cache.h"
#include "meta/cluster/node_context.h"

namespace varve::node {

// A node of the previous release removes a grant without a GrantRevocation. This revokes the cached
// grants that etcd no longer has, and returns once the cluster can have no such node.
// Thread: the control loop.
Task<> follow_unrecorded_revocations(meta::NodeContext context, control::GrantCache& cache);

}  // namespace varve::node
