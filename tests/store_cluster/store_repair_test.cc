#include <gmock/gmock.h>

#include "store/placement/partition_inventory.h"
#include "store_cluster/store_cluster.h"
#include "support/status_matchers.h"

namespace varve::store {
namespace {

using testing::Contains;
using testing::HasSubstr;

class StoreRepairTest : public testing::Test {
 protected:
  StoreRepairTest() { EXPECT_OK(cluster_.put(objects_)); }

  ScrubSummary scrub_cluster() {
    return cluster_.call(scrub_store(cluster_.get_client_node().get_context())).value();
  }

  StoreCluster cluster_;
  const StoreCluster::Objects objects_ = cluster_.create_objects(400);
  const NodeId id_{2};
  simulator::Host& host_ = cluster_.get_store_host(id_);
};

TEST_F(StoreRepairTest, FallbackNodesHandOffAfterTheirRestart) {
  host_.kill();
  const auto new_objects = cluster_.create_objects(400);
  ASSERT_OK(cluster_.put(new_objects));
  const StoreStatus status = cluster_.read_status();
  EXPECT_EQ(status.under_replicated_partition_count, status.nodes.at(id_).owned_partition_count);
  EXPECT_THAT(status.blocking_conditions, Contains(HasSubstr("store node 2 must return")));
  for (const NodeId id : cluster_.get_store_ids()) cluster_.get_store_host(id).cut_power();
  ASSERT_OK(cluster_.run(cluster_.start_stopped_nodes()));
  EXPECT_OK(cluster_.check_repair(new_objects));
}

TEST_F(StoreRepairTest, ReplacesLostNodeAndTakesItBack) {
  host_.kill();
  cluster_.set_node_state(id_, meta::NODE_STATE_LOST);
  EXPECT_OK(cluster_.check_repair(objects_));
  ASSERT_OK(cluster_.restart_node(id_));
  cluster_.set_node_state(id_, meta::NODE_STATE_UP);
  cluster_.run_for(1s);
  EXPECT_OK(cluster_.check_repair(objects_));
  EXPECT_GT(cluster_.find_store(id_)->get_usage().object_count, objects_.size() / 2);
}

TEST_F(StoreRepairTest, RefillsRolledBackNode) {
  const simulator::SimulatedDisk::Snapshot snapshot = host_.get_disk().take_snapshot();
  const auto new_objects = cluster_.create_objects(100);
  ASSERT_OK(cluster_.put(new_objects));
  cluster_.run_for(1s);
  host_.kill();
  host_.get_disk().roll_back(snapshot);
  ASSERT_OK(cluster_.restart_node(id_));
  EXPECT_GT(cluster_.read_status().under_replicated_partition_count, 0);
  EXPECT_OK(cluster_.check_repair(new_objects));
}

TEST_F(StoreRepairTest, JoinSendsLittleMoreThanTheNewNodesShare) {
  const NodeId new_id = cluster_.add_node().get_id();
  ASSERT_OK(cluster_.restart_node(new_id));
  cluster_.run_for(1s);
  ASSERT_OK(cluster_.check_repair(objects_));
  const StoreStatus status = cluster_.read_status();
  uint64_t sent_bytes = 0;
  for (const auto& [id, node] : status.nodes) sent_bytes += node.report.repaired_bytes();
  EXPECT_GT(status.nodes.at(new_id).report.object_count(), objects_.size() / 3);
  EXPECT_LT(sent_bytes, status.nodes.at(new_id).report.live_bytes() * 5 / 4);
}

TEST_F(StoreRepairTest, DrainEmptiesNodeWithoutReducingRedundancy) {
  cluster_.get_store_node(id_).update_record(
      [](meta::NodeRecord& record) { record.set_is_draining(true); });
  for (int poll_count = 0; !cluster_.read_status().nodes.at(id_).is_drained; ++poll_count) {
    ASSERT_LT(poll_count, 200);
    ASSERT_EQ(cluster_.read_status().under_replicated_partition_count, 0);
    cluster_.run_for(200ms);
  }
  EXPECT_EQ(cluster_.find_store(id_)->get_usage().object_count, 0);
  host_.kill();
  EXPECT_OK(cluster_.check_copy_counts(objects_, 3, 3));
}

TEST_F(StoreRepairTest, ReplacesNodeWhoseDeviceHasFailed) {
  host_.get_disk().get_options().write_error_probability = 1;
  ASSERT_OK(cluster_.put(cluster_.create_objects(20)));
  ASSERT_OK(cluster_.wait_until_repaired());
  host_.kill();
  EXPECT_OK(cluster_.check_copy_counts(objects_, 3, 3));
}

TEST_F(StoreRepairTest, ScrubFindsAndRepairsDamagedCopies) {
  EXPECT_EQ(scrub_cluster().damaged_copy_count, 0);
  for (int count = 0; count < 10; ++count) ASSERT_TRUE(host_.get_disk().flip_random_bit("pack"));
  const ScrubSummary summary = scrub_cluster();
  EXPECT_THAT(summary.node_errors, testing::IsEmpty());
  EXPECT_EQ(summary.verified_object_count, copy_count * objects_.size());
  EXPECT_GT(summary.damaged_copy_count, 0);
  EXPECT_EQ(summary.restored_copy_count, summary.damaged_copy_count);
  EXPECT_OK(cluster_.check_copy_counts(objects_, 3, 3));
}

TEST_F(StoreRepairTest, ScrubNamesNodeThatIsDown) {
  host_.kill();
  EXPECT_THAT(scrub_cluster().node_errors, Contains(HasSubstr("node 2: ")));
}

TEST_F(StoreRepairTest, BlockedRepairDoesNotKeepGarbageAlive) {
  host_.kill();
  ASSERT_OK(cluster_.put(cluster_.create_objects(200)));
  ASSERT_OK(cluster_.wipe_and_restart_node(NodeId{3}));
  cluster_.run_for(20s);
  const GcEpoch epoch = cluster_.increment_gc_epoch();
  for (const uint32_t id : {3, 4, 5, 6}) cluster_.find_store(NodeId{id})->observe_epoch(epoch);
  cluster_.run_for(5s);
  cluster_.collect_garbage(epoch, {});
  EXPECT_EQ(cluster_.count_all_copies(), 0);
}

TEST(StoreStatusTest, PartitionOfThreeLostNodesStaysUnderReplicatedUntilOneReturns) {
  StoreCluster cluster({.store_node_count = 7});
  const auto objects = cluster.create_objects(1);
  ASSERT_OK(cluster.put(objects));
  const StoreCluster::Owners owners = cluster.get_owners(objects[0]);
  for (const NodeId id : owners) {
    cluster.get_store_host(id).kill();
    cluster.set_node_state(id, meta::NODE_STATE_LOST);
  }
  cluster.run_for(5s);
  EXPECT_GT(cluster.read_status().under_replicated_partition_count, 0);
  ASSERT_OK(cluster.restart_node(owners[0]));
  cluster.set_node_state(owners[0], meta::NODE_STATE_UP);
  EXPECT_OK(cluster.check_repair(objects));
}

TEST(StoreRepairOrderTest, RestoresLastCopiesFirstAndEstimatesTheRest) {
  StoreCluster cluster({.store_node_count = 7, .node = {.repair_step_hash_count = 16}});
  const auto objects = cluster.create_objects(1500);
  ASSERT_OK(cluster.put(objects));
  const PartitionTable initial_table = cluster.read_table();
  const std::array lost_ids{NodeId{2}, NodeId{3}};
  uint64_t lost_bytes = 0;
  for (const NodeId id : lost_ids) {
    lost_bytes += cluster.find_store(id)->get_usage().live_bytes;
    cluster.get_store_host(id).kill();
    cluster.set_node_state(id, meta::NODE_STATE_LOST);
  }
  uint64_t max_remaining_bytes = 0;
  bool has_estimated_time = false;
  for (StoreStatus status = cluster.read_status(); status.under_replicated_partition_count > 0;
       status = cluster.read_status()) {
    ASSERT_LT(cluster.get_time(), 2min);
    max_remaining_bytes = std::max(max_remaining_bytes, status.remaining_repair_bytes);
    has_estimated_time |= status.remaining_repair_seconds.has_value();
    const PartitionTable table = cluster.read_table();
    for (const auto& [id, node] : status.nodes) {
      std::set<std::pair<uint32_t, bool>> states;  // Lost copies, and whether the node is done.
      const PartitionInventory inventory = parse_inventory(node.report.inventory()).value();
      for (const auto& [partition, inventory_entry] : inventory) {
        const PartitionEntry& entry = table.entries[partition];
        if (initial_table.entries[partition].has_owner(id) && entry.has_owner(id)) {
          states.emplace(entry.lost_copy_count, !inventory_entry.needs_repair(entry));
        }
      }
      EXPECT_FALSE(states.contains({1, true}) && states.contains({2, false}));
    }
    // The first pass, which lowers the estimate by half, can take less than 10 ms.
    cluster.run_for(1ms);
  }
  EXPECT_GT(max_remaining_bytes, lost_bytes / 2);
  EXPECT_LT(max_remaining_bytes, lost_bytes * 3 / 2);
  EXPECT_TRUE(has_estimated_time);
  ASSERT_OK(cluster.check_repair(objects));
  EXPECT_EQ(cluster.read_status().remaining_repair_bytes, 0);
}

TEST(StoreScrubTest, PeriodicScrubRestoresCopiesThatNobodyReportedMissing) {
  StoreCluster cluster({.node = {.scrub_interval = 20s}});
  const auto objects = cluster.create_objects(100);
  ASSERT_OK(cluster.put(objects));
  ASSERT_OK(cluster.run(cluster.get_store_node(NodeId{2}).call(
      cluster.find_store(NodeId{2})->drop(collect_hashes(objects), {}))));
  cluster.run_for(30s);
  EXPECT_OK(cluster.check_copy_counts(objects, 3, 3));
}

TEST(FullStoreTest, RefusesBlocksButServesReadsAndRecoversAfterCollection) {
  StoreCluster cluster({.node = {.local_store = {.capacity_limit_bytes = 8 * mebibyte}}});
  const auto live_objects = cluster.create_objects(100);
  ASSERT_OK(cluster.put(live_objects));
  while (!cluster.get_client().is_full()) {
    ASSERT_OK(cluster.put(cluster.create_objects(50)));
    cluster.run_for(20ms);
  }
  Status status;
  for (int count = 0; count < 100 && status.ok(); ++count)
    status = cluster.put(cluster.create_objects(50));
  EXPECT_EQ(status.code(), StatusCode::kResourceExhausted);
  EXPECT_OK(cluster.call(cluster.get_client().put(cluster.create_objects(1), ObjectClass::metadata,
                                                  {}, Priority::client)));
  EXPECT_OK(cluster.read_and_compare(live_objects));

  cluster.run_for(10s);
  const GcEpoch epoch = cluster.increment_gc_epoch();
  cluster.collect_garbage(epoch, live_objects);
  EXPECT_TRUE(cluster.run_until([&] { return !cluster.get_client().is_full(); }, 10s));
  EXPECT_OK(cluster.check_repair(live_objects));
  cluster.collect_garbage(cluster.increment_gc_epoch(), live_objects);
  EXPECT_EQ(cluster.count_all_copies(), copy_count * live_objects.size());
}

}  // namespace
}  // namespace varve::store
