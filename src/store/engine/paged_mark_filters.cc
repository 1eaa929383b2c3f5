#include "store/engine/paged_mark_filters.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/checksum.h"
#include "base/safety_rule.h"
#include "runtime/combinators.h"

namespace varve::store {

namespace {

using Block = BloomFilter::Block;
using FilterPages = PagedMarkFilters::FilterPages;

constexpr uint32_t file_number = 2;
constexpr uint64_t page_size = io_alignment;
constexpr uint64_t blocks_per_page = page_size / sizeof(Block);
constexpr uint64_t pages_per_transfer = 64;
constexpr size_t max_concurrent_transfer_count = 4, max_concurrent_lookup_count = 64;
constexpr size_t slice_key_count = 16 * 1024;

uint64_t count_pages(uint64_t block_count) {
  return divide_rounding_up(block_count, blocks_per_page);
}

// A page that lacks a bit would have a sweep delete a live record.
Task<Result<Buffer>> read_pages(File& file, uint64_t offset, std::span<const uint32_t> checksums) {
  const Buffer bytes =
      (co_await read_with_retries(file, offset, checksums.size() * page_size)).value_or(Buffer());
  bool is_intact = bytes.size() == checksums.size() * page_size;
  for (size_t index = 0; is_intact && index < checksums.size(); ++index) {
    is_intact = compute_crc32c(bytes.slice(index * page_size, page_size)) == checksums[index] ||
                !is_rule_enforced("store.paged_marks_are_verified");
  }
  if (is_intact) co_return bytes;
  co_return make_error(StatusCode::kDataLoss,
                       "the mark filters are damaged or unreadable after offset={}", offset);
}

[[gnu::always_inline]] inline void insert_keys(std::span<const uint64_t> keys, uint64_t block_count,
                                               uint64_t first_block_index, Block* blocks) {
  for (const uint64_t key : keys)
    blocks[BloomFilter::get_block_index(key, block_count) - first_block_index].insert(key);
}

// Adds keys to a filter, and returns its new checksums. It may run on any event loop.
Task<Result<FilterPages>> run_pass(std::string path, FilterPages pages, std::deque<uint64_t> keys) {
  FileSystem& file_system = Runtime::get_current().get_file_system();
  VARVE_CO_ASSIGN_OR_RETURN(const auto file,
                            co_await file_system.open_file(std::move(path), OpenMode::existing));
  const uint64_t page_count = count_pages(pages.block_count);
  std::vector<std::vector<uint64_t>> transfer_keys(
      divide_rounding_up(page_count, pages_per_transfer));
  for (auto& part : transfer_keys) part.reserve(keys.size() / transfer_keys.size() * 9 / 8);
  for (; !keys.empty(); keys.pop_front()) {
    if (keys.size() % slice_key_count == 0) co_await yield_if_due(Priority::marking);
    const uint64_t block_index = BloomFilter::get_block_index(keys.front(), pages.block_count);
    transfer_keys[block_index / (pages_per_transfer * blocks_per_page)].push_back(keys.front());
  }
  const bool is_first_pass = pages.checksums.empty();
  pages.checksums.resize(page_count);
  const auto update_pages = [&](size_t index) -> Task<Status> {
    const uint64_t first = index * pages_per_transfer;
    const uint64_t offset = pages.file_offset + first * page_size;
    const std::span checksums =
        std::span(pages.checksums).subspan(first, std::min(pages_per_transfer, page_count - first));
    const Buffer bytes = Buffer::allocate_aligned(checksums.size() * page_size);
    if (is_first_pass) {
      std::ranges::fill(bytes, std::byte{0});
    } else {
      VARVE_CO_ASSIGN_OR_RETURN(const Buffer old_bytes,
                                co_await read_pages(*file, offset, checksums));
      copy_bytes(old_bytes, bytes.data());
    }
    co_await yield_if_due(Priority::marking);
    run_vectorized<insert_keys>(std::exchange(transfer_keys[index], {}), pages.block_count,
                                first * blocks_per_page, reinterpret_cast<Block*>(bytes.data()));
    for (size_t page = 0; page < checksums.size(); ++page)
      checksums[page] = compute_crc32c(bytes.slice(page * page_size, page_size));
    co_return co_await file->write(offset, bytes, Durability::unsynced);
  };
  VARVE_CO_RETURN_IF_ERROR(co_await for_each_concurrently(
      transfer_keys.size(), max_concurrent_transfer_count, update_pages));
  co_return pages;
}

struct KeyLookup {
  size_t mark_index;
  uint64_t key;
  uint64_t block_offset;  // In the file.
  uint32_t page_checksum;
};

// Returns the mark_index of each key that is absent. It may run on any event loop.
Task<std::vector<size_t>> find_absent_keys(std::shared_ptr<File> file,
                                           std::vector<KeyLookup> lookups) {
  std::vector<size_t> absent_indexes;
  const auto test_key = [&](size_t index) -> Task<Status> {
    const KeyLookup& lookup = lookups[index];
    const uint64_t page_offset = align_down(lookup.block_offset, page_size);
    VARVE_CO_ASSIGN_OR_RETURN(const Buffer page,
                              co_await read_pages(*file, page_offset, {&lookup.page_checksum, 1}));
    Block block;
    std::memcpy(block.words.data(), page.data() + lookup.block_offset % page_size, sizeof(Block));
    if (!block.may_contain(lookup.key)) absent_indexes.push_back(lookup.mark_index);
    co_return Status();
  };
  (co_await attempt_each_concurrently(lookups.size(), max_concurrent_lookup_count, test_key))
      .IgnoreError();
  co_return absent_indexes;
}

}  // namespace

Task<PartitionSet> PagedMarkFilters::create_filters(std::vector<uint64_t> block_counts,
                                                    PartitionSet partitions, uint64_t salt,
                                                    uint64_t max_pending_bytes) {
  const Semaphore::Permit lock = co_await file_mutex_.acquire();
  clear();
  // Its writes would overwrite the new filters.
  co_await passes_.wait_until_empty();
  uint64_t page_count = 0;
  for (PartitionIndex partition = 0; partition < partition_count; ++partition)
    page_count += partitions[partition] ? count_pages(block_counts[partition]) : 0;
  const uint64_t file_page_count = co_await resize_file(page_count * page_size) / page_size;
  if (page_count == 0) co_return PartitionSet();
  if (file_page_count < page_count) {
    spdlog::warn("the store lacks space for its mark filters, and keeps page_count={} in memory",
                 page_count - file_page_count);
  }
  filters_.resize(partition_count);
  for (PartitionIndex partition = 0; partition < partition_count; ++partition) {
    const uint64_t count = count_pages(block_counts[partition]);
    if (page_count_ + count > file_page_count) partitions.reset(partition);
    if (!partitions[partition]) continue;
    filters_[partition] =
        std::make_shared<Filter>(Filter{{page_count_ * page_size, block_counts[partition]}});
    page_count_ += count;
  }
  salt_ = salt;
  max_pending_count_ = max_pending_bytes / sizeof(uint64_t);
  co_return partitions;
}

Task<uint64_t> PagedMarkFilters::resize_file(uint64_t size) {
  if (size == 0) {
    file_.reset();
    // A failure is the status of the device.
    if (std::exchange(may_have_file_, false))
      (co_await files_.remove_file(FileKind::marks, file_number)).IgnoreError();
    co_return 0;
  }
  may_have_file_ = true;
  auto file = co_await files_.create_file(FileKind::marks, file_number);
  if (!file.ok()) co_return 0;
  file_ = *std::move(file);
  const uint64_t old_size = (co_await file_->get_size()).value_or(0);
  size = std::min(size, old_size + align_down(space_.get_usage().headroom_bytes / 2, page_size));
  if (size == old_size) co_return size;
  const Status status = files_.check_write(
      co_await (size < old_size ? file_->truncate(size) : file_->allocate(size)));
  co_return status.ok() ? size : std::min(size, old_size);
}

Task<> PagedMarkFilters::remove_file() {
  const Semaphore::Permit lock = co_await file_mutex_.acquire();
  if (is_empty()) co_await resize_file(0);
}

void PagedMarkFilters::clear() {
  filters_.clear();
  page_count_ = pending_count_ = 0;
  writes_all_marks_ = false;
  status_ = {};
  has_changed_.notify_all();
}

void PagedMarkFilters::add_marks(std::span<const uint64_t> marks) {
  if (is_empty() || !status_.ok()) return;
  for (const uint64_t mark : marks) {
    Filter* const filter = filters_[get_partition(Mark{mark})].get();
    if (filter == nullptr) continue;
    filter->pending_keys.push_back(MarkFilter::compute_key(Mark{mark}, salt_));
    ++pending_count_;
  }
  if (passes_.empty() && is_pass_due()) passes_.spawn(run_passes());
}

bool PagedMarkFilters::is_pass_due() const {
  return status_.ok() && pending_count_ > (writes_all_marks_ ? 0 : max_pending_count_ / 4 * 3);
}

Task<> PagedMarkFilters::run_passes() {
  while (is_pass_due()) {
    // The pass that adds the most marks per page.
    const auto get_benefit = [](const std::shared_ptr<Filter>& filter) {
      return filter ? 1.0 * filter->pending_keys.size() / count_pages(filter->pages.block_count)
                    : 0;
    };
    const size_t index = std::ranges::max_element(filters_, {}, get_benefit) - filters_.begin();
    const std::shared_ptr<Filter> filter = filters_[index];
    const uint64_t key_count = filter->pending_keys.size();
    Result<FilterPages> pages = co_await helpers_.run_job(
        [path = files_.get_path(FileKind::marks, file_number, 0), old_pages = filter->pages,
         keys = std::exchange(filter->pending_keys, {})]() mutable {
          return run_pass(std::move(path), std::move(old_pages), std::move(keys));
        });
    if (is_empty()) co_return;
    status_ =
        absl::IsDataLoss(pages.status()) ? pages.status() : files_.check_write(pages.status());
    if (pages.ok()) filter->pages = *std::move(pages);
    pending_count_ -= key_count;
    has_changed_.notify_all();
  }
}

Task<Status> PagedMarkFilters::wait_for_capacity() {
  while (status_.ok() && pending_count_ > max_pending_count_) co_await has_changed_.wait();
  co_return status_;
}

Task<Status> PagedMarkFilters::write_all_marks() {
  writes_all_marks_ = !is_empty();
  if (passes_.empty() && is_pass_due()) passes_.spawn(run_passes());
  while (status_.ok() && pending_count_ > 0) co_await has_changed_.wait();
  co_return status_;
}

Task<Status> PagedMarkFilters::read_filter(PartitionIndex partition, uint64_t offset,
                                           MutableByteSpan destination) {
  VARVE_CO_RETURN_IF_ERROR(status_);
  if (is_empty() || filters_[partition] == nullptr)
    co_return make_error(StatusCode::kAborted, "partition={} has no paged filter", partition);
  const std::shared_ptr<const Filter> filter = filters_[partition];
  const std::shared_ptr<File> file = file_;
  const std::span<const uint32_t> checksums = filter->pages.checksums;
  if (checksums.empty()) std::ranges::fill(destination, std::byte{0});
  while (!checksums.empty() && !destination.empty()) {
    const uint64_t first = offset / page_size, skipped_size = offset % page_size;
    const uint64_t size = std::min(destination.size(), pages_per_transfer * page_size);
    VARVE_CO_ASSIGN_OR_RETURN(
        const Buffer bytes,
        co_await read_pages(
            *file, filter->pages.file_offset + first * page_size,
            checksums.subspan(first, divide_rounding_up(skipped_size + size, page_size))));
    copy_bytes(bytes.slice(skipped_size, size), destination.data());
    destination = destination.subspan(size);
    offset += size;
  }
  co_return Status();
}

Task<std::vector<bool>> PagedMarkFilters::find_absent_marks(std::vector<Mark> marks) {
  std::vector<bool> is_absent(marks.size());
  std::vector<KeyLookup> lookups;
  for (size_t index = 0; index < marks.size() && !is_empty() && status_.ok(); ++index) {
    const Filter* const filter = filters_[get_partition(marks[index])].get();
    if (filter == nullptr) continue;
    const auto& [file_offset, block_count, checksums] = filter->pages;
    is_absent[index] = checksums.empty();
    if (checksums.empty()) continue;
    const uint64_t key = MarkFilter::compute_key(marks[index], salt_);
    const uint64_t block_index = BloomFilter::get_block_index(key, block_count);
    lookups.push_back({index, key, file_offset + block_index * sizeof(Block),
                       checksums[block_index / blocks_per_page]});
  }
  if (lookups.empty()) co_return is_absent;
  const std::vector<size_t> absent_indexes =
      co_await helpers_.run_job([file = file_, lookups = std::move(lookups)]() mutable {
        return find_absent_keys(std::move(file), std::move(lookups));
      });
  for (const size_t index : absent_indexes) is_absent[index] = true;
  co_return is_absent;
}

}  // namespace varve::store
