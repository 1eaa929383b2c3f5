#pragma once

#include <deque>

#include "log/batch_format.h"
#include "log/stream_options.h"

namespace varve::log {

struct AppendedEntry {
  BatchNumber batch_number{};
  // The writer's copy of the payload, in densely packed memory that the caller keeps until the
  // fold.
  Buffer payload;
  Buffer compressed_payload;  // Empty unless the batch has it in place of payload.
};

// Collects entries into numbered batches. Each payload is copied once, into an arena; batches refer
// to that copy. Performs no I/O. Thread: one event loop.
class BatchBuilder {
 public:
  BatchBuilder(StreamId stream_id, const StreamOptions& options);

  // key selects the version of the batch. compressed_payload may be empty.
  AppendedEntry append(const EntryHeader& header, ByteSpan payload, ByteSpan compressed_payload,
                       ChecksumKey key);

  bool is_empty() const { return batches_.empty(); }
  // True if the oldest batch can take no more entries.
  bool has_full_batch() const;
  // Of the oldest batch. Precondition: !is_empty().
  size_t get_entry_count() const { return batches_.front().records.size(); }
  // Encodes and removes the oldest batch. Precondition: !is_empty().
  BufferChain take_batch(BatchNumber acknowledged_through);

 private:
  struct UnsentBatch {
    ChecksumKey key{};
    std::vector<EntryRecord> records;
    BufferChain payloads;
    uint64_t size = sizeof(BatchHeader);
  };

  struct Arena {
    Buffer chunk;
    size_t used_size = 0;
  };

  bool needs_own_allocation(const Arena& arena, size_t size) const;
  Buffer copy_to_arena(Arena& arena, ByteSpan bytes) const;
  Buffer copy_to_batch(ByteSpan bytes);
  // Adds the bytes of batch_arena_ since the last call to the newest batch, as one Buffer.
  void attach_arena_bytes();

  const StreamId stream_id_;
  const uint64_t max_batch_size_;
  const uint64_t chunk_size_;
  std::deque<UnsentBatch> batches_;
  BatchNumber oldest_batch_number_{1};
  Arena batch_arena_;
  size_t attached_size_ = 0;
  Arena uncompressed_arena_;  // For the payloads that batches have in compressed form.
};

}  // namespace varve::log
