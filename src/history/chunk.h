#pragma once

#include "history/history_entry.h"

namespace varve::history {

// Consecutive entries of one disk, as stored in one object.
struct Chunk {
  static constexpr ObjectKind kind = ObjectKind::chunk;

  static Result<Chunk> decode(ByteSpan bytes);

  HistoryPosition start;  // Before the first entry.
  std::vector<HistoryEntry> entries;
};

// Encodes a Chunk entry by entry.
class ChunkEncoder {
 public:
  explicit ChunkEncoder(const HistoryPosition& start);

  // Precondition: entry follows get_position() and has the hashes that its range requires.
  void add_entry(const HistoryEntry& entry);
  const HistoryPosition& get_position() const { return position_; }
  size_t size() const { return writer_.size(); }
  Buffer to_buffer() const { return writer_.to_buffer(); }

 private:
  ByteWriter writer_;
  HistoryPosition position_;
};

}  // namespace varve::history
