#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "base/units.h"

namespace varve::disk {

// The bytes [begin, end) of a disk, and the blocks that they touch.
struct ByteRange {
  uint64_t begin = 0;
  uint64_t end = 0;

  static ByteRange from_length(uint64_t offset, uint64_t length) {
    return {offset, offset + length};
  }
  static ByteRange from_block(uint64_t block) {
    return from_length(block * block_size, block_size);
  }

  uint64_t size() const { return end - begin; }
  uint64_t get_first_block() const { return begin / block_size; }
  uint64_t get_end_block() const { return divide_rounding_up(end, block_size); }
  uint64_t get_block_count() const { return get_end_block() - get_first_block(); }

  // Precondition: the ranges overlap.
  ByteRange intersect(const ByteRange& other) const {
    return {std::max(begin, other.begin), std::min(end, other.end)};
  }
  bool covers_block(uint64_t block) const {
    return begin <= block * block_size && (block + 1) * block_size <= end;
  }
  // Returns the blocks that a non-empty range touches and does not cover, in ascending order.
  absl::InlinedVector<uint64_t, 2> get_partial_blocks() const {
    absl::InlinedVector<uint64_t, 2> blocks;
    const uint64_t last_block = get_end_block() - 1;
    if (!covers_block(get_first_block())) blocks.push_back(get_first_block());
    if (last_block != get_first_block() && !covers_block(last_block)) blocks.push_back(last_block);
    return blocks;
  }
};

}  // namespace varve::disk
