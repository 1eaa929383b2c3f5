#pragma once

#include "node/cluster_config.h"

namespace varve::node {

// Locks directory against other processes, and checks that it is new or belongs to this node of
// this cluster. The lock lasts as long as the result.
Result<HostFile> claim_data_directory(const Path& directory, std::string_view cluster_id,
                                      NodeId id);

// The configured capacity, or else the total size of the node's distinct file systems.
Result<uint64_t> measure_capacity(const NodeConfig& node);

}  // namespace varve::node
