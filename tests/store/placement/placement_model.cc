#include "store/placement/placement_model.h"

#include "store/placement/redundancy.h"

namespace varve::store {

namespace {

std::vector<NodeId> omit_node(std::vector<NodeId> ids, NodeId id) {
  std::erase(ids, id);
  return ids;
}

}  // namespace

PlacementModel::PlacementModel(std::string_view domains, BlockLayout layout) : layout_(layout) {
  for (const char domain : domains) add_node(domain);
  complete_repair();
}

std::vector<NodeId> PlacementModel::list_nodes() const {
  std::vector<NodeId> ids;
  for (const auto& [id, node] : nodes_) {
    if (!node.is_removed) ids.push_back(id);
  }
  return ids;
}

std::vector<NodeId> PlacementModel::list_usable_nodes() const {
  std::vector<NodeId> ids = list_nodes();
  std::erase_if(ids, [&](NodeId id) { return !is_usable(id); });
  return ids;
}

bool PlacementModel::is_usable(NodeId id) const {
  return table_.members.contains(id) && nodes_.at(id).is_running && !nodes_.at(id).is_lost;
}

bool PlacementModel::are_members_usable() const {
  return list_usable_nodes().size() == table_.members.size();
}

ClusterHoldings PlacementModel::get_holdings() const {
  ClusterHoldings holdings;
  for (const auto& [id, node] : nodes_) {
    if (!node.is_removed || table_.members.contains(id)) holdings[id] = node.holdings;
  }
  return holdings;
}

StoreStatus PlacementModel::get_status() const {
  const ClusterHoldings holdings = get_holdings();
  std::map<NodeId, StoreNodeStatus> nodes;
  for (const auto& [id, node] : holdings) {
    nodes[id] = {.is_responsive = is_usable(id),
                 .failure_domain = std::string(1, nodes_.at(id).domain)};
  }
  return compute_store_status(table_, ledger_, holdings, std::move(nodes));
}

void PlacementModel::begin_update() {
  std::map<NodeId, TableMember> members;
  PendingUpdate& pending = pending_update_.emplace();
  for (const auto& [id, node] : nodes_) {
    if (!node.is_lost && !node.is_removed) {
      members[id] = {std::string(1, node.domain), gibibyte, node.is_draining};
    } else if (table_.members.contains(id)) {
      pending.departure_revisions[id] = node.revision;
    }
  }
  pending.update = compute_placement_update(table_, ledger_, members, get_holdings(), layout_);
}

void PlacementModel::commit_update() {
  std::optional<PendingUpdate> pending = std::exchange(pending_update_, std::nullopt);
  if (!pending) return;
  for (const auto& [id, revision] : pending->departure_revisions) {
    if (nodes_.at(id).revision != revision) return;
  }
  if (pending->update.table) table_ = *std::move(pending->update.table);
  const RedundancyLedger next_ledger = pending->update.ledger.value_or(RedundancyLedger());
  ledger_ = RedundancyLedger::parse({.value = next_ledger.serialize()}).value();
  VARVE_CHECK(ledger_ == next_ledger, "serialization has changed the ledger");
}

void PlacementModel::update_table() {
  for (int count = 0; count < 10; ++count) {
    const RedundancyLedger previous = ledger_;
    begin_update();
    commit_update();
    if (ledger_ == previous) return;
  }
  VARVE_CHECK(false, "the controller keeps changing the ledger of table_version={}",
              table_.version);
}

void PlacementModel::check_references() {
  for (ObjectIndex index = 0; index < objects_.size(); ++index) {
    objects_[index].is_purged |= !is_readable(index, list_nodes());
    if (!objects_[index].is_purged && !is_readable(index, list_usable_nodes())) return;
  }
  pending_update_.reset();
  ledger_.checked_version = table_.version;
}

void PlacementModel::add_copy(NodeId id, ObjectIndex object_index) {
  Node& node = nodes_.at(id);
  node.fragments.emplace(object_index, 0);
  const InventoryEntry entry{.synchronized_version = table_.version};
  node.revision += node.holdings.partitions.emplace(objects_[object_index].index, entry).second;
}

void PlacementModel::put_object(PartitionIndex partition, std::vector<NodeId> ids) {
  const auto& owners = table_.entries[partition].owners;
  if (ids.empty()) ids.assign(owners.begin(), owners.end());
  if (!std::ranges::all_of(ids, std::bind_front(&PlacementModel::is_usable, this))) return;
  objects_.push_back({.index = partition});
  for (const NodeId id : ids) add_copy(id, objects_.size() - 1);
}

void PlacementModel::put_stripe(GroupIndex index) {
  const StripeGroup& group = table_.groups[index];
  if (table_.needs_narrowing(group) ||
      !std::ranges::all_of(group.members, std::bind_front(&PlacementModel::is_usable, this))) {
    return;
  }
  if (used_groups_.insert(index).second) {
    for (auto& [id, node] : nodes_) node.groups[index] = {table_.version, table_.version};
  }
  objects_.push_back({.is_stripe = true, .index = index});
  for (FragmentIndex position = 0; position < group.members.size(); ++position) {
    nodes_.at(group.members[position]).fragments.emplace(objects_.size() - 1, position);
  }
}

NodeId PlacementModel::add_node(char domain) {
  const auto id = static_cast<NodeId>(nodes_.size() + 1);
  nodes_[id] = {.domain = domain, .is_running = true};
  return id;
}

void PlacementModel::declare_lost(NodeId id) {
  stop_node(id);
  nodes_.at(id).is_lost = true;
}

void PlacementModel::start_node(NodeId id) {
  Node& node = nodes_.at(id);
  node.is_running = true;
  node.is_lost = false;
  node.groups.clear();
  publish_stripe_report(id);
}

void PlacementModel::wipe_node(NodeId id) {
  Node& node = nodes_.at(id);
  node.is_running = true;
  node.fragments.clear();
  report_loss(id, ~PartitionSet(), ~GroupSet());
}

void PlacementModel::damage_partition(NodeId id, PartitionIndex partition) {
  if (!nodes_.at(id).is_running) return;
  std::erase_if(nodes_.at(id).fragments, [&](const Fragment& fragment) {
    return !objects_[fragment.first].is_stripe && objects_[fragment.first].index == partition;
  });
  report_loss(id, PartitionSet().set(partition), {});
}

void PlacementModel::report_loss(NodeId id, const PartitionSet& partitions,
                                 const GroupSet& groups) {
  Node& node = nodes_.at(id);
  std::erase_if(node.holdings.losses, [&](const ReportedLoss& loss) {
    return get_next(loss.table_version) < table_.version;
  });
  ReportedLoss& loss = node.holdings.losses.emplace_back(ReportedLoss{table_.version, {}, groups});
  for (auto& [partition, entry] : node.holdings.partitions) {
    if (!partitions[partition]) continue;
    entry.loss_version = table_.version;
    loss.partitions.set(partition);
  }
  node.groups.clear();
  publish_stripe_report(id);
}

void PlacementModel::synchronize_partition(NodeId id, PartitionIndex partition) {
  Node& node = nodes_.at(id);
  const PartitionEntry& entry = table_.entries[partition];
  if (!is_usable(id) || !node.holdings.partitions.contains(partition)) return;
  const auto is_in_partition = [&](const Fragment& fragment) {
    return !objects_[fragment.first].is_stripe && objects_[fragment.first].index == partition;
  };
  bool is_complete = true;
  for (const Fragment& fragment : std::set(node.fragments)) {
    for (const NodeId owner : entry.owners) {
      if (!is_in_partition(fragment) || owner == NodeId{}) continue;
      if (is_usable(owner)) add_copy(owner, fragment.first);
      is_complete &= is_usable(owner);
    }
  }
  if (!is_complete) return;
  InventoryEntry& state = node.holdings.partitions.at(partition);
  // A holder whose version is sufficient does no work, and publishes no newer one.
  if (state.needs_synchronization(entry)) state.synchronized_version = table_.version;
  ++node.revision;
  if (entry.has_owner(id) || entry.has_unassigned_slot()) return;
  std::erase_if(node.fragments, is_in_partition);
  if (!state.has_unrecorded_loss(entry)) node.holdings.partitions.erase(partition);
}

void PlacementModel::compare_group(NodeId id, GroupIndex index) {
  const StripeGroup& group = table_.groups[index];
  if (!are_members_usable() || !is_usable(id) || !group.has_member(id)) return;
  const FragmentIndex own_index = std::ranges::find(group.members, id) - group.members.begin();
  const std::vector<NodeId> ids = list_usable_nodes();
  Node& node = nodes_.at(id);
  GroupState& state = node.groups[index];
  state = {table_.version, state.handed_off_version};
  for (ObjectIndex stripe = 0; stripe < objects_.size(); ++stripe) {
    const Object& object = objects_[stripe];
    if (!object.is_stripe || object.index != index || object.is_purged) continue;
    const Fragment fragment(stripe, own_index);
    if (!is_readable(stripe, ids)) {
      state.has_undecodable_stripes |= !node.fragments.contains(fragment);
      continue;
    }
    state.has_stripes = true;
    const auto is_former_holder = [&](NodeId other_id) {
      const std::set<Fragment>& fragments = nodes_.at(other_id).fragments;
      return fragments.contains(fragment) &&
             std::ranges::count(fragments, stripe, &Fragment::first) == 1;
    };
    if (node.fragments.contains(fragment)) continue;
    if (std::ranges::any_of(ids, is_former_holder)) {
      state.awaits_handoff = true;
    } else {
      node.fragments.insert(fragment);
    }
  }
  publish_stripe_report(id);
}

void PlacementModel::hand_off_group(NodeId id, GroupIndex index) {
  if (!is_usable(id)) return;
  const std::vector<NodeId>& members = table_.groups[index].members;
  Node& node = nodes_.at(id);
  bool is_complete = true;
  for (const auto& [stripe, position] : std::set(node.fragments)) {
    const Object& object = objects_[stripe];
    if (!object.is_stripe || object.index != index || object.is_purged || members[position] == id)
      continue;
    if (is_usable(members[position]))
      nodes_.at(members[position]).fragments.emplace(stripe, position);
    bool may_drop = true;
    for (FragmentIndex other = 0; other < members.size(); ++other) {
      may_drop &= is_usable(members[other]) &&
                  nodes_.at(members[other]).fragments.contains({stripe, other});
    }
    may_drop |= are_members_usable() && is_usable(members[position]) &&
                !is_readable(stripe, list_usable_nodes());
    if (may_drop) node.fragments.erase({stripe, position});
    is_complete &= may_drop;
  }
  if (is_complete) node.groups[index].handed_off_version = table_.version;
  publish_stripe_report(id);
}

void PlacementModel::publish_stripe_report(NodeId id) {
  Node& node = nodes_.at(id);
  if (!node.is_running) return;
  ++node.revision;
  NodeHoldings& holdings = node.holdings;
  holdings.stripe_table_version = table_.version;
  for (const GroupIndex index : used_groups_) {
    const StripeGroup& group = table_.groups[index];
    const GroupState& state = node.groups[index];
    const bool is_narrowing = state.has_stripes && table_.needs_narrowing(group);
    const bool is_settled =
        !state.awaits_handoff && !is_narrowing && !state.has_undecodable_stripes;
    const bool is_compared =
        state.compared_version >= (is_settled ? group.change_version : table_.version);
    const bool is_member = group.has_member(id);
    holdings.incomplete_groups[index] = is_member && !is_compared;
    holdings.awaiting_groups[index] = is_member && is_compared && state.awaits_handoff;
    holdings.narrowing_groups[index] = is_member && is_compared && is_narrowing;
    holdings.undecodable_groups[index] = is_member && state.has_undecodable_stripes;
    holdings.moving_groups[index] =
        holdings.awaiting_groups[index] || state.handed_off_version < group.change_version;
  }
}

void PlacementModel::complete_repair() {
  for (int round = 0; round < 3; ++round) {
    update_table();
    for (const NodeId id : list_usable_nodes()) {
      for (const auto& [partition, state] : PartitionInventory(nodes_.at(id).holdings.partitions)) {
        synchronize_partition(id, partition);
      }
      for (const GroupIndex index : used_groups_) {
        compare_group(id, index);
        hand_off_group(id, index);
      }
      publish_stripe_report(id);
    }
  }
  update_table();
}

bool PlacementModel::is_readable(ObjectIndex object_index, std::span<const NodeId> ids) const {
  FragmentIndexSet indexes;
  for (const NodeId id : ids) {
    const std::set<Fragment>& fragments = nodes_.at(id).fragments;
    for (auto fragment = fragments.lower_bound({object_index, 0});
         fragment != fragments.end() && fragment->first == object_index; ++fragment) {
      indexes.set(fragment->second);
    }
  }
  const Object& object = objects_[object_index];
  return indexes.count() >= (object.is_stripe ? table_.groups[object.index].code.data_count : 1);
}

bool PlacementModel::survives_losses(ObjectIndex object_index, std::vector<NodeId> ids,
                                     int loss_count) const {
  return is_readable(object_index, ids) &&
         (loss_count == 0 || std::ranges::all_of(ids, [&](NodeId id) {
            return survives_losses(object_index, omit_node(ids, id), loss_count - 1);
          }));
}

Status PlacementModel::check_object(ObjectIndex object_index, const StoreStatus& status) const {
  const auto& [is_stripe, index, is_purged] = objects_[object_index];
  const auto fail = [&](std::string_view claim) {
    return make_error(StatusCode::kDataLoss, "the ledger wrongly says that {} of {} {}", claim,
                      is_stripe ? "group" : "partition", index);
  };
  // The verdict of the object's own group, since the status has only the worst of all.
  PlacementGroup group =
      is_stripe ? PlacementGroup::from_stripe_group(table_, index, status.ledger.get_group(index))
                : PlacementGroup{partition_code, status.ledger.get_partition(index)};
  std::vector<NodeId> unusable_ids;
  for (const auto& [id, member] : table_.members) {
    if (!is_usable(id)) unusable_ids.push_back(id);
    if (!is_stripe && nodes_.at(id).holdings.partitions.contains(index)) {
      group.holders.push_back({id, all_copy_indexes});
    }
  }
  const Redundancy redundancy = evaluate_redundancy(group, unusable_ids);
  const bool is_suspect = group.ledger.suspect_version != TableVersion{};
  const int spare_count = std::max(redundancy.spare_loss_count, status.spare_loss_count);
  const std::vector<NodeId> ids = list_nodes();
  if (!is_readable(object_index, ids)) {
    // A removed node counts as awaited until it has left the table.
    const bool awaits_removal = std::ranges::any_of(
        redundancy.awaited_ids, [&](NodeId id) { return nodes_.at(id).is_removed; });
    return is_suspect || awaits_removal ? Status() : fail("nothing is lost");
  }
  // Without any witness, an object may be left on a node that has been lost all along.
  if (is_suspect && !is_readable(object_index, list_usable_nodes())) return {};
  if (spare_count >= 0 && !survives_losses(object_index, list_usable_nodes(), spare_count)) {
    return is_suspect ? Status() : fail(fmt::format("{} losses are spare", spare_count));
  }
  for (const NodeId id : ids) {
    if (is_suspect || status.last_copy_holders.contains(id)) continue;
    if (!is_readable(object_index, omit_node(ids, id))) {
      return fail(fmt::format("node {} has no last copy", id));
    }
  }
  return {};
}

Status PlacementModel::check_status() const {
  const StoreStatus status = get_status();
  for (ObjectIndex index = 0; index < objects_.size(); ++index) {
    if (!objects_[index].is_purged) VARVE_RETURN_IF_ERROR(check_object(index, status));
  }
  return {};
}

}  // namespace varve::store
