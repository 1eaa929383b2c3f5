#include "store/compat/loss_counts.h"

#include <set>

#include "store/compat/ledger_import.h"

namespace varve::store {

namespace {

// Returns the nodes whose last loss is neither repaired nor a precaution.
std::set<NodeId> list_unrepaired_nodes(const PartitionTable& table,
                                       const ClusterHoldings& holdings) {
  std::set<NodeId> ids;
  for (const auto& [partition, ledger] : import_ledger(table, holdings).partitions) {
    for (const Debt& debt : ledger.debts) {
      const auto node = holdings.find(debt.node_id);
      if (debt.has_lost_data && node != holdings.end() && !node->second.is_last_loss_precautionary)
        ids.insert(debt.node_id);
    }
  }
  return ids;
}

}  // namespace

bool has_new_real_loss(const PartitionTable& table, const PartitionTable& next,
                       const ClusterHoldings& holdings) {
  if (next.get_last_loss_version() != next.version) return false;
  RedundancyLedger suspicions;
  for (PartitionIndex partition = 0; partition < partition_count; ++partition) {
    const PartitionEntry& entry = next.entries[partition];
    if (entry.loss_version == next.version && entry.lost_copy_count >= copy_count)
      suspicions.partitions[partition].suspect_version = next.version;
  }
  if (!are_suspicions_precautionary(table, suspicions, holdings)) return true;
  // On a large cluster, the members that a stripe has lost may have no partition in common.
  const std::set<NodeId> ids = list_unrepaired_nodes(table, holdings);
  return std::ranges::any_of(table.groups, [&](const StripeGroup& group) {
    return std::ranges::count_if(group.members, [&](NodeId id) { return ids.contains(id); }) >
           group.code.parity_count;
  });
}

void preserve_total_loss_counts(const PartitionTable& table, PartitionTable& next) {
  for (PartitionIndex partition = 0; partition < partition_count; ++partition) {
    uint32_t& count = next.entries[partition].lost_copy_count;
    if (table.entries[partition].lost_copy_count >= copy_count)
      count = std::max<uint32_t>(count, copy_count);
  }
}

}  // namespace varve::store
