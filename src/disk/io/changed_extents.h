#pragma once

#include "exports/attachment.h"
#include "history/disk_diff.h"

namespace varve::disk {

// Where a state differs from its base, within the range of one DiffPage.
class ChangedExtents {
 public:
  ChangedExtents() = default;
  // page begins at start_offset. Every block of the state past base_size counts as changed.
  ChangedExtents(uint64_t start_offset, history::DiffPage page, uint64_t base_size, uint64_t size);

  bool contains(uint64_t offset) const { return start_offset_ <= offset && offset < end_offset_; }
  // Describes a non-empty prefix of the range. Precondition: contains(offset).
  std::vector<exports::AllocationExtent> list_extents(uint64_t offset, uint64_t length,
                                                      size_t max_extent_count) const;

 private:
  uint64_t start_offset_ = 0;
  uint64_t end_offset_ = 0;
  std::vector<history::ChangedExtent> extents_;  // Ascending, and not adjacent.
};

// Returns the common prefix of two descriptions of one range, with is_zero from allocation and
// is_unchanged from changes.
std::vector<exports::AllocationExtent> combine_extents(
    std::span<const exports::AllocationExtent> allocation,
    std::span<const exports::AllocationExtent> changes);

}  // namespace varve::disk
