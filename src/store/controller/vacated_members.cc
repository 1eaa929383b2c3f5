#include "store/controller/vacated_members.h"

namespace varve::store {

namespace {

// Vacating moves the node's data twice. A smaller node is refilled within about four hours, and in
// a smaller cluster the others would have to take too much each.
constexpr uint64_t min_capacity_bytes = 4096 * gibibyte;
constexpr size_t min_member_count = 16;

bool has_repairable_loss(const RedundancyLedger& ledger, NodeId id) {
  const auto has_debt = [id](const auto& item) {
    return std::ranges::any_of(item.second.debts, [id](const Debt& debt) {
      return debt.node_id == id && debt.has_lost_data && !debt.is_stranded;
    });
  };
  return std::ranges::any_of(ledger.partitions, has_debt) ||
         std::ranges::any_of(ledger.groups, has_debt);
}

}  // namespace

void keep_vacated_members(const PartitionTable& table, const RedundancyLedger& ledger,
                          std::map<NodeId, TableMember>& members) {
  for (auto& [id, member] : members) {
    const auto previous = table.members.find(id);
    // After further departures, the others may need its space.
    if (previous != table.members.end() && is_vacated(previous->second) &&
        members.size() >= table.members.size() && has_repairable_loss(ledger, id)) {
      member.capacity_bytes = vacated_capacity_bytes;
    }
  }
}

std::set<NodeId> list_members_to_vacate(const RedundancyLedger& ledger,
                                        const ClusterHoldings& holdings,
                                        const std::map<NodeId, TableMember>& members) {
  const auto is_new_total_loss = [&](const ReportedLoss& loss) {
    return loss.is_total && loss.table_version >= ledger.counted_version;
  };
  std::set<NodeId> ids;
  if (members.size() < min_member_count) return ids;
  for (const auto& [id, member] : members) {
    const auto node = holdings.find(id);
    if (member.capacity_bytes >= min_capacity_bytes && node != holdings.end() &&
        std::ranges::any_of(node->second.losses, is_new_total_loss)) {
      ids.insert(id);
    }
  }
  return ids;
}

}  // namespace varve::store
