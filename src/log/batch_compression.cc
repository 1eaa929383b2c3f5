#include "log/batch_compression.h"

#include <lz4.h>

#include <algorithm>

#include "base/encoding.h"
#include "log/entry.h"

namespace varve::log {
namespace {

constexpr int delay_smoothing_divisor = 32;
// Compression pays if it saves at least this fraction of a batch.
constexpr size_t min_saving_divisor = 8;
constexpr size_t incompressible_skip_count = 16;

using BatchSize = uint32_t;

}  // namespace

void BatchCompressor::record_network_delay(Duration delay) {
  // The bound keeps a few stalls from turning compression on.
  smoothed_network_delay_ +=
      (std::min(delay, 2 * min_network_delay_) - smoothed_network_delay_) / delay_smoothing_divisor;
}

std::optional<Buffer> BatchCompressor::try_compress(const BufferChain& batch) {
  if (smoothed_network_delay_ < min_network_delay_) return std::nullopt;
  const size_t batch_size = get_total_size(batch);
  if (batch_size > std::min(max_batch_size_, max_payload_size)) return std::nullopt;
  if (skipped_batch_count_ > 0) {
    --skipped_batch_count_;
    return std::nullopt;
  }
  const Buffer input = concatenate_buffers(batch);
  const Buffer output = Buffer::allocate(sizeof(BatchSize) + LZ4_COMPRESSBOUND(batch_size));
  std::ranges::copy(get_object_bytes(static_cast<BatchSize>(batch_size)), output.data());
  const size_t compressed_size = LZ4_compress_default(
      reinterpret_cast<const char*>(input.data()),
      reinterpret_cast<char*>(output.data() + sizeof(BatchSize)), static_cast<int>(batch_size),
      static_cast<int>(output.size() - sizeof(BatchSize)));
  if (compressed_size > batch_size - batch_size / min_saving_divisor) {
    skipped_batch_count_ = incompressible_skip_count;
    return std::nullopt;
  }
  return output.slice(0, sizeof(BatchSize) + compressed_size);
}

Result<Buffer> decompress_batch(ByteSpan bytes) {
  ByteReader reader(bytes);
  const auto batch_size = reader.read<BatchSize>();
  if (!reader.is_valid() || batch_size == 0 || batch_size > max_payload_size) {
    return make_error(StatusCode::kInvalidArgument,
                      "compressed batch of size={} has batch_size={}, expected 1 to {}",
                      bytes.size(), batch_size, max_payload_size);
  }
  const ByteSpan input = bytes.subspan(sizeof(BatchSize));
  Buffer batch = Buffer::allocate(batch_size);
  const int size = LZ4_decompress_safe(
      reinterpret_cast<const char*>(input.data()), reinterpret_cast<char*>(batch.data()),
      static_cast<int>(input.size()), static_cast<int>(batch_size));
  if (std::cmp_not_equal(size, batch_size)) {
    return make_error(StatusCode::kInvalidArgument,
                      "compressed batch does not decompress to batch_size={}", batch_size);
  }
  return batch;
}

}  // namespace varve::log
