#include "store/index/run_reader.h"

#include <algorithm>
#include <bit>

#include "base/safety_rule.h"
#include "runtime/cross_thread.h"
#include "runtime/read_failure.h"

namespace varve::store {

namespace {

constexpr size_t piece_size = mebibyte;
// The formats 0 and 1 are not segmented. Format 2 + n has segments of 2^n pages.
constexpr uint16_t first_segmented_format = 2;
constexpr int max_segment_shift = 24;

ChecksumKey get_checksum_key(const RunInfo& info, StoreId index_key) {
  return ChecksumKey{info.has_keyed_checksums != 0 ? get_value(index_key) : 0};
}

Task<Status> read_in_pieces(File& file, uint64_t offset, MutableByteSpan destination) {
  for (size_t position = 0; position < destination.size(); position += piece_size) {
    const size_t size = std::min(piece_size, destination.size() - position);
    const Result<Buffer> piece = co_await read_with_retries(file, offset + position, size);
    if (!piece.ok()) co_return make_error(StatusCode::kDataLoss, "{}", piece.status());
    std::ranges::copy(*piece, destination.subspan(position).begin());
  }
  co_return Status();
}

PageRange find_fenced_range(std::span<const uint64_t> fence_keys, KeyRange range) {
  const auto first = fence_keys.begin() + find_lower_bound(fence_keys, range.first_key);
  const auto end = first == fence_keys.end() || *first > range.last_key
                       ? first
                       : std::upper_bound(first, fence_keys.end(), range.last_key);
  return {.first = static_cast<uint32_t>(std::max<ptrdiff_t>(first - fence_keys.begin() - 1, 0)),
          .end = static_cast<uint32_t>(end - fence_keys.begin())};
}

}  // namespace

uint16_t RunLayout::encode_format(uint32_t segment_page_count) {
  return first_segmented_format + std::countr_zero(segment_page_count);
}

uint32_t RunLayout::get_segment_page_count() const {
  if (!is_segmented()) return info_.page_count;
  return 1U << std::min(info_.has_keyed_checksums - first_segmented_format, max_segment_shift);
}

uint32_t RunLayout::get_segment_count() const {
  return divide_rounding_up(info_.page_count, get_segment_page_count());
}

PageRange RunLayout::get_segment_pages(uint32_t segment_index) const {
  const uint32_t first = segment_index * get_segment_page_count();
  return {first, std::min(first + get_segment_page_count(), info_.page_count)};
}

uint64_t RunLayout::get_block_count(uint32_t page_count) const {
  if (!is_segmented())
    return BloomFilter::compute_block_count(info_.filter_key_count, small_run_bits_per_key);
  const bool is_large = info_.filter_key_count >= min_large_run_key_count;
  return BloomFilter::compute_block_count(
      page_count * entries_per_index_page,
      is_large ? large_run_bits_per_key : small_run_bits_per_key);
}

uint64_t RunLayout::get_filter_size(uint32_t segment_index) const {
  const PageRange pages = get_segment_pages(segment_index);
  return get_block_count(pages.end - pages.first) * sizeof(BloomFilter::Block);
}

uint64_t RunLayout::sum_filter_sizes(uint64_t page_count) const {
  const auto get_padded_size = [this](uint32_t count) {
    return count == 0 ? 0
                      : align_up(get_block_count(count) * sizeof(BloomFilter::Block), io_alignment);
  };
  return page_count / get_segment_page_count() * get_padded_size(get_segment_page_count()) +
         get_padded_size(page_count % get_segment_page_count());
}

uint64_t RunLayout::get_filter_offset(uint32_t segment_index) const {
  if (is_segmented()) return sum_filter_sizes(uint64_t{segment_index} * get_segment_page_count());
  return get_summary_offset() + align_up(info_.page_count * sizeof(uint64_t), io_alignment);
}

uint64_t RunLayout::get_page_offset(uint32_t page_index) const {
  const uint64_t max_page_count =
      divide_rounding_up(info_.filter_key_count, entries_per_index_page);
  return (is_segmented() ? sum_filter_sizes(max_page_count) : 0) + page_index * index_page_size;
}

uint64_t RunLayout::get_summary_word_count() const {
  return uint64_t{info_.page_count} + (is_segmented() ? get_segment_count() + 2 : 0);
}

uint64_t RunLayout::get_file_size() const {
  return sum_filter_sizes(info_.page_count) + info_.page_count * index_page_size +
         align_up(get_summary_word_count() * sizeof(uint64_t), io_alignment);
}

std::vector<uint64_t> RunSummary::encode() const {
  std::vector<uint64_t> words = fence_keys;
  words.insert(words.end(), filter_checksums.begin(), filter_checksums.end());
  words.insert(words.end(), {entry_count, max_locator_time});
  return words;
}

Task<uint32_t> compute_checksum_in_steps(ChecksumKey key, ByteSpan bytes,
                                         uint32_t preceding_checksum) {
  for (; bytes.size() > piece_size; bytes = bytes.subspan(piece_size)) {
    preceding_checksum = compute_run_checksum(key, bytes.first(piece_size), preceding_checksum);
    co_await Scheduler::get_current().wait_for_next_iteration();
  }
  co_return compute_run_checksum(key, bytes, preceding_checksum);
}

Task<Result<std::shared_ptr<const RunReader>>> RunReader::load(
    RunInfo info, StoreId index_key, std::unique_ptr<File> file,
    std::optional<BloomFilter>& whole_filter) {
  const RunLayout layout(info);
  const ChecksumKey key = get_checksum_key(info, index_key);
  VARVE_CO_ASSIGN_OR_RETURN(const uint64_t file_size, co_await file->get_size());
  if (file_size < layout.get_file_size()) {
    co_return make_error(StatusCode::kDataLoss, "run_id={} is truncated to file_size={}",
                         info.run_id, file_size);
  }
  std::vector<uint64_t> words(layout.get_summary_word_count());
  const MutableByteSpan bytes = std::as_writable_bytes(std::span(words));
  VARVE_CO_RETURN_IF_ERROR(co_await read_in_pieces(*file, layout.get_summary_offset(), bytes));
  uint32_t checksum = co_await compute_checksum_in_steps(key, bytes);
  RunSummary summary;
  if (layout.is_segmented()) {
    summary.filter_checksums.assign(words.begin() + info.page_count, words.end() - 2);
    summary.entry_count = *(words.end() - 2);
    summary.max_locator_time = static_cast<uint32_t>(words.back());
  } else {
    // Clearing a large filter would occupy the event loop.
    whole_filter = co_await run_in_worker(
        [count = layout.get_block_count(info.page_count)] { return BloomFilter(count); });
    VARVE_CO_RETURN_IF_ERROR(
        co_await read_in_pieces(*file, layout.get_filter_offset(0), whole_filter->get_bytes()));
    checksum = co_await compute_checksum_in_steps(key, whole_filter->get_bytes(), checksum);
    summary.entry_count = std::min(info.filter_key_count, info.page_count * entries_per_index_page);
    summary.max_locator_time = UINT32_MAX;
  }
  if (checksum != info.summary_checksum) {
    co_return make_error(StatusCode::kDataLoss, "the summary of run_id={} is damaged", info.run_id);
  }
  words.resize(info.page_count);
  summary.fence_keys = std::move(words);
  co_return std::make_shared<const RunReader>(info, index_key, std::move(file), std::move(summary));
}

RunReader::RunReader(RunInfo info, StoreId index_key, std::unique_ptr<File> file,
                     RunSummary summary)
    : info_(info),
      key_(get_checksum_key(info, index_key)),
      file_(std::move(file)),
      summary_(std::move(summary)) {
  for (size_t index = 0; index < summary_.fence_keys.size(); index += segment_page_count_)
    segment_fence_keys_.push_back(summary_.fence_keys[index]);
}

uint64_t RunReader::get_memory_bytes() const {
  return (summary_.fence_keys.capacity() + segment_fence_keys_.capacity()) * sizeof(uint64_t) +
         summary_.filter_checksums.capacity() * sizeof(uint32_t);
}

PageRange RunReader::find_pages(KeyRange range) const {
  return find_fenced_range(summary_.fence_keys, range);
}

PageRange RunReader::find_pages(uint64_t key, uint32_t segment_index) const {
  const uint32_t first = segment_index * segment_page_count_;
  const uint32_t page_count = std::min(segment_page_count_, info_.page_count - first);
  const PageRange pages =
      find_fenced_range(std::span(summary_.fence_keys).subspan(first, page_count), {key, key});
  return {first + pages.first, first + pages.end};
}

PageRange RunReader::find_segments(uint64_t key) const {
  if (segment_fence_keys_.size() == 1) return {0, 1};
  return find_fenced_range(segment_fence_keys_, {key, key});
}

size_t RunReader::estimate_position(uint32_t page_index, const Hash& hash) const {
  const std::vector<uint64_t>& fence_keys = summary_.fence_keys;
  if (page_index + 1 == fence_keys.size()) return 0;
  const uint64_t key_count = fence_keys[page_index + 1] - fence_keys[page_index];
  return (get_sort_key(hash) - fence_keys[page_index]) / (key_count / entries_per_index_page + 1);
}

Task<Result<Buffer>> RunReader::read_page_bytes(PageRange pages) const {
  Result<Buffer> bytes =
      co_await read_with_retries(*file_, first_page_offset_ + pages.first * index_page_size,
                                 (pages.end - pages.first) * index_page_size);
  if (!bytes.ok()) co_return make_error(StatusCode::kDataLoss, "{}", bytes.status());
  co_return bytes;
}

Status RunReader::decode_page(ByteSpan bytes, PageRange pages, uint32_t page_index,
                              std::vector<IndexEntry>& entries) const {
  ByteReader reader(bytes);
  reader.read_bytes((page_index - pages.first) * index_page_size);
  return decode_index_page(info_.run_id, key_, page_index, reader.read_bytes(index_page_size),
                           entries);
}

Task<Status> RunReader::read_pages(PageRange pages, std::vector<IndexEntry>& entries) const {
  if (pages.first == pages.end) co_return Status();
  VARVE_CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await read_page_bytes(pages));
  entries.reserve(entries.size() + (pages.end - pages.first) * entries_per_index_page);
  for (uint32_t page_index = pages.first; page_index < pages.end; ++page_index)
    VARVE_CO_RETURN_IF_ERROR(decode_page(bytes, pages, page_index, entries));
  co_return Status();
}

Task<Result<BloomFilter>> RunReader::read_filter(uint32_t segment_index) const {
  BloomFilter filter(layout_.get_filter_size(segment_index) / sizeof(BloomFilter::Block));
  VARVE_CO_RETURN_IF_ERROR(co_await read_in_pieces(*file_, layout_.get_filter_offset(segment_index),
                                                   filter.get_bytes()));
  // A filter that lacks a bit would hide a record from every look-up.
  if (compute_run_checksum(key_, filter.get_bytes()) != summary_.filter_checksums[segment_index] &&
      is_rule_enforced("store.run_filters_are_verified")) {
    co_return make_error(StatusCode::kDataLoss, "segment_index={} of run_id={} is damaged",
                         segment_index, info_.run_id);
  }
  co_return filter;
}

}  // namespace varve::store
