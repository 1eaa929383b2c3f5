#pragma once

#include "store/placement/store_status.h"

namespace varve::store {

// Adds the stripe groups of table to status, whose nodes and partitions are complete. lost_ids are
// the nodes that have left table and may still return.
void add_stripe_status(const PartitionTable& table, const std::set<NodeId>& lost_ids,
                       StoreStatus& status);

}  // namespace varve::store
