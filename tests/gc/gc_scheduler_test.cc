#include "gc/gc_cluster.h"
#include "store/placement/redundancy_ledger.h"
#include "support/status_matchers.h"

namespace varve::gc {
namespace {

// Fills a cluster without garbage, and returns how long writes would wait for collection.
Duration measure_wait_for_space(Duration retention) {
  GcOptions options = GcCluster::get_test_options();
  options.schedule.retention = retention;
  GcCluster cluster(1, options);
  const auto is_space_expected = [&] {
    return cluster.get_etcd().get_store().get(store::expected_space_key).exists();
  };
  for (int count = 0; count < 3; ++count) cluster.add_full_disk(2000);
  EXPECT_OK(cluster.run_cycle());
  cluster.start_controller();
  cluster.run_for(10s);
  EXPECT_TRUE(is_space_expected());
  Duration wait_time{};
  for (; is_space_expected() && wait_time < 2min; wait_time += 100ms) {
    // A merge of the index can free a quarter of so small a store. Other files take that too.
    for (const NodeId id : cluster.get_store_ids()) {
      simulator::SimulatedDisk& device = cluster.get_store_host(id).get_disk();
      uint64_t& capacity_bytes = device.get_options().capacity_bytes;
      capacity_bytes = std::min(capacity_bytes, device.get_used_bytes() + 16 * kibibyte);
    }
    cluster.run_for(100ms);
  }
  for (const NodeId id : cluster.get_store_ids())
    EXPECT_TRUE(cluster.find_store(id)->get_usage().is_full);
  for (const NodeId id : cluster.get_store_ids())
    cluster.get_store_host(id).get_disk().get_options().capacity_bytes = gibibyte;
  cluster.run_for(20s);
  EXPECT_TRUE(is_space_expected());
  return wait_time;
}

TEST(GcSchedulerTest, WritesWaitUntilAShortRetentionHasPassed) {
  const Duration wait_time = measure_wait_for_space(30s);
  EXPECT_GT(wait_time / 1s, 30);
  EXPECT_LT(wait_time / 1s, 50);
}

TEST(GcSchedulerTest, WritesDoNotWaitForALongRetention) {
  EXPECT_LT(measure_wait_for_space(72h) / 1s, 20);
}

// The controller has failed between the end of a cycle and its change of the ledger.
TEST(GcSchedulerTest, SuspicionEndsAlthoughItsCheckWasNotRecorded) {
  GcOptions options = GcCluster::get_test_options();
  options.schedule.is_automatic = false;
  GcCluster cluster(1, options);
  cluster.add_full_disk(20);
  const store::TableVersion version{cluster.run_cycle().value().table_version()};
  const auto read_ledger = [&] {
    return store::RedundancyLedger::parse(cluster.get_etcd().get_store().get(store::ledger_key))
        .value();
  };
  store::RedundancyLedger ledger = read_ledger();
  ledger.checked_version = {};
  ledger.partitions[0].suspect_version = version;
  cluster.get_etcd().put(store::ledger_key, ledger.serialize());
  cluster.run_for(10s);
  ASSERT_EQ(read_ledger().get_partition(0).suspect_version, version);
  cluster.start_controller();
  cluster.run_for(30s);
  EXPECT_EQ(read_ledger().get_partition(0).suspect_version, store::TableVersion{});
  const uint64_t epoch = cluster.read_record().last_summary().epoch();
  cluster.run_for(30s);
  EXPECT_EQ(cluster.read_record().last_summary().epoch(), epoch);
}

}  // namespace
}  // namespace varve::gc
