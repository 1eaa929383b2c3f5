#include "log/batch_builder.h"

#include <algorithm>

namespace varve::log {
namespace {

constexpr size_t cache_line_size = 64;

}  // namespace

BatchBuilder::BatchBuilder(StreamId stream_id, const StreamOptions& options)
    : stream_id_(stream_id),
      max_batch_size_(std::min(options.max_batch_size, max_payload_size)),
      chunk_size_(options.arena_chunk_size) {}

AppendedEntry BatchBuilder::append(const EntryHeader& header, ByteSpan payload, ChecksumKey key) {
  const bool has_join = header.joined_attachment_id != AttachmentId{};
  const size_t record_count = has_join ? 2 : 1;
  const uint64_t entry_size = record_count * sizeof(EntryRecord) + payload.size();
  if (batches_.empty() || batches_.back().size + entry_size > max_batch_size_ ||
      batches_.back().records.size() + record_count > max_batch_entry_count ||
      batches_.back().key != key) {
    attach_arena_bytes();
    batches_.push_back({.key = key});
  }
  Buffer copy = copy_payload(payload);
  batches_.back().records.push_back(encode_entry(header, copy, key));
  if (has_join) batches_.back().records.push_back(encode_join(header, key));
  batches_.back().size += entry_size;
  return {get_next(oldest_batch_number_, batches_.size() - 1), std::move(copy)};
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

Buffer BatchBuilder::copy_payload(ByteSpan payload) {
  if (payload.empty()) return {};
  if (payload.size() > chunk_.size() - used_size_) {
    attach_arena_bytes();
    // Its own allocation keeps the unused end of a chunk below an eighth.
    if (payload.size() > chunk_size_ / 8) {
      return batches_.back().payloads.emplace_back(Buffer::copy_from(payload));
    }
    chunk_ = Buffer::allocate_aligned(chunk_size_);
    attached_size_ = used_size_ = 0;
  }
  Buffer copy = chunk_.slice(used_size_, payload.size());
  copy_bytes(payload, copy.data());
  used_size_ += payload.size();
  // The next payload's lines then load while it is decrypted and compressed.
  const size_t prefetch_end =
      std::min(used_size_ + std::min(payload.size(), block_size), chunk_.size());
  for (size_t offset = used_size_; offset < prefetch_end; offset += cache_line_size) {
    __builtin_prefetch(chunk_.data() + offset, /*is_write=*/1);
  }
  return copy;
}

void BatchBuilder::attach_arena_bytes() {
  if (attached_size_ == used_size_) return;
  batches_.back().payloads.push_back(chunk_.slice(attached_size_, used_size_ - attached_size_));
  attached_size_ = used_size_;
}

}  // namespace varve::log
