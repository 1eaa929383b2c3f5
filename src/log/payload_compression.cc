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
// That spans several large writes, or the input that a busy loop receives at once.
constexpr int time_budget_divisor = 5;
constexpr Duration time_budget_window = 25ms;

// Precedes the partial blocks of an unaligned write.
struct EdgeHeader {
  EncodedSize marker = 0;  // No block has this encoded size.
  EncodedSize head_size = 0;
  EncodedSize tail_size = 0;
};

// block_count is the length of the write divided by block_size, rounded down.
class CompressedPayload {
 public:
  CompressedPayload(ByteSpan payload, size_t block_count) : encodings_(payload) {
    if (ByteReader(payload).read<EncodedSize>() == 0) {
      const auto edges = encodings_.read<EdgeHeader>();
      head_ = encodings_.read_bytes(edges.head_size);
      tail_ = encodings_.read_bytes(edges.tail_size);
    }
    whole_block_count_ =
        subtract_saturating(block_count, (head_.size() + tail_.size()) / block_size);
    sizes_ = ByteReader(encodings_.read_bytes(whole_block_count_ * sizeof(EncodedSize)));
  }

  size_t get_length() const {
    return head_.size() + whole_block_count_ * block_size + tail_.size();
  }

  // Call this or decompress_range once. Precondition: a whole block starts at offset.
  ByteSpan read_encoding_at(size_t offset) {
    skip_encodings(offset / block_size);
    return read_encoding();
  }

  Result<Buffer> decompress_range(size_t offset, size_t size) {
    const size_t first_index = subtract_saturating(offset, head_.size()) / block_size;
    const size_t end_index =
        std::min(divide_rounding_up(subtract_saturating(offset + size, head_.size()), block_size),
                 whole_block_count_);
    skip_encodings(first_index);
    // Edges that are not adjacent to these blocks lie outside the result.
    const Buffer bytes =
        Buffer::allocate(head_.size() + (end_index - first_index) * block_size + tail_.size());
    std::byte* position = copy_bytes(head_, bytes.data());
    for (size_t index = first_index; index < end_index; ++index, position += block_size) {
      const ByteSpan encoding = read_encoding();
      if (encoding.size() == block_size) {
        copy_bytes(encoding, position);
      } else if (encoding.empty() || !decompress_bytes(encoding, {position, block_size})) {
        return make_error(StatusCode::kDataLoss,
                          "compressed block with index={} size={} is malformed", index,
                          encoding.size());
      }
    }
    copy_bytes(tail_, position);
    return bytes.slice(offset - first_index * block_size, size);
  }

  bool is_valid() const {
    return encodings_.is_valid() && whole_block_count_ > 0 &&
           std::max(head_.size(), tail_.size()) < block_size;
  }

 private:
  ByteSpan read_encoding() { return encodings_.read_bytes(sizes_.read<EncodedSize>()); }
  void skip_encodings(size_t count) {
    for (size_t index = 0; index < count; ++index) read_encoding();
  }

  ByteReader encodings_;
  ByteSpan head_;
  ByteSpan tail_;
  size_t whole_block_count_ = 0;
  ByteReader sizes_{ByteSpan()};
};

}  // namespace

ByteSpan get_whole_blocks(uint64_t write_offset, ByteSpan payload) {
  payload = payload.subspan(
      std::min<size_t>(align_up(write_offset, block_size) - write_offset, payload.size()));
  return payload.first(align_down(payload.size(), block_size));
}

ByteSpan PayloadCompressor::try_compress(const EntryHeader& header, ByteSpan payload,
                                         bool allows_edges, MonotonicTime now) {
  const ByteSpan blocks = get_whole_blocks(header.offset, payload);
  const bool has_edges = blocks.size() < payload.size();
  if (header.has_reference || blocks.empty() || (has_edges && !allows_edges) ||
      payload.size() > max_compressed_length || now < next_compression_time_) {
    return {};
  }
  output_.clear();
  if (has_edges) {
    const ByteSpan head(payload.data(), blocks.data());
    const ByteSpan tail = payload.subspan(head.size() + blocks.size());
    const EdgeHeader edges{.head_size = static_cast<EncodedSize>(head.size()),
                           .tail_size = static_cast<EncodedSize>(tail.size())};
    for (const ByteSpan part : {get_object_bytes(edges), head, tail})
      output_.append(to_string_view(part));
  }
  const size_t block_count = blocks.size() / block_size;
  const size_t sizes_offset = output_.size();
  output_.resize(sizes_offset + block_count * sizeof(EncodedSize));
  for (size_t block_index = 0; block_index < block_count; ++block_index) {
    const ByteSpan block = blocks.subspan(block_index * block_size, block_size);
    ByteSpan encoding = try_compress_bytes(block, scratch_);
    if (encoding.empty()) encoding = block;
    const EncodedSize size = encoding.size();
    std::memcpy(output_.data() + sizes_offset + block_index * sizeof(size), &size, sizeof(size));
    output_.append(to_string_view(encoding));
  }
  output_.resize(align_up(output_.size(), compressed_size_unit));
  return output_.size() < payload.size() ? to_bytes(output_) : ByteSpan();
}

void PayloadCompressor::record_duration(MonotonicTime start_time, MonotonicTime end_time) {
  next_compression_time_ =
      std::max(next_compression_time_, start_time - time_budget_window) +
      std::min(time_budget_divisor * (end_time - start_time), time_budget_window);
}

Buffer get_encoded_block(const Buffer& payload, size_t length, size_t offset) {
  if (payload.size() == length) return payload.slice(offset, block_size);
  const ByteSpan encoding =
      CompressedPayload(payload, length / block_size).read_encoding_at(offset);
  return payload.slice(encoding.data() - payload.data(), encoding.size());
}

Buffer read_payload_range(const Buffer& payload, size_t length, size_t offset, size_t size) {
  if (payload.size() == length) return payload.slice(offset, size);
  Result<Buffer> bytes =
      CompressedPayload(payload, length / block_size).decompress_range(offset, size);
  VARVE_CHECK(bytes.ok(), "a payload has changed in memory: {}", bytes.status());
  return *std::move(bytes);
}

Result<Buffer> decompress_payload(ByteSpan compressed_payload, size_t block_count) {
  CompressedPayload payload(compressed_payload, block_count);
  if (!payload.is_valid()) {
    return make_error(StatusCode::kDataLoss,
                      "compressed payload of size={} block_count={} is malformed",
                      compressed_payload.size(), block_count);
  }
  return payload.decompress_range(0, payload.get_length());
}

}  // namespace varve::log
