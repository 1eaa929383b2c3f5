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
    return find_unchecked_losses(cluster.read_status().ledger, cluster.read_record()).count();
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
  // The suspicion lasts as long as the damage.
  EXPECT_THAT(cluster.read_status().ledger.partitions, testing::Not(testing::IsEmpty()));
  ASSERT_OK(cluster.call(cluster.delete_disk(0)));
  ASSERT_OK(cluster.call(cluster.request(RequestKind::collection)));
  EXPECT_EQ(count_unchecked_partitions(), 0);
  cluster.run_for(1s);
  EXPECT_THAT(cluster.read_status().ledger.partitions, testing::IsEmpty());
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
  EXPECT_TRUE(find_unchecked_losses(cluster.read_status().ledger, record).any());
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
  EXPECT_TRUE(find_unchecked_losses(cluster.read_status().ledger, GcCycleRecord()).any());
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
  EXPECT_TRUE(find_unchecked_losses(cluster.read_status().ledger, cluster.read_record()).none());
}

GcOptions get_manual_collection_options() {
  GcOptions options = GcCluster::get_test_options();
  options.schedule.is_automatic = false;
  return options;
}

TEST(ThreeRollbacksTest, RemovedHolderCountsAsOneOfThreeLosses) {
  for (size_t removed_count = 1; removed_count <= store::copy_count; ++removed_count) {
    SCOPED_TRACE(removed_count);
    GcCluster cluster(1, get_manual_collection_options(), store::BlockLayout::replicas, 6);
    cluster.get_cluster_options().confirms_empty_directories = true;
    cluster.add_full_disk(200);
    ASSERT_OK(cluster.run_cycle());
    const std::vector ids{NodeId{2}, NodeId{3}, NodeId{4}};
    for (const NodeId id : ids) cluster.get_store_host(id).cut_power();
    for (const NodeId id : std::span(ids).subspan(removed_count))
      ASSERT_OK(cluster.wipe_and_restart_node(id));
    for (const NodeId id : std::span(ids).first(removed_count)) {
      cluster.run_for(5s);
      cluster.remove_node(id);
    }
    ASSERT_OK(cluster.wait_until_repaired());
    ASSERT_EQ(cluster.verify_all_disks().code(), StatusCode::kNotFound);
    EXPECT_TRUE(find_unchecked_losses(cluster.read_status().ledger, cluster.read_record()).any());
    cluster.start_controller();
    cluster.run_for(15s);
    EXPECT_EQ(cluster.read_record().damage().disks_size(), 1);
    ASSERT_OK(cluster.call(cluster.delete_disk(0)));
    ASSERT_OK(cluster.call(cluster.request(RequestKind::collection)));
    EXPECT_TRUE(find_unchecked_losses(cluster.read_status().ledger, cluster.read_record()).none());
  }
}

// The removal of a lost node does not change loss_version, which the scrub's cycle has passed.
TEST(ThreeRollbacksTest, RemovalAfterAnInconclusiveScrubIsChecked) {
  GcCluster cluster(1, get_manual_collection_options(), store::BlockLayout::replicas, 6);
  cluster.add_full_disk(10);
  const Hash hash = cluster.disks.at(0)->get_state(SequenceNumber{1}).blocks.at(0);
  const store::StoreCluster::Owners owners = cluster.read_table().get_entry(hash).owners;
  for (const NodeId id : owners) cluster.get_store_host(id).cut_power();
  for (const NodeId id : owners) cluster.set_node_state(id, meta::NODE_STATE_LOST);
  cluster.run_for(30s);
  cluster.start_controller();
  ASSERT_OK(cluster.call(cluster.request(RequestKind::check)));
  ASSERT_THAT(cluster.read_record().damage().check_error(), testing::Not(testing::IsEmpty()));
  for (const NodeId id : owners) cluster.remove_node(id);
  ASSERT_OK(cluster.wait_until_repaired());
  cluster.run_for(90s);
  EXPECT_EQ(cluster.read_record().damage().disks_size(), 1);
}

