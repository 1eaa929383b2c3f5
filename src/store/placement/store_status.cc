#include "store/placement/store_status.h"

#include "store/placement/ledger_update.h"
#include "store/placement/redundancy_summary.h"
#include "store/placement/stripe_status.h"

namespace varve::store {

namespace {

class StatusBuilder {
 public:
  StatusBuilder(const PartitionTable& table, RedundancyLedger ledger,
                const ClusterHoldings& holdings, std::map<NodeId, StoreNodeStatus> nodes)
      : table_(table),
        holdings_(holdings),
        status_{.table_version = table.version, .ledger = std::move(ledger)},
        summary_(table, nodes, status_) {
    record_debts(status_.ledger, table, table, holdings);
    for (const auto& [id, member] : table.members) add_member(id, std::move(nodes.at(id)));
  }

  StoreStatus build_status() && {
    add_partitions();
    add_stripe_status(table_, holdings_, summary_, status_);
    for (auto& [id, node] : status_.nodes)
      node.is_drained &= !status_.last_copy_holders.contains(id);
    add_unlisted_holders();
    status_.is_writable = usable_node_count_ >= copy_count;
    status_.is_repair_complete = status_.under_replicated_partition_count == 0;
    // Otherwise a node could still count as empty after the health has been ok.
    for (const auto& [id, node] : status_.nodes) {
      if (!status_.is_repair_complete || !node.report.is_refilling()) continue;
      status_.under_replicated_partition_count =
          std::max({status_.under_replicated_partition_count, node.owned_partition_count, 1U});
    }
    return std::move(status_);
  }

 private:
  void add_member(NodeId id, StoreNodeStatus node) {
    const NodeHoldings& holdings = holdings_.at(id);
    for (const PartitionEntry& entry : table_.entries) {
      node.owned_partition_count += entry.has_owner(id) ? 1 : 0;
    }
    for (const auto& [partition, state] : holdings.partitions) {
      const PartitionEntry& entry = table_.entries[partition];
      if (state.is_damaged(entry)) status_.under_replicated_partitions.set(partition);
      if (state.has_unrecorded_restart(entry) ||
          state.synchronized_version < entry.restart_version) {
        is_unverified_.set(partition);
      }
      if (!entry.has_owner(id)) non_owners_[partition].push_back(id);
      if (!state.is_pending(entry, id)) continue;
      is_pending_.set(partition);
      ++node.pending_partition_count;
    }
    for (const PartitionIndex partition : node.report.spread_partitions()) {
      spread_copies_.emplace(partition, id);
    }
    node.is_drained = table_.members.at(id).is_draining && node.owned_partition_count == 0 &&
                      holdings.partitions.empty() && node.is_usable() &&
                      !holdings.has_returned_device;
    if (node.is_usable()) ++usable_node_count_;
    add_usage(node.report);
    describe_node(id, node);
    status_.nodes.emplace(id, std::move(node));
  }

  void add_partitions() {
    for (PartitionIndex partition = 0; partition < partition_count; ++partition) {
      add_partition(partition);
    }
    if (stranded_partition_count_ > 0) {
      status_.blocking_conditions.push_back(
          fmt::format("{} partitions may have objects only on lost nodes or left-out devices, "
                      "which must return or be removed",
                      stranded_partition_count_));
    }
    if (table_.members.size() < copy_count) {
      status_.under_replicated_partitions.set();
      status_.blocking_conditions.push_back(fmt::format(
          "the store has {} of the {} nodes that it needs", table_.members.size(), copy_count));
    }
    status_.under_replicated_partition_count = status_.under_replicated_partitions.count();
    status_.pending_partition_count = is_pending_.count();
  }

  void add_partition(PartitionIndex partition) {
    const PartitionEntry& entry = table_.entries[partition];
    PlacementGroup group{partition_code, status_.ledger.get_partition(partition)};
    for (const NodeId id : entry.owners) {
      if (id != NodeId{}) group.holders.push_back({id, all_copy_indexes});
    }
    if (const auto ids = non_owners_.find(partition); ids != non_owners_.end()) {
      add_domain_dependence(partition, group, ids->second);
      for (const NodeId id : ids->second) group.holders.push_back({id, all_copy_indexes});
    }
    const Redundancy redundancy = summary_.add_group(group);
    if (!redundancy.missing_ids.empty()) status_.under_replicated_partitions.set(partition);
    if (!redundancy.awaited_ids.empty() && !has_owner_outside(entry, redundancy.missing_ids)) {
      ++status_.unreadable_partition_count;
    }
    // Until a comparison ends, any holder may have what a restarted one has lost.
    if (is_unverified_[partition]) {
      for (const Holder& holder : group.holders) {
        if (is_usable(holder.node_id)) status_.last_copy_holders.insert(holder.node_id);
      }
    }
    if (!std::ranges::all_of(group.ledger.debts, &Debt::is_stranded)) is_pending_.set(partition);
    if (!evaluate_redundancy(group).awaited_ids.empty()) ++stranded_partition_count_;
  }

