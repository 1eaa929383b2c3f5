// A node that starts without some of its files reports the loss, and is refilled.

#include <gmock/gmock.h>

#include "runtime/combinators.h"
#include "store_cluster/store_cluster.h"
#include "support/status_matchers.h"

namespace varve::store {
namespace {

constexpr NodeId victim_id{2};

// Three store nodes, which hold every object.
class LostPackTest : public testing::Test {
 protected:
  void put_objects(size_t count) {
    for (size_t index = 0; index < count; index += 20) {
      const StoreCluster::Objects batch = cluster_.create_objects(20);
      ASSERT_OK(cluster_.put(batch));
      objects_.insert(objects_.end(), batch.begin(), batch.end());
    }
  }
  // Lets the node publish a pack list that has the earlier puts.
  void age_earlier_puts() {
    for (int count = 0; count < 12; ++count) {
      ASSERT_OK(cluster_.put(cluster_.create_objects(1)));
      cluster_.run_for(5s);
    }
  }
  void remove_file(const std::string& path) {
    simulator::SimulatedDisk::Snapshot snapshot = disk_.take_snapshot();
    ASSERT_EQ(snapshot.files.erase(path), 1);
    disk_.roll_back(snapshot);
  }
  // Stops the victim, and returns the path of a closed pack that no saved table lists.
  std::string stop_with_closed_pack() {
    put_objects(300);
    age_earlier_puts();
    host_.cut_power();
    EXPECT_THAT(disk_.list_files("table-"), testing::IsEmpty());
    EXPECT_GE(disk_.list_files("pack-").size(), 3);
    return disk_.list_files("pack-").at(1);
  }
  Status restart_and_check_repair() {
    VARVE_RETURN_IF_ERROR(cluster_.restart_node(victim_id));
    VARVE_RETURN_IF_ERROR(cluster_.check_repair(objects_));
    // A pack that the table still lists would pass that check.
    for (const NodeId id : {NodeId{3}, NodeId{4}}) cluster_.get_store_host(id).kill();
    return cluster_.read_and_compare(objects_);
  }
  bool has_recorded_loss() {
    return std::ranges::any_of(cluster_.read_table().entries, [](const PartitionEntry& entry) {
      return entry.loss_version != TableVersion{};
    });
  }

