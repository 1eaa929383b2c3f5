#pragma once

#include <algorithm>

#include "base/units.h"

namespace varve::disk {

// Bounds the blocks that a BlockUploader has in flight, and divides them into puts. Each put sends
// messages to every store node, so a whole fold is best put at once. But on a slow network or
// device, other requests would wait behind it, and admission would see no progress. So the window
// is the measured rate times a target delay. A delay below the target never shrinks it.
class UploadWindow {
 public:
  struct Put {
    // The blocks of all puts in flight, with those of this one, when it began and when it ended.
    size_t initial_block_count = 0;
    size_t final_block_count = 0;
    Duration duration{};
  };

  // Pipelined slices are smaller, since throttled writes are admitted as each one ends.
  size_t get_slice_block_count(bool is_pipelined, size_t node_count) const {
    const size_t min_count = compute_min_block_count(node_count);
    if (!is_pipelined) return std::max(block_count_, min_count);
    return std::clamp(block_count_ / max_slice_count, min_count,
                      compute_max_pipelined_block_count(node_count));
  }
  size_t get_slice_count(bool is_pipelined) const {
    if (!is_pipelined) return 1;
    return std::clamp<size_t>(block_count_ / min_block_count, 2, max_slice_count);
  }

  void record_put(const Put& put, size_t node_count) {
    const size_t queued_count = std::max(put.initial_block_count, put.final_block_count);
    const Duration target_delay =
        base_delay + delay_per_node * node_count + delay_per_block * queued_count;
    const double factor = target_delay / (put.duration + 1.0us);
    // Later puts may have slowed this one, but it has not shown that they are fast.
    block_count_ = factor < 1
                       ? std::min(block_count_, static_cast<size_t>(factor * queued_count))
                       : std::max(block_count_, static_cast<size_t>(std::min(factor, max_growth) *
                                                                    put.initial_block_count));
    block_count_ = std::clamp(
        block_count_, min_block_count,
        std::max(max_block_count, max_slice_count * compute_max_pipelined_block_count(node_count)));
  }

 private:
  // In a large cluster, smaller puts would add messages to the overload that has slowed them.
  static size_t compute_min_block_count(size_t node_count) {
    return min_block_count + blocks_per_node / 2 * subtract_saturating(node_count, 16);
  }
  static size_t compute_max_pipelined_block_count(size_t node_count) {
    return std::max(pipelined_block_count, blocks_per_node * node_count);
  }

  static constexpr size_t min_block_count = 256;
  static constexpr size_t max_block_count = 20 * 1024;
  static constexpr size_t pipelined_block_count = 4096;
  static constexpr size_t blocks_per_node = 128;
  static constexpr size_t max_slice_count = 4;
  static constexpr double max_growth = 3;
  // The terms of the target delay. A put takes at least three round trips to the slowest node.
  static constexpr Duration base_delay = 1s;
  static constexpr Duration delay_per_node = 10ms;
  static constexpr Duration delay_per_block = 50us;

  size_t block_count_ = min_block_count;
};

}  // namespace varve::disk
