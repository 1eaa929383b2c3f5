#pragma once

#include <string>

#include "base/buffer.h"
#include "base/result.h"
#include "log/entry.h"

// The payload of a write without a reference is compressed if it is shorter than the write. It has
// the encoded size of each block, as a uint16_t, then the encoded blocks, then zeros up to a
// multiple of compressed_size_unit. A block is encoded as in the block store, so the fold need not
// compress it again. From cluster version 4 on, the partial blocks of an unaligned write, its
// edges, can precede all that. See docs/formats/log.md.
namespace varve::log {

inline constexpr uint32_t compressed_size_unit = 16;

// Returns payload without its edges.
ByteSpan get_whole_blocks(uint64_t write_offset, ByteSpan payload);

// Thread: one event loop.
class PayloadCompressor {
 public:
  // Returns the compressed payload, valid until the next call. It is empty unless the entry writes
  // whole blocks that compress. It is also empty while compression has used up its share of this
  // thread's time, which leaves the work to the fold's worker threads.
  ByteSpan try_compress(const EntryHeader& header, ByteSpan payload, bool allows_edges,
                        MonotonicTime now);
  // Reports the duration of a call of try_compress.
  void record_duration(MonotonicTime start_time, MonotonicTime end_time);

 private:
  MonotonicTime next_compression_time_ = MonotonicTime::min();
  std::string output_;
  std::string scratch_;
};

// The next two take a result of try_compress, or the plain payload, of a write of length bytes.

// Returns the whole block at offset, which is compressed if it is shorter than block_size.
Buffer get_encoded_block(const Buffer& payload, size_t length, size_t offset);
Buffer read_payload_range(const Buffer& payload, size_t length, size_t offset, size_t size);

// block_count is the length of the write divided by block_size, rounded down. Malformed input is
// kDataLoss.
Result<Buffer> decompress_payload(ByteSpan compressed_payload, size_t block_count);

}  // namespace varve::log
