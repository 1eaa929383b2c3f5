#pragma once

#include <algorithm>

#include "base/units.h"

namespace varve::disk {

// Sizes the puts of a BlockUploader. Each put sends messages to every store node, so a whole fold
// is best put at once, but on a slow network or device its requests would time out. So the size
// grows after a fast put, and halves after a slow one.
class UploadWindow {
 public:
  // Pipelined slices are smaller, since throttled writes are admitted as each one ends.
  size_t get_slice_block_count(bool is_pipelined, size_t node_count) const {
    const size_t block_count = std::max(block_count_, compute_min_block_count(node_count));
    if (!is_pipelined) return block_count;
    return std::min(block_count, std::max(pipelined_block_count, blocks_per_node * node_count));
  }
  size_t get_slice_count(bool is_pipelined) const {
    if (!is_pipelined) return 1;
    return block_count_ == min_block_count ? 2 : 4;
  }

  void record_put(size_t block_count, size_t node_count, Duration duration) {
    const bool is_fast = duration <= base_duration + duration_per_node * node_count +
                                         duration_per_block * block_count;
    block_count_ =
        std::clamp(is_fast ? std::max(block_count_, 3 * block_count) : block_count_ / 2,
                   min_block_count, std::max(max_block_count, 2 * blocks_per_node * node_count));
  }

 private:
  // In a large cluster, smaller puts would add messages to the overload that has slowed them.
  static size_t compute_min_block_count(size_t node_count) {
    return min_block_count + blocks_per_node / 2 * subtract_saturating(node_count, 16);
  }

  static constexpr size_t min_block_count = 256;
  static constexpr size_t max_block_count = 20 * 1024;
  static constexpr size_t pipelined_block_count = 2048;
  static constexpr size_t blocks_per_node = 128;
  // The terms of the longest duration of a fast put.
  static constexpr Duration base_duration = 150ms;
  static constexpr Duration duration_per_node = 10ms;
  static constexpr Duration duration_per_block = 100us;

  size_t block_count_ = min_block_count;
};

}  // namespace varve::disk
