#pragma once

#include "runtime/file_system.h"
#include "store/index/index_filter.h"
#include "store/pack/index_format.h"

namespace varve::store {

// The pages, or the segments, [first, end).
struct PageRange {
  uint32_t first = 0;
  uint32_t end = 0;
};

// Where the parts of a run's file are; see docs/formats/store.md. A segment is a range of pages
// with a filter of its own. A run of an earlier release is a single segment.
class RunLayout {
 public:
  // The filters of larger runs take most of the memory, and spare the fewest reads per byte.
  static constexpr uint64_t small_run_bits_per_key = 14, large_run_bits_per_key = 10;
  static constexpr uint64_t min_large_run_key_count = 1 << 20;

  // Returns the format field of a new run.
  static uint16_t encode_format(uint32_t segment_page_count);

  explicit RunLayout(const RunInfo& info) : info_(info) {}

  bool is_segmented() const { return info_.has_keyed_checksums > 1; }
  uint32_t get_segment_page_count() const;
  uint32_t get_segment_count() const;
  PageRange get_segment_pages(uint32_t segment_index) const;
  // Of the filter of a segment that has page_count pages.
  uint64_t get_block_count(uint32_t page_count) const;
  uint64_t get_filter_size(uint32_t segment_index) const;
  uint64_t get_filter_offset(uint32_t segment_index) const;
  uint64_t get_page_offset(uint32_t page_index) const;
  uint64_t get_summary_offset() const { return get_page_offset(info_.page_count); }
  uint64_t get_summary_word_count() const;
  // Without the unwritten space for the filters of entries that turned out to be dead.
  uint64_t get_file_size() const;

 private:
  // Returns the bytes that the padded filters of the first page_count pages take.
  uint64_t sum_filter_sizes(uint64_t page_count) const;

  RunInfo info_;
};

// What a run keeps in memory beside its filters.
struct RunSummary {
  std::vector<uint64_t> encode() const;

  // No key of page i is below fence i or above fence i + 1.
  std::vector<uint64_t> fence_keys{};
  std::vector<uint32_t> filter_checksums{};  // By segment.
  uint64_t entry_count = 0;
  uint32_t max_locator_time = 0;  // No locator of the run names a later stripe.
};

// Returns the keyed checksum of bytes, in steps that do not occupy the event loop.
Task<uint32_t> compute_checksum_in_steps(ChecksumKey key, ByteSpan bytes,
                                         uint32_t preceding_checksum = 0);

// An immutable file of entries in sort key order. Thread: any event loop.
class RunReader {
 public:
  // Returns kDataLoss unless file matches info. The filter of a run that is not segmented can be
  // verified only together with its fences, so it is assigned to whole_filter.
  static Task<Result<std::shared_ptr<const RunReader>>> load(
      RunInfo info, StoreId index_key, std::unique_ptr<File> file,
      std::optional<BloomFilter>& whole_filter);
  RunReader(RunInfo info, StoreId index_key, std::unique_ptr<File> file, RunSummary summary);

  const RunInfo& get_info() const { return info_; }
  const RunLayout& get_layout() const { return layout_; }
  uint64_t get_entry_count() const { return summary_.entry_count; }
  uint64_t get_fence_key(uint32_t page_index) const { return summary_.fence_keys[page_index]; }
  uint64_t get_memory_bytes() const;
  // The filter cannot exclude the new locator of a copied block, which has the prefix of the old.
  bool may_have_locators_since(uint32_t unix_time) const {
    return unix_time <= summary_.max_locator_time;
  }

  // These return the pages or the segments that may hold the keys.
  PageRange find_pages(KeyRange range) const;
  PageRange find_pages(uint64_t key, uint32_t segment_index) const;
  PageRange find_segments(uint64_t key) const;
  // Interpolates the index of hash within a full page between the fences, since keys are uniform.
  size_t estimate_position(uint32_t page_index, const Hash& hash) const;

  // These return kDataLoss for damaged or unreadable bytes. read_pages appends to entries.
  Task<Status> read_pages(PageRange pages, std::vector<IndexEntry>& entries) const;
  Task<Result<Buffer>> read_page_bytes(PageRange pages) const;
  // Appends the entries of page_index. bytes is the result of read_page_bytes(pages).
  Status decode_page(ByteSpan bytes, PageRange pages, uint32_t page_index,
                     std::vector<IndexEntry>& entries) const;
  Task<Result<BloomFilter>> read_filter(uint32_t segment_index) const;

 private:
  const RunInfo info_;
  const RunLayout layout_{info_};
  const ChecksumKey key_;
  const std::unique_ptr<File> file_;
  const RunSummary summary_;
  const uint32_t segment_page_count_ = layout_.get_segment_page_count();
  const uint64_t first_page_offset_ = layout_.get_page_offset(0);
  std::vector<uint64_t> segment_fence_keys_;
};

using RunReaders = std::vector<std::shared_ptr<const RunReader>>;

}  // namespace varve::store
