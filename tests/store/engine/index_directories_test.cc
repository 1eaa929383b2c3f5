// The runs of the index are spread over the directories of a store.

#include <gmock/gmock.h>

#include "store/local_store_harness.h"
#include "support/status_matchers.h"

namespace varve::store {
namespace {

class IndexDirectoriesTest : public testing::Test, public LocalStoreHarness {
 protected:
  IndexDirectoriesTest() {
    options.directories = {"/first", "/second", "/third"};
    options.index_shard_count = 4;
    EXPECT_OK(start());
    EXPECT_OK(put(numbers));
    simulator.run_for(1s);
  }

  const ObjectNumbers numbers = make_number_range(0, 1000);
};

TEST_F(IndexDirectoriesTest, EachDirectoryHasRunsThatSurviveAPowerLossAndAReordering) {
  for (const std::string& directory : options.directories)
    EXPECT_THAT(disk.list_files(directory + "/run-"), testing::Not(testing::IsEmpty()));
  const std::vector<std::string> runs = disk.list_files("run-");
  std::swap(options.directories[1], options.directories[2]);
  ASSERT_OK(restart_after_power_loss());
  EXPECT_THAT(disk.list_files("run-"), testing::IsSupersetOf(runs));
  EXPECT_OK(verify_present(numbers));
}

TEST_F(IndexDirectoriesTest, RebuildsFromThePacksIfARunIsMissingOrHasTheIdOfAnother) {
  for (const bool is_missing : {true, false}) {
    host.cut_power();
    simulator::SimulatedDisk::Snapshot snapshot = disk.take_snapshot();
    const std::string path = disk.list_files("/third/run-").front();
    if (is_missing) {
      snapshot.files.erase(path);
    } else {
      snapshot.files["/second" + path.substr(path.rfind('/'))] =
          snapshot.files.at(disk.list_files("/first/run-").front());
    }
    disk.roll_back(snapshot);
    ASSERT_OK(start());
    EXPECT_OK(verify_present(numbers));
    EXPECT_EQ(store->get_loss_count(), 0);
    simulator.run_for(1s);
  }
}

TEST_F(IndexDirectoriesTest, AddedDirectoryKeepsTheRunsAndTheDeletions) {
  ASSERT_OK(sweep(make_number_range(0, 900)));
  ASSERT_OK(run(store->save_deletion_marks()));
  simulator.run_for(1s);
  const StoreId store_id = store->get_store_id();
  for (const char* directory : {"/fourth", "/fifth"}) {
    const std::vector<std::string> runs = disk.list_files("run-");
    options.directories.emplace_back(directory);
    ASSERT_OK(restart_after_power_loss());
    EXPECT_NE(store->get_store_id(), store_id);
    EXPECT_THAT(disk.list_files("run-"), testing::IsSupersetOf(runs));
    EXPECT_OK(verify_present(make_number_range(0, 900)));
    EXPECT_OK(verify_absent(make_number_range(900, 1000)));
  }
}

TEST_F(IndexDirectoriesTest, RemovedDirectoryCostsOnlyItsShardsAndItsReturnAddsItsObjects) {
  const std::vector<std::string> runs = disk.list_files("/first/run-");
  options.directories.pop_back();
  ASSERT_OK(restart_after_power_loss());
  EXPECT_THAT(disk.list_files("run-"), testing::IsSupersetOf(runs));
  const uint64_t object_count = store->get_usage().object_count;
  EXPECT_GT(object_count, 0);
  EXPECT_EQ(count_present(numbers).value(), object_count);
  simulator.run_for(1s);
  const std::vector<std::string> restored_runs = disk.list_files("run-");
  ASSERT_OK(restart_after_power_loss());
  EXPECT_THAT(disk.list_files("run-"), testing::IsSupersetOf(restored_runs));
  EXPECT_EQ(count_present(numbers).value(), object_count);
  options.directories.emplace_back("/third");
  ASSERT_OK(restart_after_power_loss());
  EXPECT_OK(verify_present(numbers));
}

TEST(IndexRestorationTest, PowerLossAtAnyTimeLosesNoEntry) {
  expect_rule_is_necessary("store.manifest_follows_restoration", "absent or wrong|replayed", [] {
    for (Duration delay = 5ms; delay < 150ms; delay += 10ms) {
      LocalStoreHarness scenario;
      scenario.options.directories = {"/first", "/second"};
      const ObjectNumbers numbers = make_number_range(0, 1000);
      VARVE_RETURN_IF_ERROR(scenario.start());
      VARVE_RETURN_IF_ERROR(scenario.put(numbers));
      // A replay can fill a memtable, which adds runs to every shard.
      for (int count = 0; count < 3; ++count) {
        VARVE_RETURN_IF_ERROR(scenario.restart_after_power_loss());
        scenario.simulator.run_for(1s);
      }
      scenario.host.cut_power();
      const std::vector<std::string> runs = scenario.disk.list_files("/first/run-");
      simulator::SimulatedDisk::Snapshot snapshot = scenario.disk.take_snapshot();
      for (const std::string& path : scenario.disk.list_files("/second/run-"))
        snapshot.files.erase(path);
      scenario.disk.roll_back(snapshot);
      scenario.spawn(LocalStore::open(scenario.host.get_runtime(), scenario.options));
      scenario.simulator.run_for(delay);
      VARVE_RETURN_IF_ERROR(scenario.restart_after_power_loss());
      scenario.simulator.run_for(1s);
      VARVE_RETURN_IF_ERROR(scenario.verify_present(numbers));
      if (!std::ranges::includes(runs, scenario.disk.list_files("/first/run-")))
        return absl::InternalError("the intact shard was replayed");
    }
    return Status();
  });
}

// The seed decides whether the last restored pack fills a memtable.
TEST(IndexRestorationTest, NextStartDoesNotReplayThePacks) {
  for (uint64_t seed = 1; seed <= 16; ++seed) {
    LocalStoreHarness scenario(seed);
    scenario.options.directories = {"/first", "/second", "/third"};
    scenario.options.index_shard_count = 4;
    ASSERT_OK(scenario.start());
    ASSERT_OK(scenario.put(make_number_range(0, 1000)));
    scenario.options.directories.pop_back();
    for (int count = 0; count < 2; ++count) {
      scenario.simulator.run_for(1s);
      const std::vector<std::string> runs = scenario.disk.list_files("/first/run-");
      ASSERT_OK(scenario.restart_after_power_loss());
      EXPECT_THAT(scenario.disk.list_files("/first/run-"), testing::IsSupersetOf(runs))
          << "seed=" << seed;
    }
  }
}

TEST(IndexRestorationTest, ReturningFirstDirectoryDoesNotUndoAPut) {
  expect_rule_is_necessary("store.tables_need_shared_identity", "absent or wrong", [] {
    LocalStoreHarness scenario;
    scenario.options.directories = {"/first", "/second"};
    const ObjectNumbers numbers = make_number_range(0, 300);
    VARVE_RETURN_IF_ERROR(scenario.start());
    VARVE_RETURN_IF_ERROR(scenario.put(numbers));
    VARVE_RETURN_IF_ERROR(scenario.sweep({}));
    VARVE_RETURN_IF_ERROR(scenario.run(scenario.store->save_deletion_marks()));
    const PackId next_pack_id = scenario.store->get_next_pack_id();
    scenario.options.directories = {"/second"};
    VARVE_RETURN_IF_ERROR(scenario.restart_after_power_loss());
    scenario.store->skip_to_pack(next_pack_id);
    VARVE_RETURN_IF_ERROR(scenario.put(numbers));
    scenario.options.directories = {"/first", "/second"};
    VARVE_RETURN_IF_ERROR(scenario.restart_after_power_loss());
    return scenario.verify_present(numbers);
  });
}

TEST_F(IndexDirectoriesTest, RemovesTheRunsOfAllDirectoriesOnceTheirObjectsAreDeleted) {
  ASSERT_OK(sweep({}));
  ASSERT_OK(compact());
  EXPECT_THAT(disk.list_files("run-"), testing::IsEmpty());
}

}  // namespace
}  // namespace varve::store