  StoreCluster cluster_{{.store_node_count = 3}};
  simulator::Host& host_ = cluster_.get_store_host(victim_id);
  simulator::SimulatedDisk& disk_ = host_.get_disk();
  StoreCluster::Objects objects_;
};

TEST_F(LostPackTest, MissingPackIsRefilled) {
  remove_file(stop_with_closed_pack());
  EXPECT_OK(restart_and_check_repair());
}

// The rollback of one of several devices has this effect.
TEST(RecentPackTest, MissingOrShortPackThatNoListNamesIsRefilled) {
  for (const bool is_missing : {false, true}) {
    expect_rule_is_necessary("store.recent_packs_are_complete", "copy_count=2", [&]() -> Status {
      StoreCluster cluster({.store_node_count = 3, .node = {.write_mark_interval = 1h}});
      simulator::Host& host = cluster.get_store_host(victim_id);
      StoreCluster::Objects objects;
      while (host.get_disk().list_files("pack-").size() < 3) {
        const StoreCluster::Objects batch = cluster.create_objects(20);
        VARVE_RETURN_IF_ERROR(cluster.put(batch));
        objects.insert(objects.end(), batch.begin(), batch.end());
      }
      host.cut_power();
      simulator::SimulatedDisk::Snapshot snapshot = host.get_disk().take_snapshot();
      const std::string path = host.get_disk().list_files("pack-").at(1);
      if (is_missing) snapshot.files.erase(path);
      if (!is_missing) snapshot.files.at(path) = {};
      host.get_disk().roll_back(snapshot);
      VARVE_RETURN_IF_ERROR(cluster.restart_node(victim_id));
      return cluster.check_repair(objects);
    });
  }
}

TEST_F(LostPackTest, PackThatIsMissingWithTheListIsRefilled) {
  remove_file(stop_with_closed_pack());
  for (const std::string& path : disk_.list_files("list-")) remove_file(path);
  EXPECT_OK(restart_and_check_repair());
}

TEST_F(LostPackTest, TruncatedPackIsRefilled) {
  disk_.get_contents(stop_with_closed_pack()).resize(4096);
  EXPECT_OK(restart_and_check_repair());
}

TEST_F(LostPackTest, TruncatedPackThatTheIndexCoversIsRefilled) {
  put_objects(1200);
  age_earlier_puts();
  host_.cut_power();
  ASSERT_THAT(disk_.list_files("run-"), testing::Not(testing::IsEmpty()));
  disk_.get_contents(disk_.list_files("pack-").front()).resize(4096);
  EXPECT_OK(restart_and_check_repair());
}

TEST_F(LostPackTest, PackOfThePublishedMarkIsRefilledAlthoughANewerOneExists) {
  put_objects(20);
  age_earlier_puts();
  const std::string path = disk_.list_files("pack-").back();
  put_objects(200);
  host_.cut_power();
  ASSERT_NE(disk_.list_files("pack-").back(), path);
  disk_.get_contents(path).resize(4096);
  EXPECT_OK(restart_and_check_repair());
}

TEST_F(LostPackTest, ReturnToADirectoryWithNewerPacksIsRefilled) {
  put_objects(20);
  const simulator::SimulatedDisk::Snapshot older_snapshot = disk_.take_snapshot();
  // Each process starts a pack.
  for (int count = 0; count < 4; ++count) {
    ASSERT_OK(cluster_.restart_node(victim_id));
    put_objects(20);
    ASSERT_OK(cluster_.check_repair(objects_));
  }
  host_.cut_power();
  const simulator::SimulatedDisk::Snapshot newer_snapshot = disk_.take_snapshot();
  disk_.roll_back(older_snapshot);
  ASSERT_OK(cluster_.restart_node(victim_id));
  put_objects(20);
  age_earlier_puts();
  ASSERT_OK(cluster_.check_repair(objects_));
  host_.cut_power();
  disk_.roll_back(newer_snapshot);
  EXPECT_OK(restart_and_check_repair());
}

TEST_F(LostPackTest, DamageInsideTheLastExtentIsNoTornWrite) {
  put_objects(20);
  cluster_.run_for(1min);  // The node publishes a pack list with that extent.
  host_.cut_power();
  simulator::FileContents& contents = disk_.get_contents(disk_.list_files("pack-").back());
  const Buffer bytes = contents.read(0, contents.get_size());
  const size_t extent_offset = to_string_view(bytes).rfind("VRPK");
  std::set<size_t> offsets;
  for (const EncodedObject& object : objects_) {
    offsets.insert(to_string_view(bytes).find(to_string_view(object.bytes), extent_offset));
  }
  offsets.erase(std::string_view::npos);
  ASSERT_GE(offsets.size(), 2);
  contents.flip_bit(*offsets.begin(), 0);
  EXPECT_OK(restart_and_check_repair());
}

TEST_F(LostPackTest, ReplacedProcessDoesNotOverwriteTheRecordOfItsSuccessor) {
  const std::string key = fmt::format("store/marks/{}", victim_id);
  put_objects(20);
  WriteMarkRecord successor_mark;
  successor_mark.set_store_id(get_value(cluster_.find_store(victim_id)->get_store_id()) + 2);
  cluster_.get_etcd().put(key, successor_mark.SerializeAsString());
  put_objects(20);
  cluster_.run_for(30s);
  EXPECT_EQ(cluster_.get_etcd().get_store().get(key).value, successor_mark.SerializeAsString());
  EXPECT_TRUE(cluster_.read_status().nodes.at(victim_id).report.inventory().has_failed_device());
  EXPECT_OK(restart_and_check_repair());
}

TEST_F(LostPackTest, LossOutlivesStartsThatDoNotReachEtcd) {
  remove_file(stop_with_closed_pack());
  cluster_.get_etcd().set_commit_hook(
      [&](const simulator::Host& host, const meta::Transaction& transaction) {
        const bool is_publication =
            &host == &host_ && std::ranges::any_of(transaction.mutations, [](const auto& mutation) {
              return mutation.key.starts_with("store/marks/");
            });
        return is_publication ? simulator::CommitFault::hold : simulator::CommitFault::none;
      });
  for (int count = 0; count < 2; ++count) {
    cluster_.run(run_with_timeout(15s, cluster_.start_node(get_value(victim_id) - 1)))
        .IgnoreError();
    host_.cut_power();
  }
  ASSERT_FALSE(has_recorded_loss());
  cluster_.get_etcd().set_commit_hook({});
  EXPECT_OK(restart_and_check_repair());
}

TEST_F(LostPackTest, CompactionAndPowerLossesAreNoLoss) {
  for (int round = 0; round < 20; ++round) {
    put_objects(100);
    if (round % 2 == 0) cluster_.run_for(11s);
    objects_.resize(objects_.size() / 4);
    cluster_.collect_garbage(cluster_.increment_gc_epoch(), objects_);
    cluster_.run_for(round * 100us);
    host_.cut_power();
    ASSERT_OK(cluster_.restart_node(victim_id));
    ASSERT_OK(cluster_.wait_until_repaired());
  }
  EXPECT_FALSE(has_recorded_loss());
}

TEST_F(LostPackTest, RestartAfterTheDeviceHasFilledIsNoLoss) {
  put_objects(20);
  age_earlier_puts();
  const size_t pack_count = disk_.list_files("pack-").size();
  put_objects(200);
  ASSERT_GT(disk_.list_files("pack-").size(), pack_count);
  // Other files take all free space before the saved list has the new packs.
  const uint64_t capacity_bytes =
      std::exchange(disk_.get_options().capacity_bytes, disk_.get_used_bytes());
  cluster_.run_for(15s);
  for (int count = 0; count < 3; ++count) {
    host_.cut_power();
    disk_.get_options().capacity_bytes = count < 2 ? disk_.get_used_bytes() : capacity_bytes;
    ASSERT_OK(cluster_.restart_node(victim_id));
    cluster_.run_for(5s);
  }
  EXPECT_OK(cluster_.check_repair(objects_));
  EXPECT_FALSE(has_recorded_loss());
}

// A start with directories that have equal pack numbers is refused.
TEST_F(LostPackTest, DirectoriesThatWereNeverUsedTogetherHaveDistinctPackNumbers) {
  std::set<std::string> paths;
  for (int count = 0; count < 3; ++count) {
    put_objects(20);
    ASSERT_OK(cluster_.check_repair(objects_));
    ASSERT_THAT(disk_.list_files("pack-"), testing::Not(testing::IsEmpty()));
    for (const std::string& path : disk_.list_files("pack-"))
      EXPECT_TRUE(paths.insert(path).second) << "path=" << path;
    ASSERT_OK(cluster_.wipe_and_restart_node(victim_id));
  }
}

}  // namespace
}  // namespace varve::store
