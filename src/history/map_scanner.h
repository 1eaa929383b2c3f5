#pragma once

#include <optional>

#include "history/hash_page.h"
#include "history/history_context.h"
#include "history/layer_page.h"
#include "history/map_stack.h"

namespace varve::history {

enum class ScanMode { addresses_only, with_hashes };

// Streams the visible extents of a MapStack in address order, in batches that fit a time
// slice. It holds a few leaves per layer. An extent's source_index counts the runs, then the
// layers. Blocks that no run or layer defines are skipped. Thread: one event loop.
class MapScanner {
 public:
  static constexpr size_t max_batch_group_count = 64;

  MapScanner(HistoryContext& context, const MapStack& stack, ScanMode mode,
             uint64_t first_block = 0, uint64_t end_block = max_block_count);

  bool is_done() const { return position_ >= end_block_; }
  // The batches so far describe all blocks before this address.
  uint64_t get_position() const { return position_; }
  // The result may be empty. Its hashes are valid until the next call. It spans about
  // group_count groups of extents, and at least one of each run and layer.
  Task<Result<std::vector<Extent>>> read_batch(size_t group_count = max_batch_group_count);

 private:
  struct LoadedLeaf {
    std::shared_ptr<const LayerLeaf> page;
    uint64_t end_block = 0;
    std::vector<std::shared_ptr<const HashPage>> hash_pages;
  };
  struct Source {
    PageTree tree;                      // Empty for a run.
    std::shared_ptr<const void> owner;  // Of the list under cursor.
    std::optional<ExtentCursor> cursor;
    std::vector<Hash> leaf_hashes;
    std::vector<store::LocationHint> leaf_hints;  // Empty, or one per element of leaf_hashes.
    const Hash* hashes = nullptr;
    uint64_t loaded_end_block = 0;        // cursor covers the source's extents before this address.
    std::vector<LoadedLeaf> next_leaves;  // In descending address order.
  };

  Task<Status> load_next_leaves();
  Task<Status> load_next_leaf(Source& source);
  Task<Status> fetch_leaves(Source& source);
  Task<Status> fetch_hash_pages(LoadedLeaf& leaf);
  static Status collect_hashes(const LoadedLeaf& leaf, Source& source);
  uint64_t choose_batch_end(size_t total_group_count);
  void append_source_extents(uint32_t source_index, uint64_t batch_end,
                             std::vector<Extent>& extents);

  HistoryContext& context_;
  ScanMode mode_;
  uint64_t position_;
  uint64_t end_block_;
  std::vector<Source> sources_;
};

}  // namespace varve::history
