#include "history/extent_list.h"

namespace varve::history {

void ExtentList::index_extent(const Extent& extent, size_t byte_offset) {
  if (extent_count_++ % extents_per_group == 0) {
    groups_.push_back({end_block_, static_cast<uint32_t>(byte_offset),
                       static_cast<uint32_t>(stored_block_count_)});
  }
  if (!extent.is_zero) stored_block_count_ += extent.get_block_count();
  end_block_ = extent.end_block;
}

ExtentList ExtentList::read(ByteReader& reader) {
  ExtentList list;
  list.bytes_ = Buffer::copy_from(reader.read_bytes(reader.read_varint()));
  for (ByteReader extents(list.bytes_); extents.get_remaining_size() > 0;) {
    const size_t byte_offset = list.bytes_.size() - extents.get_remaining_size();
    const Extent extent = decode_extent(extents, list.end_block_);
    list.index_extent(extent, byte_offset);
    if (!extents.is_valid() || extent.end_block <= extent.first_block ||
        extent.end_block > max_block_count || list.stored_block_count_ > UINT32_MAX) {
      reader.invalidate();
      return {};
    }
  }
  return list;
}

void ExtentList::write(ByteWriter& writer) const {
  writer.write_varint(bytes_.size());
  writer.write_bytes(bytes_);
}

void ExtentListBuilder::add_extent(const Extent& extent) {
  if (extent.first_block == pending_.end_block && extent.is_zero == pending_.is_zero) {
    pending_.end_block = extent.end_block;
    return;
  }
  encode_pending_extent();
  pending_ = extent;
}

void ExtentListBuilder::encode_pending_extent() {
  if (!has_pending_extent()) return;
  const uint64_t gap = pending_.first_block - list_.end_block_;
  const bool has_count = pending_.get_block_count() != 1;
  list_.index_extent(pending_, writer_.size());
  writer_.write_varint(gap << 2 | (pending_.is_zero ? 2 : 0) | (has_count ? 1 : 0));
  if (has_count) writer_.write_varint(pending_.get_block_count());
}

ExtentList ExtentListBuilder::finish() {
  encode_pending_extent();
  list_.bytes_ = writer_.to_buffer();
  return std::exchange(*this, {}).list_;
}

// A binary search whose last steps share one memory latency, since few lists stay in the CPU cache.
const ExtentList::Group* ExtentCursor::find_group(std::span<const ExtentList::Group> groups,
                                                  uint64_t block) {
  constexpr size_t prefetched_group_count = 64;
  constexpr size_t groups_per_cache_line = 64 / sizeof(ExtentList::Group);
  const auto narrow_to = [&](size_t max_count) {
    while (groups.size() > max_count) {
      const size_t half = groups.size() / 2;
      groups =
          groups.subspan(groups[half].previous_end_block <= block ? half : 0, groups.size() - half);
    }
  };
  narrow_to(prefetched_group_count);
  for (size_t index = 0; index < groups.size(); index += groups_per_cache_line) {
    __builtin_prefetch(&groups[index]);
  }
  narrow_to(1);
  return groups.data();
}

void ExtentCursor::seek_forward(uint64_t block) {
  const std::vector<ExtentList::Group>& groups = list_->groups_;
  const size_t next_group = divide_rounding_up(decoded_count_, ExtentList::extents_per_group);
  if (next_group < groups.size() && groups[next_group].previous_end_block <= block) {
    const ExtentList::Group* group = find_group(std::span(groups).subspan(next_group), block);
    reader_ = ByteReader(list_->bytes_.get_span().subspan(group->byte_offset));
    extent_ = {.first_block = group->previous_end_block, .end_block = group->previous_end_block};
    hash_index_ = group->hash_index;
    decoded_count_ = (group - groups.data()) * ExtentList::extents_per_group;
  }
  while (extent_.end_block <= block) advance();
}

uint64_t ExtentCursor::get_address_ahead(size_t group_count) const {
  const size_t group = (decoded_count_ - 1) / ExtentList::extents_per_group + group_count;
  return group < list_->groups_.size() ? list_->groups_[group].previous_end_block : UINT64_MAX;
}

}  // namespace varve::history
