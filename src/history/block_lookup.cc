#include "history/block_lookup.h"

namespace varve::history {

BlockLookup::BlockLookup(HistoryContext& context, std::shared_ptr<const MapStack> stack,
                         size_t block_count, bool is_sequential)
    : context_(context),
      stack_(std::move(stack)),
      is_sequential_(is_sequential),
      results_(block_count) {
  unresolved_.reserve(block_count);
}

template <typename T>
const T* BlockLookup::find_or_request(const Hash& hash) {
  const T* page = context_.find_page<T>(hash);
  if (page == nullptr) missing_pages_.push_back(PageRequest::create<T>(hash));
  return page;
}

void BlockLookup::search_run(const OverlayRun& run) {
  ExtentCursor cursor(run.extents);
  size_t kept_count = 0;
  for (const Query& query : unresolved_) {
    cursor.seek(query.address);
    if (query.address < cursor.get_extent().first_block) {
      unresolved_[kept_count++] = query;
    } else if (!cursor.get_extent().is_zero) {
      results_[query.result_index] = run.hashes[cursor.get_hash_index(query.address)];
    }
  }
  unresolved_.resize(kept_count);
}

BlockLookup::LeafRange BlockLookup::find_leaf(const PageTree& tree, uint64_t address) {
  if (address >= tree.root.end_key) return {};
  std::span<const PageReference> references(&tree.root, 1);
  for (uint8_t height = tree.height; !references.empty(); --height) {
    const PageReference& reference = references.front();
    if (address < reference.first_key) return {.end_block = reference.first_key};
    if (height == 0) {
      const auto* leaf = find_or_request<LayerLeaf>(reference.hash);
      return {reference.end_key, leaf, references.size() > 1 ? &references[1] : nullptr,
              leaf == nullptr};
    }
    const auto* page = find_or_request<TreePage>(reference.hash);
    if (page == nullptr) return {.end_block = reference.end_key, .is_missing = true};
    references = page->get_children_from(address);
  }
  return {};
}

Result<bool> BlockLookup::try_read_hash(const LeafRange& range, uint64_t hash_index,
                                        size_t result_index) {
  const LayerLeaf& leaf = *range.leaf;
  const size_t page_index = hash_index / leaf.hashes_per_page;
  const Hash* page_name = &leaf.hash_pages[page_index];
  if (std::exchange(last_hash_page_name_, page_name) != page_name) {
    last_hash_page_ = find_or_request<HashPage>(*page_name);
    if (last_hash_page_ != nullptr) {
      VARVE_RETURN_IF_ERROR(leaf.validate_hash_count(page_index, last_hash_page_->hashes.size()));
    } else if (is_sequential_) {
      for (const Hash& later_name : std::span(leaf.hash_pages).subspan(page_index + 1)) {
        find_or_request<HashPage>(later_name);
      }
      if (range.next_leaf != nullptr) find_or_request<LayerLeaf>(range.next_leaf->hash);
    }
  }
  if (last_hash_page_ == nullptr) return false;
  const size_t position = hash_index - page_index * leaf.hashes_per_page;
  results_[result_index] = last_hash_page_->hashes[position];
  if (last_hash_page_->has_hints()) {
    hints_.resize(results_.size());
    hints_[result_index] = last_hash_page_->get_hint(position);
  }
  return true;
}

// Removes the blocks that the layer defines from unresolved_, and adds those of them that need
// another pass to deferred.
Status BlockLookup::search_layer(const PageTree& tree, Queries& deferred) {
  LeafRange range{.end_block = 0};
  std::optional<ExtentCursor> cursor;
  size_t kept_count = 0;
  for (Query query : unresolved_) {
    if (query.address >= range.end_block) {
      range = find_leaf(tree, query.address);
      has_missed_leaf_ |= range.is_missing;
      if (range.leaf != nullptr) cursor.emplace(range.leaf->extents);
    }
    if (range.leaf != nullptr) cursor->seek(query.address);
    if (range.leaf == nullptr || query.address < cursor->get_extent().first_block) {
      query.is_deferred |= range.is_missing;
      unresolved_[kept_count++] = query;
      continue;
    }
    if (!query.is_deferred && !cursor->get_extent().is_zero) {
      VARVE_ASSIGN_OR_RETURN(
          const bool is_read,
          try_read_hash(range, cursor->get_hash_index(query.address), query.result_index));
      query.is_deferred = !is_read;
    }
    if (query.is_deferred) deferred.push_back(query);
  }
  unresolved_.resize(kept_count);
  return {};
}

Status BlockLookup::search_layers(Queries& deferred) {
  last_hash_page_name_ = nullptr;
  for (const LayerReference& layer : stack_->layers) {
    VARVE_RETURN_IF_ERROR(search_layer(layer.tree, deferred));
  }
  return {};
}

bool BlockLookup::try_run_cached() {
  for (const auto& run : stack_->runs) search_run(*run);
  Queries deferred;
  return search_layers(deferred).ok() && missing_pages_.empty();
}

Task<Result<std::vector<Hash>>> BlockLookup::run() {
  for (const auto& run : stack_->runs) search_run(*run);
  PageList held_pages;  // Holding them keeps them cached, so every pass makes progress.
  while (!unresolved_.empty()) {
    Queries deferred;
    VARVE_CO_RETURN_IF_ERROR(search_layers(deferred));
    if (missing_pages_.empty()) break;
    std::ranges::copy_if(unresolved_, std::back_inserter(deferred), &Query::is_deferred);
    std::ranges::sort(deferred, {}, &Query::address);
    for (Query& query : deferred) query.is_deferred = false;
    unresolved_ = std::move(deferred);
    std::ranges::sort(missing_pages_, {}, &PageRequest::key);
    missing_pages_.erase(std::ranges::unique(missing_pages_, {}, &PageRequest::key).begin(),
                         missing_pages_.end());
    VARVE_CO_ASSIGN_OR_RETURN(const PageList pages,
                              co_await context_.load_pages(std::exchange(missing_pages_, {})));
    held_pages.insert(held_pages.end(), pages.begin(), pages.end());
  }
  co_return std::move(results_);
}

}  // namespace varve::history
