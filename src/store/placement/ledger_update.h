#pragma once

#include "store/placement/node_holdings.h"
#include "store/placement/redundancy_ledger.h"

// How the ledger changes. These functions are pure. ledger belongs to table, and holdings were read
// from one snapshot that is at least as new as table.
namespace varve::store {

// Adds the debts that follow from the reported losses, from removals, and from the change of table
// into next, which may be table itself. Their versions are at most the successor of table.version.
void record_debts(RedundancyLedger& ledger, const PartitionTable& table, const PartitionTable& next,
                  const ClusterHoldings& holdings);

// Follows record_debts, and clears the debts that repairs under table have made obsolete. It never
// forgets an absent node on which an object may depend.
void clear_repaired_debts(RedundancyLedger& ledger, const PartitionTable& table,
                          const PartitionTable& next, const ClusterHoldings& holdings);

}  // namespace varve::store
