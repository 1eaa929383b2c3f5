#include "runtime/allocation_cache.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <thread>

#include "base/buffer.h"

namespace varve {
namespace {

TEST(AllocationCacheTest, ReturnsTheNewestAllocationAndBoundsEachClass) {
  constexpr size_t last_class_index = AllocationCache::size_class_count - 1;
  AllocationCache cache;
  int first = 0, second = 0;
  EXPECT_TRUE(cache.keep_allocation(last_class_index, &first));
  EXPECT_FALSE(cache.keep_allocation(last_class_index, &second));
  EXPECT_EQ(cache.take_allocation(last_class_index), &first);
  EXPECT_EQ(cache.take_allocation(last_class_index), nullptr);

  constexpr size_t half_size_class_index = last_class_index - 4;
  EXPECT_TRUE(cache.keep_allocation(half_size_class_index, &first));
  EXPECT_TRUE(cache.keep_allocation(half_size_class_index, &second));
  EXPECT_EQ(cache.take_allocation(half_size_class_index), &second);
  EXPECT_EQ(cache.take_allocation(half_size_class_index), &first);
}

TEST(AllocationCacheTest, AllocationsOfAnotherThreadHoldEverySizeOfTheirClass) {
  const auto allocate_buffers = [](size_t first_size) {
    BufferChain buffers;
    for (size_t size = first_size; size < 300'000; size += 1 + size / 16) {
      std::ranges::fill(buffers.emplace_back(Buffer::allocate(size)), std::byte(size));
    }
    return buffers;
  };
  const AllocationCache cache;
  BufferChain buffers;
  std::thread([&] { buffers = allocate_buffers(0); }).join();
  for (size_t first_size = 20; first_size < 200; first_size += 17) {
    buffers.clear();
    buffers = allocate_buffers(first_size);
    for (const Buffer& buffer : buffers) {
      ASSERT_EQ(std::ranges::count(buffer, std::byte(buffer.size())), buffer.size());
    }
  }
}

}  // namespace
}  // namespace varve
