#pragma once

#include "store/placement/redundancy_summary.h"

namespace varve::store {

// Adds the stripe groups of table to status, whose nodes, ledger and partitions are complete.
void add_stripe_status(const PartitionTable& table, const ClusterHoldings& holdings,
                       RedundancySummary& summary, StoreStatus& status);

}  // namespace varve::store
