#include "log/payload_compression.h"

#include <algorithm>

#include "base/compression.h"
#include "base/encoding.h"

namespace varve::log {
namespace {

using EncodedSize = uint16_t;

constexpr uint64_t max_compressed_length = mebibyte;
// A compressed payload is at least one unit shorter than its write.
static_assert(max_compressed_length / compressed_size_unit - 1 <= UINT16_MAX);
// Compression takes at most one part in this many of a thread's time, averaged over the window.
constexpr int time_budget_divisor = 5;
constexpr Duration time_budget_window = 5ms;

// Yields the encoded blocks of a compressed payload; past its end they are empty.
class EncodedBlockReader {
 public:
  EncodedBlockReader(ByteSpan payload, size_t block_count, size_t first_block_index)
      : encodings_(payload), sizes_(encodings_.read_bytes(block_count * sizeof(EncodedSize))) {
    for (size_t index = 0; index < first_block_index; ++index) read_encoding();
  }

  ByteSpan read_encoding() { return encodings_.read_bytes(sizes_.read<EncodedSize>()); }

  Result<Buffer> decompress_blocks(size_t count) {
    Buffer blocks = Buffer::allocate(count * block_size);
    for (size_t index = 0; index < count; ++index) {
      const ByteSpan encoding = read_encoding();
      const MutableByteSpan block = blocks.get_span().subspan(index * block_size, block_size);
      if (encoding.size() == block_size) {
        copy_bytes(encoding, block.data());
      } else if (encoding.empty() || !decompress_bytes(encoding, block)) {
        return make_error(StatusCode::kDataLoss,
                          "compressed block with index={} size={} is malformed", index,
                          encoding.size());
      }
    }
    return blocks;
  }

 private:
  ByteReader encodings_;
  ByteReader sizes_;
};

}  // namespace

ByteSpan PayloadCompressor::try_compress(const EntryHeader& header, ByteSpan payload,
                                         MonotonicTime now) {
  if (header.has_reference || (header.offset | payload.size()) % block_size != 0 ||
      payload.size() > max_compressed_length || now < next_compression_time_) {
    return {};
  }
  const size_t block_count = payload.size() / block_size;
  output_.resize(block_count * sizeof(EncodedSize));
  for (size_t block_index = 0; block_index < block_count; ++block_index) {
    const ByteSpan block = payload.subspan(block_index * block_size, block_size);
    ByteSpan encoding = try_compress_bytes(block, scratch_);
    if (encoding.empty()) encoding = block;
    const EncodedSize size = encoding.size();
    std::memcpy(output_.data() + block_index * sizeof(size), &size, sizeof(size));
    output_.append(to_string_view(encoding));
  }
  output_.resize(align_up(output_.size(), compressed_size_unit));
  return output_.size() < payload.size() ? to_bytes(output_) : ByteSpan();
}

void PayloadCompressor::record_duration(MonotonicTime start_time, MonotonicTime end_time) {
  next_compression_time_ =
      std::max(next_compression_time_, start_time - time_budget_window) +
      std::min(time_budget_divisor * (end_time - start_time), 2 * time_budget_window);
}

Buffer get_encoded_block(const Buffer& payload, size_t length, size_t offset) {
  if (payload.size() == length) return payload.slice(offset, block_size);
  const ByteSpan encoding =
      EncodedBlockReader(payload, length / block_size, offset / block_size).read_encoding();
  return payload.slice(encoding.data() - payload.data(), encoding.size());
}

Buffer read_payload_range(const Buffer& payload, size_t length, size_t offset, size_t size) {
  if (payload.size() == length) return payload.slice(offset, size);
  const Result<Buffer> blocks =
      EncodedBlockReader(payload, length / block_size, offset / block_size)
          .decompress_blocks(divide_rounding_up(offset % block_size + size, block_size));
  VARVE_CHECK(blocks.ok(), "a payload has changed in memory: {}", blocks.status());
  return blocks->slice(offset % block_size, size);
}

Result<Buffer> decompress_payload(ByteSpan compressed_payload, size_t block_count) {
  return EncodedBlockReader(compressed_payload, block_count, 0).decompress_blocks(block_count);
}

}  // namespace varve::log
