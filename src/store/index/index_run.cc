#include "store/index/index_run.h"

#include <algorithm>

#include "base/checksum.h"
#include "runtime/cross_thread.h"
#include "store/record_key.h"

namespace varve::store {

namespace {

constexpr size_t summary_piece_size = mebibyte;
constexpr uint32_t pages_per_group = 32;

uint64_t get_filter_block_count(const RunInfo& info) {
  return BloomFilter::compute_block_count(info.filter_key_count, IndexRun::filter_bits_per_key);
}

// Clearing a large filter would occupy the event loop.
Task<BloomFilter> allocate_filter(const RunInfo& info) {
  return run_in_worker([count = get_filter_block_count(info)] { return BloomFilter(count); });
}

[[gnu::always_inline]] inline void insert_filter_keys(std::span<const IndexEntry> entries,
                                                      BloomFilter& filter) {
  for (size_t index = 0; index < entries.size(); ++index) {
    const size_t prefetch_index = std::min(index + 2 * prefetch_distance, entries.size() - 1);
    filter.prefetch(get_filter_key(entries[prefetch_index].hash));
    filter.insert(get_filter_key(entries[index].hash));
  }
}

Task<Status> read_summary_part(File& file, uint64_t offset, MutableByteSpan destination) {
  for (size_t position = 0; position < destination.size(); position += summary_piece_size) {
    const size_t size = std::min(summary_piece_size, destination.size() - position);
    const Result<Buffer> piece = co_await read_with_retries(file, offset + position, size);
    if (!piece.ok()) co_return make_error(StatusCode::kDataLoss, "{}", piece.status());
    std::ranges::copy(*piece, destination.subspan(position).begin());
  }
  co_return Status();
}

}  // namespace

Task<Result<std::shared_ptr<IndexRun>>> IndexRun::load(StoreFiles& files, IndexPageCache& cache,
                                                       RunInfo info, size_t directory_index) {
  VARVE_CO_ASSIGN_OR_RETURN(
      auto file, co_await files.open_file(FileKind::run, get_value(info.run_id), directory_index));
  VARVE_CO_ASSIGN_OR_RETURN(const uint64_t file_size, co_await file->get_size());
  if (file_size < info.page_count * index_page_size +
                      get_filter_block_count(info) * sizeof(BloomFilter::Block)) {
    co_return make_error(StatusCode::kDataLoss, "run_id={} is truncated to file_size={}",
                         info.run_id, file_size);
  }
  BloomFilter filter = co_await allocate_filter(info);
  auto run = std::make_shared<IndexRun>(cache, info, files.get_store_id(), std::move(file),
                                        std::move(filter));
  run->directory_index_ = directory_index;
  run->fence_keys_.resize(info.page_count);
  run->is_page_observed_.resize(info.page_count);
  VARVE_CO_RETURN_IF_ERROR(
      co_await read_summary_part(*run->file_, run->get_fences_offset(), run->get_fence_bytes()));
  VARVE_CO_RETURN_IF_ERROR(
      co_await read_summary_part(*run->file_, run->get_filter_offset(), run->filter_.get_bytes()));
  if (co_await run->compute_summary_checksum() != info.summary_checksum) {
    co_return make_error(StatusCode::kDataLoss, "the summary of run_id={} is damaged", info.run_id);
  }
  co_return run;
}

Task<uint32_t> IndexRun::compute_summary_checksum() {
  uint32_t checksum = 0;
  for (ByteSpan bytes : {get_fence_bytes(), filter_.get_bytes()}) {
    for (; bytes.size() > summary_piece_size; bytes = bytes.subspan(summary_piece_size)) {
      checksum = compute_run_checksum(key_, bytes.first(summary_piece_size), checksum);
      co_await Scheduler::get_current().wait_for_next_iteration();
    }
    checksum = compute_run_checksum(key_, bytes, checksum);
  }
  co_return checksum;
}

uint64_t IndexRun::get_file_size() const {
  return get_filter_offset() + align_up(filter_.get_size(), io_alignment);
}

PageRange IndexRun::find_pages(KeyRange range) const {
  const auto first = fence_keys_.begin() + find_lower_bound(fence_keys_, range.first_key);
  const auto end = first == fence_keys_.end() || *first > range.last_key
                       ? first
                       : std::upper_bound(first, fence_keys_.end(), range.last_key);
  return {.first = static_cast<uint32_t>(std::max<ptrdiff_t>(first - fence_keys_.begin() - 1, 0)),
          .end = static_cast<uint32_t>(end - fence_keys_.begin())};
}

size_t IndexRun::estimate_position(uint32_t page_index, const Hash& hash) const {
  if (page_index + 1 == fence_keys_.size()) return 0;
  const uint64_t key_count = fence_keys_[page_index + 1] - fence_keys_[page_index];
  return (get_sort_key(hash) - fence_keys_[page_index]) / (key_count / entries_per_index_page + 1);
}

Task<Result<std::vector<IndexEntry>>> IndexRun::read_pages(PageRange pages) {
  std::vector<IndexEntry> entries;
  const size_t page_count = pages.end - pages.first;
  if (page_count == 0) co_return entries;
  const Result<Buffer> bytes = co_await read_with_retries(*file_, pages.first * index_page_size,
                                                          page_count * index_page_size);
  if (!bytes.ok()) co_return make_error(StatusCode::kDataLoss, "{}", bytes.status());
  entries.reserve(page_count * entries_per_index_page);
  ByteReader reader(*bytes);
  for (uint32_t page_index = pages.first; page_index < pages.end; ++page_index) {
    const size_t first_entry_index = entries.size();
    VARVE_CO_RETURN_IF_ERROR(decode_index_page(info_.run_id, key_, page_index,
                                               reader.read_bytes(index_page_size), entries));
    observe_page(page_index, std::span(entries).subspan(first_entry_index));
  }
  co_return entries;
}

void IndexRun::observe_page(uint32_t page_index, std::span<const IndexEntry> entries) {
  if (is_page_observed_[page_index]) return;
  is_page_observed_[page_index] = true;
  ++observed_page_count_;
  for (const auto& [key, location] : entries) {
    if (location.stored_size == 0)
      max_locator_time_ = std::max(max_locator_time_, get_locator_time(key));
  }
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

Task<> IndexRun::cache_page_group(uint32_t page_index) {
  const uint32_t group_index = page_index / pages_per_group;
  if (cache_.page_count + pages_per_group > cache_.max_page_count / 2 ||
      !read_group_indexes_.insert(group_index).second) {
    co_return;
  }
  const uint32_t first = group_index * pages_per_group;
  const uint32_t page_count = std::min(pages_per_group, info_.page_count - first);
  // A page that is unreadable or damaged is reported by the look-up that needs it.
  const Result<Buffer> bytes =
      co_await file_->read(first * index_page_size, page_count * index_page_size);
  if (!bytes.ok()) co_return;
  ByteReader reader(*bytes);
  for (uint32_t index = first; index < first + page_count; ++index) {
    std::vector<IndexEntry> entries;
    entries.reserve(entries_per_index_page);
    if (!decode_index_page(info_.run_id, key_, index, reader.read_bytes(index_page_size), entries)
             .ok()) {
      break;
    }
    cache_page(index, std::move(entries));
  }
}

Task<Status> IndexRunWriter::create(IndexPageCache& cache, RunInfo info, size_t directory_index) {
  VARVE_CO_ASSIGN_OR_RETURN(auto file, co_await files_.create_file(
                                           FileKind::run, get_value(info.run_id), directory_index));
  BloomFilter filter = co_await allocate_filter(info);
  run_ = std::make_shared<IndexRun>(cache, info, files_.get_store_id(), std::move(file),
                                    std::move(filter));
  run_->directory_index_ = directory_index;
  run_->fence_keys_.reserve(divide_rounding_up(info.filter_key_count, entries_per_index_page));
  co_return Status();
}

void IndexRunWriter::add_page(std::span<const IndexEntry> entries, MutableByteSpan page) {
  // The lowest valid fence: a look-up reads two pages only for a key that equals a fence.
  const uint64_t first_key = get_sort_key(entries.front().hash);
  run_->fence_keys_.push_back(first_key > last_key_ ? last_key_ + 1 : first_key);
  last_key_ = get_sort_key(entries.back().hash);
  run_->is_page_observed_.push_back(false);
  run_->observe_page(run_->info_.page_count, entries);
  encode_index_page(run_->info_.run_id, run_->key_, run_->info_.page_count++, entries, page);
}

Task<Status> IndexRunWriter::write_pages(size_t page_count) {
  if (page_count == 0) co_return Status();
  const size_t entry_count = std::min(entries_.size(), page_count * entries_per_index_page);
  run_vectorized<insert_filter_keys>(std::span(entries_).first(entry_count), run_->filter_);
  const uint64_t offset = run_->get_fences_offset();
  const Buffer pages = Buffer::allocate_aligned(page_count * index_page_size);
  for (size_t index = 0; index < page_count; ++index) {
    const size_t start = index * entries_per_index_page;
    add_page(
        std::span(entries_).subspan(start, std::min(entries_per_index_page, entry_count - start)),
        pages.get_span().subspan(index * index_page_size, index_page_size));
  }
  entries_.erase(entries_.begin(), entries_.begin() + entry_count);
  co_return files_.check_write(co_await run_->file_->write(offset, pages, Durability::unsynced));
}

Task<Result<std::shared_ptr<IndexRun>>> IndexRunWriter::finish() {
  VARVE_CO_RETURN_IF_ERROR(
      co_await write_pages(divide_rounding_up(entries_.size(), entries_per_index_page)));
  if (run_->info_.page_count == 0) co_return nullptr;
  File& file = *run_->file_;
  VARVE_CO_RETURN_IF_ERROR(
      co_await files_.write_padded(file, run_->get_fences_offset(), run_->get_fence_bytes()));
  VARVE_CO_RETURN_IF_ERROR(
      co_await files_.write_padded(file, run_->get_filter_offset(), run_->filter_.get_bytes()));
  VARVE_CO_RETURN_IF_ERROR(files_.check_write(co_await file.sync()));
  run_->info_.summary_checksum = co_await run_->compute_summary_checksum();
  co_return run_;
}

}  // namespace varve::store
