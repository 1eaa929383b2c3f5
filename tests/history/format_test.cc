#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

#include "history/chunk.h"
#include "history/disk_head.h"
#include "history/layer_page.h"
#include "support/status_matchers.h"

namespace varve::history {
namespace {

Hash create_hash(uint8_t byte) {
  Hash hash;
  hash.bytes.fill(byte);
  return hash;
}

const HistoryPosition sample_position{SequenceNumber{5}, WallTime(1000ns), {1, 2, 3, 4, 5}};

Checkpoint create_checkpoint() {
  return {gibibyte, {{{{create_hash(0xaa), 3, 300, {}}, 1}, 200, 9, 2, 1, DiskId{7}}}};
}

Interval create_interval() {
  Interval interval;
  interval.start = sample_position;
  interval.checkpoint = create_checkpoint();
  interval.chunks = {{create_hash(0xbb), SequenceNumber{9}, WallTime(1100ns)}};
  interval.last_uptime = 77ns;
  return interval;
}

Buffer encode_head() {
  DiskHead head;
  head.size_bytes = gibibyte;
  head.set_last_position({SequenceNumber{9}, WallTime(1100ns), {6, 7, 8, 9, 10}});
  head.set_oldest_position({SequenceNumber{2}, WallTime(500ns), {}});
  head.attachments = {{AttachmentId{3}, SessionId{3}}, {{SessionId{4}, 11}}};
  head.index.root = {create_hash(0xcc), 2, 5, WallTime(1000ns)};
  head.oldest_interval_end = {WallTime(1000ns), 60ns};
  head.retention_schedule.raise_retention(SequenceNumber{9}, 72h);
  head.open_update_count = 4;
  head.open_uptime = 70ns;
  head.open_interval = create_interval();
  return head.encode();
}

Buffer encode_chunk() {
  ChunkEncoder encoder(sample_position);
  const auto add_entry = [&](Operation operation, uint64_t offset, uint64_t length) {
    HistoryEntry entry{.timestamp = encoder.get_position().timestamp + 1ns,
                       .operation = operation,
                       .offset = offset,
                       .length = length,
                       .compressed_percent = 50,
                       .restored_checkpoint = std::make_shared<Checkpoint>(create_checkpoint())};
    entry.block_hashes.assign(get_block_hash_count(operation, offset, length), create_hash(0xdd));
    encoder.add_entry(entry);
  };
  add_entry(Operation::write, 2 * block_size, block_size);
  add_entry(Operation::trim, 512, 3 * block_size - 512);
  add_entry(Operation::write_zeroes, 0, gibibyte);
  add_entry(Operation::resize, 0, 2 * gibibyte);
  add_entry(Operation::restore, 0, gibibyte);
  return encoder.to_buffer();
}

Buffer encode_tree_page() {
  TreePage page;
  page.children = {{create_hash(0x11), 1, 5, WallTime(9ns)},
                   {create_hash(0x22), 8, 9, WallTime(10ns)}};
  return page.encode();
}

Buffer encode_layer_leaf() {
  ExtentListBuilder builder;
  builder.add_extent({.first_block = 1, .end_block = 2});
  builder.add_extent({.first_block = 2, .end_block = 1000, .is_zero = true});
  builder.add_extent({.first_block = 1100, .end_block = 1103});
  LayerLeaf leaf;
  leaf.extents = builder.finish();
  leaf.hashes_per_page = 128;
  leaf.hash_pages = {create_hash(0x33)};
  return leaf.encode();
}

template <typename T>
Status decode_object(ByteSpan bytes) {
  return T::decode(bytes).status();
}

// Of five hashes in two writes, the middle three are in a page.
Buffer encode_paged_chunk() {
  ChunkEncoder encoder(sample_position, {{1, 3, create_hash(0xee)}});
  for (const uint64_t block_count : {2, 3}) {
    HistoryEntry entry{.timestamp = WallTime(1001ns), .length = block_count * block_size};
    entry.block_hashes.assign(block_count, create_hash(0xdd));
    encoder.add_entry(entry);
  }
  return encoder.to_buffer();
}

Status decode_chunk(ByteSpan bytes) {
  VARVE_ASSIGN_OR_RETURN(const ChunkHeader header, ChunkHeader::decode(bytes));
  const std::vector pages(header.paged_ranges.size(), Buffer::allocate_zeroed(3 * sizeof(Hash)));
  return Chunk::decode(header, pages).status();
}

struct FormatCase {
  const char* name;
  Buffer (*encode)();
  Status (*decode)(ByteSpan);
  const char* committed_hex;
};

const FormatCase format_cases[] = {
    {"head", encode_head, decode_object<DiskHead>,
     "56480101808080800409cc08060708090a02f40300000000000301040b01cccccccccccccccccccccccccccc"
     "cccccccccccccccccccccccccccccccccccc0203e807e8073c01098080b49fdbf73a044605e8070102030405"
     "80808080040102aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa03a90200c8"
     "01090201074d01bbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbb0464"},
    {"interval", [] { return create_interval().encode(); }, decode_object<Interval>,
     "5648020105e807010203040580808080040102aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa"
     "aaaaaaaaaaaaaa03a90200c801090201074d01bbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbb"
     "bbbbbbbbbbbbbb0464"},
    {"chunk", encode_chunk, decode_chunk,
     "5648030105e807010203040519010232dddddddddddddddddddddddddddddddddddddddddddddddddddddddd"
     "dddddddd02018004805cdddddddddddddddddddddddddddddddddddddddddddddddddddddddddddddddd0b01"
     "008080100d01008080200c010080801080808080040102aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa"
     "aaaaaaaaaaaaaaaaaaaaaa03a90200c80109020107"},
    {"paged_chunk", encode_paged_chunk, decode_chunk,
     "56480801010103eeeeeeeeeeeeeeeeeeeeeeeeeeeeeeeeeeeeeeeeeeeeeeeeeeeeeeeeeeeeeeee05e807010203040"
     "50901000200dddddddddddddddddddddddddddddddddddddddddddddddddddddddddddddddd0900000300dddddddd"
     "dddddddddddddddddddddddddddddddddddddddddddddddddddddddd"},
    {"tree_page", encode_tree_page, decode_object<TreePage>,
     "5648040102111111111111111111111111111111111111111111111111111111111111111101040922222222"
     "22222222222222222222222222222222222222222222222222222222030101"},
    {"layer_leaf", encode_layer_leaf, decode_object<LayerLeaf>,
     "56480501070403e6079103038001013333333333333333333333333333333333333333333333333333333333"
     "333333"},
};

class FormatTest : public testing::TestWithParam<size_t> {
 protected:
  const FormatCase& format = format_cases[GetParam()];
  std::string bytes = absl::HexStringToBytes(format.committed_hex);
};

TEST_P(FormatTest, MatchesTheCommittedBytes) {
  EXPECT_EQ(absl::BytesToHexString(std::string(to_string_view(format.encode()))),
            format.committed_hex);
  EXPECT_OK(format.decode(to_bytes(bytes)));
}

// The store detects a flipped bit by the object's hash. The decoder must merely survive it.
TEST_P(FormatTest, RejectsAnyOtherHeaderAndSurvivesEveryBitFlip) {
  for (size_t bit_index = 0; bit_index < bytes.size() * 8; ++bit_index) {
    std::string damaged = bytes;
    damaged[bit_index / 8] ^= static_cast<char>(1 << bit_index % 8);
    const Status status = format.decode(to_bytes(damaged));
    if (bit_index < 32 || !status.ok()) EXPECT_EQ(status.code(), StatusCode::kDataLoss);
  }
  bytes[3] = 2;
  EXPECT_THAT(format.decode(to_bytes(bytes)).ToString(), testing::HasSubstr("version=2"));
}

TEST_P(FormatTest, RejectsTruncationAndTrailingBytes) {
  size_t accepted_count = 0;
  for (size_t size = 0; size < bytes.size(); ++size) {
    accepted_count += format.decode(to_bytes(bytes).first(size)).ok() ? 1 : 0;
  }
  // A chunk has no entry count, so each of its first four entries ends a valid one.
  EXPECT_EQ(accepted_count, format.encode == encode_chunk ? 4 : 0);
  EXPECT_EQ(format.decode(to_bytes(bytes + '\0')).code(), StatusCode::kDataLoss);
}

INSTANTIATE_TEST_SUITE_P(Objects, FormatTest, testing::Range<size_t>(0, std::size(format_cases)),
                         [](const auto& info) { return format_cases[info.param].name; });

}  // namespace
}  // namespace varve::history
