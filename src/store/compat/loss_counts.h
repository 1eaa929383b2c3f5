#pragma once

#include "store/placement/node_holdings.h"

// Before cluster version 3 there is no ledger, and this release runs no check of references. Only
// PartitionEntry::lost_copy_count then shows that objects may be gone.
namespace varve::store {

// Written with each loss that a start reports, and compared by each update of a table without a
// ledger. That table would otherwise pass the loss's version without counting it.
inline constexpr const char* last_loss_report_key = "store/last_loss_report";

// Returns true if next, the successor of table, has a new loss after which objects may be gone also
// without the precautionary losses of upgraded nodes. A later loss restarts the count, so the
// caller must record that. It is pure computation.
bool has_new_real_loss(const PartitionTable& table, const PartitionTable& next,
                       const ClusterHoldings& holdings);

// Keeps the counts of table that are at least copy_count from restarting in next. A node of the
// previous release derives its health from them alone.
void preserve_total_loss_counts(const PartitionTable& table, PartitionTable& next);

}  // namespace varve::store
