#include <gtest/gtest.h>

#include "store_cluster/stripe_cluster.h"
#include "support/status_matchers.h"

namespace varve::store {
namespace {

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
  EXPECT_EQ(cluster.read_status().ledger.get_partition(0).debts.size(), 2);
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
  const std::set<NodeId> needed_ids = cluster.read_status().last_copy_holders;
  for (const NodeId id : {ids[1], ids[2]}) EXPECT_FALSE(needed_ids.contains(id));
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

// The ledger that the status derives at version 2 has debts for members that cannot compare.
TEST(LastCopyHoldersTest, TableIsStableBeforeVersion3AndKeepsItsLostOwnersAfterwards) {
  StripeCluster cluster({.store_node_count = 7, .cluster_version = meta::ClusterVersion::v2});
  const auto blocks = cluster.create_objects(40);
  ASSERT_OK(cluster.put(blocks));
  std::vector<NodeId> ids = cluster.get_members(blocks.front());
  ids.resize(3);
  for (const NodeId id : ids) cluster.get_store_host(id).kill();
  for (const NodeId id : ids) cluster.set_node_state(id, meta::NODE_STATE_LOST);
  cluster.run_for(30s);
  const TableVersion version = cluster.read_table().version;
  cluster.run_for(30s);
  EXPECT_EQ(cluster.read_table().version, version);

  for (const auto cluster_version : {meta::ClusterVersion::v2, meta::ClusterVersion::v3}) {
    cluster.set_cluster_version(cluster_version);
    cluster.run_for(30s);
    EXPECT_EQ(cluster.get_etcd().get_store().get(ledger_key).exists(),
              cluster_version == meta::ClusterVersion::v3);
    const StoreStatus status = cluster.read_status();
    EXPECT_GT(status.unreadable_partition_count, 0);
    for (const NodeId id : ids) EXPECT_TRUE(status.last_copy_holders.contains(id));
  }
  for (const NodeId id : ids) cluster.set_node_state(id, meta::NODE_STATE_UP);
  ASSERT_OK(cluster.run(cluster.start_stopped_nodes()));
  EXPECT_OK(cluster.wait_and_check_redundancy(blocks));
  EXPECT_EQ(cluster.read_status().spare_loss_count, 2);
}

}  // namespace
}  // namespace varve::store
