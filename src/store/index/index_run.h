#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>

#include "store/index/index_filter.h"
#include "store/pack/index_format.h"
#include "store/pack/local_store_files.h"

namespace varve::store {

class IndexRun;
using IndexRuns = std::vector<std::shared_ptr<IndexRun>>;

// The least-recently-used order of the pages that all runs cache. It must outlive the runs.
// Every read of a stripe needs the entry of its fragment, so the pages that have one are pinned:
// they are evicted only while they take over three quarters of the cache.
struct IndexPageCache {
  struct Page : ListHook {
    IndexRun* run = nullptr;
    uint32_t page_index = 0;
    bool is_pinned = false;
    std::vector<IndexEntry> entries;
  };

  IntrusiveList<Page>& get_order(const Page& page) { return page.is_pinned ? pinned_pages : pages; }

  uint64_t max_page_count = 0;
  uint64_t page_count = 0;
  uint64_t pinned_page_count = 0;
  IntrusiveList<Page> pages, pinned_pages;
};

struct RunFile {
  bool operator==(const RunFile&) const = default;

  RunId run_id{};
  size_t directory_index = 0;
};

// The pages [first, end).
struct PageRange {
  uint32_t first = 0;
  uint32_t end = 0;
};

// An immutable file of entries in sort key order. Its filter and one fence key per page are in RAM.
// No key of page i is below fence i or above fence i + 1.
class IndexRun {
 public:
  static constexpr uint64_t filter_bits_per_key = 14;

  // Returns kDataLoss or kNotFound unless the file matches info.
  static Task<Result<std::shared_ptr<IndexRun>>> load(StoreFiles& files, IndexPageCache& cache,
                                                      RunInfo info, size_t directory_index);
  IndexRun(IndexPageCache& cache, RunInfo info, StoreId store_id, std::unique_ptr<File> file,
           BloomFilter filter)
      : cache_(cache),
        info_(info),
        key_{info.has_keyed_checksums != 0 ? get_value(store_id) : 0},
        file_(std::move(file)),
        filter_(std::move(filter)) {}
  IndexRun(const IndexRun&) = delete;
  ~IndexRun() {
    cache_.page_count -= cached_pages_.size();
    cache_.pinned_page_count -= pinned_page_count_;
  }

  const RunInfo& get_info() const { return info_; }
  RunFile get_file() const { return {info_.run_id, directory_index_}; }
  const BloomFilter& get_filter() const { return filter_; }
  uint64_t get_fence_key(uint32_t page_index) const { return fence_keys_[page_index]; }
  uint64_t get_file_size() const;
  uint64_t get_memory_bytes() const { return filter_.get_size() + get_fences_size(); }

  // Return false only if no locator of the run, or of one page, names a stripe of unix_time or
  // later. The filter cannot exclude the new locator of a copied block, which has the prefix of the
  // old one.
  bool may_have_locators_since(uint32_t unix_time) const {
    return unix_time <= max_locator_time_ || observed_page_count_ < info_.page_count;
  }
  bool may_have_locators_since(uint32_t unix_time, uint32_t page_index) const {
    return unix_time <= max_locator_time_ || !is_page_observed_[page_index];
  }
  // Returns the pages that may hold keys of range.
  PageRange find_pages(KeyRange range) const;
  // Interpolates the index of hash within a full page between the fences, since keys are uniform.
  size_t estimate_position(uint32_t page_index, const Hash& hash) const;
  // Returns kDataLoss for a damaged or unreadable page.
  Task<Result<std::vector<IndexEntry>>> read_pages(PageRange pages);
  // The result is valid until the next cache_page of any run.
  const std::vector<IndexEntry>* find_cached_page(uint32_t page_index);
  void cache_page(uint32_t page_index, std::vector<IndexEntry> entries);
  // Caches the group of pages around page_index, once, while the cache is at most half full. A
  // cache that starts empty then fills with large reads instead of one read per look-up.
  Task<> cache_page_group(uint32_t page_index);

 private:
  friend class IndexRunWriter;

  uint64_t get_fences_offset() const { return uint64_t{info_.page_count} * index_page_size; }
  uint64_t get_fences_size() const { return uint64_t{info_.page_count} * sizeof(uint64_t); }
  uint64_t get_filter_offset() const {
    return get_fences_offset() + align_up(get_fences_size(), io_alignment);
  }
  MutableByteSpan get_fence_bytes() { return std::as_writable_bytes(std::span(fence_keys_)); }
  Task<uint32_t> compute_summary_checksum();
  void evict_page(uint32_t page_index);
  void observe_page(uint32_t page_index, std::span<const IndexEntry> entries);

  IndexPageCache& cache_;
  RunInfo info_;
  ChecksumKey key_;
  size_t directory_index_ = 0;
  std::unique_ptr<File> file_;
  BloomFilter filter_;
  std::vector<uint64_t> fence_keys_;
  // max_locator_time_ covers the observed pages: those that this process has written, or read with
  // read_pages. A sweep reads them all before its cycle copies any block.
  uint32_t max_locator_time_ = 0;
  uint32_t observed_page_count_ = 0;
  std::vector<bool> is_page_observed_;
  absl::node_hash_map<uint32_t, IndexPageCache::Page> cached_pages_;
  uint64_t pinned_page_count_ = 0;
  absl::flat_hash_set<uint32_t> read_group_indexes_;
};

// The pages that a merge reads or writes at a time; processing them takes about 200 microseconds.
inline constexpr uint32_t index_transfer_page_count = 64;

// Writes a new run. After an error the caller removes the file.
class IndexRunWriter {
 public:
  explicit IndexRunWriter(StoreFiles& files) : files_(files) {}

  // info supplies run_id, shard_index and filter_key_count.
  Task<Status> create(IndexPageCache& cache, RunInfo info, size_t directory_index);
  // Entries come in sort key order.
  void add_entry(const IndexEntry& entry) { entries_.push_back(entry); }
  void add_entries(std::span<const IndexEntry> entries) {
    entries_.insert(entries_.end(), entries.begin(), entries.end());
  }
  bool is_buffer_full() const {
    return entries_.size() >= index_transfer_page_count * entries_per_index_page;
  }
  Task<Status> write_full_pages() { return write_pages(entries_.size() / entries_per_index_page); }
  // Syncs the file. Returns null if the run is empty.
  Task<Result<std::shared_ptr<IndexRun>>> finish();

 private:
  Task<Status> write_pages(size_t page_count);
  void add_page(std::span<const IndexEntry> entries, MutableByteSpan page);

  StoreFiles& files_;
  std::shared_ptr<IndexRun> run_;
  std::vector<IndexEntry> entries_;
  uint64_t last_key_ = 0;
};

}  // namespace varve::store
