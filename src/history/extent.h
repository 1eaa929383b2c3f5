#pragma once

#include <algorithm>
#include <vector>

#include "store/location_hint.h"

namespace varve::history {

// Consecutive blocks that are all zero or all stored: the unit in which block maps are combined.
struct Extent {
  uint64_t get_block_count() const { return end_block - first_block; }
  // Returns the part inside [first, end), which must not be empty.
  Extent clip(uint64_t first, uint64_t end) const {
    Extent part = *this;
    part.first_block = std::max(first, first_block);
    part.end_block = std::min(end, end_block);
    if (hashes != nullptr) part.hashes += part.first_block - first_block;
    if (hints != nullptr) part.hints += part.first_block - first_block;
    return part;
  }

  uint64_t first_block = 0;
  uint64_t end_block = 0;
  // One per block, owned by the extent's source. Null if is_zero or if hashes were not requested.
  const Hash* hashes = nullptr;
  // Where extents overlap, the one with the lowest source_index is visible.
  uint32_t source_index = 0;
  bool is_zero = false;
  // Like hashes, but also null if the source has none.
  const store::LocationHint* hints = nullptr;
};

// Returns the visible parts of extents, which are sorted by first_block, in ascending order.
std::vector<Extent> resolve_overlaps(std::span<const Extent> extents);

}  // namespace varve::history
