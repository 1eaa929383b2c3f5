#include <absl/strings/escaping.h>

#include "base/checksum.h"
#include "log/frame_format.h"
#include "log/test_entries.h"
#include "support/status_matchers.h"

namespace varve::log {
namespace {

constexpr uint64_t salt = 0x1122334455667788;

Buffer create_frame(LogFrameKind kind, uint64_t frame_number, const BufferChain& parts) {
  const std::vector<ByteSpan> spans(parts.begin(), parts.end());
  Buffer frame = Buffer::allocate(get_log_frame_size(get_total_size(parts)));
  encode_log_frame({.kind = kind, .salt = salt, .position = {3, frame_number}}, spans,
                   frame.get_span());
  return frame;
}

Buffer create_batch_frame(uint64_t frame_number, uint32_t payload_size = 4,
                          ChecksumKey key = test_checksum_key) {
  return create_frame(LogFrameKind::batches, frame_number,
                      {create_test_batch(StreamId{5}, frame_number, payload_size, key)});
}

Buffer create_manifest_frame() {
  const LogManifestEntry entry{.file_index = 2, .batch_frame_count = 9, .first_position = {1, 4}};
  return create_frame(LogFrameKind::manifest, 1, {Buffer::copy_from(get_object_bytes(entry))});
}

// Omits the padding.
std::string format_frame(const Buffer& frame) {
  const size_t size = sizeof(LogFrameHeader) + parse_log_frame_header(frame)->body_size;
  return absl::BytesToHexString(std::string(to_string_view(frame.slice(0, size))));
}

TEST(LogFormatTest, MatchesCommittedBytes) {
  EXPECT_EQ(format_frame(create_manifest_frame()),
            "564c4f47010001008877665544332211030000000000000001000000000000001800000000000000"
            "34ac29aedcfe9dea020000000900000001000000000000000400000000000000");
  EXPECT_EQ(format_frame(create_batch_frame(2, 4, no_checksum_key)),
            "564c4f47010002008877665544332211030000000000000002000000000000006c00000000000000"
            "f1a211edf0a423c4cd856e5b01000000050000000000000002000000000000000000000000000000"
            "010000000400000003000000000000000200000000000000ea030000000000000900000000000000"
            "040000000000000000200000000000000400000007000000466800f70100000002000000");
  EXPECT_EQ(format_frame(create_batch_frame(2)),
            "564c4f47010002008877665544332211030000000000000002000000000000007400000000000000"
            "6fb22a2f1ff00461e8feb03002000000050000000000000002000000000000000000000000000000"
            "010000000400000003000000000000000200000000000000ea030000000000000900000000000000"
            "040000000000000000200000000000000400000007000000d7bc9fc00102000021436587a9cbed0f"
            "02000000");
}

TEST(LogFormatTest, ParsesWhatItEncodes) {
  const Buffer file = concatenate_buffers({create_manifest_frame(), create_batch_frame(2, 5000)});
  const std::vector<LogFrame> frames = parse_log_frames(file, salt, {});
  ASSERT_EQ(frames.size(), 2);
  ASSERT_EQ(frames[0].manifest.size(), 1);
  EXPECT_EQ(frames[0].manifest[0].batch_frame_count, 9);
  ASSERT_EQ(frames[1].batches.size(), 1);
  EXPECT_EQ(frames[1].batches[0].offset, log_frame_alignment + sizeof(LogFrameHeader));
  EXPECT_EQ(frames[1].batches[0].header.payload_size, 5000);
}

TEST(LogFormatTest, RejectsEveryBitFlip) {
  for (const Buffer& frame : {create_manifest_frame(), create_batch_frame(2),
                              create_batch_frame(2, 4, no_checksum_key)}) {
    for (size_t bit_index = 0; bit_index < format_frame(frame).size() * 4; ++bit_index) {
      const Buffer damaged = Buffer::copy_from(frame);
      damaged.data()[bit_index / 8] ^= std::byte(1 << bit_index % 8);
      ASSERT_TRUE(parse_log_frames(damaged, salt, {}).empty()) << "bit_index=" << bit_index;
    }
  }
}

TEST(LogFormatTest, RejectsEveryTruncation) {
  const Buffer frame = create_batch_frame(2);
  for (size_t size = 0; size < format_frame(frame).size() / 2; ++size) {
    ASSERT_TRUE(parse_log_frames(frame.slice(0, size), salt, {}).empty()) << "size=" << size;
  }
}

TEST(LogFormatTest, SkipsDamagedStaleAndForeignFrames) {
  const Buffer file = concatenate_buffers(
      {create_batch_frame(5, 9000), create_batch_frame(6), create_batch_frame(2)});
  file.data()[5000] ^= std::byte{1};
  const std::vector<LogFrame> frames = parse_log_frames(file, salt, {3, 5});
  ASSERT_EQ(frames.size(), 1);
  EXPECT_EQ(frames[0].header.position.frame_number, 6);
  EXPECT_TRUE(parse_log_frames(file, salt + 1, {}).empty());
}

TEST(LogFormatTest, RejectsTornFrameOverStaleBatch) {
  const Buffer torn = create_batch_frame(2);
  std::ranges::copy(create_batch_frame(8).slice(0, sizeof(LogFrameHeader)), torn.data());
  EXPECT_TRUE(parse_log_frames(torn, salt, {}).empty());
}

TEST(LogFormatTest, RejectsBatchWhoseEntriesDoNotMatchItsPayloads) {
  for (const uint32_t length : {3U, 5U, UINT32_MAX}) {
    const Buffer batch = create_test_batch(StreamId{5}, 1, 4);
    std::memcpy(batch.data() + sizeof(BatchHeader) + offsetof(EntryRecord, length), &length, 4);
    const uint32_t checksum =
        compute_batch_checksum(test_checksum_key, batch.slice(4, batch.size() - 8));
    std::memcpy(batch.data(), &checksum, 4);
    EXPECT_EQ(verify_batch(batch).status().code(), StatusCode::kDataLoss) << "length=" << length;
  }
}

}  // namespace
}  // namespace varve::log
