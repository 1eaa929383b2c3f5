#pragma once

#include "meta/cluster/node_context.h"
#include "meta/transactions.h"
#include "store/placement/node_holdings.h"
#include "store/placement/redundancy_ledger.h"

// Reading the ledger and its inputs from etcd.
namespace varve::store {

using InventoryRecords = std::map<NodeId, meta::Versioned<InventoryRecord>>;

// Reads one snapshot, whose revision is min_revision or a later one.
Task<Result<InventoryRecords>> read_inventory_records(meta::MetaStore& meta,
                                                      meta::Revision min_revision);

// A node of ids without a record holds nothing.
Result<ClusterHoldings> parse_holdings(const InventoryRecords& records,
                                       const std::set<NodeId>& ids);

// Returns the ledger of table. entry is the value of ledger_key, which is absent before cluster
// version 3; the ledger is then imported.
Result<RedundancyLedger> load_ledger(const meta::KeyValue& entry, const PartitionTable& table,
                                     const ClusterHoldings& holdings);

struct LedgerSnapshot {
  PartitionTable table;
  RedundancyLedger ledger;
};

// The result counts every loss that a node had published before the call, also if the controller
// has yet to record it.
Task<Result<LedgerSnapshot>> read_current_ledger(meta::NodeContext context);
// A plain read, so the result is a hint.
Task<Result<RedundancyLedger>> read_recorded_ledger(meta::MetaStore& meta);

// Records that a check of references, which began under table version and covered every suspect
// partition and stripe group, has found all objects.
Task<Status> record_reference_check(meta::MetaStore& meta, TableVersion version);

}  // namespace varve::store
