#include "log/payload_compression.h"

#include <algorithm>

#include "base/compression.h"
#include "base/encoding.h"

namespace varve::log {
namespace {

using EncodedSize = uint16_t;

constexpr uint64_t max_compressed_length = 512 * kibibyte;
static_assert(2 * max_compressed_length / compressed_size_unit <= UINT16_MAX + 1);
// Compression takes at most one part in this many of a thread's time, averaged over the window.
constexpr int time_share_divisor = 5;
constexpr Duration time_share_window = 5ms;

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
      std::max(next_compression_time_, start_time - time_share_window) +
      std::min(time_share_divisor * (end_time - start_time), 2 * time_share_window);
}

Buffer get_encoded_block(const Buffer& compressed_payload, size_t block_count, size_t block_index) {
  ByteReader sizes(compressed_payload);
  size_t offset = block_count * sizeof(EncodedSize);
  for (size_t index = 0; index < block_index; ++index) offset += sizes.read<EncodedSize>();
  return compressed_payload.slice(offset, sizes.read<EncodedSize>());
}

Result<Buffer> decompress_payload(ByteSpan compressed_payload, size_t block_count) {
  ByteReader encodings(compressed_payload);
  ByteReader sizes(encodings.read_bytes(block_count * sizeof(EncodedSize)));
  Buffer payload = Buffer::allocate(block_count * block_size);
  for (size_t block_index = 0; block_index < block_count; ++block_index) {
    const ByteSpan encoding = encodings.read_bytes(sizes.read<EncodedSize>());
    const MutableByteSpan block = payload.get_span().subspan(block_index * block_size, block_size);
    if (encoding.size() == block_size) {
      copy_bytes(encoding, block.data());
    } else if (encoding.empty() || !decompress_bytes(encoding, block)) {
      return make_error(StatusCode::kDataLoss,
                        "block_index={} of a compressed payload with size={} is malformed",
                        block_index, compressed_payload.size());
    }
  }
  return payload;
}

}  // namespace varve::log
