#include "base/compression.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "base/units.h"

namespace varve {
namespace {

// The first half has random bytes below alphabet_size, and the second repeats it.
std::string create_block(uint32_t alphabet_size) {
  std::mt19937 random(1);
  std::string half(block_size / 2, 0);
  std::ranges::generate(half, [&] { return static_cast<char>(random() % alphabet_size); });
  return half + half;
}

bool decodes_to(ByteSpan encoding, const std::string& expected) {
  std::string decoded(expected.size(), 0);
  return decompress_bytes(encoding, std::as_writable_bytes(std::span(decoded))) &&
         decoded == expected;
}

TEST(CompressionTest, RecompressesABlockOrItsLz4EncodingOnlyOnce) {
  const std::string block = create_block(16);
  std::string lz4_scratch, scratch, other_scratch;
  const ByteSpan lz4_encoding = try_compress_bytes(to_bytes(block), lz4_scratch);
  ASSERT_TRUE(decodes_to(lz4_encoding, block));
  for (const ByteSpan stored_bytes : {to_bytes(block), lz4_encoding}) {
    const ByteSpan encoding = try_recompress_block(stored_bytes, scratch);
    EXPECT_LT(encoding.size(), lz4_encoding.size() * 2 / 3);
    EXPECT_TRUE(decodes_to(encoding, block));
    EXPECT_TRUE(try_recompress_block(encoding, other_scratch).empty());
  }
}

TEST(CompressionTest, KeepsAnLz4EncodingThatZstdWouldHardlyShrink) {
  std::string block = create_block(256), lz4_scratch, scratch;
  std::fill(block.begin() + block_size / 2, block.end(), 0);
  const ByteSpan lz4_encoding = try_compress_bytes(to_bytes(block), lz4_scratch);
  ASSERT_FALSE(lz4_encoding.empty());
  EXPECT_TRUE(try_recompress_block(lz4_encoding, scratch).empty());
}

TEST(CompressionTest, RefusesATruncatedZstdFrameAndADestinationOfAnotherSize) {
  const std::string block = create_block(16);
  std::string scratch;
  const ByteSpan encoding = try_recompress_block(to_bytes(block), scratch);
  std::vector<std::byte> destination(block_size + 1);
  ASSERT_TRUE(decompress_bytes(encoding, std::span(destination).first(block_size)));
  for (size_t size = 0; size < encoding.size(); ++size)
    ASSERT_FALSE(decompress_bytes(encoding.first(size), std::span(destination).first(block_size)));
  EXPECT_FALSE(decompress_bytes(encoding, destination));
  EXPECT_FALSE(decompress_bytes(encoding, std::span(destination).first(block_size - 1)));
}

}  // namespace
}  // namespace varve
