#include <gmock/gmock.h>

#include "runtime/task_group.h"
#include "simulator/simulator.h"
#include "support/status_matchers.h"

namespace varve::simulator {
namespace {

using testing::ElementsAre;

class SimulatedDiskTest : public testing::Test {
 protected:
  std::unique_ptr<File> open_file(const std::string& path = "/file") {
    return *simulator_.run(disk_.open_file(path, OpenMode::create));
  }
  static Buffer make_page(char value) {
    const Buffer page = Buffer::allocate_aligned(block_size);
    std::ranges::fill(page, static_cast<std::byte>(value));
    return page;
  }
  Status write_page(char value, Durability durability, uint64_t offset = 0) {
    return simulator_.run(open_file()->write(offset, make_page(value), durability));
  }
  void reset_file() {
    EXPECT_OK(write_page('a', Durability::synced));
    EXPECT_OK(simulator_.run(disk_.sync_directory("/")));
  }
  // Returns the distinct bytes of the first page.
  std::string read_page() {
    const Buffer page = *simulator_.run(open_file()->read(0, block_size));
    const std::set<char> values(to_string_view(page).begin(), to_string_view(page).end());
    return {values.begin(), values.end()};
  }
  // Returns what the first page can hold after change and a power loss.
  std::set<std::string> collect_outcomes(const std::function<void()>& change) {
    std::set<std::string> outcomes;
    for (int index = 0; index < 100; ++index) {
      reset_file();
      change();
      host_.cut_power();
      outcomes.insert(read_page());
    }
    return outcomes;
  }

  Simulator simulator_;
  Host& host_ = simulator_.add_host("host");
  SimulatedDisk& disk_ = host_.get_disk();
};

TEST_F(SimulatedDiskTest, PowerLossKeepsDropsOrTearsUnsyncedWrite) {
  EXPECT_THAT(collect_outcomes([&] {
                EXPECT_OK(write_page('b', Durability::unsynced));
                EXPECT_OK(write_page('c', Durability::synced, block_size));
              }),
              ElementsAre("a", "ab", "b"));
}

TEST_F(SimulatedDiskTest, DisksThatShareABandwidthWaitForEachOther) {
  SimulatedDisk& other_disk = simulator_.add_host("other").get_disk();
  const auto other_file = *simulator_.run(other_disk.open_file("/file", OpenMode::create));
  disk_.get_options().bandwidth = other_disk.get_options().bandwidth =
      std::make_shared<SimulatedBandwidth>(block_size);
  const WallTime start_time = simulator_.get_wall_time();
  const auto read_other_file = [&]() -> Task<> {
    EXPECT_OK(co_await other_file->read(0, 2 * block_size));
  };
  TaskGroup reader;
  reader.spawn(read_other_file());
  EXPECT_OK(write_page('a', Durability::synced));
  EXPECT_EQ((simulator_.get_wall_time() - start_time) / 1s, 3);
}

TEST_F(SimulatedDiskTest, PowerLossKeepsSyncedWrite) {
  EXPECT_THAT(collect_outcomes([&] {
                EXPECT_OK(write_page('b', Durability::unsynced));
                EXPECT_OK(simulator_.run(open_file()->sync()));
              }),
              ElementsAre("b"));
}

TEST_F(SimulatedDiskTest, PendingSyncedWriteIsNotDurable) {
  EXPECT_THAT(
      collect_outcomes([&] {
        const auto file = open_file();
        EXPECT_FALSE(simulator_.run(file->write(0, make_page('b'), Durability::synced), 1us).ok());
      }),
      ElementsAre("a", "ab", "b"));
}

TEST_F(SimulatedDiskTest, FailedSyncCanLoseDataEvenIfRetried) {
  EXPECT_THAT(collect_outcomes([&] {
                EXPECT_OK(write_page('b', Durability::unsynced));
                disk_.get_options().sync_error_probability = 1;
                EXPECT_EQ(simulator_.run(open_file()->sync()).code(), StatusCode::kInternal);
                disk_.get_options().sync_error_probability = 0;
                EXPECT_OK(simulator_.run(open_file()->sync()));
              }),
              testing::Contains("a"));
}

TEST_F(SimulatedDiskTest, UnsyncedRenameIsAtomic) {
  std::set<std::vector<std::string>> outcomes;
  for (int index = 0; index < 20; ++index) {
    disk_.wipe();
    reset_file();
    EXPECT_OK(simulator_.run(disk_.rename_file("/file", "/renamed")));
    host_.cut_power();
    outcomes.insert(*simulator_.run(disk_.list_directory("/")));
  }
  EXPECT_THAT(outcomes, ElementsAre(ElementsAre("file"), ElementsAre("renamed")));
}

TEST_F(SimulatedDiskTest, RollsBackBitRotAndLaterWrites) {
  reset_file();
  const SimulatedDisk::Snapshot snapshot = disk_.take_snapshot();
  ASSERT_TRUE(disk_.flip_random_bit("file"));
  EXPECT_EQ(read_page().size(), 2);
  EXPECT_OK(write_page('b', Durability::synced));
  disk_.roll_back(snapshot);
  EXPECT_EQ(read_page(), "a");
}

TEST_F(SimulatedDiskTest, FullDiskAllowsOnlyOverwrites) {
  disk_.get_options().capacity_bytes = block_size;
  reset_file();
  EXPECT_EQ(write_page('b', Durability::synced, block_size).code(), StatusCode::kResourceExhausted);
  EXPECT_OK(write_page('b', Durability::synced));
}

TEST_F(SimulatedDiskTest, TruncatedBytesReadAsZerosAfterAllocate) {
  reset_file();
  EXPECT_OK(simulator_.run(open_file()->truncate(2)));
  EXPECT_OK(simulator_.run(open_file()->allocate(4)));
  EXPECT_EQ(to_string_view(*simulator_.run(open_file()->read(1, 100))),
            std::string_view("a\0\0", 3));
}

}  // namespace
}  // namespace varve::simulator
