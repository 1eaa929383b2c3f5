#include <gmock/gmock.h>

#include "control/role_change.h"
#include "store_cluster/stripe_cluster.h"
#include "support/status_matchers.h"

namespace varve::store {
namespace {

// Partitions leave a draining node in seconds, but its fragments only with a collection cycle.
TEST(StoreRoleTest, NodeKeepsTheRoleUntilItsStripesAreNarrowed) {
  StripeCluster cluster;
  const StoreCluster::Objects blocks = cluster.create_objects(20);
  ASSERT_OK(cluster.put(blocks));
  SimulatedNode& node = cluster.get_store_node(NodeId{3});
  node.update_record([](meta::NodeRecord& record) { record.set_is_draining(true); });
  meta::NodeRecord record = node.get_record();
  record.clear_store_address();
  const auto check_role_change = [&] {
    return cluster.call(
        control::check_role_change(cluster.get_client_node().get_context().meta, record));
  };
  cluster.run_for(30s);
  EXPECT_THAT(check_role_change().ToString(), testing::HasSubstr("holds fragments of stripes"));

  ASSERT_OK(cluster.run_cycle(blocks));
  ASSERT_OK(cluster.wait_and_check_redundancy(blocks));
  EXPECT_TRUE(cluster.read_status().nodes[NodeId{3}].is_drained);
  EXPECT_OK(check_role_change());
}

}  // namespace
}  // namespace varve::store
