#include "backup/extent_map.h"

#include "base/message.h"

namespace varve::backup {
namespace {

constexpr size_t max_page_extent_count = 4096;
constexpr size_t min_merged_layer_count = 8;

format::MapPage encode_leaf(const std::vector<Extent>& extents) {
  format::MapPage page;
  std::map<FrameLocation, uint32_t> frame_numbers{{FrameLocation(), 0}};
  uint64_t address = 0;
  for (const Extent& extent : extents) {
    const auto [frame, is_new] = frame_numbers.emplace(extent.location.frame, frame_numbers.size());
    if (is_new) *page.add_frames() = frame->first.encode();
    page.add_address_gaps(extent.address - address);
    page.add_block_counts(extent.block_count);
    page.add_generations(extent.generation);
    page.add_frame_numbers(frame->second);
    page.add_block_indexes(extent.location.block_index);
    address = extent.get_end();
  }
  return page;
}

bool decode_extents(const format::MapPage& page, std::deque<Extent>& extents) {
  const int count = page.address_gaps_size();
  if (page.block_counts_size() != count || page.generations_size() != count ||
      page.frame_numbers_size() != count || page.block_indexes_size() != count) {
    return false;
  }
  uint64_t address = 0;
  for (int index = 0; index < count; ++index) {
    Extent extent{address + page.address_gaps(index), page.block_counts(index),
                  page.generations(index)};
    if (const uint32_t number = page.frame_numbers(index); number != 0) {
      if (std::cmp_greater(number, page.frames_size())) return false;
      extent.location = {FrameLocation::decode(page.frames(static_cast<int>(number - 1))),
                         page.block_indexes(index)};
    }
    if (extent.block_count == 0) return false;
    extents.push_back(extent);
    address = extent.get_end();
  }
  return true;
}

}  // namespace

void append_extent(std::vector<Extent>& extents, const Extent& extent) {
  if (!extents.empty()) {
    Extent& last = extents.back();
    if (last.get_end() == extent.address && last.generation == extent.generation &&
        last.location.frame == extent.location.frame &&
        (last.location.is_zero() ||
         last.location.block_index + last.block_count == extent.location.block_index)) {
      last.block_count += extent.block_count;
      return;
    }
    VARVE_CHECK(last.get_end() <= extent.address, "address={} precedes the previous end={}",
                extent.address, last.get_end());
  }
  extents.push_back(extent);
}

size_t select_first_merged_layer(const LayerList& layers) {
  size_t first_index = layers.size();
  uint64_t newer_extent_count = 0;
  for (size_t index = layers.size(); index-- > 0;) {
    if (layers[index].extent_count() <= newer_extent_count) first_index = index;
    newer_extent_count += layers[index].extent_count();
  }
  return layers.size() - first_index >= min_merged_layer_count ? first_index : layers.size();
}

Task<> LayerWriter::add_extents(std::vector<Extent> extents) {
  for (const Extent& extent : extents) {
    if (extents_.size() == max_page_extent_count) co_await write_leaf();
    append_extent(extents_, extent);
    layer_.set_generation(std::max(layer_.generation(), extent.generation));
  }
}

Task<> LayerWriter::write_leaf() {
  layer_.set_extent_count(layer_.extent_count() + extents_.size());
  const FrameLocation leaf = co_await packs_.store_page(encode_leaf(extents_), used_packs_);
  *root_.add_leaves() = leaf.encode();
  extents_.clear();
}

Task<> LayerWriter::finish_layer(LayerList& layers) {
  if (extents_.empty()) co_return;
  co_await write_leaf();
  *layer_.mutable_root() = root_.leaves(0);
  if (root_.leaves_size() > 1)
    *layer_.mutable_root() = (co_await packs_.store_page(root_, used_packs_)).encode();
  layers.push_back(layer_);
}

MapScanner::MapScanner(Repository& repository, const LayerList& layers) : repository_(repository) {
  for (auto layer = layers.rbegin(); layer != layers.rend(); ++layer)
    cursors_.push_back({.unread_pages = {FrameLocation::decode(layer->root())}});
}

bool MapScanner::advance_cursor(Cursor& cursor) const {
  while (!cursor.extents.empty() && cursor.extents.front().get_end() <= address_)
    cursor.extents.pop_front();
  if (cursor.extents.empty()) return cursor.unread_pages.empty();
  Extent& extent = cursor.extents.front();
  const uint64_t skipped_count = subtract_saturating(address_, extent.address);
  extent.address += skipped_count;
  extent.block_count -= skipped_count;
  if (!extent.location.is_zero()) extent.location.block_index += skipped_count;
  return true;
}

Task<Status> MapScanner::read_page(Cursor& cursor) {
  const FrameLocation location = cursor.unread_pages.front();
  VARVE_CO_ASSIGN_OR_RETURN(const auto contents, co_await repository_.read_frames({location}));
  const Result<format::MapPage> page = parse_message<format::MapPage>(contents.front());
  if (!page.ok() || !decode_extents(*page, cursor.extents)) {
    co_return make_error(StatusCode::kDataLoss, "object '{}' has an invalid map page at offset={}",
                         location.pack.get_key(), location.offset);
  }
  cursor.unread_pages.pop_front();
  for (const format::Frame& leaf : page->leaves())
    cursor.unread_pages.push_back(FrameLocation::decode(leaf));
  pages_.push_back(location);
  co_return Status();
}

std::optional<Extent> MapScanner::select_next_extent() const {
  std::optional<Extent> next;
  for (const Cursor& cursor : cursors_) {
    if (cursor.extents.empty()) continue;
    Extent extent = cursor.extents.front();
    if (next && next->address <= extent.address) continue;
    // next is the first extent of all newer layers, and overrides this one from its address.
    if (next) extent.block_count = std::min(extent.block_count, next->address - extent.address);
    next = extent;
  }
  return next;
}

Task<Result<std::vector<Extent>>> MapScanner::read_extents() {
  std::vector<Extent> extents;
  while (extents.size() < max_page_extent_count) {
    for (Cursor& cursor : cursors_) {
      while (!advance_cursor(cursor)) VARVE_CO_RETURN_IF_ERROR(co_await read_page(cursor));
    }
    const std::optional<Extent> extent = select_next_extent();
    if (!extent) break;
    append_extent(extents, *extent);
    address_ = extent->get_end();
  }
  co_return extents;
}

}  // namespace varve::backup
