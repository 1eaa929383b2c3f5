#pragma once

#include <absl/container/inlined_vector.h>

#include "history/history_context.h"
#include "history/layer_page.h"
#include "history/map_stack.h"

namespace varve::history {

// Finds the hashes of some blocks in a MapStack. A pass resolves what the overlay and the cached
// pages can, and lists the pages that are missing in all layers, so that a cold look-up takes one
// round trip per tree level, not per layer. Thread: one event loop.
class BlockLookup {
 public:
  // If is_sequential, a missing hash page is read along with the rest of its leaf's.
  BlockLookup(HistoryContext& context, std::shared_ptr<const MapStack> stack, size_t block_count,
              bool is_sequential);

  // Call it block_count times, with ascending addresses.
  void add_block(uint64_t address) {
    unresolved_.push_back({address, static_cast<uint32_t>(unresolved_.size())});
  }
  // Suspends only to read pages.
  Task<Result<std::vector<Hash>>> run();
  // An alternative to run. Returns false if a page is not cached or is invalid.
  bool try_run_cached();
  // Valid after try_run_cached has returned true.
  std::span<const Hash> get_hashes() const { return results_; }
  // After run, returns no hint or one per block.
  std::vector<store::LocationHint> take_hints() { return std::move(hints_); }
  const std::vector<LayerReference>& get_layers() const { return stack_->layers; }
  // True if a leaf, or a page above it, was not cached.
  bool has_missed_leaf() const { return has_missed_leaf_; }

 private:
  struct Query {
    uint64_t address = 0;
    uint32_t result_index = 0;
    // A missing page of a newer layer may define the block.
    bool is_deferred = false;
  };
  using Queries = absl::InlinedVector<Query, 8>;

  // What a layer holds for the addresses up to end_block: a leaf, a missing page, or nothing.
  struct LeafRange {
    uint64_t end_block = UINT64_MAX;
    const LayerLeaf* leaf = nullptr;
    const PageReference* next_leaf = nullptr;
    bool is_missing = false;
  };

  void search_run(const OverlayRun& run);
  Status search_layer(const PageTree& tree, Queries& deferred);
  Status search_layers(Queries& deferred);
  LeafRange find_leaf(const PageTree& tree, uint64_t address);
  Result<bool> try_read_hash(const LeafRange& range, uint64_t hash_index, size_t result_index);
  template <typename T>
  const T* find_or_request(const Hash& hash);

  HistoryContext& context_;
  std::shared_ptr<const MapStack> stack_;
  bool is_sequential_;
  bool has_missed_leaf_ = false;
  Queries unresolved_;
  std::vector<Hash> results_;
  std::vector<store::LocationHint> hints_;
  std::vector<PageRequest> missing_pages_;
  // The hash page that was last searched for in this pass.
  const Hash* last_hash_page_name_ = nullptr;
  const HashPage* last_hash_page_ = nullptr;
};

}  // namespace varve::history
