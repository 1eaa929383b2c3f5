#pragma once

#include "history/block_map.h"
#include "history/disk_head.h"
#include "store/client/object_writer.h"

// Read-only questions about a head. A point outside its window is kOutOfRange, with the valid
// range in the message. The cost of each is independent of the length of the history.
namespace varve::history {

Task<Result<DiskHead>> load_disk_head(HistoryContext& context, Hash head_hash);

// Returns the last sequence whose timestamp is at most time.
Task<Result<SequenceNumber>> find_sequence_at_time(HistoryContext& context, DiskHead head,
                                                   WallTime time);

// Returns consecutive entries from first_sequence, which is above oldest_sequence: at least one
// unless first_sequence follows last_sequence, and at most max_count.
Task<Result<std::vector<HistoryEntry>>> read_history_entries(HistoryContext& context, DiskHead head,
                                                             SequenceNumber first_sequence,
                                                             size_t max_count);

Task<Result<std::unique_ptr<BlockMap>>> open_block_map_at(HistoryContext& context, DiskHead head,
                                                          SequenceNumber sequence);

// Returns the state at sequence as a checkpoint that shares the disk's layers and depends on no
// chunk, adding at most one new layer to writer.
Task<Result<Checkpoint>> write_checkpoint_at(HistoryContext& context, DiskHead head,
                                             SequenceNumber sequence, store::ObjectWriter& writer);

}  // namespace varve::history
