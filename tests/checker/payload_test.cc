#include "checker/payload.h"

#include <gtest/gtest.h>
#include <lz4.h>

#include <set>

#include "base/hash.h"
#include "base/units.h"

namespace varve::checker {
namespace {

constexpr ContentId content{5};

Buffer generate_payload(ContentId id, uint64_t offset, size_t size, uint64_t run_seed = 1) {
  Buffer payload = Buffer::allocate(size);
  PayloadCodec(run_seed).generate(id, offset, payload.get_span());
  return payload;
}

int get_compressed_size(PayloadMode mode) {
  const Buffer block = generate_payload(make_content_id(mode, 1), 0, block_size);
  std::array<char, 2 * block_size> output;
  return LZ4_compress_default(reinterpret_cast<const char*>(block.data()), output.data(),
                              block_size, output.size());
}

TEST(PayloadTest, DescribesEachModeAsOneRun) {
  for (const PayloadMode mode :
       {PayloadMode::incompressible, PayloadMode::compressible, PayloadMode::duplicate_heavy}) {
    const ContentId id = make_content_id(mode, 7);
    EXPECT_EQ(PayloadCodec(1).describe(gibibyte, generate_payload(id, gibibyte, mebibyte)),
              (ContentRuns{{mebibyte, id}}));
  }
}

TEST(PayloadTest, BlocksOfACorpusAreUniqueAndVerified) {
  const Buffer corpus = generate_payload(content, 0, 2 * block_size);
  const PayloadCodec codec(1, corpus);
  const ContentId id = make_content_id(PayloadMode::compressible, 7);
  const Buffer payload = Buffer::allocate(mebibyte);
  codec.generate(id, 0, payload.get_span());
  std::set<std::string_view> blocks;
  for (size_t offset = 0; offset < mebibyte; offset += block_size) {
    const std::string_view block = to_string_view(payload).substr(offset, block_size);
    EXPECT_TRUE(blocks.insert(block).second);
    EXPECT_EQ(to_string_view(corpus).find(block.substr(16, sector_size - 16)) % block_size, 16);
  }
  EXPECT_EQ(codec.describe(0, payload), (ContentRuns{{mebibyte, id}}));
  EXPECT_TRUE(is_checksum_content(codec.describe(mebibyte, payload)[0].content));
}

TEST(PayloadTest, UnalignedRangeIsSliceOfAlignedRange) {
  EXPECT_EQ(to_string_view(generate_payload(content, 700, 1500)),
            to_string_view(generate_payload(content, 0, block_size).slice(700, 1500)));
}

TEST(PayloadTest, DetectsEveryBitFlip) {
  const Buffer sector = generate_payload(content, 0, sector_size);
  for (size_t bit_index = 0; bit_index < sector_size * 8; ++bit_index) {
    const Buffer damaged = Buffer::copy_from(sector);
    damaged.data()[bit_index / 8] ^= std::byte{1} << (bit_index % 8);
    ASSERT_TRUE(is_checksum_content(PayloadCodec(1).describe(0, damaged)[0].content));
  }
}

TEST(PayloadTest, RejectsAnotherOffsetOrRunSeed) {
  const Buffer sector = generate_payload(content, 0, sector_size);
  EXPECT_TRUE(is_checksum_content(PayloadCodec(1).describe(mebibyte, sector)[0].content));
  EXPECT_TRUE(is_checksum_content(PayloadCodec(2).describe(0, sector)[0].content));
}

TEST(PayloadTest, CompressesAccordingToItsMode) {
  EXPECT_GE(get_compressed_size(PayloadMode::incompressible), block_size);
  EXPECT_NEAR(get_compressed_size(PayloadMode::compressible), block_size / 2.0, 200);
}

TEST(PayloadTest, DeduplicatesOnlyInDuplicateHeavyMode) {
  constexpr size_t write_count = 10'000;
  const auto count_distinct_blocks = [](PayloadMode mode) {
    std::set<Hash> hashes;
    for (uint64_t id = 1; id <= write_count; ++id) {
      hashes.insert(
          compute_hash(generate_payload(make_content_id(mode, id), id * mebibyte, block_size)));
    }
    return hashes.size();
  };
  EXPECT_EQ(count_distinct_blocks(PayloadMode::compressible), write_count);
  EXPECT_LT(count_distinct_blocks(PayloadMode::duplicate_heavy), write_count / 4);
}

}  // namespace
}  // namespace varve::checker
