#include "disk/disk_cluster.h"

namespace varve::disk {
namespace {

// Each period has blocks at its offsets 0, 2 and 4, and then a hole of 256 KiB.
constexpr uint64_t period_size = 69 * block_size;
constexpr uint64_t period_count = 700;
constexpr uint64_t disk_size = period_count * period_size;

TEST(AllocationWalkTest, LongWalkByOneExtentGetsShortHolesAsDataAndOtherRequestsStayExact) {
  DiskCluster cluster(1);
  ASSERT_OK(cluster.create_disk("a", disk_size));
  TestClient client = cluster.attach(0, "a").value();
  const std::string text(block_size, 'x');
  for (uint64_t offset = 0; offset < disk_size; offset += period_size) {
    for (const uint64_t block : {0, 2, 4}) {
      const exports::WriteRequest request{.operation = Operation::write,
                                          .offset = offset + block * block_size,
                                          .length = block_size,
                                          .payload = to_bytes(text)};
      ASSERT_OK(cluster.run(cluster.get_node(0).call(cluster.submit_and_wait(client, request))));
    }
  }
  ASSERT_OK(cluster.fold_disk("a"));
  const auto get_first_extent = [&](uint64_t offset, size_t max_count) {
    auto request = client.get_attachment().get_allocation(offset, disk_size - offset, max_count);
    return cluster.run(cluster.get_node(0).call(std::move(request))).value().front();
  };
  for (uint64_t offset = 0; offset < disk_size;) {
    const auto [length, is_zero, is_unchanged] = get_first_extent(offset, 1);
    const uint64_t block = offset % period_size / block_size;
    const bool is_coarse = offset >= 512 * period_size;
    ASSERT_EQ(is_zero, block % 2 == 1) << "offset=" << offset;
    const uint64_t expected_block_count = block == 5 ? 64 : is_coarse ? 5 : 1;
    if (offset / period_size != 511) ASSERT_EQ(length, expected_block_count * block_size);
    offset += length;
  }
  EXPECT_EQ(get_first_extent(0, 100).length, block_size);
  // A mirror or backup job asks at multiples of its cluster size, which are mostly within holes.
  const exports::AllocationExtent from_short_hole = get_first_extent(block_size, 1);
  EXPECT_FALSE(from_short_hole.is_zero);
  EXPECT_EQ(from_short_hole.length, 4 * block_size);
  EXPECT_TRUE(get_first_extent(disk_size - block_size, 1).is_zero);
}

}  // namespace
}  // namespace varve::disk
