#include "log/batch_compression.h"

#include <gmock/gmock.h>

#include <random>

#include "base/encoding.h"

namespace varve::log {
namespace {

BatchCompressor create_compressor(Duration network_delay) {
  BatchCompressor compressor({});
  for (int index = 0; index < 100; ++index) compressor.record_network_delay(network_delay);
  return compressor;
}

BufferChain create_compressible_batch() {
  return {Buffer::copy_from(to_bytes("prefix")), Buffer::allocate_zeroed(block_size)};
}

TEST(BatchCompressionTest, RestoresTheBatchOnASlowNetwork) {
  const BufferChain batch = create_compressible_batch();
  const Buffer bytes = create_compressor(2ms).try_compress(batch).value();
  EXPECT_LT(bytes.size(), 100);
  EXPECT_EQ(to_string_view(decompress_batch(bytes).value()),
            to_string_view(concatenate_buffers(batch)));
}

TEST(BatchCompressionTest, StaysOffOnAFastNetworkDespiteAStall) {
  BatchCompressor compressor = create_compressor(200us);
  compressor.record_network_delay(10s);
  EXPECT_FALSE(compressor.try_compress(create_compressible_batch()));
}

TEST(BatchCompressionTest, SkipsSomeBatchesAfterAnIncompressibleOne) {
  const Buffer random_bytes = Buffer::allocate(block_size);
  std::ranges::generate(random_bytes.get_span(),
                        [engine = std::mt19937(1)]() mutable { return std::byte(engine()); });
  BatchCompressor compressor = create_compressor(2ms);
  EXPECT_FALSE(compressor.try_compress({random_bytes}));
  for (int index = 0; index < 16; ++index)
    EXPECT_FALSE(compressor.try_compress(create_compressible_batch()));
  EXPECT_TRUE(compressor.try_compress(create_compressible_batch()));
}

TEST(BatchCompressionTest, ReadsCommittedBytesAndRejectsMalformedOnes) {
  using namespace std::string_view_literals;
  constexpr std::string_view valid_bytes = "\x03\0\0\0\x30xyz"sv;
  EXPECT_EQ(to_string_view(decompress_batch(to_bytes(valid_bytes)).value()), "xyz");
  for (const std::string_view bytes : {""sv, valid_bytes.substr(0, 3), valid_bytes.substr(0, 7),
                                       "\x04\0\0\0\x30xyz"sv, "\xff\xff\xff\xff\x30xyz"sv}) {
    EXPECT_EQ(decompress_batch(to_bytes(bytes)).status().code(), StatusCode::kInvalidArgument);
  }
}

}  // namespace
}  // namespace varve::log
