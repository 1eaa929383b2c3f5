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
    ASSERT_OK(cluster.wait_until_repaired());
  };
  restart_nodes({"/data/added", "/data/store"});
  restart_nodes({"/data/added"});
  EXPECT_EQ(cluster.read_and_compare({objects.front()}).code(), StatusCode::kUnavailable);
  for (const EncodedObject& object : objects) {
    EXPECT_NE(cluster.read_and_compare({object}).code(), StatusCode::kNotFound);
  }
  restart_nodes({"/data/added", "/data/store"});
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

}  // namespace
}  // namespace varve::store
