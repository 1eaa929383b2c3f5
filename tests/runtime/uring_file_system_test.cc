#include "runtime/uring_file_system.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <future>

#include "runtime/read_failure.h"
#include "support/uring_test.h"

namespace varve {
namespace {

using std::filesystem::perms;

// The parameter is the parent directory: the build directory's file system, or a tmpfs.
class UringFileSystemTest : public UringTest, public testing::WithParamInterface<const char*> {
 protected:
  std::unique_ptr<File> create_file(std::string_view name) {
    return run(file_system_.open_file(root_.get_path(name), OpenMode::create)).value();
  }

  TemporaryDirectory root_{GetParam()};
  FileSystem& file_system_ = runtime_->get_file_system();
};

INSTANTIATE_TEST_SUITE_P(DiskAndTmpfs, UringFileSystemTest, testing::Values(".", "/dev/shm"));

TEST_P(UringFileSystemTest, ReadsAnyRangeAndStopsAtTheEndOfTheFile) {
  const auto file = create_file("data");
  const Buffer data = create_random_buffer(16 * block_size);
  ASSERT_OK(run(file->write(0, data.slice(0, block_size), Durability::synced)));
  ASSERT_OK(run(file->write(block_size, data.slice(block_size), Durability::unsynced)));
  const size_t file_size = data.size() - 1234;
  ASSERT_OK(run(file->truncate(file_size)));
  ASSERT_OK(run(file->sync()));
  const std::string_view contents = to_string_view(data).substr(0, file_size);
  for (int iteration = 0; iteration < 500; ++iteration) {
    const size_t offset = random_() % (data.size() + block_size);
    const size_t size = random_() % (3 * block_size);
    ASSERT_TRUE(to_string_view(run(file->read(offset, size)).value()) ==
                contents.substr(std::min(offset, file_size), size))
        << "offset=" << offset << " size=" << size;
  }
  EXPECT_EQ(run(file->read(0, SIZE_MAX)).value().size(), file_size);
  EXPECT_TRUE(run(file->read(UINT64_MAX, 1)).value().empty());
}

// As after a start under another user. A loss would make the store discard the file.
TEST_P(UringFileSystemTest, FileWithoutPermissionIsNoLoss) {
  create_file("data");
  std::filesystem::permissions(root_.get_path("data"), perms::none);
  const uid_t user_id = geteuid();
  ASSERT_EQ(seteuid(user_id == 0 ? 65534 : user_id), 0);
  const auto file = run(confirm_failure<std::unique_ptr<File>>(
      [&] { return file_system_.open_file(root_.get_path("data"), OpenMode::existing); },
      []() -> Task<Status> { co_return Status(); }));
  ASSERT_EQ(seteuid(user_id), 0);
  EXPECT_EQ(file.status().code(), StatusCode::kUnavailable);
}

TEST_P(UringFileSystemTest, WritesInPiecesAtTheGivenOffset) {
  const auto file = create_file("data");
  const Buffer data = create_random_buffer(7 * block_size);
  ASSERT_OK(run(file->write_and_sync(block_size, data)));
  EXPECT_TRUE(to_string_view(run(file->read(block_size, mebibyte)).value()) ==
              to_string_view(data));
}

TEST_P(UringFileSystemTest, AllocateExtendsWithZerosAndNeverShrinks) {
  const auto file = create_file("data");
  ASSERT_OK(run(file->allocate(mebibyte)));
  ASSERT_OK(run(file->allocate(block_size)));
  EXPECT_EQ(run(file->get_size()).value(), mebibyte);
  EXPECT_TRUE(is_all_zero(run(file->read(0, mebibyte)).value()));
  EXPECT_EQ(run(create_file("data")->get_size()).value(), mebibyte);
}

TEST_P(UringFileSystemTest, HoleReadsAsZerosAndKeepsTheSizeAndItsNeighbors) {
  const auto file = create_file("data");
  const Buffer data = Buffer::allocate_aligned(3 * block_size);
  std::ranges::fill(data, std::byte{1});
  ASSERT_OK(run(file->write(0, data, Durability::synced)));
  ASSERT_OK(run(file->punch_hole(block_size, block_size)));
  std::ranges::fill(data.slice(block_size, block_size), std::byte{0});
  EXPECT_TRUE(to_string_view(run(file->read(0, mebibyte)).value()) == to_string_view(data));
}

TEST_P(UringFileSystemTest, CreatesPrivateEntriesAndRenamesAndRemovesThem) {
  ASSERT_OK(run(file_system_.create_directories(root_.get_path("a/b/"))));
  ASSERT_OK(run(file_system_.create_directories(root_.get_path("a/b"))));
  for (const char* name : {"a/z", "a/y", "a/x"}) create_file(name);
  EXPECT_EQ(std::filesystem::status(root_.get_path("a")).permissions(), perms::owner_all);
  EXPECT_EQ(std::filesystem::status(root_.get_path("a/x")).permissions(),
            perms::owner_read | perms::owner_write);
  ASSERT_OK(run(file_system_.rename_file(root_.get_path("a/z"), root_.get_path("a/c"))));
  ASSERT_OK(run(file_system_.remove_file(root_.get_path("a/y"))));
  ASSERT_OK(run(file_system_.sync_directory(root_.get_path("a"))));
  EXPECT_THAT(run(file_system_.list_directory(root_.get_path("a"))).value(),
              testing::ElementsAre("b", "c", "x"));
  EXPECT_FALSE(run(file_system_.create_directories(root_.get_path("a/x"))).ok());
  const SpaceUsage usage = run(file_system_.get_space_usage(root_.get_path())).value();
  EXPECT_GE(usage.capacity_bytes, std::max<uint64_t>(usage.available_bytes, 1));
}

TEST_P(UringFileSystemTest, ReportsMissingPathsAsNotFound) {
  const std::string path = root_.get_path("missing");
  for (const Status& status :
       {run(file_system_.open_file(path, OpenMode::existing)).status(),
        run(file_system_.remove_file(path)), run(file_system_.rename_file(path, path + "2")),
        run(file_system_.sync_directory(path)), run(file_system_.list_directory(path)).status(),
        run(file_system_.get_space_usage(path)).status()}) {
    EXPECT_EQ(status.code(), StatusCode::kNotFound) << status;
  }
}

TEST_P(UringFileSystemTest, CancelledWriteKeepsItsBufferUntilTheKernelIsDone) {
  const Buffer data = create_random_buffer(mebibyte);
  auto file = create_file("data");
  std::optional<Status> status;
  Condition is_done;
  TaskGroup().spawn(store_result(file->write(0, data, Durability::synced), status, is_done));
  file.reset();
  EXPECT_FALSE(data.is_unique());
  runtime_.reset();
  EXPECT_TRUE(data.is_unique());
}

// The operation outlives its File and its task, as it outlives a killed process.
TEST_P(UringFileSystemTest, RestartWaitsForOperationsInFlight) {
  ASSERT_OK(wait_for_earlier_file_operations(root_.get_path("absent")));
  std::unique_ptr<File> file = create_file("data");
  const Buffer data = create_random_buffer(mebibyte);
  std::future<Status> restart = std::async(
      std::launch::async, [&] { return wait_for_earlier_file_operations(root_.get_path()); });
  EXPECT_EQ(restart.wait_for(50ms), std::future_status::timeout);
  const auto write = [&]() -> Task<> {
    (co_await file->write(0, data, Durability::unsynced)).IgnoreError();
  };
  TaskGroup writes;
  writes.spawn(write());
  writes.cancel_all();
  file.reset();
  EXPECT_EQ(restart.wait_for(50ms), std::future_status::timeout);
  while (restart.wait_for(0s) == std::future_status::timeout) run_for(1ms);
  EXPECT_OK(restart.get());
}

}  // namespace
}  // namespace varve
