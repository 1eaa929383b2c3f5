#include "node/cache_sizes.h"

#include <gtest/gtest.h>

#include <fstream>

#include "support/temporary_directory.h"

namespace varve::node {
namespace {

TEST(CacheSizesTest, FollowTheConfiguredSizeOrElseTheMemory) {
  constexpr uint64_t memory_bytes = 256 * gibibyte;
  const std::pair<std::optional<uint64_t>, CacheSizes> cases[] = {
      {2 * mebibyte, {2 * mebibyte, 4 * mebibyte, mebibyte, mebibyte}},
      {gibibyte, {gibibyte, gibibyte, 256 * mebibyte, 64 * mebibyte}},
      {8 * gibibyte, {8 * gibibyte, 8 * gibibyte, 512 * mebibyte, 64 * mebibyte}},
      {226 * gibibyte, {226 * gibibyte, 2 * gibibyte, 256 * mebibyte, 64 * mebibyte}},
      {std::nullopt, {16 * gibibyte, 16 * gibibyte, gibibyte, 64 * mebibyte}}};
  for (const auto& [cache_bytes, expected_sizes] : cases) {
    EXPECT_EQ(compute_cache_sizes(cache_bytes, memory_bytes, 16), expected_sizes)
        << "cache_bytes=" << cache_bytes.value_or(0);
  }
}

TEST(CacheSizesTest, LowestLimitOfAGroupAndItsAncestorsApplies) {
  const TemporaryDirectory directory;
  const Path root = directory.get_path();
  std::filesystem::create_directories(root / "system.slice/varve.service");
  EXPECT_EQ(read_cgroup_memory_limit(root, "system.slice/varve.service"), UINT64_MAX);
  std::ofstream(root / "system.slice/varve.service/memory.max") << "max\n";
  std::ofstream(root / "system.slice/memory.max") << "3000\n";
  EXPECT_EQ(read_cgroup_memory_limit(root, "system.slice/varve.service"), 3000);
  std::ofstream(root / "memory.high") << "2000\n";
  EXPECT_EQ(read_cgroup_memory_limit(root, "system.slice/varve.service"), 2000);
}

}  // namespace
}  // namespace varve::node
