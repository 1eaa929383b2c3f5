#include "base/lz4_block_encoder.h"

#include <gtest/gtest.h>
#include <lz4.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <random>

#include "base/compression.h"

namespace varve {
namespace {

using Block = std::array<std::byte, block_size>;

class Lz4BlockEncoderTest : public testing::TestWithParam<size_t> {
 protected:
  void SetUp() override {
    if (GetParam() >= encoders_.size()) GTEST_SKIP() << "the processor cannot run this encoder";
  }

  // Returns the size of the encoding, which liblz4 must decode to block.
  size_t encode_and_verify(const Block& block) const {
    Block encoding, decoded;
    const size_t size = encoders_[GetParam()](block, encoding);
    EXPECT_LE(size, max_block_encoding_size);
    if (size == 0) return block_size;
    EXPECT_TRUE(decompress_bytes(std::span(encoding).first(size), decoded) && decoded == block);
    return size;
  }

  void fill_randomly(MutableByteSpan bytes, uint32_t alphabet_size = 256) {
    std::ranges::generate(bytes, [&] { return static_cast<std::byte>(random_() % alphabet_size); });
  }

  // Returns a value from 1 to 2^max_bit_count, with all magnitudes equally likely.
  size_t draw_size(int max_bit_count) {
    const size_t limit = size_t{1} << random_() % (max_bit_count + 1);
    return 1 + random_() % limit;
  }

  std::vector<Lz4BlockEncoder*> encoders_ = list_lz4_block_encoders();
  std::mt19937 random_{1};
};

INSTANTIATE_TEST_SUITE_P(Encoders, Lz4BlockEncoderTest, testing::Values(0, 1));

TEST_P(Lz4BlockEncoderTest, RefusesRandomBytes) {
  Block block;
  fill_randomly(block);
  EXPECT_EQ(encode_and_verify(block), block_size);
}

TEST_P(Lz4BlockEncoderTest, EncodesEveryPeriodAsAboutOneMatch) {
  for (size_t period = 1; period <= block_size / 2; ++period) {
    Block block;
    fill_randomly(std::span(block).first(period));
    for (size_t index = period; index < block_size; ++index) block[index] = block[index - period];
    ASSERT_LE(encode_and_verify(block), period + period / 255 + 48) << "period=" << period;
  }
}

// This covers every length of literals and of a match, and every distance to the block's ends.
TEST_P(Lz4BlockEncoderTest, EncodesZerosAroundLiteralsOfEverySizeAndPosition) {
  // The last encoder, for AVX2, keeps fewer samples, so it can find a run later.
  const size_t max_overhead = GetParam() + 1 == encoders_.size() ? 96 : 64;
  for (size_t size = 0; size <= block_size; ++size) {
    for (const size_t offset : {size_t{0}, block_size - size, (block_size - size) / 2}) {
      Block block{};
      fill_randomly(std::span(block).subspan(offset, size));
      const size_t encoded_size = encode_and_verify(block);
      if (size + max_overhead <= max_block_encoding_size)
        ASSERT_LE(encoded_size, size + max_overhead) << "size=" << size << " offset=" << offset;
    }
  }
}

TEST_P(Lz4BlockEncoderTest, EncodesRandomMixesOfLiteralsAndCopies) {
  size_t compressed_count = 0;
  for (int block_index = 0; block_index < 5000 && !HasFailure(); ++block_index) {
    const uint32_t alphabet_size = draw_size(8);
    const int max_size_bit_count = 2 + block_index % 9;
    Block block;
    for (size_t position = 0; position < block_size;) {
      const size_t end = std::min(position + draw_size(max_size_bit_count), block.size());
      if (position == 0 || random_() % 2 == 0) {
        fill_randomly(std::span(block).subspan(position, end - position), alphabet_size);
        position = end;
      }
      for (const size_t distance = std::min(draw_size(12), position); position < end; ++position)
        block[position] = block[position - distance];
    }
    compressed_count += encode_and_verify(block) < block_size ? 1 : 0;
  }
  EXPECT_GT(compressed_count, 4000U);
}

TEST_P(Lz4BlockEncoderTest, CompressesAProgramAboutAsWellAsLiblz4) {
  std::ifstream program("/proc/self/exe", std::ios::binary);
  size_t total_size = 0, total_liblz4_size = 0, block_count = 0;
  for (Block block;
       block_count < 2000 && program.read(reinterpret_cast<char*>(block.data()), block_size);
       ++block_count) {
    std::array<char, LZ4_COMPRESSBOUND(block_size)> encoding;
    const size_t liblz4_size = LZ4_compress_default(reinterpret_cast<const char*>(block.data()),
                                                    encoding.data(), block_size, encoding.size());
    total_liblz4_size += liblz4_size > max_block_encoding_size ? block_size : liblz4_size;
    total_size += encode_and_verify(block);
  }
  ASSERT_GT(block_count, 10U);
  EXPECT_LT(total_size, total_liblz4_size * 105 / 100);
}

}  // namespace
}  // namespace varve
