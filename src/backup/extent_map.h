#pragma once

#include <deque>

#include "backup/pack_writer.h"

// A point's map is a short stack of immutable layers in packs. Writing, merging and scanning them
// need memory for one page per layer, whatever the size of the disk. Thread: one event loop.
namespace varve::backup {

// Consecutive blocks that are zeros, or consecutive in one frame.
struct Extent {
  uint64_t get_end() const { return address + block_count; }

  uint64_t address = 0;
  uint64_t block_count = 0;
  uint64_t generation = 0;      // Of the point that wrote it.
  BlockLocation location = {};  // Of its first block.
};

using LayerList = std::vector<format::Layer>;

inline LayerList get_layers(const format::Point& point) {
  return {point.layers().begin(), point.layers().end()};
}

// Appends extent, or extends the last of extents by it.
void append_extent(std::vector<Extent>& extents, const Extent& extent);

// Returns the index from which the layers are due to be merged, or their count. A stack then has at
// most 8 layers beside those that are larger than all newer ones together.
size_t select_first_merged_layer(const LayerList& layers);

class LayerWriter {
 public:
  LayerWriter(PackWriter& packs, PackSet& used_packs) : packs_(packs), used_packs_(used_packs) {}

  // extents ascend, also across calls.
  Task<> add_extents(std::vector<Extent> extents);
  // Appends the layer to layers, unless it is empty.
  Task<> finish_layer(LayerList& layers);

 private:
  Task<> write_leaf();

  PackWriter& packs_;
  PackSet& used_packs_;
  std::vector<Extent> extents_;
  format::MapPage root_;
  format::Layer layer_;
};

// Yields the extents that no newer layer overrides, in ascending order.
class MapScanner {
 public:
  MapScanner(Repository& repository, const LayerList& layers);

  // The result is empty only at the end.
  Task<Result<std::vector<Extent>>> read_extents();
  // The pages that were read. At the end, these are all pages of the layers.
  const std::vector<FrameLocation>& get_pages() const { return pages_; }

 private:
  struct Cursor {
    std::deque<FrameLocation> unread_pages;
    std::deque<Extent> extents;
  };

  // Removes what precedes address_. Returns false if the cursor then needs its next page.
  bool advance_cursor(Cursor& cursor) const;
  Task<Status> read_page(Cursor& cursor);
  std::optional<Extent> select_next_extent() const;

  Repository& repository_;
  std::vector<Cursor> cursors_;  // Newest first.
  std::vector<FrameLocation> pages_;
  uint64_t address_ = 0;
};

}  // namespace varve::backup
