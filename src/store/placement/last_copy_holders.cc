#include "store/placement/last_copy_holders.h"

#include "store/placement/partition_inventory.h"
#include "store/placement/unrepaired_losses.h"

namespace varve::store {
namespace {

struct StoreHolder {
  NodeId id{};
  bool is_member = false;
  bool is_usable = false;
  bool has_pending_stripes = false;
  bool has_excluded_device = false;
  // An owner has an entry even if its published inventory lacks one.
  PartitionInventory inventory;
  TableVersion stripe_table_version{}, repaired_loss_version{};
  std::set<GroupIndex> incomplete_groups, pending_groups, lacking_groups, undecodable_groups;
};

// The losses of one partition.
struct PartitionLosses {
  uint32_t unrecorded_count = 0;   // Members that are unusable, or whose loss the table lacks.
  uint32_t lost_holder_count = 0;  // Nodes that have left the table.
  bool is_repairing = false;       // After the losses that the table has.
  bool has_unrecorded_restart = false;
  UnrepairedLosses unrepaired;
};

Result<StoreHolder> parse_holder(const PartitionTable& table, NodeId id,
                                 const StoreNodeStatus& node) {
  StoreHolder holder{.id = id, .is_member = table.members.contains(id)};
  holder.is_usable =
      holder.is_member && node.is_responsive && !node.report.inventory().has_failed_device();
  holder.has_pending_stripes = node.report.inventory().has_pending_stripes();
  holder.has_excluded_device = node.report.inventory().has_excluded_device();
  VARVE_ASSIGN_OR_RETURN(holder.inventory, parse_inventory(node.report.inventory()));
  for (PartitionIndex partition = 0; partition < partition_count; ++partition) {
    if (!table.entries[partition].has_owner(id)) continue;
    holder.inventory.try_emplace(partition, InventoryEntry{.synchronized_version = table.version});
  }
  const StripeReport& stripes = node.report.stripes();
  holder.stripe_table_version = TableVersion{stripes.table_version()};
  holder.repaired_loss_version = TableVersion{stripes.repaired_loss_version()};
  holder.incomplete_groups = {stripes.incomplete_groups().begin(),
                              stripes.incomplete_groups().end()};
  holder.lacking_groups = {stripes.lacking_groups().begin(), stripes.lacking_groups().end()};
  // It may not have been able to compare them since it started on an empty directory.
  if (node.report.is_refilling()) {
    holder.lacking_groups.insert(holder.incomplete_groups.begin(), holder.incomplete_groups.end());
  }
  holder.undecodable_groups = {stripes.undecodable_groups().begin(),
                               stripes.undecodable_groups().end()};
  holder.pending_groups = holder.incomplete_groups;
  holder.pending_groups.insert(holder.lacking_groups.begin(), holder.lacking_groups.end());
  holder.pending_groups.insert(stripes.moving_groups().begin(), stripes.moving_groups().end());
  holder.pending_groups.insert(stripes.narrowing_groups().begin(),
                               stripes.narrowing_groups().end());
  return holder;
}

std::vector<PartitionLosses> count_partition_losses(const PartitionTable& table,
                                                    std::span<const StoreHolder> holders) {
  std::vector<PartitionLosses> all_losses(partition_count);
  const TableVersion last_loss_version = table.get_last_loss_version();
  // Stripe repair can outlast the repair of the partitions, which alone record the loss. A mere
  // restart after that repair also leaves groups incomplete while a member is down.
  const bool has_incomplete_group = std::ranges::any_of(holders, [&](const StoreHolder& holder) {
    return !holder.incomplete_groups.empty() &&
           (holder.repaired_loss_version < last_loss_version || !holder.lacking_groups.empty());
  });
  for (const StoreHolder& holder : holders) {
    for (const auto& [partition, state] : holder.inventory) {
      const PartitionEntry& entry = table.entries[partition];
      PartitionLosses& losses = all_losses[partition];
      if (!holder.is_member) {
        ++losses.lost_holder_count;
        continue;
      }
      if (!holder.is_usable || state.has_unrecorded_loss(entry)) ++losses.unrecorded_count;
      losses.unrepaired.add_member(state, entry);
      losses.is_repairing |= state.synchronized_version < entry.loss_version ||
                             (has_incomplete_group && entry.loss_version == last_loss_version);
      losses.has_unrecorded_restart |= state.has_unrecorded_restart(entry);
    }
  }
  return all_losses;
}

bool may_hold_last_copy(const StoreHolder& holder, const InventoryEntry& state,
                        const PartitionEntry& entry, const PartitionLosses& losses) {
  const uint32_t lost_copy_count = std::max(entry.lost_copy_count, losses.unrepaired.get_count());
  if (!holder.is_member) {
    // A repair that has ended without this node has not copied what only this node holds.
    return std::max(lost_copy_count + (losses.is_repairing ? losses.unrecorded_count : 0),
                    losses.lost_holder_count) >= copy_count;
  }
  if (holder.is_usable &&
      (losses.has_unrecorded_restart || state.synchronized_version < entry.restart_version)) {
    return true;
  }
  const bool is_counted = !holder.is_usable || state.has_unrecorded_loss(entry);
  // A repair ends without the copies for which there is no owner.
  const uint32_t missing_count = std::max<uint32_t>(losses.is_repairing ? lost_copy_count : 0,
                                                    std::ranges::count(entry.owners, NodeId{}));
  return losses.unrecorded_count + (is_counted ? 0 : 1) + missing_count >= copy_count;
}

bool has_reported_loss(const StoreHolder& holder) {
  return std::ranges::any_of(holder.inventory, [](const auto& entry) {
    return entry.second.loss_version != TableVersion{};
  });
}

// The losses of the whole cluster whose repair is incomplete.
size_t count_unrepaired_losses(const PartitionTable& table, std::span<const StoreHolder> holders,
                               std::span<const PartitionLosses> losses) {
  size_t recorded_count = std::ranges::count(holders, false, &StoreHolder::is_member);
  for (PartitionIndex partition = 0; partition < partition_count; ++partition) {
    if (!losses[partition].is_repairing) continue;
    recorded_count = std::max<size_t>(recorded_count, table.entries[partition].lost_copy_count);
  }
  return recorded_count + std::ranges::count_if(holders, [](const StoreHolder& holder) {
           return holder.is_member && !holder.is_usable;
         });
}

void add_last_fragment_holders(const PartitionTable& table, GroupIndex index,
                               std::span<const StoreHolder> holders, size_t loss_count,
                               std::set<NodeId>& ids) {
  const StripeGroup& group = table.groups[index];
  // The members whose fragments are unavailable, and the usable ones that may lack some.
  std::set<NodeId> unusable_ids(group.members.begin(), group.members.end());
  std::set<NodeId> incomplete_ids;
  // No comparison ends while a member is down, so only these count against an unusable one.
  std::set<NodeId> lacking_ids;
  size_t undecodable_count = 0;
  size_t damaged_count = 0;  // Those of them that have lost data, rather than replaced a lost node.
  std::set<NodeId> pending_ids;  // Also the usable members that await a handoff.
  // A group keeps its departed members after narrowing has emptied it. Until then it is pending.
  bool may_have_stripes =
      std::ranges::all_of(group.members, [&](NodeId id) { return table.members.contains(id); });
  for (const StoreHolder& holder : holders) {
    if (!holder.is_usable) continue;
    const bool is_stale = holder.stripe_table_version < group.change_version;
    const bool is_pending = is_stale || holder.pending_groups.contains(index);
    may_have_stripes |= is_pending;
    if (group.has_member(holder.id)) {
      if (is_pending) pending_ids.insert(holder.id);
      if (holder.lacking_groups.contains(index)) lacking_ids.insert(holder.id);
      if (holder.undecodable_groups.contains(index)) {
        ++undecodable_count;
        if (has_reported_loss(holder)) ++damaged_count;
      }
    }
    // The handoff that it awaits may be from a node that has since left the table.
    const bool is_outdated = is_pending && holder.stripe_table_version < table.version;
    if (unusable_ids.erase(holder.id) > 0 &&
        (is_outdated || holder.incomplete_groups.contains(index))) {
      incomplete_ids.insert(holder.id);
    }
  }
  if (!may_have_stripes && unusable_ids.size() < group.members.size()) return;
  const size_t absent_count = std::ranges::count_if(holders, [&](const StoreHolder& holder) {
    return holder.is_member && !holder.is_usable && !group.has_member(holder.id);
  });
  // Each absent node, such as one that was just removed, may have what a pending member awaits.
  const auto count_with_handoffs = [&](const std::set<NodeId>& lost_ids) {
    const size_t awaiting_count =
        std::ranges::count_if(pending_ids, [&](NodeId id) { return !lost_ids.contains(id); });
    return lost_ids.size() + std::min(absent_count, awaiting_count);
  };
  for (const StoreHolder& holder : holders) {
    const bool is_former_holder = holder.is_usable && (holder.pending_groups.contains(index) ||
                                                       holder.stripe_table_version < table.version);
    if (!group.has_member(holder.id) && !is_former_holder) {
      // It cannot say which groups it has fragments of, and publishes has_pending_stripes only
      // after its last partition has left.
      const bool is_draining = holder.is_member && table.members.at(holder.id).is_draining;
      const bool may_have_fragments =
          holder.has_pending_stripes || (is_draining && !holder.inventory.empty());
      const auto exceeds_parity = [&](size_t lacking_count) {
        return lacking_count > 0 && unusable_ids.size() + lacking_count > group.code.parity_count;
      };
      // A join can have replaced any node in the group, but each loss takes only one fragment.
      const bool may_be_last_loss = loss_count > group.code.parity_count &&
                                    !holder.inventory.empty() && exceeds_parity(pending_ids.size());
      if (!holder.is_usable &&
          (may_be_last_loss ||
           (may_have_fragments && exceeds_parity(count_with_handoffs(incomplete_ids))))) {
        ids.insert(holder.id);
      }
      // The table replaces a lost member, whose fragments may complete the undecodable stripes.
      if (!holder.is_member && undecodable_count > 0 &&
          exceeds_parity(std::max(undecodable_count, damaged_count + 1))) {
        ids.insert(holder.id);
      }
      continue;
    }
    std::set<NodeId> lost_ids = unusable_ids;
    lost_ids.insert(lacking_ids.begin(), lacking_ids.end());
    if (holder.is_usable) lost_ids.insert(incomplete_ids.begin(), incomplete_ids.end());
    lost_ids.insert(holder.id);
    if (count_with_handoffs(lost_ids) > group.code.parity_count) ids.insert(holder.id);
  }
}

// A repair that has ended without a device has not copied what only such devices hold.
void add_holders_of_excluded_devices(const PartitionTable& table,
                                     std::span<const StoreHolder> holders, std::set<NodeId>& ids) {
  const size_t absent_count = std::ranges::count_if(holders, [](const StoreHolder& holder) {
    return holder.has_excluded_device || !holder.is_usable;
  });
  const auto has_lost_all_copies = [&](const auto& entry) {
    return table.entries[entry.first].lost_copy_count >= copy_count;
  };
  for (const StoreHolder& holder : holders) {
    if (holder.has_excluded_device &&
        (absent_count >= copy_count ||
         std::ranges::any_of(holder.inventory, has_lost_all_copies))) {
      ids.insert(holder.id);
    }
  }
}

}  // namespace

Result<std::set<NodeId>> find_last_copy_holders(const PartitionTable& table,
                                                const std::map<NodeId, StoreNodeStatus>& nodes) {
  std::vector<StoreHolder> holders;
  for (const auto& [id, node] : nodes) {
    VARVE_ASSIGN_OR_RETURN(holders.emplace_back(), parse_holder(table, id, node));
  }
  std::set<NodeId> ids;
  const std::vector<PartitionLosses> losses = count_partition_losses(table, holders);
  for (const StoreHolder& holder : holders) {
    for (const auto& [partition, state] : holder.inventory) {
      if (may_hold_last_copy(holder, state, table.entries[partition], losses[partition])) {
        ids.insert(holder.id);
      }
    }
  }
  add_holders_of_excluded_devices(table, holders, ids);
  const size_t loss_count = count_unrepaired_losses(table, holders, losses);
  for (GroupIndex index = 0; index < table.groups.size(); ++index) {
    add_last_fragment_holders(table, index, holders, loss_count, ids);
  }
  return ids;
}

}  // namespace varve::store
