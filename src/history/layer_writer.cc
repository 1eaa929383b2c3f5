#include "history/layer_writer.h"

#include "history/map_scanner.h"
#include "history/page_tree.h"
#include "runtime/combinators.h"

namespace varve::history {

namespace {

// Only the blocks of an extent of this length are worth a request for their locations.
constexpr uint64_t min_located_extent_length = 64;
// Hints are optional, so the requests for those of one layer delay it by at most this.
constexpr Duration max_locating_time = 1s;
// The hash pages of one new layer may take this fraction of the page cache.
constexpr uint64_t cache_share_divisor = 16;

// Cuts ascending extents into hash pages and leaves.
class LayerBuilder {
 public:
  LayerBuilder(HistoryContext& context, store::ObjectWriter& writer, HintMode hint_mode)
      : context_(context),
        writer_(writer),
        hint_mode_(hint_mode),
        geometry_(context.get_geometry()),
        tree_builder_(context, writer) {}

  Task<Status> add_extents(std::span<const Extent> extents) {
    for (Extent extent : extents) {
      const bool is_long = extent.get_block_count() >= min_located_extent_length;
      while (extent.get_block_count() > 0) {
        const uint64_t free_slot_count =
            leaf_capacity_ - std::max(leaf_hashes_.size(), extent.first_block % leaf_capacity_);
        const Extent part =
            extent.is_zero ? extent : extent.clip(0, extent.first_block + free_slot_count);
        extent = extent.clip(part.end_block, extent.end_block);
        add_part(part);
        is_in_long_extent_.resize(leaf_hashes_.size(), is_long);
        if (is_leaf_complete(part.end_block)) {
          co_await write_leaf();
          VARVE_CO_RETURN_IF_ERROR(co_await writer_.flush_if_full());
        }
      }
    }
    co_return Status();
  }

  Task<std::optional<LayerReference>> finish() {
    if (leaf_extents_.get_extent_count() > 0) co_await write_leaf();
    layer_.tree = tree_builder_.finish();
    if (layer_.tree.empty()) co_return std::nullopt;
    co_return layer_;
  }

 private:
  void add_part(const Extent& part) {
    if (leaf_extents_.get_extent_count() == 0) leaf_first_block_ = part.first_block;
    leaf_extents_.add_extent(part);
    layer_.unmeasured_block_count += part.get_block_count();
    if (part.is_zero) return;
    if (part.first_block != dense_run_.end_block) dense_run_.first_block = part.first_block;
    dense_run_.end_block = part.end_block;
    leaf_hashes_.insert(leaf_hashes_.end(), part.hashes, part.hashes + part.get_block_count());
    if (part.hints != nullptr) {
      leaf_hints_.insert(leaf_hints_.end(), part.hints, part.hints + part.get_block_count());
    }
    leaf_hints_.resize(leaf_hashes_.size());
  }

  // Inside a long run of stored blocks, leaves end at aligned addresses. A region that a merge does
  // not change then yields the same pages as before, which the store deduplicates.
  bool is_leaf_complete(uint64_t end_block) const {
    const bool is_aligned_in_run = end_block == dense_run_.end_block &&
                                   dense_run_.get_block_count() >= geometry_.hashes_per_page &&
                                   end_block % leaf_capacity_ == 0;
    return is_aligned_in_run || leaf_hashes_.size() == leaf_capacity_ ||
           leaf_extents_.get_extent_count() >= leaf_capacity_;
  }

  // Fills leaf_hints_ from the node's cache, and asks the store for the rest of long extents.
  Task<> locate_leaf_blocks() {
    store::ObjectStore& store = context_.get_store();
    store.find_cached_locations(leaf_hashes_, leaf_hints_);
    std::vector<size_t> indexes;
    std::vector<Hash> hashes;
    for (size_t index = 0; index < leaf_hashes_.size(); ++index) {
      if (leaf_hints_[index].size > 0 || !is_in_long_extent_[index]) continue;
      indexes.push_back(index);
      hashes.push_back(leaf_hashes_[index]);
    }
    if (hashes.empty() || locating_time_ >= max_locating_time) co_return;
    const MonotonicTime start_time = Scheduler::get_current().get_monotonic_time();
    const auto hints = co_await run_with_timeout(max_locating_time - locating_time_,
                                                 store.locate_blocks(std::move(hashes)));
    locating_time_ += Scheduler::get_current().get_monotonic_time() - start_time;
    for (size_t position = 0; hints.ok() && position < hints->size(); ++position) {
      leaf_hints_[indexes[position]] = (*hints)[position];
    }
  }

