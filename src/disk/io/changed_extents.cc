#include "disk/io/changed_extents.h"

namespace varve::disk {
namespace {

uint64_t get_end_offset(const history::ChangedExtent& extent) {
  return extent.offset + extent.length;
}

}  // namespace

ChangedExtents::ChangedExtents(uint64_t start_offset, history::DiffPage page, uint64_t base_size,
                               uint64_t size)
    : start_offset_(start_offset),
      end_offset_(page.next_offset.value_or(size)),
      extents_(std::move(page.extents)) {
  uint64_t added_offset = align_down(base_size, block_size);
  if (base_size >= size || added_offset > end_offset_) return;
  for (; !extents_.empty() && get_end_offset(extents_.back()) >= added_offset; extents_.pop_back())
    added_offset = std::min(added_offset, extents_.back().offset);
  extents_.push_back({added_offset, size - added_offset});
  end_offset_ = size;
}

std::vector<exports::AllocationExtent> ChangedExtents::list_extents(uint64_t offset,
                                                                    uint64_t length,
                                                                    size_t max_extent_count) const {
  const uint64_t end_offset = std::min(offset + length, end_offset_);
  auto next = std::ranges::upper_bound(extents_, offset, {}, get_end_offset);
  std::vector<exports::AllocationExtent> extents;
  while (offset < end_offset && extents.size() < max_extent_count) {
    const bool is_unchanged = next == extents_.end() || offset < next->offset;
    uint64_t boundary = end_offset;
    if (next != extents_.end())
      boundary = std::min(boundary, is_unchanged ? next->offset : get_end_offset(*next++));
    extents.push_back({.length = boundary - offset, .is_unchanged = is_unchanged});
    offset = boundary;
  }
  return extents;
}

std::vector<exports::AllocationExtent> combine_extents(
    std::span<const exports::AllocationExtent> allocation,
    std::span<const exports::AllocationExtent> changes) {
  std::vector<exports::AllocationExtent> extents;
  // Of the first extent of each.
  uint64_t used_allocation_length = 0;
  uint64_t used_change_length = 0;
  while (!allocation.empty() && !changes.empty()) {
    const uint64_t length = std::min(allocation.front().length - used_allocation_length,
                                     changes.front().length - used_change_length);
    extents.push_back({length, allocation.front().is_zero, changes.front().is_unchanged});
    used_allocation_length = (used_allocation_length + length) % allocation.front().length;
    used_change_length = (used_change_length + length) % changes.front().length;
    if (used_allocation_length == 0) allocation = allocation.subspan(1);
    if (used_change_length == 0) changes = changes.subspan(1);
  }
  return extents;
}

}  // namespace varve::disk
