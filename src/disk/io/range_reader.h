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
                                     ReadQueue::Reader& reader, ReadAhead& read_ahead,
                                     ByteRange range, std::vector<Patch> patches);

// Describes a non-empty prefix of range, which need not exceed max_extent_count extents.
Task<Result<std::vector<exports::AllocationExtent>>> read_allocation(
    const history::BlockMap& block_map, ByteRange range, std::vector<Patch> patches,
    size_t max_extent_count);

// Moves each boundary of extents, which describe a prefix of request_length bytes, to a multiple of
// exports::min_block_size or to request_length. A unit that is only partly zero counts as data.
std::vector<exports::AllocationExtent> align_extents(
    std::span<const exports::AllocationExtent> extents, uint64_t request_length);

// Returns the first of extents, after counting as data each hole below min_hole_length that data
// follows.
exports::AllocationExtent merge_short_holes(std::span<const exports::AllocationExtent> extents,
                                            uint64_t min_hole_length);

Task<Status> prefetch_range(store::ObjectStore& store, const history::BlockMap& block_map,
                            ByteRange range);

}  // namespace varve::disk
