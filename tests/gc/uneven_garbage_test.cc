// A repair that overlaps a cycle leaves garbage on fewer than three owners at the health `ok`.

#include <gmock/gmock.h>

#include "gc/gc_cluster.h"
#include "support/status_matchers.h"

namespace varve::gc {
namespace {

using store::BlockLayout;

// Two nodes were refilled between the start of a cycle and its sweep. The repair's puts have marked
// the garbage on them, which the other owners have deleted.
class RefilledCluster : public GcCluster {
 public:
  static constexpr std::array refilled_ids{NodeId{2}, NodeId{3}};

  // scrub_interval applies to the refilled nodes.
  explicit RefilledCluster(BlockLayout layout, Duration scrub_interval = 7 * 24h)
      : GcCluster(1, get_test_options(), layout) {
    get_cluster_options().node.scrub_interval = scrub_interval;
    EXPECT_OK(put(live_blocks));
    EXPECT_OK(put(create_objects(200)));
    const GcEpoch epoch = increment_gc_epoch();
    for (const NodeId id : get_store_ids()) {
      const auto observe_epoch = [&]() -> Task<> {
        find_store(id)->observe_epoch(epoch);
        co_return;
      };
      run(get_store_node(id).call(observe_epoch()));
    }
    for (const NodeId id : refilled_ids) EXPECT_OK(wipe_and_restart_node(id));
    EXPECT_OK(wait_until_repaired());
    collect_garbage(epoch, live_blocks);
  }

  uint64_t count_restored_copies(std::function<Task<>()> run_cycle = {}) {
    const auto summary =
        call(store::scrub_store(get_client_node().get_context(), std::move(run_cycle)));
    EXPECT_THAT(summary.value().node_errors, testing::IsEmpty());
    return summary->restored_copy_count;
  }

  const Objects live_blocks = create_objects(200);
};

class UnevenGarbageTest : public testing::TestWithParam<BlockLayout> {};

TEST_P(UnevenGarbageTest, ScrubRestoresTheGarbageOfRefilledNodes) {
  RefilledCluster cluster(GetParam());
  EXPECT_EQ(cluster.read_status().under_replicated_partition_count, 0);
  EXPECT_GT(cluster.count_restored_copies(), 100);
}

constexpr Duration scrub_interval = 1h;

// Returns once the periodic scrub of one of ids has probed the other owners.
void wait_for_periodic_scrub(GcCluster& cluster, std::span<const NodeId> ids) {
  const auto count_probes = [&] {
    uint64_t count = 0;
    const store::StoreStatus status = cluster.read_status();
    for (const NodeId id : ids) count += status.nodes.at(id).report.probed_object_count();
    return count;
  };
  for (const uint64_t initial_count = count_probes(); count_probes() == initial_count;)
    cluster.run_for(30s);
  cluster.run_for(30s);
}

TEST_P(UnevenGarbageTest, PeriodicScrubRestoresNoRecordThatNothingNeeds) {
  RefilledCluster cluster(GetParam(), scrub_interval);
  const prometheus::Counter& sent_records =
      get_counter("varve_store_repaired_records_total",
                  "Objects and locators sent for repair, handoff and rebalancing.");
  const double initial_count = sent_records.Value();
  wait_for_periodic_scrub(cluster, RefilledCluster::refilled_ids);
  ASSERT_OK(cluster.run_cycle());
  cluster.run_for(scrub_interval / 2);
  EXPECT_EQ(sent_records.Value(), initial_count);
}

// The first owner has lost referenced objects unnoticed, and the second scrubs periodically.
struct UnnoticedLossCluster : GcCluster {
  UnnoticedLossCluster() {
    // A block, since marking reads the pages, and a read can restore the missing copy.
    const Hash hash = history::get_model_hash((add_full_disk(50) + 1) << 32);
    objects.push_back({.hash = hash});
    owners = read_table().get_entry(hash).owners;
    get_cluster_options().node.scrub_interval = scrub_interval;
    EXPECT_OK(restart_node(owners[1]));
    EXPECT_OK(wait_until_repaired());  // A fallback node would hand the block off.
    EXPECT_OK(run_cycle());
    store::LocalStore& local_store = *find_store(owners[0]);
    EXPECT_OK(
        run(get_store_node(owners[0]).call(local_store.drop({hash}, local_store.get_epoch()))));
  }

  void run_periodic_scrub() { wait_for_periodic_scrub(*this, std::span(&owners[1], 1)); }

  Objects objects;
  Owners owners;
};

TEST(PeriodicScrubTest, RestoresACopyAtOnceIfASweepHasMissedIt) {
  UnnoticedLossCluster cluster;
  ASSERT_OK(cluster.run_cycle());
  ASSERT_OK(cluster.check_copy_counts(cluster.objects, 2, 2));
  cluster.run_periodic_scrub();
  EXPECT_OK(cluster.check_copy_counts(cluster.objects, 3, 3));
}

TEST(PeriodicScrubTest, RestoresAnotherCopyAfterTheNextSweepOrWithoutOne) {
  for (const bool has_cycle : {true, false}) {
    UnnoticedLossCluster cluster;
    cluster.run_periodic_scrub();
    ASSERT_OK(cluster.check_copy_counts(cluster.objects, 2, 2));
    if (has_cycle) ASSERT_OK(cluster.run_cycle());
    cluster.run_for(has_cycle ? 10s : scrub_interval / 2);
    EXPECT_OK(cluster.check_copy_counts(cluster.objects, 3, 3)) << "has_cycle=" << has_cycle;
  }
}

TEST_P(UnevenGarbageTest, NextSweepLeavesNothingToRestore) {
  RefilledCluster cluster(GetParam());
  cluster.collect_garbage(cluster.increment_gc_epoch(), cluster.live_blocks);
  EXPECT_EQ(cluster.count_restored_copies(), 0);
}

TEST_P(UnevenGarbageTest, ScrubWithACycleRestoresOnlyAReferencedObject) {
  RefilledCluster cluster(GetParam());
  const Hash hash = cluster.find_first_chunk(cluster.add_full_disk(50));
  const NodeId id = cluster.read_table().get_entry(hash).owners.front();
  store::LocalStore& local_store = *cluster.find_store(id);
  ASSERT_OK(cluster.run(
      cluster.get_store_node(id).call(local_store.drop({hash}, local_store.get_epoch()))));
  const auto run_cycle = [&]() -> Task<> {
    EXPECT_OK(co_await cluster.get_coordinator().run_cycles({}, true));
  };
  // Both other owners can send it, unless the cycle's read has restored it.
  EXPECT_LE(cluster.count_restored_copies(run_cycle), 2);
  EXPECT_OK(cluster.check_copy_counts({{.hash = hash}}, 3, 3));
}

TEST_P(UnevenGarbageTest, LiveBlocksSurviveAnyTwoLossesWithoutAScrub) {
  for (size_t first_index = 0; first_index < 5; ++first_index) {
    for (size_t second_index = 0; second_index < first_index; ++second_index) {
      RefilledCluster cluster(GetParam());
      const std::vector<NodeId> ids = cluster.get_store_ids();
      cluster.remove_node(ids[first_index]);
      cluster.remove_node(ids[second_index]);
      EXPECT_OK(cluster.read_and_compare(cluster.live_blocks))
          << "first_index=" << first_index << " second_index=" << second_index;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Layouts, UnevenGarbageTest,
                         testing::Values(BlockLayout::replicas, BlockLayout::stripes));

}  // namespace
}  // namespace varve::gc
