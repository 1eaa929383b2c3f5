// Collection beside a disk that lacks a page of its history or its map.

#include <gmock/gmock.h>

#include "gc/gc_cluster.h"
#include "gc/unchecked_losses.h"
#include "store/object_encoding.h"
#include "support/known_failure.h"
#include "support/status_matchers.h"

namespace varve::gc {
namespace {

// Shows the wall time of a cluster that has been switched off for 73 hours.
class LaterClock : public meta::ClusterClock {
 public:
  explicit LaterClock(const meta::ClusterClock* clock) : clock_(*clock) {}

  meta::ClusterTime get_time(MonotonicTime monotonic_time) const override {
    meta::ClusterTime time = clock_.get_time(monotonic_time);
    time.wall_time += 73h;
    return time;
  }

 private:
  const meta::ClusterClock& clock_;
};

// Disk 0 is to be damaged, and a second disk is garbage.
class MissingPageTest : public testing::Test, public GcCluster {
 protected:
  MissingPageTest() {
    add_full_disk(200);
    EXPECT_OK(call(delete_disk(add_full_disk(200))));
  }

  // Returns the result of a cycle that runs days after the first one has found the damage.
  Status run_cycles_days_apart() {
    EXPECT_EQ(run_cycle().status().code(), StatusCode::kNotFound);
    const auto& clock =
        get_client_node().create_object<LaterClock>(&get_client_node().get_context().clock);
    return call(create_coordinator(&clock).run_cycles({}, true)).status();
  }
};

// Nodes that run on empty directories deny having a page too.
TEST_F(MissingPageTest, DiskIsWholeWhenItsHeadReturnsDaysLater) {
  const Hash hash = disks.at(0)->get_history().get_head_hash();
  const auto contents = call(create_client().get_many({hash}, store::CachePolicy::bypass));
  ASSERT_OK(contents);
  drop_all_copies(hash);
  EXPECT_EQ(run_cycles_days_apart().code(), StatusCode::kNotFound);
  ASSERT_OK(put(store::encode_objects(*contents)));
  EXPECT_OK(verify_all_disks());
  EXPECT_OK(run_cycle());
}

TEST_F(MissingPageTest, GarbageOfOtherDisksIsCollected) {
  drop_all_copies(find_first_chunk(0));
  expect_known_failure("heads/0", [&] { return run_cycles_days_apart(); });
}

TEST(SuspectPartitionTest, IsCheckedAlsoWithoutAutomaticCollection) {
  GcOptions options = GcCluster::get_test_options();
  options.schedule.is_automatic = false;
  GcCluster cluster(1, options);
  cluster.add_full_disk(10);
  cluster.drop_all_copies(cluster.disks.at(0)->get_state(SequenceNumber{1}).blocks.at(0));
  cluster.start_controller();
  ASSERT_EQ(cluster.call(cluster.request(RequestKind::collection))->damage().disks_size(), 0);
  cluster.run_for(15s);
  EXPECT_EQ(cluster.read_record().damage().disks_size(), 1);
}

TEST(ThreeRollbacksTest, ReportedLossesStayUncheckedUntilACycleNamesTheDisk) {
  GcOptions options = GcCluster::get_test_options();
  options.schedule.is_automatic = false;
  GcCluster cluster(1, options);
  const auto count_unchecked_partitions = [&] {
    return find_unchecked_losses(cluster.read_status(), cluster.read_record()).count();
  };
  std::map<NodeId, simulator::SimulatedDisk::Snapshot> snapshots;
  for (const NodeId id : {NodeId{2}, NodeId{3}, NodeId{4}}) {
    snapshots[id] = cluster.get_store_host(id).get_disk().take_snapshot();
  }
  cluster.add_full_disk(200);
  cluster.run_for(15s);  // The nodes publish their write marks.
  for (const auto& [id, snapshot] : snapshots) {
    cluster.get_store_host(id).cut_power();
    cluster.get_store_host(id).get_disk().roll_back(snapshot);
  }
  ASSERT_OK(cluster.run(cluster.start_stopped_nodes()));
  ASSERT_OK(cluster.wait_until_repaired());
  EXPECT_GT(count_unchecked_partitions(), 0);
  cluster.start_controller();
  cluster.run_for(15s);
  EXPECT_EQ(cluster.read_record().damage().disks_size(), 1);
  ASSERT_OK(cluster.call(cluster.delete_disk(0)));
  ASSERT_OK(cluster.call(cluster.request(RequestKind::collection)));
  EXPECT_EQ(count_unchecked_partitions(), 0);
}

TEST(ThreeRollbacksTest, CycleThatBeganBeforeTheThirdLossDoesNotCheckIt) {
  GcCluster cluster;
  cluster.get_cluster_options().confirms_empty_directories = true;
  cluster.add_full_disk(200);
  cluster.get_store_host(NodeId{4}).cut_power();
  for (const NodeId id : {NodeId{2}, NodeId{3}}) ASSERT_OK(cluster.wipe_and_restart_node(id));
  cluster.run_for(5s);
  GcCycleRecord record;
  record.mutable_last_summary()->set_table_version(get_value(cluster.read_table().version));
  ASSERT_OK(cluster.wipe_and_restart_node(NodeId{4}));
  ASSERT_OK(cluster.wait_until_repaired());
  EXPECT_TRUE(find_unchecked_losses(cluster.read_status(), record).any());
}

// The third node is empty, so its part of the repair of the first two losses ends at once.
TEST(ThreeRollbacksTest, ThirdLossIsCountedAlthoughTheControllerIsLate) {
  GcCluster cluster;
  cluster.get_cluster_options().confirms_empty_directories = true;
  cluster.add_full_disk(200);
  cluster.get_store_host(NodeId{4}).cut_power();
  for (const NodeId id : {NodeId{2}, NodeId{3}}) ASSERT_OK(cluster.wipe_and_restart_node(id));
  cluster.run_for(5s);
  cluster.get_client_host().pause();
  ASSERT_OK(cluster.wipe_and_restart_node(NodeId{4}));
  cluster.run_for(10s);
  cluster.get_client_host().resume();
  ASSERT_OK(cluster.wait_until_repaired());
  EXPECT_TRUE(find_unchecked_losses(cluster.read_status(), GcCycleRecord()).any());
}

TEST(ThreeRollbacksTest, RestartsAndRepeatedLossesOfTwoNodesNeedNoCheck) {
  GcCluster cluster;
  cluster.add_full_disk(200);
  for (const NodeId id : cluster.get_store_ids()) cluster.get_store_host(id).cut_power();
  for (int count = 0; count < 3; ++count) {
    ASSERT_OK(cluster.wipe_and_restart_node(NodeId{2}));
    ASSERT_OK(cluster.wipe_and_restart_node(NodeId{3}));
    cluster.run_for(1s);
  }
  ASSERT_OK(cluster.run(cluster.start_stopped_nodes()));
  ASSERT_OK(cluster.wait_until_repaired());
  ASSERT_GE(
      std::ranges::max(cluster.read_table().entries, {}, &store::PartitionEntry::lost_copy_count)
          .lost_copy_count,
      store::copy_count);
  EXPECT_TRUE(find_unchecked_losses(cluster.read_status(), cluster.read_record()).none());
}

// Nobody holds evidence of the puts that followed the published write marks.
TEST(ThreeRollbacksTest, StatusShowsTheLossBeforeACycle) {
  expect_known_failure("no loss is reported", []() -> Status {
    GcCluster cluster;
    std::map<NodeId, simulator::SimulatedDisk::Snapshot> snapshots;
    for (const NodeId id : {NodeId{2}, NodeId{3}, NodeId{4}}) {
      snapshots[id] = cluster.get_store_host(id).get_disk().take_snapshot();
    }
    cluster.add_full_disk(200);
    for (const auto& [id, snapshot] : snapshots) {
      cluster.get_store_host(id).cut_power();
      cluster.get_store_host(id).get_disk().roll_back(snapshot);
    }
    VARVE_RETURN_IF_ERROR(cluster.run(cluster.start_stopped_nodes()));
    VARVE_RETURN_IF_ERROR(cluster.wait_until_repaired());
    if (!absl::IsNotFound(cluster.verify_all_disks()))
      return absl::InternalError("nothing is lost");
    const GcDamageReport damage = cluster.read_record().damage();
    const bool is_reported = !damage.disks().empty() || !damage.suspect_partitions().empty();
    return is_reported ? Status() : absl::DataLossError("no loss is reported after the repair");
  });
}

}  // namespace
}  // namespace varve::gc
