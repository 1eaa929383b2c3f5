#include "store/placement/redundancy_summary.h"

namespace varve::store {

namespace {

NodeList list_possible_witnesses(const PlacementGroup& group) {
  NodeList ids;
  for (const Holder& holder : group.holders) ids.push_back(holder.node_id);
  for (const Debt& debt : group.ledger.debts) ids.push_back(debt.node_id);
  return ids;
}

}  // namespace

RedundancySummary::RedundancySummary(const PartitionTable& table,
                                     const std::map<NodeId, StoreNodeStatus>& nodes,
                                     StoreStatus& status)
    : status_(status) {
  for (const auto& [id, node] : nodes) {
    const auto member = table.members.find(id);
    if (member == table.members.end()) {
      domains_[id] = node.failure_domain;
      continue;
    }
    domains_[id] = member->second.failure_domain;
    if (node.is_usable()) {
      usable_ids_.insert(id);
    } else {
      unusable_ids_.push_back(id);
    }
  }
}

Redundancy RedundancySummary::add_group(const PlacementGroup& group) {
  Redundancy redundancy = evaluate_redundancy(group, unusable_ids_);
  status_.spare_loss_count = std::min(status_.spare_loss_count, redundancy.spare_loss_count);
  if (redundancy.spare_loss_count <= 0) {
    add_last_copy_holders(group, unusable_ids_, /*includes_unusable_nodes=*/true);
  }
  return redundancy;
}

void RedundancySummary::add_unverified_nodes(const PlacementGroup& group,
                                             std::span<const NodeId> unverified_ids) {
  if (unverified_ids.empty()) return;
  std::vector<NodeId> ids = unusable_ids_;
  ids.insert(ids.end(), unverified_ids.begin(), unverified_ids.end());
  add_last_copy_holders(group, std::move(ids), /*includes_unusable_nodes=*/false);
}

void RedundancySummary::add_last_copy_holders(const PlacementGroup& group,
                                              std::vector<NodeId> unusable_ids,
                                              bool includes_unusable_nodes) {
  unusable_ids.emplace_back();
  for (const NodeId id : list_possible_witnesses(group)) {
    if (!domains_.contains(id) || status_.last_copy_holders.contains(id)) continue;
    if (!includes_unusable_nodes && !usable_ids_.contains(id)) continue;
    unusable_ids.back() = id;
    if (std::ranges::count(evaluate_redundancy(group, unusable_ids).awaited_ids, id) > 0) {
      status_.last_copy_holders.insert(id);
    }
  }
}

bool RedundancySummary::may_depend_on_one_domain(const PlacementGroup& group) const {
  GroupLedger handoffs{.is_empty = group.ledger.is_empty};
  std::ranges::remove_copy_if(group.ledger.debts, std::back_inserter(handoffs.debts),
                              &Debt::is_missing);
  const PlacementGroup intact_group{group.code, handoffs, group.holders};
  std::map<std::string_view, NodeList> ids_by_domain;
  for (const NodeId id : list_possible_witnesses(intact_group)) {
    ids_by_domain[domains_.at(id)].push_back(id);
  }
  return std::ranges::any_of(ids_by_domain, [&](const auto& domain) {
    const auto is_outside = [&](const Holder& holder) {
      return domains_.at(holder.node_id) != domain.first;
    };
    return std::ranges::any_of(group.holders, is_outside) &&
           evaluate_redundancy(intact_group, domain.second).may_be_unreadable();
  });
}

const std::string* RedundancySummary::find_common_domain(std::span<const NodeId> ids) const {
  const std::string* common_domain = nullptr;
  for (const NodeId id : ids) {
    const auto domain = domains_.find(id);
    if (domain == domains_.end()) return nullptr;
    if (common_domain != nullptr && *common_domain != domain->second) return nullptr;
    common_domain = &domain->second;
  }
  return common_domain;
}

}  // namespace varve::store
