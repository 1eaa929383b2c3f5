#include "log/payload_compression.h"

#include <set>

#include "base/compression.h"
#include "log/test_entries.h"
#include "support/status_matchers.h"

namespace varve::log {
namespace {

constexpr MonotonicTime start_time{1s};
constexpr size_t block_count = 3;

class PayloadCompressionTest : public testing::Test {
 protected:
  Buffer compress_entry(MonotonicTime now = start_time) {
    return Buffer::copy_from(
        compressor_.try_compress(entry_.header, entry_.payload, allows_edges_, now));
  }

  PayloadCompressor compressor_;
  bool allows_edges_ = true;
  TestEntry entry_ = create_test_entry(1, block_count* block_size);
};

TEST_F(PayloadCompressionTest, EncodesEachBlockAsTheStoreDoes) {
  const Buffer compressed = compress_entry();
  EXPECT_EQ(compressed.size() % compressed_size_unit, 0);
  std::string scratch;
  for (size_t index = 0; index < block_count; ++index) {
    const Buffer block = entry_.payload.slice(index * block_size, block_size);
    const ByteSpan expected = index == 1 ? try_compress_bytes(block, scratch) : ByteSpan(block);
    EXPECT_EQ(
        to_string_view(get_encoded_block(compressed, entry_.header.length, index * block_size)),
        to_string_view(expected));
  }
  EXPECT_EQ(to_string_view(decompress_payload(compressed, block_count).value()),
            to_string_view(entry_.payload));
}

TEST_F(PayloadCompressionTest, RecordHasTheSizeOfTheLongestCompressedPayload) {
  entry_ = create_test_entry(1, mebibyte);
  const Buffer compressed = compress_entry();
  ASSERT_GT(compressed.size(), mebibyte - block_size);
  EXPECT_EQ(encode_entry(entry_.header, compressed, ChecksumKey{1}).get_payload_size(),
            compressed.size());
  EXPECT_TRUE(std::ranges::equal(decompress_payload(compressed, mebibyte / block_size).value(),
                                 entry_.payload));
}

TEST_F(PayloadCompressionTest, ReadsAnyRange) {
  const size_t length = entry_.header.length;
  for (const Buffer& payload : {compress_entry(), entry_.payload}) {
    for (size_t offset = 0; offset < length; offset += 1024) {
      for (const size_t size : {size_t{1}, size_t{1024}, length - offset}) {
        EXPECT_EQ(to_string_view(read_payload_range(payload, length, offset, size)),
                  to_string_view(entry_.payload.slice(offset, size)));
      }
    }
  }
}

TEST_F(PayloadCompressionTest, CompressesTheWholeBlocksOfUnalignedWrites) {
  const Buffer text = Buffer::allocate(5 * block_size);
  for (size_t index = 0; index < text.size(); ++index)
    text.data()[index] = static_cast<std::byte>(index / 100);
  for (const auto& [head_size, tail_size] : std::initializer_list<std::pair<size_t, size_t>>{
           {0, 1}, {1, 0}, {512, 512}, {512, 3584}, {4095, 4095}}) {
    SCOPED_TRACE(fmt::format("head_size={} tail_size={}", head_size, tail_size));
    const size_t length = head_size + 2 * block_size + tail_size;
    entry_.header.offset = block_size - head_size;
    entry_.payload = text.slice(0, length);
    const Buffer compressed = compress_entry();
    ASSERT_FALSE(compressed.empty());
    EXPECT_EQ(to_string_view(decompress_payload(compressed, length / block_size).value()),
              to_string_view(entry_.payload));
    std::string scratch;
    for (const size_t offset : {head_size, head_size + block_size}) {
      EXPECT_EQ(to_string_view(get_encoded_block(compressed, length, offset)),
                to_string_view(try_compress_bytes(text.slice(offset, block_size), scratch)));
    }
    const std::set<size_t> bounds{
        0,          1,     head_size, head_size + 1, head_size + block_size, length - tail_size,
        length - 1, length};
    for (const size_t begin : bounds) {
      for (auto end = bounds.upper_bound(begin); end != bounds.end(); ++end) {
        EXPECT_EQ(to_string_view(read_payload_range(compressed, length, begin, *end - begin)),
                  to_string_view(text.slice(begin, *end - begin)));
      }
    }
    for (size_t size = 0; size + compressed_size_unit <= compressed.size(); ++size) {
      ASSERT_EQ(decompress_payload(compressed.slice(0, size), length / block_size).status().code(),
                StatusCode::kDataLoss)
          << "size=" << size;
    }
  }
}

TEST_F(PayloadCompressionTest, ReadsCommittedBytes) {
  using namespace std::string_literals;
  const std::string bytes =
      "\x1a\0\x1fx\x01\0"s + std::string(15, '\xff') + "\xf6\x50xxxxx\0\0\0\0"s;
  EXPECT_EQ(to_string_view(decompress_payload(to_bytes(bytes), 1).value()),
            std::string(block_size, 'x'));
  EXPECT_EQ(to_string_view(decompress_payload(to_bytes("\0\0\1\0\2\0htt"s + bytes), 1).value()),
            "h" + std::string(block_size, 'x') + "tt");
}

TEST_F(PayloadCompressionTest, RejectsEveryTruncation) {
  const Buffer compressed = compress_entry();
  for (size_t size = 0; size + compressed_size_unit <= compressed.size(); ++size) {
    ASSERT_EQ(decompress_payload(compressed.slice(0, size), block_count).status().code(),
              StatusCode::kDataLoss)
        << "size=" << size;
  }
}

TEST_F(PayloadCompressionTest, SkipsUnalignedIncompressibleAndOversizedPayloads) {
  allows_edges_ = false;
  entry_.header.offset += 512;
  EXPECT_TRUE(compress_entry().empty());
  for (const uint64_t size : {uint64_t{0}, uint64_t{100}, block_size, mebibyte + block_size}) {
    entry_ = create_test_entry(1, size);
    EXPECT_TRUE(compress_entry().empty()) << "size=" << size;
  }
}

TEST_F(PayloadCompressionTest, TakesAFifthOfASaturatedThread) {
  Duration compression_time{};
  for (MonotonicTime now = start_time; now < start_time + 1s; now += 100us) {
    if (compress_entry(now).empty()) continue;
    compressor_.record_duration(now, now + 100us);
    compression_time += 100us;
  }
  // An idle thread has saved its share of 25 ms.
  EXPECT_NEAR(compression_time / 1ms, 205, 2);
}

TEST_F(PayloadCompressionTest, CompressesEveryBurstOfAThreadWithinItsShare) {
  for (MonotonicTime burst_time = start_time; burst_time < start_time + 1s; burst_time += 30ms) {
    for (MonotonicTime now = burst_time; now < burst_time + 4ms; now += 1ms) {
      ASSERT_FALSE(compress_entry(now).empty());
      compressor_.record_duration(now, now + 1ms);
    }
  }
}

}  // namespace
}  // namespace varve::log
