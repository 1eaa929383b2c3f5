#include "store/compat/ledger_import.h"

#include "store/placement/redundancy.h"

namespace varve::store {

namespace {

// Returns an id that no node has, so the debt counts as that of a removed node.
NodeId get_anonymous_id(size_t debt_index) { return static_cast<NodeId>(UINT32_MAX - debt_index); }

using PartitionHolders = std::vector<std::pair<NodeId, InventoryEntry>>;

GroupLedger import_partition(const PartitionTable& table, const PartitionEntry& entry,
                             const PartitionHolders& holders) {
  TableVersion synchronized_version = table.version;
  size_t absent_count = 0;
  for (const auto& [id, state] : holders) {
    if (table.members.contains(id)) {
      synchronized_version = std::min(synchronized_version, state.synchronized_version);
    } else {
      ++absent_count;
    }
  }
  // The first release did not count.
  const size_t loss_count = entry.lost_copy_count == 0 ? absent_count : entry.lost_copy_count;
  const bool is_unrepaired = synchronized_version < entry.loss_version ||
                             entry.has_unassigned_slot() ||
                             (loss_count >= copy_count && absent_count > 0);
  GroupLedger ledger;
  size_t unrecorded_count = 0;
  for (const auto& [id, state] : holders) {
    if (!table.members.contains(id)) {
      if (is_unrepaired) ledger.debts.push_back({id, all_copy_indexes, entry.loss_version, true});
    } else if (state.has_unrecorded_loss(entry) || (state.loss_version != TableVersion{} &&
                                                    state.loss_version >= synchronized_version)) {
      const TableVersion version = get_next(std::min(state.loss_version, table.version));
      ledger.debts.push_back({id, all_copy_indexes, version, false, true});
      unrecorded_count += state.has_unrecorded_loss(entry) ? 1 : 0;
    }
  }
  const size_t min_count =
      std::max<size_t>(is_unrepaired ? loss_count : 0, std::ranges::count(entry.owners, NodeId{}));
  while (ledger.debts.size() < std::min(min_count + unrecorded_count, copy_count)) {
    ledger.debts.push_back(
        {get_anonymous_id(ledger.debts.size()), all_copy_indexes, entry.loss_version, false, true});
  }
  if (entry.lost_copy_count >= copy_count) ledger.suspect_version = entry.loss_version;
  if (unrecorded_count > 0 && has_lost_more_than_parity(partition_code, ledger)) {
    ledger.suspect_version = get_next(table.version);
  }
  return ledger;
}

GroupLedger import_group(const PartitionTable& table, GroupIndex index,
                         const ClusterHoldings& holdings, bool has_had_loss) {
  const StripeGroup& group = table.groups[index];
  const auto is_idle = [&](const NodeHoldings& node) {
    return node.has_current_statement(group) && !node.incomplete_groups[index] &&
           !node.moving_groups[index] && !node.awaiting_groups[index];
  };
  const bool has_lost_node = holdings.size() > table.members.size();
  GroupLedger ledger;
  FragmentIndexSet lacking_indexes;
  size_t absent_count = 0;
  bool has_no_stripes = false, may_need_lost_node = false;
  for (FragmentIndex position = 0; position < group.members.size(); ++position) {
    const NodeId id = group.members[position];
    const auto node = holdings.find(id);
    if (!table.members.contains(id) || node == holdings.end()) {
      const bool is_absent = node != holdings.end();
      absent_count += is_absent ? 1 : 0;
      ledger.debts.push_back({id, 1U << position, table.version, is_absent, !is_absent});
    } else if (is_idle(node->second) &&
               !(has_lost_node && node->second.undecodable_groups[index])) {
      has_no_stripes |= !node->second.narrowing_groups[index];
    } else {
      lacking_indexes.set(position);
      may_need_lost_node |= has_lost_node && node->second.undecodable_groups[index];
      if (has_had_loss) ledger.debts.push_back({id, 1U << position, table.version, false, true});
    }
  }
  if (table.needs_narrowing(group) && has_no_stripes && !may_need_lost_node &&
      absent_count <= group.code.parity_count) {
    return {.is_empty = true};
  }
  if (has_lost_more_than_parity(group.code, ledger))
    ledger.suspect_version = get_next(table.version);
  // Any lost or busy node may be the former holder of what a member lacks.
  for (const auto& [id, node] : holdings) {
    const bool is_absent = !table.members.contains(id);
    if (lacking_indexes.none() || (!is_absent && is_idle(node))) continue;
    if (ledger.find_debt(id) == nullptr) ledger.debts.push_back({id, {}, table.version, is_absent});
    ledger.find_debt(id)->indexes |= lacking_indexes;
  }
  return ledger;
}

void add_ledger(std::map<uint32_t, GroupLedger>& ledgers, uint32_t index, GroupLedger ledger) {
  std::ranges::sort(ledger.debts, {}, &Debt::node_id);
  if (ledger != GroupLedger()) ledgers.emplace(index, std::move(ledger));
}

}  // namespace

RedundancyLedger import_ledger(const PartitionTable& table, const ClusterHoldings& holdings) {
  RedundancyLedger ledger{.table_version = table.version, .counted_version = table.version};
  std::vector<PartitionHolders> holders(partition_count);
  for (const auto& [id, node] : holdings) {
    for (const auto& [partition, state] : node.partitions)
      holders[partition].emplace_back(id, state);
  }
  for (PartitionIndex partition = 0; partition < partition_count; ++partition) {
    add_ledger(ledger.partitions, partition,
               import_partition(table, table.entries[partition], holders[partition]));
  }
  const bool has_had_loss = table.get_last_loss_version() != TableVersion{};
  for (GroupIndex index = 0; index < table.groups.size(); ++index) {
    add_ledger(ledger.groups, index, import_group(table, index, holdings, has_had_loss));
  }
  return ledger;
}

bool are_suspicions_precautionary(const PartitionTable& table, const RedundancyLedger& ledger,
                                  const ClusterHoldings& holdings) {
  const auto find_upgraded_node = [&](NodeId id) {
    const auto node = holdings.find(id);
    return node != holdings.end() && node->second.is_last_loss_precautionary ? &node->second
                                                                             : nullptr;
  };
  for (const auto& [index, partition_ledger] : ledger.partitions) {
    if (partition_ledger.suspect_version == TableVersion{}) continue;
    // The report covers the partitions that the node held then, of which it is still a witness.
    const auto is_intact_witness = [&, partition = index](NodeId id) {
      const NodeHoldings* const node = find_upgraded_node(id);
      return node != nullptr && node->partitions.contains(partition) &&
             node->partitions.at(partition).loss_version != TableVersion{};
    };
    if (std::ranges::none_of(table.entries[index].owners, is_intact_witness)) return false;
  }
  for (auto [index, group_ledger] : ledger.groups) {
    if (group_ledger.suspect_version == TableVersion{}) continue;
    for (Debt& debt : group_ledger.debts)
      debt.has_lost_data &= find_upgraded_node(debt.node_id) == nullptr;
    if (has_lost_more_than_parity(table.groups.at(index).code, group_ledger)) return false;
  }
  return true;
}

}  // namespace varve::store
