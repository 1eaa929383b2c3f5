#include "store/placement/redundancy.h"

namespace varve::store {

namespace {

// An object has one witness for each index, and they are distinct nodes. So no more of them are
// missing than either nodes or indexes.
class MissingWitnesses {
 public:
  void add_node(NodeId id, FragmentIndexSet indexes, bool may_have_data) {
    indexes_ |= indexes;
    add_once(node_ids_, id);
    if (may_have_data) add_once(recoverable_ids_, id);
  }

  void add_to(StripeCode code, Redundancy& redundancy) const {
    const int spare_count = get_spare_count(code);
    redundancy.spare_loss_count = std::min(redundancy.spare_loss_count, spare_count);
    for (const NodeId id : node_ids_) add_once(redundancy.missing_ids, id);
    if (spare_count >= 0) return;
    for (const NodeId id : recoverable_ids_) add_once(redundancy.awaited_ids, id);
  }

  int get_spare_count(StripeCode code) const {
    return static_cast<int>(code.parity_count) -
           static_cast<int>(std::min(node_ids_.size(), indexes_.count()));
  }

 private:
  static void add_once(NodeList& ids, NodeId id) {
    if (std::ranges::count(ids, id) == 0) ids.push_back(id);
  }

  FragmentIndexSet indexes_;
  NodeList node_ids_, recoverable_ids_;
};

}  // namespace

PlacementGroup PlacementGroup::from_stripe_group(const PartitionTable& table, GroupIndex index,
                                                 const GroupLedger& ledger) {
  const StripeGroup& stripe_group = table.groups[index];
  PlacementGroup group{stripe_group.code, ledger};
  for (FragmentIndex fragment_index = 0; fragment_index < group.code.get_width();
       ++fragment_index) {
    const NodeId id = stripe_group.members[fragment_index];
    if (table.members.contains(id)) group.holders.push_back({id, 1U << fragment_index});
  }
  return group;
}

Redundancy evaluate_redundancy(const PlacementGroup& group, std::span<const NodeId> unusable_ids) {
  Redundancy redundancy{.spare_loss_count = static_cast<int>(group.code.parity_count)};
  if (group.ledger.is_empty) return redundancy;
  const auto is_unusable = [&](NodeId id) { return std::ranges::count(unusable_ids, id) > 0; };
  MissingWitnesses recent, stranded;
  for (const Debt& debt : group.ledger.debts) {
    if (debt.is_stranded) {
      stranded.add_node(debt.node_id, debt.indexes, debt.is_absent);
    } else if (const bool may_return = debt.is_absent || is_unusable(debt.node_id);
               may_return || debt.has_lost_data) {
      recent.add_node(debt.node_id, debt.indexes, may_return);
    }
  }
  for (const Holder& holder : group.holders) {
    if (is_unusable(holder.node_id)) recent.add_node(holder.node_id, holder.indexes, true);
  }
  recent.add_to(group.code, redundancy);
  stranded.add_to(group.code, redundancy);
  return redundancy;
}

bool has_lost_more_than_parity(StripeCode code, const GroupLedger& ledger) {
  MissingWitnesses lost;
  for (const Debt& debt : ledger.debts) {
    if (debt.has_lost_data && !debt.is_stranded) lost.add_node(debt.node_id, debt.indexes, false);
  }
  return lost.get_spare_count(code) < 0;
}

bool may_have_lost_objects(const PartitionTable& table, const RedundancyLedger& ledger) {
  const auto is_at_risk = [](StripeCode code, const GroupLedger& group_ledger) {
    return group_ledger.suspect_version != TableVersion{} ||
           evaluate_redundancy({code, group_ledger}).may_be_unreadable();
  };
  return std::ranges::any_of(
             ledger.partitions,
             [&](const auto& element) { return is_at_risk(partition_code, element.second); }) ||
         std::ranges::any_of(ledger.groups, [&](const auto& element) {
           return is_at_risk(table.groups.at(element.first).code, element.second);
         });
}

}  // namespace varve::store