  bool is_usable(NodeId id) const { return status_.nodes.at(id).is_usable(); }

  void add_domain_dependence(PartitionIndex partition, PlacementGroup group,
                             std::span<const NodeId> non_owners) {
    const auto get_domain = [&](const Holder& holder) -> const std::string& {
      return table_.members.at(holder.node_id).failure_domain;
    };
    // Owners that all share a domain have no other to choose from.
    if (std::ranges::adjacent_find(group.holders, std::not_equal_to(), get_domain) ==
        group.holders.end())
      return;
    for (const NodeId id : non_owners) {
      if (!spread_copies_.contains({partition, id}))
        group.holders.push_back({id, all_copy_indexes});
    }
    status_.single_domain_partition_count += summary_.may_depend_on_one_domain(group) ? 1 : 0;
  }

  // Fallback nodes hold a partition too, so one failure domain can have three of its holders. A put
  // reaches a second domain whenever one is available, so their outage is not reported as one of
  // the partition. It still keeps those nodes from being removed.
  bool has_owner_outside(const PartitionEntry& entry, std::span<const NodeId> missing_ids) const {
    const std::string* const domain = summary_.find_common_domain(missing_ids);
    return domain != nullptr && std::ranges::any_of(entry.owners, [&](NodeId id) {
             return id != NodeId{} && table_.members.at(id).failure_domain != *domain;
           });
  }

  // A device that is left out or has just returned, or a lost node whose debts are cleared, is no
  // witness. But once the witnesses of an object are missing, it may have the only copy.
  void add_unlisted_holders() {
    const bool may_lack_objects =
        status_.unreadable_partition_count > 0 || may_have_lost_objects(table_, status_.ledger);
    for (const auto& [id, node] : holdings_) {
      if (node.has_excluded_device) status_.excluded_device_node_ids.insert(id);
      if (node.has_returned_device) status_.returned_device_node_ids.insert(id);
      if (may_lack_objects &&
          (node.has_excluded_device || node.has_returned_device || !table_.members.contains(id))) {
        status_.last_copy_holders.insert(id);
      }
    }
  }

  void add_usage(const StoreReport& report) {
    status_.stored_bytes += report.stored_bytes();
    status_.live_bytes += report.live_bytes();
    status_.unique_bytes +=
        report.has_unique_bytes() ? report.unique_bytes() : report.live_bytes() / copy_count;
    status_.object_copy_count += report.object_count();
    status_.capacity_bytes += report.capacity_bytes();
    status_.available_bytes += report.available_bytes();
    status_.remaining_repair_bytes += report.remaining_repair_bytes();
    if (report.remaining_repair_bytes() > 0 && report.has_remaining_repair_seconds()) {
      status_.remaining_repair_seconds =
          std::max(status_.remaining_repair_seconds.value_or(0), report.remaining_repair_seconds());
    }
  }

  void describe_node(NodeId id, const StoreNodeStatus& node) {
    const auto add_condition = [&](std::string_view condition) {
      status_.blocking_conditions.push_back(fmt::format("store node {} {}", id, condition));
    };
    if (!node.is_responsive) add_condition("must return, or be declared lost");
    if (node.report.inventory().has_failed_device()) add_condition("has a failed device");
    if (node.report.is_full()) add_condition("is full, and accepts no repair");
    if (table_.members.at(id).is_draining && node.owned_partition_count > 0) {
      add_condition("can drain only when three other nodes own its partitions");
    }
  }

  const PartitionTable& table_;
  const ClusterHoldings& holdings_;
  StoreStatus status_;
  RedundancySummary summary_;
  PartitionSet is_pending_;
  PartitionSet is_unverified_;  // A holder has restarted with the previous release.
  std::map<PartitionIndex, std::vector<NodeId>> non_owners_;   // Members that hold the partition.
  std::set<std::pair<PartitionIndex, NodeId>> spread_copies_;  // See StoreReport.
  size_t stranded_partition_count_ = 0;
  size_t usable_node_count_ = 0;
};

}  // namespace

StoreStatus compute_store_status(const PartitionTable& table, RedundancyLedger ledger,
                                 const ClusterHoldings& holdings,
                                 std::map<NodeId, StoreNodeStatus> nodes) {
  return StatusBuilder(table, std::move(ledger), holdings, std::move(nodes)).build_status();
}

}  // namespace varve::store
