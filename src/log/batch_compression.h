#pragma once

#include <optional>

#include "base/buffer.h"
#include "base/result.h"
#include "log/stream_options.h"

namespace varve::log {

// Compresses batches for their way to remote log nodes, but only while the network is slow: a
// fast network does not repay the CPU time
// (journal/fleet.md). Log nodes store batches uncompressed.
// Performs no I/O and reads no clock. Thread: one event loop.
class BatchCompressor {
 public:
  explicit BatchCompressor(const StreamOptions& options)
      : min_network_delay_(options.min_compressed_network_delay),
        max_batch_size_(options.max_batch_size) {}

  // delay is the time by which a batch's second copy was later than its first, which is usually
  // local.
  void record_network_delay(Duration delay);
  // Returns the input of decompress_batch, or nullopt if batch is better sent as it is.
  std::optional<Buffer> try_compress(const BufferChain& batch);

 private:
  Duration min_network_delay_;
  uint64_t max_batch_size_;
  Duration smoothed_network_delay_{};
  size_t skipped_batch_count_ = 0;  // Yet to be skipped, after an incompressible batch.
};

// Malformed input is kInvalidArgument. The batch itself is not verified.
Result<Buffer> decompress_batch(ByteSpan bytes);

}  // namespace varve::log
