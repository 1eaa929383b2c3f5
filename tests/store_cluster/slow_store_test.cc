#include "base/metrics.h"
#include "store_cluster/store_cluster.h"
#include "support/status_matchers.h"

namespace varve::store {
namespace {

// Delays every request beyond the longest hedge delay, and lets the client measure that.
void delay_client_requests(StoreCluster& cluster) {
  EXPECT_OK(cluster.put(cluster.create_objects(100)));
  cluster.get_network().set_send_delay(cluster.get_client_host(), {4500ms, 4500ms});
  EXPECT_OK(cluster.put(cluster.create_objects(100)));
}

TEST(SlowStoreTest, PutOverASlowLinkSendsOneRequestPerNode) {
  StoreCluster cluster;
  delay_client_requests(cluster);
  // Every request over this link is late.
  const prometheus::Counter& late_requests =
      get_counter("varve_store_late_requests_total", "Store requests that were hedged.");
  const double initial_count = late_requests.Value();
  ASSERT_OK(cluster.put(cluster.create_objects(100)));
  EXPECT_EQ(late_requests.Value() - initial_count, cluster.get_store_ids().size());
}

TEST(SlowStoreTest, PutOverASlowLinkAvoidsAFailedNode) {
  StoreCluster cluster;
  delay_client_requests(cluster);
  cluster.get_store_host(cluster.get_store_ids().front()).cut_power();
  const StoreCluster::Objects objects = cluster.create_objects(100);
  ASSERT_OK(cluster.put(objects));
  EXPECT_OK(cluster.check_copy_counts(objects, copy_count, copy_count + 1));
}

TEST(SlowStoreTest, PauseOfTheClientDoesNotDelayLaterFallbackPuts) {
  StoreCluster cluster;
  ASSERT_OK(cluster.put(cluster.create_objects(100)));
  // The client pauses while it has a request in flight to every node.
  cluster.get_network().set_send_delay(cluster.get_client_host(), {20ms, 20ms});
  cluster.schedule_after(10ms, [&] { cluster.get_client_host().pause(); });
  cluster.schedule_after(35s, [&] { cluster.get_client_host().resume(); });
  ASSERT_OK(cluster.put(cluster.create_objects(100)));
  cluster.run_for(10s);

  cluster.get_store_host(cluster.get_store_ids().front()).pause();
  const WallTime start_time = cluster.get_wall_time();
  ASSERT_OK(cluster.put(cluster.create_objects(100)));
  EXPECT_LT((cluster.get_wall_time() - start_time) / 1ms, 3000);
}

TEST(SlowStoreTest, PartitionOfTheClientDoesNotDelayLaterFallbackPuts) {
  const auto run_scenario = []() -> Status {
    StoreCluster cluster;
    VARVE_RETURN_IF_ERROR(cluster.put(cluster.create_objects(100)));
    for (const NodeId id : cluster.get_store_ids()) {
      cluster.get_network().partition(cluster.get_client_host(), cluster.get_store_host(id));
    }
    cluster.schedule_after(8s, [&] { cluster.get_network().unblock_all(); });
    cluster.put(cluster.create_objects(100)).IgnoreError();
    cluster.run_for(10s);
    VARVE_RETURN_IF_ERROR(cluster.put(cluster.create_objects(100)));

    cluster.get_store_host(cluster.get_store_ids().front()).pause();
    const WallTime start_time = cluster.get_wall_time();
    VARVE_RETURN_IF_ERROR(cluster.put(cluster.create_objects(100)));
    const Duration duration = cluster.get_wall_time() - start_time;
    if (duration < 3s) return {};
    return make_error(StatusCode::kDeadlineExceeded, "the put took duration_ms={}", duration / 1ms);
  };
  EXPECT_OK(run_scenario());
}

TEST(SlowStoreTest, PutFailsWithinSecondsIfNoConnectionMakesProgress) {
  StoreCluster cluster;
  ASSERT_OK(cluster.put(cluster.create_objects(100)));
  for (const NodeId id : cluster.get_store_ids()) cluster.get_store_host(id).pause();
  const WallTime start_time = cluster.get_wall_time();
  EXPECT_EQ(cluster.put(cluster.create_objects(100)).code(), StatusCode::kUnavailable);
  EXPECT_LT((cluster.get_wall_time() - start_time) / 1s, 30);
}

}  // namespace
}  // namespace varve::store
