#include "store/index/run_writer.h"

#include <algorithm>

#include "runtime/runtime.h"
#include "store/record_key.h"

namespace varve::store {

namespace {

[[gnu::always_inline]] inline void insert_keys(std::span<const uint64_t> keys,
                                               BloomFilter& filter) {
  for (const uint64_t key : keys) filter.insert(key);
}

}  // namespace

Task<Status> RunWriter::create_file() {
  FileSystem& file_system = Runtime::get_current().get_file_system();
  VARVE_CO_ASSIGN_OR_RETURN(file_, co_await file_system.open_file(options_.path, OpenMode::create));
  run_.summary.fence_keys.reserve(
      divide_rounding_up(run_.info.filter_key_count, entries_per_index_page));
  co_return Status();
}

void RunWriter::add_page(std::span<const IndexEntry> entries, MutableByteSpan page) {
  RunSummary& summary = run_.summary;
  // The lowest valid fence: a look-up reads two pages only for a key that equals a fence.
  const uint64_t first_key = get_sort_key(entries.front().hash);
  summary.fence_keys.push_back(first_key > last_key_ ? last_key_ + 1 : first_key);
  last_key_ = get_sort_key(entries.back().hash);
  summary.entry_count += entries.size();
  VARVE_CHECK(summary.entry_count <= run_.info.filter_key_count,
              "entry_count={} exceeds filter_key_count={}", summary.entry_count,
              run_.info.filter_key_count);
  for (const auto& [key, location] : entries) {
    filter_keys_.push_back(get_filter_key(key));
    if (location.stored_size == 0)
      summary.max_locator_time = std::max(summary.max_locator_time, get_locator_time(key));
  }
  encode_index_page(run_.info.run_id, get_checksum_key(), run_.info.page_count++, entries, page);
}

Task<Status> RunWriter::write_pages(size_t page_count) {
  if (page_count == 0) co_return Status();
  const RunLayout layout(run_.info);
  const size_t entry_count = std::min(entries_.size(), page_count * entries_per_index_page);
  const Buffer pages = Buffer::allocate_aligned(page_count * index_page_size);
  for (size_t index = 0; index < page_count; ++index) {
    const size_t start = index * entries_per_index_page;
    add_page(
        std::span(entries_).subspan(start, std::min(entries_per_index_page, entry_count - start)),
        pages.get_span().subspan(index * index_page_size, index_page_size));
  }
  entries_.erase(entries_.begin(), entries_.begin() + entry_count);
  VARVE_CO_RETURN_IF_ERROR(
      co_await file_->write(layout.get_summary_offset(), pages, Durability::unsynced));
  while (filter_keys_.size() >= layout.get_segment_page_count() * entries_per_index_page)
    VARVE_CO_RETURN_IF_ERROR(co_await write_filter());
  co_return Status();
}

Task<Status> RunWriter::write_filter() {
  const RunLayout layout(run_.info);
  const auto segment_index = static_cast<uint32_t>(run_.summary.filter_checksums.size());
  const size_t key_count =
      std::min(filter_keys_.size(), layout.get_segment_page_count() * entries_per_index_page);
  BloomFilter filter(layout.get_filter_size(segment_index) / sizeof(BloomFilter::Block));
  run_vectorized<insert_keys>(std::span(filter_keys_).first(key_count), filter);
  filter_keys_.erase(filter_keys_.begin(), filter_keys_.begin() + key_count);
  run_.summary.filter_checksums.push_back(
      compute_run_checksum(get_checksum_key(), filter.get_bytes()));
  VARVE_CO_RETURN_IF_ERROR(
      co_await write_padded(layout.get_filter_offset(segment_index), filter.get_bytes()));
  filter_bytes_ += filter.get_size();
  if (filter_bytes_ <= options_.max_kept_filter_bytes) run_.filters.push_back(std::move(filter));
  co_return Status();
}

Task<Status> RunWriter::write_padded(uint64_t offset, ByteSpan bytes) {
  for (size_t position = 0; position < bytes.size(); position += options_.max_io_size) {
    const ByteSpan piece =
        bytes.subspan(position, std::min(options_.max_io_size, bytes.size() - position));
    const Buffer buffer = Buffer::allocate_aligned(align_up(piece.size(), io_alignment));
    std::fill(copy_bytes(piece, buffer.data()), buffer.end(), std::byte{0});
    VARVE_CO_RETURN_IF_ERROR(
        co_await file_->write(offset + position, buffer, Durability::unsynced));
  }
  co_return Status();
}

Task<Result<WrittenRun>> RunWriter::finish() {
  VARVE_CO_RETURN_IF_ERROR(
      co_await write_pages(divide_rounding_up(entries_.size(), entries_per_index_page)));
  if (run_.info.page_count == 0) co_return std::move(run_);
  if (!filter_keys_.empty()) VARVE_CO_RETURN_IF_ERROR(co_await write_filter());
  const std::vector<uint64_t> words = run_.summary.encode();
  const ByteSpan bytes = std::as_bytes(std::span(words));
  VARVE_CO_RETURN_IF_ERROR(co_await write_padded(RunLayout(run_.info).get_summary_offset(), bytes));
  VARVE_CO_RETURN_IF_ERROR(co_await file_->sync());
  run_.info.summary_checksum = co_await compute_checksum_in_steps(get_checksum_key(), bytes);
  run_.summary.fence_keys.shrink_to_fit();
  co_return std::move(run_);
}

}  // namespace varve::store
