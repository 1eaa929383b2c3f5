#include "meta/synchronized_clock.h"
#include "sim_harness/node_cluster.h"
#include "support/status_matchers.h"

namespace varve {
namespace {

// Returns how much uptime, and so retention, passes in duration without the last nodes.
Duration measure_uptime_without_nodes(size_t node_count, size_t failed_count,
                                      Duration duration = 2min) {
  NodeCluster cluster(1, node_count);
  cluster.run_for(5s);
  for (size_t index = node_count - failed_count; index < node_count; ++index)
    cluster.get_host(index).kill();
  cluster.run_for(duration);
  meta::UptimeRecord record;
  EXPECT_TRUE(record.ParseFromString(cluster.get_etcd().get_store().get(meta::uptime_key).value));
  return Duration(record.uptime_ns());
}

TEST(OutageUptimeTest, UptimeStopsOnlyWhileHistoryCannotBeRestored) {
  EXPECT_GT(measure_uptime_without_nodes(5, 2), 90s);
  EXPECT_LT(measure_uptime_without_nodes(5, 3), 30s);
  EXPECT_LT(measure_uptime_without_nodes(7, 3), 30s);
}

TEST(OutageUptimeTest, UptimeStaysStoppedOnceTheNodesAreLost) {
  const Duration lost_after = node::NodeOptions().control.controller.failure_detector.lost_after;
  EXPECT_LT(measure_uptime_without_nodes(7, 3, lost_after + 1min), 30s);
}

}  // namespace
}  // namespace varve
