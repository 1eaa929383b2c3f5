#pragma once

#include "disk/io/unfolded_entries.h"
#include "exports/attachment.h"
#include "history/block_map.h"

// Reads of a block map with patches on top. Each takes the state of block_map at the moment at
// which its task starts. patches lie within range, in address order.
namespace varve {

// The patches have their bytes.
Task<Result<BufferChain>> read_range(ObjectStore& store, const BlockMap& block_map, ByteRange range,
                                     std::vector<Patch> patches);

// Describes a non-empty prefix of range.
Task<Result<std::vector<AllocationExtent>>> read_allocation(const BlockMap& block_map,
                                                            ByteRange range,
                                                            std::vector<Patch> patches);

Task<Status> prefetch_range(ObjectStore& store, const BlockMap& block_map, ByteRange range);

}  // namespace varve
