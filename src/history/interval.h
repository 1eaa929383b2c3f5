#pragma once

#include "history/history_entry.h"

namespace varve::history {

struct ChunkReference {
  Hash hash;
  SequenceNumber last_sequence{};
  WallTime last_timestamp;

  bool operator==(const ChunkReference&) const = default;
};

// A checkpoint and the chunks that follow it. A disk's newest interval is open and lives in its
// head; the others are the leaves of its history index. A restore entry closes its interval.
struct Interval : Page {
  static constexpr ObjectKind kind = ObjectKind::interval;

  static Result<Interval> decode(ByteSpan bytes);
  Buffer encode() const;
  static Interval read(ByteReader& reader);
  void write(ByteWriter& writer) const;
  size_t get_memory_size() const override;

  SequenceNumber get_last_sequence() const {
    return chunks.empty() ? start.sequence : chunks.back().last_sequence;
  }
  WallTime get_last_timestamp() const {
    return chunks.empty() ? start.timestamp : chunks.back().last_timestamp;
  }

  HistoryPosition start;
  Checkpoint checkpoint;  // The state at start.sequence.
  std::vector<ChunkReference> chunks;
  // The cluster's uptime when the last entry was folded.
  Duration last_uptime{};
};

}  // namespace varve::history
