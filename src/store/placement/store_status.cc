#include "store/placement/store_status.h"

#include <bitset>

#include "store/placement/last_copy_holders.h"
#include "store/placement/partition_inventory.h"
#include "store/placement/stripe_status.h"

namespace varve::store {

namespace {

class StatusBuilder {
 public:
  explicit StatusBuilder(const PartitionTable& table) : table_(table) {}

  Status add_node(NodeId id, StoreNodeStatus node) {
    VARVE_ASSIGN_OR_RETURN(const PartitionInventory inventory,
                           parse_inventory(node.report.inventory()));
    const bool is_usable = node.is_responsive && !node.report.inventory().has_failed_device();
    for (PartitionIndex partition = 0; partition < partition_count; ++partition) {
      if (!table_.entries[partition].has_owner(id)) continue;
      ++node.owned_partition_count;
      if (is_usable) has_usable_owner_.set(partition);
      if (!is_usable) is_under_replicated_.set(partition);
    }
    for (const auto& [partition, inventory_entry] : inventory) {
      node.pending_partition_count += add_inventory_entry(id, partition, inventory_entry) ? 1 : 0;
      if (is_usable) continue;
      is_under_replicated_.set(partition);
      if (inventory_entry.synchronized_version < table_.entries[partition].loss_version) {
        ++unusable_source_counts_[partition];
        absent_domains_[partition].insert(table_.members.at(id).failure_domain);
      }
    }
    node.is_drained = table_.members.at(id).is_draining && node.owned_partition_count == 0 &&
                      inventory.empty() && is_usable &&
                      !node.report.inventory().has_returned_device();
    if (is_usable) ++usable_node_count_;
    add_released_losses(node.report.inventory(), inventory);
    add_usage(node.report);
    describe_node(id, node);
    status_.nodes.emplace(id, std::move(node));
    return {};
  }

  Status add_lost_node(NodeId id, const StoreNodeStatus& node) {
    lost_ids_.insert(id);
    VARVE_ASSIGN_OR_RETURN(const PartitionInventory inventory,
                           parse_inventory(node.report.inventory()));
    for (const auto& [partition, inventory_entry] : inventory) {
      lost_holder_versions_[partition].push_back(inventory_entry.synchronized_version);
      absent_domains_[partition].insert(node.failure_domain);
      if (++lost_holder_counts_[partition] == copy_count) may_lack_objects_.set(partition);
    }
    add_released_losses(node.report.inventory(), inventory);
    return {};
  }

  StoreStatus finish(size_t removed_node_count) && {
    if (may_lack_objects_.any()) {
      is_under_replicated_ |= may_lack_objects_;
      status_.blocking_conditions.push_back(fmt::format(
          "{} partitions may have objects only on lost nodes, which must return or be removed",
          may_lack_objects_.count()));
    }
    if (table_.members.size() < copy_count) {
      is_under_replicated_.set();
      status_.blocking_conditions.push_back(fmt::format(
          "the store has {} of the {} nodes that it needs", table_.members.size(), copy_count));
    }
    add_total_losses(removed_node_count);
    status_.table_version = table_.version;
    status_.under_replicated_partition_count = is_under_replicated_.count();
    status_.under_replicated_partitions = is_under_replicated_;
    status_.pending_partition_count = is_pending_.count();
    for (const auto& [partition, ids] : non_owners_) {
      status_.single_domain_partition_count += may_depend_on_one_domain(partition, ids) ? 1 : 0;
    }
    for (PartitionIndex partition = 0; partition < partition_count; ++partition) {
      status_.unreadable_partition_count += may_be_unreadable(partition) ? 1 : 0;
    }
    add_stripe_status(table_, lost_ids_, status_);
    status_.is_writable = usable_node_count_ >= copy_count;
    return std::move(status_);
  }

 private:
  // The owners that replace lost nodes are usable, but empty until the repair.
  bool may_be_unreadable(PartitionIndex partition) const {
    if (!has_usable_owner_[partition]) return true;
    const size_t unrepaired_count = count_unrepaired_lost_holders(partition);
    return unrepaired_count > 0 &&
           unrepaired_count + unusable_source_counts_[partition] >= copy_count &&
           !is_one_domain_absent(partition);
  }

  // A lost node keeps its inventory after the repair, so lost_copy_count tells whether it counts.
  size_t count_unrepaired_lost_holders(PartitionIndex partition) const {
    const std::vector<TableVersion>& versions = lost_holder_versions_[partition];
    const size_t lost_copy_count = table_.entries[partition].lost_copy_count;
    if (lost_copy_count <= versions.size()) return lost_copy_count;
    // It includes a holder that may have returned, and has not restarted at one since. The holders
    // that failed without a repair in between have the same synchronized_version.
    size_t max_count = 0;
    for (const TableVersion version : versions)
      max_count = std::max<size_t>(max_count, std::ranges::count(versions, version));
    return max_count;
  }

  // Fallback nodes hold a partition too, so one failure domain can have three of its holders. The
  // owner in another domain has the objects.
  bool is_one_domain_absent(PartitionIndex partition) const {
    const std::set<std::string>& domains = absent_domains_[partition];
    return domains.size() == 1 &&
           std::ranges::any_of(table_.entries[partition].owners, [&](NodeId id) {
             return table_.members.contains(id) &&
                    !domains.contains(table_.members.at(id).failure_domain);
           });
  }

