#pragma once

#include "health/health.pb.h"
#include "health/peer_health.h"

// How the controller combines the reports of all nodes. These functions perform no I/O.

namespace varve::health {

using NodeReports = std::map<NodeId, ExchangeResponse>;

// True if writes queue on so many nodes that the load is the cause, and no single node.
bool is_cluster_overloaded(const NodeReports& reports);
// The number of slow nodes beyond which they have a common cause, and none is reported as slow.
size_t get_max_slow_node_count(size_t node_count);
// slow_nodes are those that several observers have found slow.
ExchangeRequest compute_verdict(const NodeReports& reports, const std::set<NodeId>& slow_nodes);

ClusterVerdict parse_verdict(const ExchangeRequest& request);
ExchangeResponse encode_observations(const Observations& observations);

}  // namespace varve::health
