#include "store/controller/ledger_access.h"

#include "meta/transaction_runner.h"
#include "store/compat/ledger_import.h"
#include "store/placement/ledger_update.h"
#include "store/placement/placement_view.h"

namespace varve::store {

Task<Result<InventoryRecords>> read_inventory_records(meta::MetaStore& meta,
                                                      meta::Revision min_revision) {
  VARVE_CO_ASSIGN_OR_RETURN(meta::ListResult list, co_await meta.list(inventory_key_prefix));
  if (list.revision < min_revision) {
    VARVE_CO_ASSIGN_OR_RETURN(list, co_await meta.list(inventory_key_prefix, min_revision));
  }
  InventoryRecords records;
  for (const meta::KeyValue& entry : list.entries) {
    VARVE_CO_ASSIGN_OR_RETURN(auto record, meta::parse_versioned<InventoryRecord>(entry));
    const NodeId id{record.value.node_id()};
    records.emplace(id, std::move(record));
  }
  co_return records;
}

Result<ClusterHoldings> parse_holdings(const InventoryRecords& records,
                                       const std::set<NodeId>& ids) {
  ClusterHoldings holdings;
  for (const NodeId id : ids) {
    const auto position = records.find(id);
    const InventoryRecord& record =
        position == records.end() ? InventoryRecord::default_instance() : position->second.value;
    VARVE_ASSIGN_OR_RETURN(holdings[id], NodeHoldings::parse(record, record.stripes()));
  }
  return holdings;
}

Result<RedundancyLedger> load_ledger(const meta::KeyValue& entry, const PartitionTable& table,
                                     const ClusterHoldings& holdings) {
  VARVE_ASSIGN_OR_RETURN(RedundancyLedger ledger, RedundancyLedger::parse(entry));
  if (ledger.table_version != table.version) return import_ledger(table, holdings);
  return ledger;
}

Task<Result<LedgerSnapshot>> read_current_ledger(meta::NodeContext context) {
  const std::vector<std::string> keys{partition_table_key, ledger_key};
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult snapshot,
                            co_await context.meta.get_current_snapshot(keys));
  VARVE_CO_ASSIGN_OR_RETURN(PartitionTable table, PartitionTable::parse(snapshot.entries[0]));
  VARVE_CO_ASSIGN_OR_RETURN(const InventoryRecords records,
                            co_await read_inventory_records(context.meta, snapshot.revision));
  VARVE_CO_ASSIGN_OR_RETURN(
      const ClusterHoldings holdings,
      parse_holdings(records, list_possible_holders(table, context.membership)));
  VARVE_CO_ASSIGN_OR_RETURN(RedundancyLedger ledger,
                            load_ledger(snapshot.entries[1], table, holdings));
  record_debts(ledger, table, table, holdings);
  co_return LedgerSnapshot{std::move(table), std::move(ledger)};
}

Task<Result<RedundancyLedger>> read_recorded_ledger(meta::MetaStore& meta) {
  VARVE_CO_ASSIGN_OR_RETURN(const meta::KeyValue entry, co_await meta.get(ledger_key));
  co_return RedundancyLedger::parse(entry);
}

Task<Status> record_reference_check(meta::MetaStore& meta, TableVersion version) {
  const auto raise_version = [&](meta::Attempt& attempt) -> Task<Status> {
    VARVE_CO_ASSIGN_OR_RETURN(auto record, co_await attempt.read_message<LedgerRecord>(ledger_key));
    if (!record.exists() || record.value.checked_version() >= get_value(version))
      co_return Status();
    record.value.set_checked_version(get_value(version));
    attempt.put_message(ledger_key, record.value);
    co_return Status();
  };
  co_return (co_await meta::run_transaction(meta, {}, raise_version)).status();
}

}  // namespace varve::store