TEST(ThreeRollbacksTest, RemovalsWithinTwoLossesNeedNoCheck) {
  GcCluster cluster(1, GcCluster::get_test_options(), store::BlockLayout::replicas, 7);
  cluster.add_full_disk(200);
  for (const uint32_t first_id : {2U, 4U}) {
    cluster.remove_node(NodeId{first_id});
    cluster.remove_node(NodeId{first_id + 1});
    ASSERT_OK(cluster.wait_until_repaired());
    cluster.run_for(10s);  // The nodes record the end of the repair in etcd.
    EXPECT_TRUE(find_unchecked_losses(cluster.read_status().ledger, cluster.read_record()).none());
  }
}

// The second report can fall between the read and the commit of the table's update for the first.
TEST(ThreeRollbacksTest, RemovalThatPrecedesTwoReportsCountsAsThreeLosses) {
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    GcCluster cluster(seed, get_manual_collection_options(), store::BlockLayout::replicas, 6);
    cluster.add_full_disk(1);
    const Hash hash = cluster.disks.at(0)->get_state(SequenceNumber{1}).blocks.at(0);
    const store::StoreCluster::Owners owners = cluster.read_table().get_entry(hash).owners;
    for (const NodeId id : owners) cluster.get_store_host(id).cut_power();
    cluster.remove_node(owners[0]);
    cluster.run_for(seed * 3ms);
    for (const NodeId id : {owners[1], owners[2]}) ASSERT_OK(cluster.wipe_and_restart_node(id));
    ASSERT_OK(cluster.wait_until_repaired());
    EXPECT_TRUE(find_unchecked_losses(cluster.read_status().ledger, cluster.read_record()).any())
        << "seed=" << seed;
  }
}

// A drain releases the inventory entries in which the nodes have reported their losses.
TEST(ThreeRollbacksTest, ReportedLossesOfDrainedNodesCountBesideARemoval) {
  GcCluster cluster(1, get_manual_collection_options(), store::BlockLayout::replicas, 6);
  cluster.add_full_disk(1);
  const Hash hash = cluster.disks.at(0)->get_state(SequenceNumber{1}).blocks.at(0);
  const store::StoreCluster::Owners owners = cluster.read_table().get_entry(hash).owners;
  for (const NodeId id : owners) cluster.get_store_host(id).cut_power();
  for (const NodeId id : {owners[1], owners[2]}) {
    ASSERT_OK(cluster.wipe_and_restart_node(id));
    cluster.get_store_node(id).update_record(
        [](meta::NodeRecord& record) { record.set_is_draining(true); });
    cluster.run_for(10s);
  }
  cluster.remove_node(owners[0]);
  ASSERT_OK(cluster.wait_until_repaired());
  ASSERT_EQ(cluster.verify_all_disks().code(), StatusCode::kNotFound);
  EXPECT_TRUE(find_unchecked_losses(cluster.read_status().ledger, cluster.read_record()).any());

  cluster.get_store_host(owners[1]).kill();
  cluster.get_store_node(owners[1]).update_record(
      [](meta::NodeRecord& record) { record.clear_store_address(); });
  cluster.run_for(10s);
  EXPECT_TRUE(find_unchecked_losses(cluster.read_status().ledger, cluster.read_record()).any());
}

