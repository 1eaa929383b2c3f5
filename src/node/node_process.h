#pragma once

#include "node/cluster_config.h"

namespace varve::node {

// Runs the node on real threads, sockets and files. It returns only if the node cannot be started;
// a later failure exits the process without unwinding, as a crash would.
Status run_node_process(const ClusterConfig& config, NodeId id);

}  // namespace varve::node
