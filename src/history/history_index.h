#pragma once

#include "history/chunk.h"
#include "history/disk_head.h"
#include "history/history_context.h"
#include "history/map_stack.h"

// Finds and loads the intervals and chunks of a head. head must outlive the tasks.
namespace varve::history {

// Returns kOutOfRange, with the valid range, unless the state at sequence is retained.
Status validate_sequence(const DiskHead& head, SequenceNumber sequence);

// Returns the interval that starts at or before sequence and holds the entry after it, or the open
// interval if sequence is the last.
Task<Result<std::shared_ptr<const Interval>>> find_interval(HistoryContext& context,
                                                            const DiskHead& head,
                                                            SequenceNumber sequence);

// Returns the position after the last entry whose timestamp is at most time, or the oldest one.
Task<Result<HistoryPosition>> find_position_at_time(HistoryContext& context, const DiskHead& head,
                                                    WallTime time);

struct StoredChunk {
  Buffer object;
  ChunkHeader header;  // Points into object.
  std::vector<Buffer> pages;
};

// Returns the stored chunks of interval that hold any entry in (after_sequence, last_sequence].
Task<Result<std::vector<StoredChunk>>> read_chunks(HistoryContext& context,
                                                   const Interval& interval,
                                                   SequenceNumber after_sequence,
                                                   SequenceNumber last_sequence);
// Returns the entries of a stored chunk in (after_sequence, last_sequence].
Task<Result<std::vector<HistoryEntry>>> decode_entries(StoredChunk stored,
                                                       SequenceNumber after_sequence,
                                                       SequenceNumber last_sequence);

// Returns the block map at sequence: one checkpoint, and an overlay from at most one interval.
Task<Result<MapStack>> load_stack_at(HistoryContext& context, const DiskHead& head,
                                     SequenceNumber sequence);

}  // namespace varve::history
