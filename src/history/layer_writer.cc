#include "history/layer_writer.h"

#include "history/map_scanner.h"
#include "history/page_tree.h"

namespace varve::history {

namespace {

// Cuts ascending extents into hash pages and leaves.
class LayerBuilder {
 public:
  LayerBuilder(HistoryContext& context, store::ObjectWriter& writer)
      : context_(context),
        writer_(writer),
        geometry_(context.get_geometry()),
        tree_builder_(context, writer) {}

  Task<Status> add_extents(std::span<const Extent> extents) {
    for (Extent extent : extents) {
      while (extent.get_block_count() > 0) {
        const uint64_t free_slot_count =
            std::min(geometry_.hashes_per_page - page_hashes_.size(),
                     leaf_capacity_ - extent.first_block % leaf_capacity_);
        const Extent part =
            extent.is_zero ? extent : extent.clip(0, extent.first_block + free_slot_count);
        extent = extent.clip(part.end_block, extent.end_block);
        add_part(part);
        if (page_hashes_.size() == geometry_.hashes_per_page) {
          co_await yield_if_due(Priority::fold);
          write_hash_page();
        }
        if (is_leaf_complete(part.end_block)) {
          write_leaf();
          VARVE_CO_RETURN_IF_ERROR(co_await writer_.flush_if_full());
        }
      }
    }
    co_return Status();
  }

  std::optional<LayerReference> finish() {
    if (leaf_extents_.get_extent_count() > 0) write_leaf();
    layer_.tree = tree_builder_.finish();
    if (layer_.tree.empty()) return std::nullopt;
    return layer_;
  }

 private:
  void add_part(const Extent& part) {
    if (leaf_extents_.get_extent_count() == 0) leaf_first_block_ = part.first_block;
    leaf_extents_.add_extent(part);
    layer_.unmeasured_block_count += part.get_block_count();
    if (part.is_zero) return;
    if (part.first_block != dense_run_.end_block) dense_run_.first_block = part.first_block;
    dense_run_.end_block = part.end_block;
    page_hashes_.insert(page_hashes_.end(), part.hashes, part.hashes + part.get_block_count());
  }

  // Inside a long run of stored blocks, leaves end at aligned addresses. A region that a merge does
  // not change then yields the same pages as before, which the store deduplicates.
  bool is_leaf_complete(uint64_t end_block) const {
    const bool is_aligned_in_run = end_block == dense_run_.end_block &&
                                   dense_run_.get_block_count() >= geometry_.hashes_per_page &&
                                   end_block % leaf_capacity_ == 0;
    return is_aligned_in_run || leaf_hash_pages_.size() == geometry_.hash_pages_per_leaf ||
           leaf_extents_.get_extent_count() >= leaf_capacity_;
  }

  void write_hash_page() {
    const ByteSpan bytes = std::as_bytes(std::span(page_hashes_));
    leaf_hash_pages_.push_back(writer_.add_object(Buffer::copy_from(bytes)));
    page_hashes_.clear();
  }

  void write_leaf() {
    if (!page_hashes_.empty()) write_hash_page();
    LayerLeaf leaf;
    leaf.extents = leaf_extents_.finish();
    leaf.hashes_per_page = geometry_.hashes_per_page;
    leaf.hash_pages = std::exchange(leaf_hash_pages_, {});
    layer_.stored_block_count += leaf.extents.get_stored_block_count();
    layer_.extent_count += leaf.extents.get_extent_count();
    const Hash hash = writer_.add_object(leaf.encode());
    tree_builder_.add_child({hash, leaf_first_block_, leaf.extents.get_end_block(), {}});
    context_.cache_page(hash, std::move(leaf));  // Every read of the disk needs its filters.
  }

  HistoryContext& context_;
  store::ObjectWriter& writer_;
  const PageGeometry& geometry_;
  const uint64_t leaf_capacity_ = geometry_.hash_pages_per_leaf * geometry_.hashes_per_page;
  PageTreeBuilder tree_builder_;
  Extent dense_run_;  // The latest consecutive stored blocks.
  LayerReference layer_;
  uint64_t leaf_first_block_ = 0;
  ExtentListBuilder leaf_extents_;
  std::vector<Hash> leaf_hash_pages_;
  std::vector<Hash> page_hashes_;
};

}  // namespace

Task<Result<std::optional<LayerReference>>> write_layer(HistoryContext& context, MapStack stack,
                                                        bool is_bottom,
                                                        store::ObjectWriter& writer) {
  LayerBuilder builder(context, writer);
  for (MapScanner scanner(context, stack, ScanMode::with_hashes); !scanner.is_done();) {
    VARVE_CO_ASSIGN_OR_RETURN(std::vector<Extent> extents, co_await scanner.read_batch());
    if (is_bottom) std::erase_if(extents, [](const Extent& extent) { return extent.is_zero; });
    VARVE_CO_RETURN_IF_ERROR(co_await builder.add_extents(extents));
  }
  co_return builder.finish();
}

Task<Result<Checkpoint>> flush_overlay(HistoryContext& context, MapStack stack,
                                       store::ObjectWriter& writer) {
  Checkpoint checkpoint{stack.size_bytes, std::exchange(stack.layers, {})};
  VARVE_CO_ASSIGN_OR_RETURN(
      const std::optional<LayerReference> layer,
      co_await write_layer(context, std::move(stack), checkpoint.layers.empty(), writer));
  if (layer) checkpoint.layers.insert(checkpoint.layers.begin(), *layer);
  co_return checkpoint;
}

}  // namespace varve::history
