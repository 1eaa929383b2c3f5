#include <gtest/gtest.h>

#include "store/client/object_cache.h"

namespace varve::store {
namespace {

Hash create_hash(uint64_t number) { return compute_hash(get_object_bytes(number)); }
FragmentRange create_locator(uint64_t number) { return {{{1000, number, 3}, 1}, 64, 2000}; }

void insert_range(LocatorCache& cache, uint64_t first, uint64_t end) {
  for (uint64_t number = first; number < end; ++number) {
    cache.insert(create_hash(number), create_locator(number));
  }
}

double measure_hit_ratio(LocatorCache& cache, uint64_t first, uint64_t end) {
  double hit_count = 0;
  for (uint64_t number = first; number < end; ++number) {
    if (cache.find(create_hash(number)) == create_locator(number)) ++hit_count;
  }
  return hit_count / static_cast<double>(end - first);
}

TEST(LocatorCacheTest, TakesMemoryAsItFillsAndKeepsItsEarlierEntries) {
  LocatorCache cache(gibibyte);
  insert_range(cache, 0, 10'000);
  EXPECT_LT(cache.get_used_bytes(), 2 * mebibyte);
  insert_range(cache, 10'000, 300'000);
  EXPECT_LT(cache.get_used_bytes(), 17 * mebibyte);
  EXPECT_GT(measure_hit_ratio(cache, 0, 300'000), 0.95);
}

TEST(LocatorCacheTest, EveryTableReplacesOldEntries) {
  LocatorCache cache(4 * mebibyte);
  insert_range(cache, 0, 2'000'000);
  EXPECT_LT(measure_hit_ratio(cache, 0, 20'000), 0.01);
  EXPECT_GT(measure_hit_ratio(cache, 1'980'000, 2'000'000), 0.95);
}

TEST(LocatorCacheTest, NewLocatorReplacesThatOfASmallerTable) {
  LocatorCache cache(16 * mebibyte);
  insert_range(cache, 0, 100'000);
  for (uint64_t number = 0; number < 1000; ++number) {
    cache.insert(create_hash(number), create_locator(number + 1));
    ASSERT_EQ(cache.find(create_hash(number)), create_locator(number + 1));
  }
}

TEST(LocatorCacheTest, BlocksGiveUpTheMemoryThatLocatorsTake) {
  constexpr uint64_t capacity_bytes = 16 * mebibyte;
  ObjectCache cache(capacity_bytes);
  const Buffer block = Buffer::allocate(block_size);
  for (uint64_t number = 0; number < 5000; ++number) cache.insert(create_hash(number), block);
  EXPECT_GT(cache.get_used_bytes(), capacity_bytes - mebibyte);
  insert_range(cache.get_locators(), 0, 100'000);
  cache.insert(create_hash(5000), block);
  EXPECT_LE(cache.get_used_bytes() + cache.get_locators().get_used_bytes(),
            capacity_bytes + capacity_bytes / 16);
}

}  // namespace
}  // namespace varve::store
