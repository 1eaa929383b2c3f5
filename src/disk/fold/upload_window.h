#pragma once

#include <algorithm>

#include "base/units.h"

namespace varve::disk {

// Bounds the blocks that a BlockUploader has in flight. Large slices cost the fewest messages,
// syncs and wake-ups, but on a slow network or device their requests would time out. So each fast
// put widens the window by its blocks, and a slow one halves it.
class UploadWindow {
 public:
  size_t get_slice_block_count() const {
    return std::max(block_count_ / max_slice_count, min_slice_block_count);
  }
  size_t get_slice_count() const { return block_count_ / get_slice_block_count(); }

  void record_put(size_t block_count, Duration duration) {
    block_count_ = std::clamp(
        duration <= max_fast_put_duration ? block_count_ + block_count : block_count_ / 2,
        2 * min_slice_block_count, max_slice_count * max_slice_block_count);
  }

 private:
  static constexpr size_t min_slice_block_count = 256;
  static constexpr size_t max_slice_block_count = 2048;
  static constexpr size_t max_slice_count = 4;
  static constexpr Duration max_fast_put_duration = 200ms;

  size_t block_count_ = 2 * min_slice_block_count;
};

}  // namespace varve::disk
