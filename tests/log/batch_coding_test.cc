#include "log/batch_coding.h"

#include "log/test_entries.h"
#include "support/status_matchers.h"

namespace varve::log {
namespace {

BufferChain create_batch(uint64_t first_sequence, std::initializer_list<uint32_t> payload_sizes) {
  std::vector<EntryRecord> records;
  BufferChain payloads;
  for (const uint32_t size : payload_sizes) {
    const TestEntry entry = create_test_entry(first_sequence + records.size(), size);
    records.push_back(encode_entry(entry.header, entry.payload, test_checksum_key));
    payloads.push_back(entry.payload);
  }
  return {encode_batch_prefix({}, records, test_checksum_key), concatenate_buffers(payloads)};
}

TEST(BatchCodingTest, AnyTwoFragmentsDetermineTheBatch) {
  const BufferChain batch = create_batch(1, {4096, 0, 1, 2, 33, 511, 0, 100001});
  for (uint32_t first_index = 0; first_index < max_fragment_count; ++first_index) {
    const Buffer first = encode_fragment(batch, first_index);
    ASSERT_OK(verify_batch(first));
    EXPECT_LT(first.size(), 0.51 * get_total_size(batch));
    for (uint32_t second_index = 0; second_index < max_fragment_count; ++second_index) {
      const Result<Buffer> decoded = decode_batch(first, encode_fragment(batch, second_index));
      ASSERT_EQ(decoded.ok(), first_index != second_index) << decoded.status();
      EXPECT_TRUE(!decoded.ok() || std::ranges::equal(*decoded, concatenate_buffers(batch)));
    }
  }
}

TEST(BatchCodingTest, EveryBitFlipOfAFragmentIsDetected) {
  const Buffer fragment = encode_fragment(create_batch(1, {21, 0, 8}), 3);
  for (size_t bit_index = 0; bit_index < 8 * fragment.size(); ++bit_index) {
    const Buffer damaged = Buffer::copy_from(fragment);
    damaged.data()[bit_index / 8] ^= std::byte(1 << bit_index % 8);
    ASSERT_FALSE(verify_batch(damaged).ok()) << "bit_index=" << bit_index;
  }
}

TEST(BatchCodingTest, StalePiecesUnderANewPrefixAreDetected) {
  expect_rule_is_necessary("log.piece_checksum_names_entry", "stale pieces", [] {
    const BufferChain batch = create_batch(2, {4096});
    const Buffer prefix = encode_fragment(batch, 1).slice(0, batch.front().size());
    for (const Buffer& stale :
         {encode_fragment(create_batch(1, {4096}), 1), encode_fragment(batch, 2)}) {
      copy_bytes(prefix, stale.data());
      if (verify_batch(stale).ok()) return absl::DataLossError("stale pieces were accepted");
    }
    return Status();
  });
}

}  // namespace
}  // namespace varve::log