  // The page replaces an overlay or cached pages, so reads and the next merge would soon fetch it.
  Hash write_hash_page(const Buffer& bytes) {
    const Hash hash = writer_.add_object(bytes);
    written_page_bytes_ += bytes.size();
    if (written_page_bytes_ <= context_.get_cache_capacity() / cache_share_divisor)
      context_.cache_page(hash, HashPage::decode(bytes).value());
    return hash;
  }

  Task<> write_leaf() {
    if (hint_mode_ == HintMode::locate) co_await locate_leaf_blocks();
    LayerLeaf leaf;
    leaf.extents = leaf_extents_.finish();
    leaf.hashes_per_page = geometry_.hashes_per_page;
    for (size_t index = 0; index < leaf_hashes_.size(); index += leaf.hashes_per_page) {
      co_await yield_if_due(Priority::fold);
      const size_t count = std::min(leaf.hashes_per_page, leaf_hashes_.size() - index);
      leaf.hash_pages.push_back(
          write_hash_page(HashPage::encode(std::span(leaf_hashes_).subspan(index, count),
                                           std::span(leaf_hints_).subspan(index, count))));
    }
    leaf_hashes_.clear();
    leaf_hints_.clear();
    is_in_long_extent_.clear();
    layer_.stored_block_count += leaf.extents.get_stored_block_count();
    layer_.extent_count += leaf.extents.get_extent_count();
    const Hash hash = writer_.add_object(leaf.encode());
    tree_builder_.add_child({hash, leaf_first_block_, leaf.extents.get_end_block(), {}});
    context_.cache_page(hash, std::move(leaf));  // Every read of the disk needs its filters.
  }

  HistoryContext& context_;
  store::ObjectWriter& writer_;
  const HintMode hint_mode_;
  const PageGeometry& geometry_;
  const uint64_t leaf_capacity_ = geometry_.hash_pages_per_leaf * geometry_.hashes_per_page;
  PageTreeBuilder tree_builder_;
  Extent dense_run_;  // The latest consecutive stored blocks.
  LayerReference layer_;
  uint64_t leaf_first_block_ = 0;
  ExtentListBuilder leaf_extents_;
  // One element of each per stored block of the leaf.
  std::vector<Hash> leaf_hashes_;
  std::vector<store::LocationHint> leaf_hints_;
  std::vector<bool> is_in_long_extent_;
  Duration locating_time_{};
  uint64_t written_page_bytes_ = 0;
};

}  // namespace

Task<Result<std::optional<LayerReference>>> write_layer(HistoryContext& context, MapStack stack,
                                                        bool is_bottom, store::ObjectWriter& writer,
                                                        HintMode hint_mode) {
  LayerBuilder builder(context, writer, hint_mode);
  for (MapScanner scanner(context, stack, ScanMode::with_hashes); !scanner.is_done();) {
    VARVE_CO_ASSIGN_OR_RETURN(std::vector<Extent> extents, co_await scanner.read_batch());
    if (is_bottom) std::erase_if(extents, [](const Extent& extent) { return extent.is_zero; });
    VARVE_CO_RETURN_IF_ERROR(co_await builder.add_extents(extents));
  }
  co_return co_await builder.finish();
}

Task<Result<Checkpoint>> flush_overlay(HistoryContext& context, MapStack stack,
                                       store::ObjectWriter& writer, HintMode hint_mode) {
  Checkpoint checkpoint{stack.size_bytes, std::exchange(stack.layers, {})};
  VARVE_CO_ASSIGN_OR_RETURN(const std::optional<LayerReference> layer,
                            co_await write_layer(context, std::move(stack),
                                                 checkpoint.layers.empty(), writer, hint_mode));
  if (layer) checkpoint.layers.insert(checkpoint.layers.begin(), *layer);
  co_return checkpoint;
}

}  // namespace varve::history
