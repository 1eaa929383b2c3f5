#include "store/index/index_run.h"

#include <algorithm>

#include "base/slices.h"
#include "runtime/combinators.h"
#include "store/record_key.h"

namespace varve::store {

namespace {

constexpr uint32_t pages_per_group = 32;
constexpr size_t max_concurrent_filter_read_count = 16;

}  // namespace

Task<Result<std::shared_ptr<IndexRun>>> IndexRun::load(StoreFiles& files, IndexPageCache& cache,
                                                       FilterCache& filter_cache, RunInfo info,
                                                       size_t directory_index) {
  VARVE_CO_ASSIGN_OR_RETURN(
      auto file, co_await files.open_file(FileKind::run, get_value(info.run_id), directory_index));
  std::optional<BloomFilter> whole_filter;
  VARVE_CO_ASSIGN_OR_RETURN(auto reader, co_await RunReader::load(info, files.get_index_key(),
                                                                  std::move(file), whole_filter));
  auto run = std::make_shared<IndexRun>(cache, filter_cache, std::move(reader), directory_index);
  if (whole_filter) {
    // It stays until the run is merged.
    run->segments_.front().filter = std::move(whole_filter);
    co_return run;
  }
  VARVE_CO_RETURN_IF_ERROR(co_await for_each_concurrently(
      run->segments_.size(), max_concurrent_filter_read_count, [&](size_t index) -> Task<Status> {
        co_return run->reserve_filter(index) ? co_await run->load_filter(index) : Status();
      }));
  co_return run;
}

IndexRun::IndexRun(IndexPageCache& cache, FilterCache& filter_cache,
                   std::shared_ptr<const RunReader> reader, size_t directory_index)
    : cache_(cache),
      filter_cache_(filter_cache),
      reader_(std::move(reader)),
      directory_index_(directory_index),
      segments_(reader_->get_layout().get_segment_count()) {
  filter_cache_.add_segments(segments_.size());
}

IndexRun::~IndexRun() {
  cache_.page_count -= cached_pages_.size();
  cache_.pinned_page_count -= pinned_page_count_;
  for (SegmentFilter& segment : segments_) filter_cache_.remove_segment(segment);
}

uint64_t IndexRun::get_memory_bytes() const {
  const RunLayout& layout = reader_->get_layout();
  return reader_->get_memory_bytes() + segments_.size() * sizeof(SegmentFilter) +
         (layout.is_segmented() ? 0 : layout.get_filter_size(0));
}

bool IndexRun::reserve_filter(uint32_t segment_index) {
  return filter_cache_.reserve(segments_[segment_index],
                               reader_->get_layout().get_filter_size(segment_index));
}

Task<Status> IndexRun::load_filter(uint32_t segment_index) {
  Result<BloomFilter> filter = co_await reader_->read_filter(segment_index);
  const Status status = filter.status();
  if (status.ok()) {
    filter_cache_.insert(segments_[segment_index], *std::move(filter));
  } else {
    filter_cache_.evict(segments_[segment_index]);
  }
  co_return status;
}

void IndexRun::cache_filters(std::vector<BloomFilter> filters) {
  for (uint32_t index = 0; index < filters.size() && reserve_filter(index); ++index)
    filter_cache_.insert(segments_[index], std::move(filters[index]));
}

const std::vector<IndexEntry>* IndexRun::find_cached_page(uint32_t page_index) {
  const auto iterator = cached_pages_.find(page_index);
  if (iterator == cached_pages_.end()) return nullptr;
  IndexPageCache::Page& page = iterator->second;
  // Reordering costs two cache misses, and matters only once eviction is near.
  if (cache_.page_count > cache_.max_page_count / 2) {
    page.unlink();
    cache_.get_order(page).push_back(page);
  }
  return &page.entries;
}

void IndexRun::cache_page(uint32_t page_index, std::vector<IndexEntry> entries) {
  const auto [iterator, is_new] = cached_pages_.try_emplace(page_index);
  if (!is_new) return;
  IndexPageCache::Page& page = iterator->second;
  page.run = this;
  page.page_index = page_index;
  page.entries = std::move(entries);
  page.is_pinned = std::ranges::any_of(page.entries, is_fragment_key, &IndexEntry::hash);
  pinned_page_count_ += page.is_pinned ? 1 : 0;
  cache_.pinned_page_count += page.is_pinned ? 1 : 0;
  cache_.get_order(page).push_back(page);
  if (++cache_.page_count <= cache_.max_page_count) return;
  const bool has_excess_pins = 4 * cache_.pinned_page_count > 3 * cache_.max_page_count;
  const IndexPageCache::Page& victim =
      (has_excess_pins ? cache_.pinned_pages : cache_.pages).front();
  victim.run->evict_page(victim.page_index);
}

void IndexRun::evict_page(uint32_t page_index) {
  const uint64_t pin_count = cached_pages_.extract(page_index).mapped().is_pinned ? 1 : 0;
  pinned_page_count_ -= pin_count;
  cache_.pinned_page_count -= pin_count;
  --cache_.page_count;
}

bool IndexRun::reserve_page_group(uint32_t page_index) {
  return cache_.page_count + pages_per_group <= cache_.max_page_count / 2 &&
         read_group_indexes_.insert(page_index / pages_per_group).second;
}

Task<> IndexRun::cache_page_group(uint32_t page_index) {
  const uint32_t first = align_down(page_index, pages_per_group);
  std::vector<IndexEntry> entries;
  // A page that is unreadable or damaged is reported by the look-up that needs it.
  const PageRange pages{first, std::min(first + pages_per_group, get_info().page_count)};
  if (!(co_await reader_->read_pages(pages, entries)).ok()) co_return;
  // Only the last page of a run is not full.
  uint32_t index = first;
  for (const auto page : split_into_slices(std::span(entries), entries_per_index_page))
    cache_page(index++, {page.begin(), page.end()});
}

RunReaders list_readers(const IndexRuns& runs) {
  RunReaders readers;
  readers.reserve(runs.size());
  for (const auto& run : runs) readers.push_back(run->get_reader());
  return readers;
}

}  // namespace varve::store