  // A node may have lost the objects of any partition that it has since released.
  void add_released_losses(const InventoryRecord& record, const PartitionInventory& inventory) {
    if (record.released_loss_version() == 0) return;
    for (PartitionIndex partition = 0; partition < partition_count; ++partition) {
      const PartitionEntry& entry = table_.entries[partition];
      if (entry.lost_copy_count < copy_count || entry.loss_version == TableVersion{}) continue;
      const auto held = inventory.find(partition);
      if (held != inventory.end() && held->second.loss_version != TableVersion{}) continue;
      loss_versions_[partition].push_back(TableVersion{
          std::min(record.released_loss_version(), get_value(entry.loss_version) - 1)});
    }
  }

  // Repeated losses of two nodes also raise lost_copy_count, so this counts distinct nodes too.
  void add_total_losses(size_t removed_node_count) {
    for (PartitionIndex partition = 0; partition < partition_count; ++partition) {
      const PartitionEntry& entry = table_.entries[partition];
      if (entry.lost_copy_count < copy_count || entry.loss_version == TableVersion{}) continue;
      std::vector<TableVersion>& versions = loss_versions_[partition];
      // Each removed node may have been a holder, whose departure caused entry.loss_version. Lost
      // holders count too, since their later removal does not change that version.
      versions.insert(versions.end(),
                      std::min(removed_node_count + lost_holder_counts_[partition], copy_count),
                      TableVersion{get_value(entry.loss_version) - 1});
      if (versions.size() >= copy_count)
        status_.total_loss_versions[partition] = std::ranges::max(versions);
    }
  }

  // Returns whether the node has work left in the partition.
  bool add_inventory_entry(NodeId id, PartitionIndex partition,
                           const InventoryEntry& inventory_entry) {
    const PartitionEntry& entry = table_.entries[partition];
    const bool is_pending = inventory_entry.is_pending(entry, id);
    if (inventory_entry.is_damaged(entry)) is_under_replicated_.set(partition);
    if (is_pending) is_pending_.set(partition);
    if (!entry.has_owner(id)) non_owners_[partition].push_back(id);
    if (entry.lost_copy_count >= copy_count && inventory_entry.loss_version != TableVersion{}) {
      loss_versions_[partition].push_back(inventory_entry.loss_version);
    }
    return is_pending;
  }

  // True if three holders of partition share a failure domain, and an owner is outside it.
  bool may_depend_on_one_domain(PartitionIndex partition,
                                std::span<const NodeId> non_owners) const {
    std::map<std::string_view, size_t> holder_counts;
    for (const NodeId id : table_.entries[partition].owners) {
      if (table_.members.contains(id)) ++holder_counts[table_.members.at(id).failure_domain];
    }
    if (holder_counts.size() < 2) return false;
    return std::ranges::any_of(non_owners, [&](NodeId id) {
      return ++holder_counts[table_.members.at(id).failure_domain] >= copy_count;
    });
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
  StoreStatus status_;
  std::bitset<partition_count> is_under_replicated_, is_pending_, may_lack_objects_;
  std::bitset<partition_count> has_usable_owner_;
  std::vector<size_t> lost_holder_counts_ = std::vector<size_t>(partition_count);
  // The unusable members that have not copied the partition since its last loss.
  std::vector<size_t> unusable_source_counts_ = std::vector<size_t>(partition_count);
  // The synchronized_version of each lost holder.
  std::vector<std::vector<TableVersion>> lost_holder_versions_{partition_count};
  // The failure domains of the lost holders and the unusable sources.
  std::vector<std::set<std::string>> absent_domains_{partition_count};
  std::set<NodeId> lost_ids_;
  std::map<PartitionIndex, std::vector<NodeId>> non_owners_;  // Members that hold the partition.
  std::map<PartitionIndex, std::vector<TableVersion>> loss_versions_;  // One for each member.
  size_t usable_node_count_ = 0;
};

}  // namespace

Result<StoreStatus> compute_store_status(const PartitionTable& table,
                                         std::map<NodeId, StoreNodeStatus> nodes,
                                         size_t removed_node_count) {
  for (const auto& [id, member] : table.members) nodes.try_emplace(id);
  VARVE_ASSIGN_OR_RETURN(std::set<NodeId> last_copy_holders, find_last_copy_holders(table, nodes));
  std::set<NodeId> excluded_device_node_ids, returned_device_node_ids;
  for (const auto& [id, node] : nodes) {
    if (node.report.inventory().has_excluded_device()) excluded_device_node_ids.insert(id);
    if (node.report.inventory().has_returned_device()) returned_device_node_ids.insert(id);
  }
  StatusBuilder builder(table);
  for (const auto& [id, member] : table.members) {
    VARVE_RETURN_IF_ERROR(builder.add_node(id, std::move(nodes[id])));
  }
  for (const auto& [id, node] : nodes) {
    if (!table.members.contains(id)) VARVE_RETURN_IF_ERROR(builder.add_lost_node(id, node));
  }
  StoreStatus status = std::move(builder).finish(removed_node_count);
  status.last_copy_holders = std::move(last_copy_holders);
  status.excluded_device_node_ids = std::move(excluded_device_node_ids);
  status.returned_device_node_ids = std::move(returned_device_node_ids);
  status.is_repair_complete = status.under_replicated_partition_count == 0 &&
                              std::ranges::all_of(status.last_copy_holders, [&](NodeId id) {
                                return table.members.contains(id);
                              });
  // Otherwise a node could still count as empty after the health has been ok.
  for (const auto& [id, node] : status.nodes) {
    if (!status.is_repair_complete || !node.report.is_refilling()) continue;
    status.under_replicated_partition_count =
        std::max({status.under_replicated_partition_count, node.owned_partition_count, 1U});
  }
  return status;
}

}  // namespace varve::store
