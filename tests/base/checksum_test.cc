#include "base/checksum.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "base/encoding.h"
#include "base/units.h"

namespace varve {
namespace {

constexpr ChecksumKey key{0x0123456789abcdef};

Buffer create_block_ending_in_its_crc32c(uint8_t value) {
  Buffer block = Buffer::allocate(block_size);
  std::ranges::fill(block, std::byte{value});
  const Buffer body = block.slice(0, block_size - sizeof(uint32_t));
  copy_bytes(get_object_bytes(compute_crc32c(body)), body.end());
  return block;
}

TEST(KeyedChecksumTest, MatchesCommittedValue) {
  EXPECT_EQ(compute_keyed_checksum(key, to_bytes("varve"), 7), 8057072476409802336U);
}

TEST(KeyedChecksumTest, DistinguishesBlocksWithEqualCrc32c) {
  std::set<uint32_t> crc32c_values;
  std::set<uint32_t> keyed_values;
  for (int value = 0; value < 256; ++value) {
    const Buffer block = create_block_ending_in_its_crc32c(value);
    crc32c_values.insert(compute_crc32c(block));
    keyed_values.insert(compute_keyed_checksum(key, block));
  }
  EXPECT_EQ(crc32c_values.size(), 1);
  EXPECT_EQ(keyed_values.size(), 256);
}

TEST(KeyedChecksumTest, DependsOnEveryBitOfKeyAndPrecedingChecksum) {
  std::set<uint64_t> values;
  for (int bit_index = 0; bit_index < 64; ++bit_index) {
    values.insert(compute_keyed_checksum(ChecksumKey{uint64_t{1} << bit_index}, {}));
    values.insert(compute_keyed_checksum(ChecksumKey{}, {}, uint64_t{1} << bit_index));
  }
  EXPECT_EQ(values.size(), 128);
}

}  // namespace
}  // namespace varve