// A stopped node may hold the block, so the first check cannot prove its absence.
TEST(ThreeRollbacksTest, InconclusiveCheckOfThreeLossesIsRepeated) {
  GcCluster cluster(1, get_manual_collection_options());
  cluster.add_full_disk(10);
  const Hash hash = cluster.disks.at(0)->get_state(SequenceNumber{1}).blocks.at(0);
  const store::StoreCluster::Owners owners = cluster.read_table().get_entry(hash).owners;
  std::map<NodeId, simulator::SimulatedDisk::Snapshot> snapshots;
  for (const NodeId id : owners) {
    snapshots[id] = cluster.get_store_host(id).get_disk().take_snapshot();
  }
  ASSERT_OK(cluster.put(cluster.create_objects(100)));
  cluster.run_for(15s);  // The nodes publish their write marks.
  for (const auto& [id, snapshot] : snapshots) {
    cluster.get_store_host(id).cut_power();
    cluster.get_store_host(id).get_disk().roll_back(snapshot);
  }
  ASSERT_OK(cluster.run(cluster.start_stopped_nodes()));
  ASSERT_OK(cluster.wait_until_repaired());
  cluster.drop_all_copies(hash);
  cluster.get_store_host(cluster.get_non_owners({.hash = hash}).front()).cut_power();
  cluster.start_controller();
  ASSERT_TRUE(cluster.wait_for_cycle_after(0));
  ASSERT_THAT(cluster.read_record().damage().check_error(), testing::Not(testing::IsEmpty()));
  EXPECT_THAT(cluster.read_record().damage().suspect_partitions(),
              testing::Not(testing::IsEmpty()));
  ASSERT_OK(cluster.run(cluster.start_stopped_nodes()));
  cluster.run_for(90s);
  EXPECT_EQ(cluster.read_record().damage().disks_size(), 1);
}

// No partition has more than two of the three empty nodes as owners.
TEST(ThreeRollbacksTest, StatusShowsThreeLossesOfAStripeGroupBeforeACycle) {
  GcCluster cluster(1, get_manual_collection_options(), store::BlockLayout::stripes, 6);
  cluster.get_cluster_options().confirms_empty_directories = true;
  const std::vector<NodeId> ids = cluster.get_store_ids();
  for (size_t index = 0; index < ids.size(); ++index) {
    cluster.get_store_node(ids[index]).update_record([&](meta::NodeRecord& record) {
      record.set_failure_domain(std::to_string(index / 2));
    });
  }
  cluster.run_for(30s);
  ASSERT_OK(cluster.wait_until_repaired());
  GcCluster::Objects blocks;
  // Half of the groups have all three nodes as members.
  for (int count = 0; count < 30; ++count) {
    const GcCluster::Objects batch = cluster.create_objects(64);
    ASSERT_OK(cluster.put(batch));
    blocks.insert(blocks.end(), batch.begin(), batch.end());
  }
  for (const NodeId id : std::span(ids).first(3)) {
    cluster.get_store_host(id).kill();
    cluster.get_store_host(id).get_disk().wipe();
  }
  ASSERT_OK(cluster.run(cluster.start_stopped_nodes()));
  ASSERT_OK(cluster.wait_until_repaired());
  ASSERT_FALSE(cluster.read_and_compare(blocks).ok());
  EXPECT_THAT(cluster.read_status().ledger.partitions, testing::IsEmpty());
  EXPECT_TRUE(find_unchecked_losses(cluster.read_status().ledger, cluster.read_record()).any());

  // No disk refers to the blocks, so the suspicion ends once the remains are collected.
  cluster.start_controller();
  for (int count = 0; count < 3; ++count) {
    ASSERT_OK(cluster.call(cluster.request(RequestKind::collection)));
    cluster.run_for(70s);
  }
  EXPECT_THAT(cluster.read_status().ledger.groups, testing::IsEmpty());
}

// The rollbacks end after the offsets that the nodes have published themselves.
TEST(ThreeRollbacksTest, StatusShowsTheLossBeforeACycle) {
  expect_rule_is_necessary(
      "store.root_follows_recorded_offsets", "no loss is reported", []() -> Status {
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
        const bool is_reported =
            find_unchecked_losses(cluster.read_status().ledger, cluster.read_record()).any();
        return is_reported ? Status() : absl::DataLossError("no loss is reported after the repair");
      });
}

}  // namespace
}  // namespace varve::gc
