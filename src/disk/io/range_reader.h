#pragma once

#include "disk/io/read_ahead.h"
#include "disk/state/unfolded_entries.h"
#include "exports/attachment.h"
#include "history/block_map.h"

// Reads of a block map with patches on top. Each takes the state of block_map at the moment at
// which its task starts. patches lie within range, in address order.
namespace varve::disk {

// The patches have their bytes.
Task<Result<BufferChain>> read_range(store::ObjectStore& store, const history::BlockMap& block_map,
                                     ReadAhead& read_ahead, ByteRange range,
                                     std::vector<Patch> patches);

// Describes a non-empty prefix of range.
Task<Result<std::vector<exports::AllocationExtent>>> read_allocation(
    const history::BlockMap& block_map, ByteRange range, std::vector<Patch> patches);

Task<Status> prefetch_range(store::ObjectStore& store, const history::BlockMap& block_map,
                            ByteRange range);

}  // namespace varve::disk
