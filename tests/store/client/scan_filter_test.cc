#include <gtest/gtest.h>

#include "base/encoding.h"
#include "base/units.h"
#include "store/client/object_cache.h"

namespace varve::store {
namespace {

// The hashes of one mebibyte.
std::vector<Hash> create_hashes(uint64_t segment_index) {
  std::vector<Hash> hashes(mebibyte / block_size);
  uint64_t number = segment_index * hashes.size();
  for (Hash& hash : hashes) hash = compute_hash(get_object_bytes(++number));
  return hashes;
}

TEST(ScanFilterTest, DetectsBlocksThatAreCachedOrRecentlyScanned) {
  ObjectCache cache(16 * mebibyte);
  ScanFilter& filter = cache.get_scan_filter();
  for (const Hash& hash : create_hashes(0)) cache.insert(hash, Buffer::allocate(block_size));
  EXPECT_TRUE(filter.record_and_detect_reuse(create_hashes(0)));
  EXPECT_FALSE(filter.record_and_detect_reuse(create_hashes(1)));
  EXPECT_TRUE(filter.record_and_detect_reuse(create_hashes(1)));
  for (uint64_t index = 2; index < 100; ++index)
    EXPECT_FALSE(filter.record_and_detect_reuse(create_hashes(index)));
  EXPECT_FALSE(filter.record_and_detect_reuse(create_hashes(1)));
}

TEST(ScanFilterTest, ReservesAtMostAQuarterOfTheCacheSize) {
  ObjectCache cache(8 * mebibyte);
  ScanFilter& filter = cache.get_scan_filter();
  constexpr size_t block_count = mebibyte / block_size;
  std::shared_ptr<void> first = filter.try_reserve_blocks(block_count);
  const std::shared_ptr<void> second = filter.try_reserve_blocks(block_count);
  EXPECT_TRUE(first && second);
  EXPECT_FALSE(filter.try_reserve_blocks(block_count));
  first.reset();
  EXPECT_TRUE(filter.try_reserve_blocks(block_count));
}

}  // namespace
}  // namespace varve::store
