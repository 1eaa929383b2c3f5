// Stripes that lack more fragments than their code tolerates, until a holder returns.

#include "store_cluster/stripe_cluster.h"
#include "support/status_matchers.h"

namespace varve::store {
namespace {

TEST(StripeReturnTest, StripeIsRepairedOnceARestartBringsBackAFragment) {
  StripeCluster cluster;
  const auto blocks = cluster.create_objects(40);
  ASSERT_OK(cluster.put(blocks));
  const std::vector<NodeId> members = cluster.get_members(blocks.front());
  simulator::Host& returning_host = cluster.get_store_host(members[0]);
  const simulator::SimulatedDisk::Snapshot snapshot = returning_host.get_disk().take_snapshot();
  for (size_t index = 0; index < 3; ++index) {
    simulator::Host& host = cluster.get_store_host(members[index]);
    host.kill();
    host.get_disk().wipe();
  }
  ASSERT_OK(cluster.run(cluster.start_stopped_nodes()));
  ASSERT_OK(cluster.wait_until_repaired());
  returning_host.kill();
  returning_host.get_disk().roll_back(snapshot);
  ASSERT_OK(cluster.restart_node(members[0]));
  EXPECT_OK(cluster.wait_and_check_redundancy(blocks));
}

TEST(StripeReturnTest, FirstFragmentThatReturnsAfterTheLossOfAllIsKept) {
  StripeCluster cluster;
  const auto blocks = cluster.create_objects(40);
  ASSERT_OK(cluster.put(blocks));
  const std::vector<NodeId> members = cluster.get_members(blocks.front());
  std::vector<simulator::SimulatedDisk::Snapshot> snapshots;
  for (const NodeId id : members) {
    simulator::Host& host = cluster.get_store_host(id);
    host.kill();
    snapshots.push_back(host.get_disk().take_snapshot());
    host.get_disk().wipe();
  }
  ASSERT_OK(cluster.run(cluster.start_stopped_nodes()));
  ASSERT_OK(cluster.wait_until_repaired());
  // Any three of the five nodes have a locator of each block, and enough fragments.
  for (const size_t index : {4, 3, 0}) {
    cluster.get_store_host(members[index]).kill();
    cluster.get_store_host(members[index]).get_disk().roll_back(snapshots[index]);
    ASSERT_OK(cluster.restart_node(members[index]));
    cluster.run_for(70s);
    ASSERT_OK(cluster.run_cycle(blocks));
  }
  EXPECT_OK(cluster.read_and_compare(blocks));
}

}  // namespace
}  // namespace varve::store
