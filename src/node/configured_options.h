#pragma once

#include "node/cluster_config.h"
#include "node/device_selection.h"
#include "node/node_options.h"

namespace varve::node {

// Derives the options of every layer from cluster.toml and the size of the node's file systems.
Result<NodeOptions> make_node_options(const ClusterConfig& config, const DeviceSelection& devices,
                                      uint32_t server_thread_count);

}  // namespace varve::node
