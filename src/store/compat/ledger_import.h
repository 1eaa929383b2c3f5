#pragma once

#include "store/placement/node_holdings.h"
#include "store/placement/redundancy_ledger.h"

namespace varve::store {

// Returns a ledger for a table that a controller of cluster version 2 or earlier has written. Such
// a table counts the losses of a partition without naming the nodes, and has no history of stripe
// groups, so the result assumes the worst wherever a repair is incomplete. It is pure computation.
RedundancyLedger import_ledger(const PartitionTable& table, const ClusterHoldings& holdings);

// The first start after cluster version 2 reports a loss as a precaution. Returns true if ledger
// would suspect no partition or stripe group without those reports.
bool are_suspicions_precautionary(const PartitionTable& table, const RedundancyLedger& ledger,
                                  const ClusterHoldings& holdings);

}  // namespace varve::store
