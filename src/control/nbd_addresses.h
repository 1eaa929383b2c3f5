#pragma once

#include "meta/cluster/node_context.h"

namespace varve::control {

// The owner comes first, and otherwise a node that depends on the disk, which spreads the load.
Task<std::vector<std::string>> rank_nbd_addresses(meta::NodeContext context, uint64_t disk_id,
                                                  NodeId owner_id);

}  // namespace varve::control
