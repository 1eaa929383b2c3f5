#include "history/leaf_preloader.h"

#include "history/layer_page.h"
#include "history/page_tree.h"

namespace varve::history {

namespace {

// Look-ups queue behind a batch at the store nodes.
constexpr size_t max_batch_leaf_count = 32;
// The leaves of one map take at most this fraction of the page cache.
constexpr uint64_t cache_capacity_divisor = 4;

Task<Status> load_leaves(HistoryContext& context, const std::vector<LayerReference>& layers) {
  uint64_t loaded_bytes = 0;
  for (const LayerReference& layer : layers) {
    for (uint64_t address = 0; address < layer.tree.root.end_key;) {
      if (loaded_bytes >= context.get_cache_capacity() / cache_capacity_divisor) co_return Status();
      co_await yield_if_due(Priority::fold);
      VARVE_CO_ASSIGN_OR_RETURN(
          const PageReferences leaves,
          co_await find_leaves(context, layer.tree, address, max_batch_leaf_count));
      std::vector<PageRequest> requests;
      requests.reserve(leaves.size());
      for (const PageReference& leaf : leaves) {
        requests.push_back(PageRequest::create<LayerLeaf>(leaf.hash));
      }
      VARVE_CO_ASSIGN_OR_RETURN(const PageList pages,
                                co_await context.load_pages(std::move(requests)));
      for (const auto& page : pages) loaded_bytes += page->get_memory_size();
      address = leaves.back().end_key;
    }
  }
  co_return Status();
}

Task<> preload_leaves(HistoryContext& context, std::vector<LayerReference> layers) {
  // The layers may have been merged and collected. A look-up reports any error that matters.
  (co_await load_leaves(context, layers)).IgnoreError();
}

}  // namespace

void LeafPreloader::record_miss(HistoryContext& context,
                                const std::vector<LayerReference>& layers) {
  const MonotonicTime now = Scheduler::get_current().get_monotonic_time();
  if (now >= period_end_) {
    period_end_ = now + miss_period;
    miss_count_ = 0;
  }
  if (has_started_ || ++miss_count_ < min_miss_count || !context.get_preloads().empty()) return;
  has_started_ = true;
  context.get_preloads().spawn(preload_leaves(context, layers));
}

}  // namespace varve::history
