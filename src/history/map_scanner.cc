#include "history/map_scanner.h"

#include "history/page_tree.h"
#include "runtime/combinators.h"

namespace varve::history {

namespace {
// A merge would otherwise wait for a store round trip per 2,048 blocks.
constexpr size_t leaves_per_hash_fetch = 8;
}  // namespace

MapScanner::MapScanner(HistoryContext& context, const MapStack& stack, ScanMode mode,
                       uint64_t first_block, uint64_t end_block)
    : context_(context), mode_(mode), position_(first_block), end_block_(end_block) {
  sources_.reserve(stack.runs.size() + stack.layers.size());
  for (const auto& run : stack.runs) {
    sources_.push_back({.owner = run,
                        .cursor = ExtentCursor(run->extents),
                        .hashes = mode == ScanMode::with_hashes ? run->hashes.data() : nullptr,
                        .loaded_end_block = UINT64_MAX});
  }
  for (const LayerReference& layer : stack.layers) sources_.push_back({.tree = layer.tree});
}

Status MapScanner::collect_hashes(const LoadedLeaf& leaf, Source& source) {
  source.leaf_hashes.clear();
  source.leaf_hints.clear();
  for (size_t index = 0; index < leaf.hash_pages.size(); ++index) {
    const HashPage& page = *leaf.hash_pages[index];
    VARVE_RETURN_IF_ERROR(leaf.page->validate_hash_count(index, page.hashes.size()));
    if (page.has_hints()) {
      source.leaf_hints.resize(leaf.page->extents.get_stored_block_count());
      for (size_t position = 0; position < page.hashes.size(); ++position) {
        source.leaf_hints[source.leaf_hashes.size() + position] = page.get_hint(position);
      }
    }
    source.leaf_hashes.insert(source.leaf_hashes.end(), page.hashes.begin(), page.hashes.end());
  }
  source.hashes = source.leaf_hashes.data();
  return {};
}

// A scan uses cached pages, but adds none.
Task<Status> MapScanner::fetch_hash_pages(LoadedLeaf& leaf) {
  std::vector<Hash> missing_hashes;
  for (const Hash& hash : leaf.page->hash_pages) {
    leaf.hash_pages.push_back(context_.peek_page<HashPage>(hash));
    if (leaf.hash_pages.back() == nullptr) missing_hashes.push_back(hash);
  }
  if (missing_hashes.empty()) co_return Status();
  VARVE_CO_ASSIGN_OR_RETURN(const std::vector<Buffer> objects,
                            co_await context_.get_store().get_many(std::move(missing_hashes),
                                                                   store::CachePolicy::bypass));
  co_await yield_if_due(Priority::fold);
  auto next_object = objects.begin();
  for (std::shared_ptr<const HashPage>& page : leaf.hash_pages) {
    if (page != nullptr) continue;
    VARVE_CO_ASSIGN_OR_RETURN(HashPage decoded_page, HashPage::decode(*next_object++));
    page = std::make_shared<const HashPage>(std::move(decoded_page));
  }
  co_return Status();
}

Task<Status> MapScanner::fetch_leaves(Source& source) {
  const bool needs_hashes = mode_ == ScanMode::with_hashes;
  VARVE_CO_ASSIGN_OR_RETURN(PageReferences references,
                            co_await find_leaves(context_, source.tree, position_,
                                                 needs_hashes ? leaves_per_hash_fetch : 1));
  std::erase_if(references,
                [&](const PageReference& leaf) { return leaf.first_key >= end_block_; });
  std::ranges::reverse(references);
  source.next_leaves.resize(references.size());
  const auto fetch_leaf = [&](size_t index) -> Task<Status> {
    LoadedLeaf& leaf = source.next_leaves[index];
    leaf.end_block = references[index].end_key;
    VARVE_CO_ASSIGN_OR_RETURN(leaf.page,
                              co_await context_.load_page<LayerLeaf>(references[index].hash));
    if (!needs_hashes) co_return Status();
    co_return co_await fetch_hash_pages(leaf);
  };
  if (references.empty()) co_return Status();
  co_return co_await for_each_concurrently(references.size(), references.size(), fetch_leaf);
}

Task<Status> MapScanner::load_next_leaf(Source& source) {
  source.cursor.reset();
  if (source.next_leaves.empty()) VARVE_CO_RETURN_IF_ERROR(co_await fetch_leaves(source));
  if (source.next_leaves.empty()) {
    source.loaded_end_block = UINT64_MAX;
    co_return Status();
  }
  const LoadedLeaf leaf = std::move(source.next_leaves.back());
  source.next_leaves.pop_back();
  if (mode_ == ScanMode::with_hashes) {
    co_await yield_if_due(Priority::fold);
    VARVE_CO_RETURN_IF_ERROR(collect_hashes(leaf, source));
  }
  source.owner = leaf.page;
  source.cursor.emplace(leaf.page->extents);
  source.loaded_end_block = leaf.end_block;
  co_return Status();
}

Task<Status> MapScanner::load_next_leaves() {
  std::vector<Source*> exhausted;
  for (Source& source : sources_) {
    if (source.loaded_end_block <= position_) exhausted.push_back(&source);
  }
  if (exhausted.empty()) co_return Status();
  co_return co_await for_each_concurrently(exhausted.size(), exhausted.size(), [&](size_t index) {
    return load_next_leaf(*exhausted[index]);
  });
}

uint64_t MapScanner::choose_batch_end(size_t total_group_count) {
  uint64_t batch_end = end_block_;
  for (Source& source : sources_) {
    if (!source.cursor) continue;
    source.cursor->seek(position_);
    const size_t group_count = divide_rounding_up(total_group_count, sources_.size());
    batch_end = std::min(
        {batch_end, source.loaded_end_block, source.cursor->get_address_ahead(group_count)});
  }
  return batch_end;
}

void MapScanner::append_source_extents(uint32_t source_index, uint64_t batch_end,
                                       std::vector<Extent>& extents) {
  Source& source = sources_[source_index];
  if (!source.cursor) return;
  for (ExtentCursor& cursor = *source.cursor; cursor.get_extent().first_block < batch_end;
       cursor.advance()) {
    Extent& extent = extents.emplace_back(cursor.get_extent().clip(position_, batch_end));
    extent.source_index = source_index;
    if (source.hashes != nullptr && !extent.is_zero) {
      const uint64_t hash_index = cursor.get_hash_index(extent.first_block);
      extent.hashes = source.hashes + hash_index;
      if (!source.leaf_hints.empty()) extent.hints = &source.leaf_hints[hash_index];
    }
    if (cursor.get_extent().end_block > batch_end) break;
  }
}

Task<Result<std::vector<Extent>>> MapScanner::read_batch(size_t group_count) {
  VARVE_CO_RETURN_IF_ERROR(co_await load_next_leaves());
  const uint64_t batch_end = choose_batch_end(group_count);
  std::vector<Extent> extents;
  std::vector<Extent> source_extents;
  std::vector<Extent> merged;
  for (uint32_t source_index = 0; source_index < sources_.size(); ++source_index) {
    source_extents.clear();
    append_source_extents(source_index, batch_end, source_extents);
    if (source_extents.empty()) continue;
    merged.resize(extents.size() + source_extents.size());
    std::ranges::merge(extents, source_extents, merged.begin(), {}, &Extent::first_block,
                       &Extent::first_block);
    extents.swap(merged);
  }
  position_ = batch_end;
  co_await yield_if_due(Priority::fold);
  co_return resolve_overlaps(extents);
}

}  // namespace varve::history
