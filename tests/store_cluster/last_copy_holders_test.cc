#include "store/placement/last_copy_holders.h"

#include <gtest/gtest.h>

#include "store/controller/table_update.h"
#include "store/placement/partition_inventory.h"
#include "store_cluster/stripe_cluster.h"
#include "support/known_failure.h"
#include "support/status_matchers.h"

namespace varve::store {
namespace {

void check_unresponsive_former_holder(bool has_pending_stripes) {
  StripeCluster cluster({.store_node_count = 8});
  PartitionTable table = cluster.read_table();
  const auto index = static_cast<GroupIndex>(table.groups.size() - 1);
  const StripeGroup& group = table.groups[index];
  std::map<NodeId, StoreNodeStatus> nodes = cluster.read_status().nodes;
  auto& [former_id, former_holder] =
      *std::ranges::find_if(nodes, [&](const auto& node) { return !group.has_member(node.first); });
  former_holder.is_responsive = false;
  table.members.at(former_id).is_draining = !has_pending_stripes;
  former_holder.report.mutable_inventory()->set_has_pending_stripes(has_pending_stripes);
  for (size_t lacking_count = 1; lacking_count <= group.members.size(); ++lacking_count) {
    nodes[group.members[lacking_count - 1]].report.mutable_stripes()->add_incomplete_groups(index);
    EXPECT_EQ(find_last_copy_holders(table, nodes).value().contains(former_id),
              lacking_count > group.code.parity_count)
        << "lacking_count=" << lacking_count;
  }
}

TEST(LastCopyHoldersTest, UnresponsiveFormerHolderMayHaveWhatNewMembersLack) {
  check_unresponsive_former_holder(/*has_pending_stripes=*/true);
}

TEST(LastCopyHoldersTest, UnresponsiveDrainingHolderWithPartitionsMayHaveWhatNewMembersLack) {
  check_unresponsive_former_holder(/*has_pending_stripes=*/false);
}

// The former holders share no partition or group, so only their fragments can protect them.
TEST(LastCopyHoldersTest, ThirdUnresponsiveNodeMayHaveWhatJoinedMembersLack) {
  StripeCluster cluster({.store_node_count = 8});
  PartitionTable table = cluster.read_table();
  const auto index = static_cast<GroupIndex>(table.groups.size() - 1);
  const StripeGroup& group = table.groups[index];
  std::map<NodeId, StoreNodeStatus> nodes = cluster.read_status().nodes;
  for (size_t position = 0; position <= group.code.parity_count; ++position) {
    nodes[group.members[position]].report.mutable_stripes()->add_moving_groups(index);
  }
  for (uint32_t count = 1; count <= group.code.parity_count + 1; ++count) {
    const NodeId former_id{100 + count};
    table.members[former_id] = {};
    serialize_inventory({{count, InventoryEntry{.synchronized_version = table.version}}},
                        *nodes[former_id].report.mutable_inventory());
    EXPECT_EQ(find_last_copy_holders(table, nodes).value().contains(former_id),
              count > group.code.parity_count)
        << "count=" << count;
  }
}

TEST(LastCopyHoldersTest, LossThatIsPublishedDuringAnUpdateOfTheTableCounts) {
  StoreCluster cluster;
  const PartitionTable table = cluster.read_table();
  const auto& owners = table.entries[0].owners;
  std::map<NodeId, PartitionInventory> inventories;
  for (const NodeId id : owners) inventories[id][0] = {.synchronized_version = table.version};
  inventories[owners[0]][0].loss_version = table.version;
  const PartitionTable next =
      compute_next_table(table, table.members, inventories, table.layout).value();
  ASSERT_EQ(next.entries[0].lost_copy_count, 1);
  inventories[owners[1]][0].loss_version = table.version;

  std::map<NodeId, StoreNodeStatus> nodes;
  for (const auto& [id, member] : table.members) {
    nodes[id].is_responsive = true;
    serialize_inventory(inventories[id], *nodes[id].report.mutable_inventory());
  }
  EXPECT_TRUE(find_last_copy_holders(next, nodes).value().contains(owners[2]));
  const auto last = compute_next_table(next, next.members, inventories, next.layout);
  EXPECT_EQ(last.value_or(next).entries[0].lost_copy_count, 2);
}

// The three have been drained of their partitions. A removed node sends no report.
TEST(LastCopyHoldersTest, ThirdRunningFormerHolderIsNeededAfterTheRemovalOfTwo) {
  StripeCluster cluster({.store_node_count = 8});
  PartitionTable table = cluster.read_table();
  const auto index = static_cast<GroupIndex>(table.groups.size() - 1);
  const StripeGroup& group = table.groups[index];
  std::map<NodeId, StoreNodeStatus> nodes = cluster.read_status().nodes;
  const std::array former_ids{NodeId{101}, NodeId{102}, NodeId{103}};
  for (size_t position = 0; position < former_ids.size(); ++position) {
    table.members[former_ids[position]].is_draining = true;
    nodes[former_ids[position]].is_responsive = true;
    nodes[former_ids[position]].report.mutable_inventory()->set_has_pending_stripes(true);
    for (const NodeId id : {former_ids[position], group.members[position]}) {
      nodes[id].report.mutable_stripes()->set_table_version(get_value(table.version));
      nodes[id].report.mutable_stripes()->add_moving_groups(index);
    }
  }
  const auto is_third_needed = [&] {
    return find_last_copy_holders(table, nodes).value().contains(former_ids[2]);
  };
  nodes[former_ids[0]].is_responsive = false;
  EXPECT_FALSE(is_third_needed());
  nodes[former_ids[1]].is_responsive = false;
  EXPECT_TRUE(is_third_needed());
  nodes[former_ids[2]].is_responsive = false;
  EXPECT_TRUE(is_third_needed());

  // The table has dropped the two, but the reports predate it.
  nodes[former_ids[2]].is_responsive = true;
  table.version = get_next(table.version);
  for (const NodeId id : std::span(former_ids).first(2)) {
    table.members.erase(id);
    nodes.erase(id);
  }
  EXPECT_TRUE(is_third_needed());
}

TEST(LastCopyHoldersTest, OnlyRemainingNodeIsNeededUntilANewOneHasItsObjects) {
  StoreCluster cluster({.store_node_count = 3});
  ASSERT_OK(cluster.put(cluster.create_objects(2000)));
  const std::vector<NodeId> ids = cluster.get_store_ids();
  for (const NodeId id : std::span(ids).first(2)) {
    cluster.remove_node(id);
    cluster.run_for(30s);
  }
  EXPECT_TRUE(cluster.read_status().last_copy_holders.contains(ids[2]));
  // The new node is in the table, and receives nothing.
  const NodeId new_id = cluster.add_node().get_id();
  cluster.run_for(10s);
  ASSERT_TRUE(cluster.read_table().members.contains(new_id));
  EXPECT_EQ(cluster.read_table().entries[0].lost_copy_count, 2);
  ASSERT_OK(cluster.restart_node(new_id));
  cluster.run_for(1min);
  EXPECT_FALSE(cluster.read_status().last_copy_holders.contains(ids[2]));
}

// Two members lose their data in turn. Each has its partitions again before the next fault, and
// restores its fragments slowly. Then a third member stops.
void stop_third_member_beside_two_refills(StripeCluster& cluster, bool is_rolled_back,
                                          StoreCluster::Objects& blocks,
                                          std::vector<NodeId>& members) {
  std::map<NodeId, simulator::SimulatedDisk::Snapshot> snapshots;
  for (const NodeId id : cluster.get_store_ids()) {
    if (is_rolled_back) snapshots[id] = cluster.get_store_host(id).get_disk().take_snapshot();
  }
  for (int count = 0; count < 200; ++count) {
    const auto batch = cluster.create_objects(40);
    ASSERT_OK(cluster.put(batch));
    blocks.push_back(batch.front());
  }
  cluster.run_for(15s);  // The nodes publish their write marks.
  members = cluster.get_members(blocks.front());
  cluster.get_network().get_options().latency = {10ms, 10ms};
  cluster.get_network().get_options().buffer_size = kibibyte;
  for (const NodeId id : {members[0], members[1]}) {
    cluster.get_store_host(id).kill();
    cluster.get_store_host(id).get_disk().roll_back(snapshots[id]);
    ASSERT_OK(cluster.restart_node(id));
    do {
      cluster.run_for(500ms);
    } while (cluster.read_status().under_replicated_partitions.any());
  }
  cluster.get_store_host(members[2]).kill();
  cluster.get_network().get_options() = {};
  cluster.run_for(30s);
  ASSERT_FALSE(cluster.read_and_compare(blocks).ok());
}

void check_third_member_is_needed_until_it_returns(StripeCluster& cluster,
                                                   const StoreCluster::Objects& blocks, NodeId id) {
  EXPECT_TRUE(cluster.read_status().last_copy_holders.contains(id));
  cluster.set_node_state(id, meta::NODE_STATE_LOST);
  cluster.run_for(2min);
  EXPECT_TRUE(cluster.read_status().last_copy_holders.contains(id));

  cluster.set_node_state(id, meta::NODE_STATE_UP);
  ASSERT_OK(cluster.restart_node(id));
  cluster.run_for(3min);
  EXPECT_OK(cluster.read_and_compare(blocks));
  EXPECT_TRUE(cluster.read_status().last_copy_holders.empty());
}

void check_third_member_beside_two_refills(size_t node_count, bool is_rolled_back) {
  StripeCluster cluster({.store_node_count = node_count});
  StoreCluster::Objects blocks;
  std::vector<NodeId> members;
  ASSERT_NO_FATAL_FAILURE(
      stop_third_member_beside_two_refills(cluster, is_rolled_back, blocks, members));
  check_third_member_is_needed_until_it_returns(cluster, blocks, members[2]);
}

TEST(LastCopyHoldersTest, StoppedMemberIsNeededWhileTwoEmptyOnesRestoreTheirFragments) {
  check_third_member_beside_two_refills(5, /*is_rolled_back=*/false);
}

TEST(LastCopyHoldersTest, ReplacedMemberIsNeededWhileTwoRolledBackOnesRestoreTheirFragments) {
  check_third_member_beside_two_refills(8, /*is_rolled_back=*/true);
}

TEST(LastCopyHoldersTest, StoppedMemberIsNeededAfterTwoRolledBackOnesHaveRestarted) {
  StripeCluster cluster;
  StoreCluster::Objects blocks;
  std::vector<NodeId> members;
  ASSERT_NO_FATAL_FAILURE(
      stop_third_member_beside_two_refills(cluster, /*is_rolled_back=*/true, blocks, members));
  for (const NodeId id : {members[0], members[1]}) ASSERT_OK(cluster.restart_node(id));
  cluster.run_for(30s);
  check_third_member_is_needed_until_it_returns(cluster, blocks, members[2]);
}

TEST(LastCopyHoldersTest, ReplacedMemberIsNeededAfterTwoRolledBackOnesHaveRestartedTwice) {
  StripeCluster cluster({.store_node_count = 8});
  StoreCluster::Objects blocks;
  std::vector<NodeId> members;
  ASSERT_NO_FATAL_FAILURE(
      stop_third_member_beside_two_refills(cluster, /*is_rolled_back=*/true, blocks, members));
  for (int count = 0; count < 2; ++count) {
    for (const NodeId id : {members[0], members[1]}) ASSERT_OK(cluster.restart_node(id));
  }
  cluster.run_for(30s);
  check_third_member_is_needed_until_it_returns(cluster, blocks, members[2]);
}

void check_third_member_beside_two_replacements(bool restarts_new_nodes) {
  StripeCluster cluster;
  const auto blocks = cluster.create_objects(200);
  ASSERT_OK(cluster.put(blocks));
  const std::vector<NodeId> members = cluster.get_members(blocks.front());
  // No node can replace the two in the group.
  for (const NodeId id : {members[0], members[1]}) {
    cluster.remove_node(id);
    cluster.run_for(1min);
  }
  cluster.get_store_host(members[2]).kill();
  const std::array new_ids{cluster.add_node().get_id(), cluster.add_node().get_id()};
  // The table then assigns the groups to nodes that are down.
  if (restarts_new_nodes) cluster.run_for(10s);
  for (const NodeId id : new_ids) ASSERT_OK(cluster.restart_node(id));
  cluster.run_for(30s);
  for (const NodeId id : new_ids) {
    if (restarts_new_nodes) ASSERT_OK(cluster.restart_node(id));
  }
  cluster.run_for(30s);
  ASSERT_FALSE(cluster.read_and_compare(blocks).ok());
  check_third_member_is_needed_until_it_returns(cluster, blocks, members[2]);
}

TEST(LastCopyHoldersTest, StoppedMemberIsNeededAfterNewNodesHaveReplacedTwoRemovedOnes) {
  check_third_member_beside_two_replacements(/*restarts_new_nodes=*/false);
}

TEST(LastCopyHoldersTest, StoppedMemberIsNeededAfterTwoReplacementsHaveRestarted) {
  check_third_member_beside_two_replacements(/*restarts_new_nodes=*/true);
}

TEST(LastCopyHoldersTest, ThreeNodesWithExcludedDevicesAreNeededUntilOneHasItAgain) {
  StoreCluster cluster({.store_node_count = 6});
  const std::vector<NodeId> ids = cluster.get_store_ids();
  const auto restart_node = [&](NodeId id, bool has_excluded_device) {
    cluster.get_cluster_options().node.has_excluded_device = has_excluded_device;
    EXPECT_OK(cluster.restart_node(id));
    cluster.run_for(1min);
    return cluster.read_status().last_copy_holders;
  };
  EXPECT_TRUE(restart_node(ids[0], true).empty());
  EXPECT_TRUE(restart_node(ids[1], true).empty());
  EXPECT_EQ(restart_node(ids[2], true), std::set(ids.begin(), ids.begin() + 3));
  cluster.get_store_host(ids[0]).kill();
  EXPECT_TRUE(cluster.read_status().last_copy_holders.contains(ids[0]));
  EXPECT_TRUE(restart_node(ids[0], false).empty());
}

TEST(LastCopyHoldersTest, TwoStoppedNodesAreNotNeededAfterARepairedLossAndTwoAdditions) {
  StripeCluster cluster;
  ASSERT_OK(cluster.put(cluster.create_objects(200)));
  const std::vector<NodeId> ids = cluster.get_store_ids();
  ASSERT_OK(cluster.wipe_and_restart_node(ids[0]));
  ASSERT_OK(cluster.wait_until_repaired());
  cluster.run_for(5s);
  for (const NodeId id : {ids[1], ids[2]}) cluster.get_store_host(id).kill();
  for (int count = 0; count < 2; ++count) {
    ASSERT_OK(cluster.restart_node(cluster.add_node().get_id()));
  }
  cluster.run_for(30s);
  expect_known_failure("is protected", [&] {
    return cluster.read_status().last_copy_holders.contains(ids[1])
               ? absl::FailedPreconditionError("one of two stopped nodes is protected")
               : Status();
  });
}

TEST(LastCopyHoldersTest, TwoStoppedMembersAreNotNeededAfterRepairedOnesHaveRestarted) {
  StripeCluster cluster;
  const auto blocks = cluster.create_objects(200);
  ASSERT_OK(cluster.put(blocks));
  const std::vector<NodeId> members = cluster.get_members(blocks.front());
  for (const NodeId id : {members[0], members[1]}) {
    ASSERT_OK(cluster.wipe_and_restart_node(id));
    ASSERT_OK(cluster.wait_until_repaired());
  }
  cluster.run_for(5s);
  for (const NodeId id : members) cluster.get_store_host(id).kill();
  for (const NodeId id : std::span(members).first(members.size() - 2)) {
    ASSERT_OK(cluster.restart_node(id));
  }
  cluster.run_for(30s);
  const std::set<NodeId> needed_ids = cluster.read_status().last_copy_holders;
  for (const NodeId id : std::span(members).last(2)) EXPECT_FALSE(needed_ids.contains(id));
}

}  // namespace
}  // namespace varve::store
