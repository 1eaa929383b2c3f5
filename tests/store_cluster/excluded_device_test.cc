// Nodes that run without a device which later returns.

#include "store_cluster/stripe_cluster.h"
#include "support/status_matchers.h"

namespace varve::store {
namespace {

void check_reads_beside_three_excluded_devices(StoreCluster& cluster) {
  const StoreCluster::Objects objects = cluster.create_objects(40);
  ASSERT_OK(cluster.put(objects));
  const auto restart_nodes = [&](std::vector<std::string> directories) {
    StoreNodeOptions& options = cluster.get_cluster_options().node;
    options.has_excluded_device = directories.size() == 1;
    options.local_store.directories = std::move(directories);
    for (const NodeId id : cluster.get_owners(objects.front())) cluster.get_store_host(id).kill();
    ASSERT_OK(cluster.run(cluster.start_stopped_nodes()));
    cluster.run_for(30s);
  };
  restart_nodes({"/data/added", "/data/store"});
  ASSERT_OK(cluster.wait_until_repaired());
  const StoreCluster::Owners owners = cluster.get_owners(objects.front());
  restart_nodes({"/data/added"});
  const StoreStatus status = cluster.read_status();
  EXPECT_EQ(status.pending_partition_count, 0);
  EXPECT_GT(status.unreadable_partition_count, 0);
  for (const NodeId id : owners) EXPECT_TRUE(status.last_copy_holders.contains(id));
  EXPECT_EQ(cluster.read_and_compare({objects.front()}).code(), StatusCode::kUnavailable);
  for (const EncodedObject& object : objects) {
    EXPECT_NE(cluster.read_and_compare({object}).code(), StatusCode::kNotFound);
  }
  restart_nodes({"/data/added", "/data/store"});
  ASSERT_OK(cluster.wait_until_repaired());
  EXPECT_TRUE(cluster.read_status().last_copy_holders.empty());
  EXPECT_OK(cluster.read_and_compare(objects));
  EXPECT_EQ(cluster.read_and_compare(cluster.create_objects(1)).code(), StatusCode::kNotFound);
}

TEST(ExcludedDeviceTest, ReadsOfCopiesWaitForTheDevices) {
  StoreCluster cluster;
  check_reads_beside_three_excluded_devices(cluster);
}

TEST(ExcludedDeviceTest, ReadsOfStripesWaitForTheDevices) {
  StripeCluster cluster;
  check_reads_beside_three_excluded_devices(cluster);
}

void check_returned_device_is_recorded_until_its_repair(StoreCluster& cluster, bool is_drained) {
  const NodeId id = cluster.get_store_ids().front();
  const NodeId peer_id = cluster.get_store_ids().back();
  const auto restart_node = [&](std::vector<std::string> directories) {
    StoreNodeOptions& options = cluster.get_cluster_options().node;
    const StoreNodeOptions default_options = options;
    options.has_excluded_device = directories.size() == 1;
    options.local_store.directories = std::move(directories);
    ASSERT_OK(cluster.restart_node(id));
    options = default_options;
  };
  const auto is_recorded = [&] {
    return cluster.read_status().returned_device_node_ids.contains(id);
  };
  ASSERT_OK(cluster.put(cluster.create_objects(200)));
  restart_node({"/data/added", "/data/store"});
  ASSERT_OK(cluster.wait_until_repaired());
  cluster.run_for(2s);
  restart_node({"/data/added", "/data/store"});
  EXPECT_FALSE(is_recorded());
  restart_node({"/data/added"});
  cluster.get_store_node(id).update_record(
      [&](meta::NodeRecord& record) { record.set_is_draining(is_drained); });
  ASSERT_OK(cluster.wait_until_repaired());
  cluster.run_for(10s);

  // The repair cannot end without peer_id.
  cluster.get_store_host(peer_id).kill();
  for (int start_count = 0; start_count < 2; ++start_count) {
    restart_node({"/data/added", "/data/store"});
    cluster.run_for(10s);
    EXPECT_TRUE(is_recorded());
    EXPECT_FALSE(cluster.read_status().nodes.at(id).is_drained);
    cluster.get_store_host(id).kill();
    EXPECT_TRUE(is_recorded());
  }
  restart_node({"/data/added", "/data/store"});
  ASSERT_OK(cluster.restart_node(peer_id));
  ASSERT_OK(cluster.wait_until_repaired());
  EXPECT_FALSE(is_recorded());
  cluster.run_for(2s);
  cluster.get_store_host(id).kill();
  EXPECT_FALSE(is_recorded());
}

TEST(ExcludedDeviceTest, ReturnedDeviceIsRecordedUntilItsCopiesAreRepaired) {
  for (const bool is_drained : {false, true}) {
    SCOPED_TRACE(is_drained);
    StoreCluster cluster;
    check_returned_device_is_recorded_until_its_repair(cluster, is_drained);
  }
}

TEST(ExcludedDeviceTest, ReturnedDeviceIsRecordedUntilItsFragmentsAreRepaired) {
  for (const bool is_drained : {false, true}) {
    SCOPED_TRACE(is_drained);
    StripeCluster cluster;
    // Otherwise the drain needs a narrower code.
    ASSERT_OK(cluster.restart_node(cluster.add_node().get_id()));
    ASSERT_OK(cluster.wait_until_repaired());
    check_returned_device_is_recorded_until_its_repair(cluster, is_drained);
  }
}

// The drained node has no partition whose loss would change the table.
TEST(ExcludedDeviceTest, FragmentsThatReturnToADrainedNodeCompleteTheirStripes) {
  StripeCluster cluster({.store_node_count = 6});
  const StoreCluster::Objects blocks = cluster.create_objects(200);
  ASSERT_OK(cluster.put(blocks));
  const std::vector<NodeId> members = cluster.get_members(blocks.front());
  StoreNodeOptions& options = cluster.get_cluster_options().node;
  const StoreNodeOptions default_options = options;
  const auto restart_node = [&](std::vector<std::string> directories) {
    options.has_excluded_device = directories.size() == 1;
    options.local_store.directories = std::move(directories);
    ASSERT_OK(cluster.restart_node(members[0]));
    options = default_options;
  };
  restart_node({"/data/added", "/data/store"});
  ASSERT_OK(cluster.wait_until_repaired());
  for (const NodeId id : std::span(members).first(3)) cluster.get_store_host(id).kill();
  restart_node({"/data/added"});
  for (const NodeId id : {members[1], members[2]}) ASSERT_OK(cluster.wipe_and_restart_node(id));
  cluster.get_store_node(members[0]).update_record([](meta::NodeRecord& record) {
    record.set_is_draining(true);
  });
  cluster.run_for(1min);
  ASSERT_EQ(cluster.read_status().pending_partition_count, 0);
  EXPECT_TRUE(cluster.read_status().last_copy_holders.contains(members[0]));
  ASSERT_FALSE(cluster.read_and_compare(blocks).ok());

  restart_node({"/data/added", "/data/store"});
  ASSERT_OK(cluster.wait_until_repaired());
  cluster.run_for(2s);
  EXPECT_TRUE(cluster.read_status().nodes.at(members[0]).is_drained);
  cluster.remove_node(members[0]);
  EXPECT_OK(cluster.read_and_compare(blocks));
}

}  // namespace
}  // namespace varve::store
