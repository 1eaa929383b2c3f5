#pragma once

#include "history/history_entry.h"

namespace varve::history {

// Consecutive block hashes of a chunk that are stored as a hash page, which other chunks can share.
// The hashes are numbered across the chunk's entries.
struct PagedRange {
  size_t get_end_index() const { return first_index + hash_count; }

  size_t first_index = 0;
  size_t hash_count = 0;
  Hash page_hash;
};

// The part of a stored chunk that can be decoded without its hash pages. It points into the bytes.
struct ChunkHeader {
  static Result<ChunkHeader> decode(ByteSpan bytes);
  std::vector<Hash> list_page_hashes() const;

  std::vector<PagedRange> paged_ranges;  // Ascending and disjoint.
  ByteSpan body;
};

// Consecutive entries of one disk.
struct Chunk {
  static constexpr ObjectKind kind = ObjectKind::chunk;

  // pages has the object of each of header.paged_ranges.
  static Result<Chunk> decode(const ChunkHeader& header, std::span<const Buffer> pages);

  HistoryPosition start;  // Before the first entry.
  std::vector<HistoryEntry> entries;
};

// Encodes a Chunk entry by entry.
class ChunkEncoder {
 public:
  // The caller stores the pages of paged_ranges.
  explicit ChunkEncoder(const HistoryPosition& start, std::vector<PagedRange> paged_ranges = {});

  // Precondition: entry follows get_position() and has the hashes that its range requires.
  void add_entry(const HistoryEntry& entry);
  const HistoryPosition& get_position() const { return position_; }
  size_t size() const { return writer_.size(); }
  Buffer to_buffer() const { return writer_.to_buffer(); }

 private:
  void write_hashes(std::span<const Hash> hashes);

  ByteWriter writer_;
  HistoryPosition position_;
  std::vector<PagedRange> paged_ranges_;
  size_t range_index_ = 0;  // Of the first range that ends after hash_index_.
  size_t hash_index_ = 0;
};

}  // namespace varve::history
