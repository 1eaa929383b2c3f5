#pragma once

#include "store/placement/store_status.h"

namespace varve::store {

// Adds the stripe groups of table to status, whose nodes and partitions are complete.
void add_stripe_status(const PartitionTable& table, StoreStatus& status);

}  // namespace varve::store
