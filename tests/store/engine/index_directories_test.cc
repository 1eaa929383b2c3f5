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

TEST_F(IndexDirectoriesTest, RemovesTheRunsOfAllDirectoriesOnceTheirObjectsAreDeleted) {
  ASSERT_OK(sweep({}));
  ASSERT_OK(compact());
  EXPECT_THAT(disk.list_files("run-"), testing::IsEmpty());
}

}  // namespace
}  // namespace varve::store
