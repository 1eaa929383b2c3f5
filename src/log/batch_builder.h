#pragma once

#include <deque>

#include "log/batch_format.h"
#include "log/stream_options.h"

namespace varve::log {

struct AppendedEntry {
  BatchNumber batch_number{};
  // The writer's copy of the payload, in densely packed memory that the caller keeps until the
  // fold. It may be compressed; see payload_compression.h.
  Buffer payload;
};

// Collects entries into numbered batches. Each payload is copied once, into an arena; batches refer
// to that copy. Performs no I/O. Thread: one event loop.
class BatchBuilder {
 public:
  BatchBuilder(StreamId stream_id, const StreamOptions& options);

  // key selects the version of the batch.
  AppendedEntry append(const EntryHeader& header, ByteSpan payload, ChecksumKey key);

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

  Buffer copy_payload(ByteSpan payload);
  // Adds the arena's bytes since the last call to the newest batch, as one Buffer.
  void attach_arena_bytes();

  const StreamId stream_id_;
  const uint64_t max_batch_size_;
  const uint64_t chunk_size_;
  std::deque<UnsentBatch> batches_;
  BatchNumber oldest_batch_number_{1};
  Buffer chunk_;
  size_t attached_size_ = 0;
  size_t used_size_ = 0;
};

}  // namespace varve::log
