#include "store/client/object_cache.h"

#include <gtest/gtest.h>

#include <thread>

#include "base/encoding.h"
#include "base/units.h"

namespace varve::store {
namespace {

// Reads the object with this number through cache, and returns whether it was a hit.
bool read_object(ObjectCache& cache, uint64_t number) {
  const Hash hash = compute_hash(get_object_bytes(number));
  if (const std::optional<Buffer> contents = cache.find(hash)) {
    EXPECT_EQ(ByteReader(*contents).read<uint64_t>(), number);
    return true;
  }
  const Buffer contents = Buffer::allocate(block_size);
  std::ranges::copy(get_object_bytes(number), contents.begin());
  cache.insert(hash, contents);
  return false;
}

size_t count_hits(ObjectCache& cache, uint64_t first_number, uint64_t count) {
  size_t hit_count = 0;
  for (uint64_t index = 0; index < count; ++index)
    hit_count += read_object(cache, first_number + index);
  return hit_count;
}

TEST(ObjectCacheTest, ScanDoesNotEvictReusedObjects) {
  ObjectCache cache(4 * mebibyte);
  EXPECT_EQ(count_hits(cache, 0, 500), 0);
  EXPECT_EQ(count_hits(cache, 0, 500), 500);
  EXPECT_EQ(count_hits(cache, 1000, 10000), 0);
  EXPECT_EQ(count_hits(cache, 0, 500), 500);
  EXPECT_LE(cache.get_used_bytes(), 4 * mebibyte);
}

TEST(ObjectCacheTest, PrefetchedScanDoesNotEvictReusedObjects) {
  ObjectCache cache(4 * mebibyte);
  for (int pass = 0; pass < 2; ++pass) count_hits(cache, 0, 500);
  for (uint64_t number = 1000; number < 11000; ++number) {
    const Hash hash = compute_hash(get_object_bytes(number));
    cache.insert(hash, Buffer::allocate(block_size), /*is_used=*/false);
    ASSERT_TRUE(cache.find(hash).has_value());
  }
  EXPECT_EQ(count_hits(cache, 0, 500), 500);
}

TEST(ObjectCacheTest, AdaptsToNewWorkingSet) {
  ObjectCache cache(4 * mebibyte);
  for (const uint64_t first_number : {0, 5000}) {
    for (int pass = 0; pass < 6; ++pass) count_hits(cache, first_number, 800);
    EXPECT_EQ(count_hits(cache, first_number, 800), 800);
  }
}

TEST(ObjectCacheTest, TakesFreeMemoryOnlyForReusedObjects) {
  ObjectCache cache(256 * mebibyte);
  constexpr uint64_t object_count = 64 * mebibyte / block_size;
  EXPECT_EQ(count_hits(cache, 0, object_count), 0);
  EXPECT_LT(cache.get_used_bytes(), 17 * mebibyte);
  count_hits(cache, 0, object_count);
  EXPECT_GT(count_hits(cache, 0, object_count), object_count * 95 / 100);
  // The small queue has grown, so a second reader within that distance now hits.
  EXPECT_EQ(count_hits(cache, object_count, object_count / 2), 0);
  EXPECT_EQ(count_hits(cache, object_count, object_count / 2), object_count / 2);
}

TEST(ObjectCacheTest, KeepsPrefetchedObjectsUntilTheirFirstUse) {
  ObjectCache cache(512 * mebibyte);
  constexpr uint64_t object_count = 32 * mebibyte / block_size;
  const Buffer contents = Buffer::allocate(block_size);
  const auto get_hash = [](uint64_t number) { return compute_hash(get_object_bytes(number)); };
  for (uint64_t number = 0; number < object_count; ++number) {
    cache.insert(get_hash(number), contents, /*is_used=*/false);
  }
  for (uint64_t number = 0; number < object_count; ++number) {
    ASSERT_TRUE(cache.find(get_hash(number)).has_value()) << "number=" << number;
  }
}

TEST(ObjectCacheTest, NotifiesEachListenerOnceWhenClaimsAreReleased) {
  ObjectCache cache(mebibyte);
  std::vector<std::vector<Hash>> notifications;
  const auto listener = std::make_shared<ObjectCache::ClaimListener::element_type>(
      [&](const std::vector<Hash>& hashes) { notifications.push_back(hashes); });
  const std::vector<Hash> hashes{compute_hash(to_bytes("a")), compute_hash(to_bytes("b"))};
  for (const Hash& hash : hashes) EXPECT_TRUE(cache.try_claim(hash, listener));
  for (const Hash& hash : hashes) EXPECT_FALSE(cache.try_claim(hash, listener));
  cache.insert(hashes[0], Buffer::copy_from(to_bytes("a")));
  EXPECT_TRUE(notifications.empty());
  cache.release_claims(hashes);
  EXPECT_EQ(std::exchange(notifications, {}), std::vector<std::vector<Hash>>{hashes});

  EXPECT_FALSE(cache.try_claim(hashes[0], listener));
  EXPECT_TRUE(cache.try_claim(hashes[1], listener));
  EXPECT_EQ(notifications, std::vector<std::vector<Hash>>{{hashes[0]}});
}

TEST(ObjectCacheTest, ZeroCapacityKeepsNothing) {
  ObjectCache cache(0);
  EXPECT_FALSE(read_object(cache, 1));
  EXPECT_FALSE(read_object(cache, 1));
}

TEST(ObjectCacheTest, ServesConcurrentThreads) {
  ObjectCache cache(32 * mebibyte);
  std::vector<std::jthread> threads(4);
  for (std::jthread& thread : threads) thread = std::jthread([&] { count_hits(cache, 0, 12000); });
  threads.clear();
  EXPECT_LE(cache.get_used_bytes(), 32 * mebibyte);
}

}  // namespace
}  // namespace varve::store
