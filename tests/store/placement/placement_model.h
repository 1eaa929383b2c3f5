#pragma once

#include "store/controller/table_update.h"
#include "store/placement/store_status.h"

namespace varve::store {

// A store without I/O, under the real controller and status. It knows where each copy and fragment
// really is, and performs each step of a repair only when it is told to.
class PlacementModel {
 public:
  // domains has the failure domain of each node, from id 1.
  explicit PlacementModel(std::string_view domains, BlockLayout layout = BlockLayout::replicas);

  const PartitionTable& get_table() const { return table_; }
  RedundancyLedger& get_ledger() { return ledger_; }
  // The nodes that have not been removed, and those of them that serve and are in the table.
  std::vector<NodeId> list_nodes() const;
  std::vector<NodeId> list_usable_nodes() const;
  bool is_usable(NodeId id) const;
  ClusterHoldings get_holdings() const;
  StoreStatus get_status() const;
  // Fails if the status claims more than the real copies and fragments give.
  Status check_status() const;

  // The controller reads its inputs, and later commits unless a compared key has changed.
  void begin_update();
  void commit_update();
  // Repeats both until nothing changes.
  void update_table();
  // Purges the objects that are gone. If all others are readable, it records a check of references.
  void check_references();
  void purge_objects() {
    for (Object& object : objects_) object.is_purged = true;
  }

  // Puts on the owners, unless ids are given. Both do nothing if a node is not usable.
  void put_object(PartitionIndex partition, std::vector<NodeId> ids = {});
  void put_stripe(GroupIndex index);

  NodeId add_node(char domain);
  void stop_node(NodeId id) { nodes_.at(id).is_running = false; }
  void declare_lost(NodeId id);
  // Also ends the state lost.
  void start_node(NodeId id);
  // Starts the node on an empty directory. A lost node stays lost.
  void wipe_node(NodeId id);
  void damage_partition(NodeId id, PartitionIndex partition);
  void remove_node(NodeId id) {
    nodes_.at(id) = {.is_removed = true, .holdings = nodes_.at(id).holdings};
  }
  void set_draining(NodeId id, bool is_draining) { nodes_.at(id).is_draining = is_draining; }
  void set_domain(NodeId id, char domain) { nodes_.at(id).domain = domain; }

  // The steps of a repair. Each does nothing while a node that it needs is not usable.
  void synchronize_partition(NodeId id, PartitionIndex partition);
  void compare_group(NodeId id, GroupIndex index);
  void hand_off_group(NodeId id, GroupIndex index);
  void publish_stripe_report(NodeId id);
  // Runs the controller and all steps until they can do no more.
  void complete_repair();

 private:
  using ObjectIndex = size_t;
  using Fragment = std::pair<ObjectIndex, FragmentIndex>;  // A copy has the index zero.

  struct Object {
    bool is_stripe = false;
    uint32_t index = 0;  // Of its partition or group.
    bool is_purged = false;
  };
  struct GroupState {
    TableVersion compared_version{}, handed_off_version{};
    bool awaits_handoff = false, has_stripes = false, has_undecodable_stripes = false;
  };
  struct Node {
    char domain = 0;
    bool is_running = false, is_lost = false, is_removed = false, is_draining = false;
    std::set<Fragment> fragments;
    std::map<GroupIndex, GroupState> groups;
    NodeHoldings holdings;  // As in etcd.
    uint64_t revision = 0;
  };
  struct PendingUpdate {
    PlacementUpdate update;
    std::map<NodeId, uint64_t> departure_revisions;
  };

  void add_copy(NodeId id, ObjectIndex object_index);
  void report_loss(NodeId id, const PartitionSet& partitions, const GroupSet& groups);
  bool are_members_usable() const;
  bool is_readable(ObjectIndex object_index, std::span<const NodeId> ids) const;
  bool survives_losses(ObjectIndex object_index, std::vector<NodeId> ids, int loss_count) const;
  Status check_object(ObjectIndex object_index, const StoreStatus& status) const;

  const BlockLayout layout_;
  std::map<NodeId, Node> nodes_;
  std::vector<Object> objects_;
  std::set<GroupIndex> used_groups_;  // In the others, every comparison ends at once.
  PartitionTable table_;
  RedundancyLedger ledger_;
  std::optional<PendingUpdate> pending_update_;
};

}  // namespace varve::store
