#include "disk/ownership/takeover_quota.h"

#include "disk/disk_cluster.h"

namespace varve::disk {
namespace {

TEST(TakeoverQuotaTest, AllowsTwoNodesPerPeriodAcrossTheCluster) {
  DiskCluster cluster;
  const auto claim_quota = [&](size_t node_index, uint32_t failed_node_id) {
    SimulatedNode& node = cluster.get_node(node_index);
    return cluster.run(
        node.call(claim_takeover_quota(node.get_context(), 10s, NodeId{failed_node_id})));
  };
  EXPECT_TRUE(claim_quota(0, 11));
  cluster.run_for(5s);
  EXPECT_TRUE(claim_quota(1, 12));
  EXPECT_FALSE(claim_quota(2, 13));
  EXPECT_TRUE(claim_quota(2, 11));
  cluster.run_for(6s);
  EXPECT_TRUE(claim_quota(2, 13));
  EXPECT_FALSE(claim_quota(0, 11));
}

TEST(TakeoverQuotaTest, DelaysTheTakeoverOfAPausedOwnerButNotOfAKilledOne) {
  const auto measure_takeover = [](const std::function<void(simulator::Host&)>& inject_fault) {
    DiskCluster cluster;
    EXPECT_OK(cluster.create_disk("a"));
    EXPECT_OK(cluster.attach(0, "a").status());
    SimulatedNode& node = cluster.get_node(1);
    for (const uint32_t id : {11, 12}) {
      EXPECT_TRUE(
          cluster.run(node.call(claim_takeover_quota(node.get_context(), 10s, NodeId{id}))));
    }
    inject_fault(cluster.get_host(0));
    const Duration start_time = cluster.get_time();
    EXPECT_OK(cluster.attach(1, "a").status());
    return cluster.get_time() - start_time;
  };
  EXPECT_GT(measure_takeover([](simulator::Host& host) { host.pause(); }), 3s);
  EXPECT_LT(measure_takeover([](simulator::Host& host) { host.kill(); }), 1s);
}

}  // namespace
}  // namespace varve::disk
