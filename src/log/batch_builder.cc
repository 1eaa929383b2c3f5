#include "log/batch_builder.h"

#include <algorithm>

namespace varve::log {

BatchBuilder::BatchBuilder(StreamId stream_id, const StreamOptions& options)
    : stream_id_(stream_id),
      max_batch_size_(std::min(options.max_batch_size, max_payload_size)),
      chunk_size_(options.arena_chunk_size) {}

AppendedEntry BatchBuilder::append(const EntryHeader& header, ByteSpan payload,
                                   ByteSpan compressed_payload, ChecksumKey key) {
  const ByteSpan logged_bytes = compressed_payload.empty() ? payload : compressed_payload;
  const uint64_t entry_size = sizeof(EntryRecord) + logged_bytes.size();
  if (batches_.empty() || batches_.back().size + entry_size > max_batch_size_ ||
      batches_.back().records.size() == max_batch_entry_count || batches_.back().key != key) {
    attach_arena_bytes();
    batches_.push_back({.key = key});
  }
  Buffer copy = copy_to_batch(logged_bytes);
  batches_.back().records.push_back(encode_entry(header, logged_bytes, key));
  batches_.back().size += entry_size;
  const BatchNumber batch_number = get_next(oldest_batch_number_, batches_.size() - 1);
  if (compressed_payload.empty()) return {batch_number, std::move(copy), {}};
  return {batch_number, copy_to_arena(uncompressed_arena_, payload), std::move(copy)};
}

bool BatchBuilder::has_full_batch() const {
  return batches_.size() > 1 || (!batches_.empty() && batches_.front().size >= max_batch_size_);
}

BufferChain BatchBuilder::take_batch(BatchNumber acknowledged_through) {
  if (batches_.size() == 1) attach_arena_bytes();
  BufferChain bytes = std::move(batches_.front().payloads);
  bytes.insert(bytes.begin(), encode_batch_prefix({.stream_id = stream_id_,
                                                   .batch_number = oldest_batch_number_,
                                                   .acknowledged_through = acknowledged_through},
                                                  batches_.front().records, batches_.front().key));
  batches_.pop_front();
  oldest_batch_number_ = get_next(oldest_batch_number_);
  return bytes;
}

// This keeps the unused end of a chunk below an eighth.
bool BatchBuilder::needs_own_allocation(const Arena& arena, size_t size) const {
  return size > arena.chunk.size() - arena.used_size && size > chunk_size_ / 8;
}

Buffer BatchBuilder::copy_to_arena(Arena& arena, ByteSpan bytes) const {
  if (needs_own_allocation(arena, bytes.size())) return Buffer::copy_from(bytes);
  if (bytes.size() > arena.chunk.size() - arena.used_size) {
    arena = {.chunk = Buffer::allocate_aligned(chunk_size_)};
  }
  Buffer copy = arena.chunk.slice(arena.used_size, bytes.size());
  copy_bytes(bytes, copy.data());
  arena.used_size += bytes.size();
  return copy;
}

Buffer BatchBuilder::copy_to_batch(ByteSpan bytes) {
  if (bytes.empty()) return {};
  if (bytes.size() > batch_arena_.chunk.size() - batch_arena_.used_size) {
    attach_arena_bytes();
    if (needs_own_allocation(batch_arena_, bytes.size())) {
      return batches_.back().payloads.emplace_back(Buffer::copy_from(bytes));
    }
    attached_size_ = 0;
  }
  return copy_to_arena(batch_arena_, bytes);
}

void BatchBuilder::attach_arena_bytes() {
  const size_t size = batch_arena_.used_size - attached_size_;
  if (size > 0) batches_.back().payloads.push_back(batch_arena_.chunk.slice(attached_size_, size));
  attached_size_ += size;
}

}  // namespace varve::log
