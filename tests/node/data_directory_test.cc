#include "node/data_directory.h"

#include "support/status_matchers.h"
#include "support/temporary_directory.h"

namespace varve::node {
namespace {

TEST(DataDirectoryTest, BelongsToTheFirstNodeThatClaimsIt) {
  const TemporaryDirectory directory;
  const Path path = directory.get_path("data");
  ASSERT_OK(claim_data_directory(path, "c1", NodeId{1}));
  EXPECT_EQ(claim_data_directory(path, "c1", NodeId{2}).status().code(),
            StatusCode::kFailedPrecondition);
  EXPECT_EQ(claim_data_directory(path, "c2", NodeId{1}).status().code(),
            StatusCode::kFailedPrecondition);
  EXPECT_OK(claim_data_directory(path, "c1", NodeId{1}));
  EXPECT_EQ(read_text_file(path / "identity"),
            Result<std::string>("version=1 cluster_id=c1 node_id=1\n"));
  EXPECT_EQ(std::filesystem::status(path).permissions(), std::filesystem::perms::owner_all);
}

TEST(DataDirectoryTest, IdentityExcludesOlderReleasesAndANewerOneExcludesThis) {
  const TemporaryDirectory directory;
  const Path path = directory.get_path("data");
  ASSERT_OK(claim_data_directory(path, "c1", NodeId{1}));
  for (int repetition = 0; repetition < 2; ++repetition) ASSERT_OK(exclude_older_releases(path));
  EXPECT_EQ(read_text_file(path / "identity"),
            Result<std::string>("version=2 cluster_id=c1 node_id=1\n"));
  EXPECT_OK(claim_data_directory(path, "c1", NodeId{1}));
  EXPECT_FALSE(claim_data_directory(path, "c1", NodeId{2}).ok());
  ASSERT_OK(write_private_file(path / "identity", "version=3 cluster_id=c1 node_id=1\n"));
  EXPECT_THAT(claim_data_directory(path, "c1", NodeId{1}).status().ToString(),
              testing::HasSubstr("install a newer release"));
}

TEST(DataDirectoryTest, UnreadableIdentityExcludesTheDeviceAndNamesTheRemedy) {
  const TemporaryDirectory directory;
  const Path path = directory.get_path("data");
  std::filesystem::create_directory(path);
  // A read of address zero fails with EIO.
  std::filesystem::create_symlink("/proc/self/mem", path / "identity");
  EXPECT_FALSE(probe_data_directory(path).ok());
  const Status status = claim_data_directory(path, "c1", NodeId{1}).status();
  EXPECT_NE(status.message().find("delete that file"), std::string_view::npos) << status;
  std::filesystem::remove(path / "identity");
  EXPECT_OK(probe_data_directory(path));
  EXPECT_OK(claim_data_directory(path, "c1", NodeId{1}));
}

TEST(DataDirectoryTest, LogCapacityLeavesRoomOnItsDevice) {
  constexpr uint64_t max_write_size = 32 * mebibyte;
  const TemporaryDirectory directory;
  const Result<uint64_t> limit_bytes = measure_log_capacity_limit(
      {.data_directories = {"/nonexistent"}, .log_device_directory = directory.get_path()});
  ASSERT_OK(limit_bytes);
  const uint64_t size_bytes = std::filesystem::space(directory.get_path()).capacity;
  EXPECT_LT(*limit_bytes + 2 * max_write_size, size_bytes);
  EXPECT_GT(*limit_bytes, size_bytes / 8);
}

TEST(DataDirectoryTest, CountsASharedFileSystemOnce) {
  const TemporaryDirectory first;
  const TemporaryDirectory second;
  const Result<uint64_t> expected = measure_capacity({.data_directories = {first.get_path()}});
  ASSERT_OK(expected);
  EXPECT_EQ(measure_capacity({.data_directories = {first.get_path(), second.get_path()}}),
            expected);
}

}  // namespace
}  // namespace varve::node
