// Collection beside a disk that lacks a page of its history or its map.

#include <gmock/gmock.h>

#include "gc/gc_cluster.h"
#include "support/known_failure.h"
#include "support/status_matchers.h"

namespace varve::gc {
namespace {

constexpr Duration missing_page_timeout = 10min;

GcOptions get_options() {
  GcOptions options = GcCluster::get_test_options();
  options.missing_page_timeout = missing_page_timeout;
  return options;
}

// Disk 0 has a checkpoint that follows its first chunk, disk 1 is intact, and a third is garbage.
class MissingPageTest : public testing::Test, public GcCluster {
 protected:
  MissingPageTest() : GcCluster(1, get_options()) {
    for (int count = 0; count < 2; ++count) add_full_disk(200);
    history::ModelDisk& disk = *disks.at(0);
    for (uint64_t content_id = 1; content_id < 100; ++content_id) {
      if (!disk.get_head().open_interval.checkpoint.layers.empty()) break;
      disk.add_write(get_timestamp(), 0, block_size, content_id);
      EXPECT_OK(call(fold_disk(0)));
      run_for(5s);
    }
    EXPECT_FALSE(disk.get_head().index.empty());
    EXPECT_OK(call(delete_disk(add_full_disk(200))));
  }

  // Returns the summary of the first cycle that succeeds.
  Result<GcSummary> run_cycles_across_timeout() {
    EXPECT_EQ(run_cycle().status().code(), StatusCode::kNotFound);
    run_for(missing_page_timeout / 2);
    EXPECT_EQ(run_cycle().status().code(), StatusCode::kNotFound);
    run_for(missing_page_timeout / 2);
    return run_cycle();
  }
  Status read_last_state(size_t disk_id) {
    const history::ModelDisk& disk = *disks.at(disk_id);
    std::vector<Hash> hashes;
    for (const auto& [block, hash] : disk.get_state(disk.get_head().last_sequence).blocks) {
      hashes.push_back(hash);
    }
    return call(create_client().get_many(hashes, store::CachePolicy::bypass)).status();
  }
  void expect_only_garbage_is_swept() {
    const Result<GcSummary> summary = run_cycles_across_timeout();
    ASSERT_OK(summary);
    EXPECT_GE(summary->deleted_object_count(), 3 * 190);
    // The disk stays forfeited, and stays in the report.
    ASSERT_OK(run_cycle());
    const GcDamageReport damage = read_record().damage();
    ASSERT_EQ(damage.disks_size(), 1);
    EXPECT_EQ(damage.disks(0).name(), "heads/0");
    EXPECT_OK(call(disks.at(1)->verify_history(create_client())));
  }
};

TEST_F(MissingPageTest, MissingChunkCostsNoBlockOfALaterCheckpoint) {
  drop_all_copies(find_first_chunk(0));
  expect_only_garbage_is_swept();
  EXPECT_OK(read_last_state(0));
}

TEST_F(MissingPageTest, MissingIndexCostsNoBlockOfTheOpenInterval) {
  drop_all_copies(disks.at(0)->get_head().index.root.hash);
  expect_only_garbage_is_swept();
  EXPECT_OK(read_last_state(0));
}

TEST_F(MissingPageTest, MissingHeadSuspendsCollectionOnlyUntilTheTimeout) {
  drop_all_copies(disks.at(0)->get_history().get_head_hash());
  expect_only_garbage_is_swept();
}

TEST_F(MissingPageTest, EachDiskHasATimeoutOfItsOwn) {
  drop_all_copies(find_first_chunk(0));
  ASSERT_OK(run_cycles_across_timeout());
  drop_all_copies(find_first_chunk(1));
  EXPECT_EQ(run_cycle().status().code(), StatusCode::kNotFound);
  EXPECT_OK(read_last_state(1));
}

TEST_F(MissingPageTest, SchedulerResumesCollection) {
  drop_all_copies(find_first_chunk(0));
  start_controller();
  run_for(2 * missing_page_timeout);
  EXPECT_FALSE(read_record().has_failure());
  EXPECT_TRUE(read_record().has_last_summary());
  EXPECT_OK(read_last_state(0));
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
