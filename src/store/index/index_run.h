#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>

#include "store/index/filter_cache.h"
#include "store/index/run_reader.h"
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

// A run of the index, with what the store's loop caches of it: filters and pages.
class IndexRun {
 public:
  // Returns kDataLoss or kNotFound unless the file matches info. It loads the filters that fit.
  static Task<Result<std::shared_ptr<IndexRun>>> load(StoreFiles& files, IndexPageCache& cache,
                                                      FilterCache& filter_cache, RunInfo info,
                                                      size_t directory_index);
  IndexRun(IndexPageCache& cache, FilterCache& filter_cache,
           std::shared_ptr<const RunReader> reader, size_t directory_index);
  IndexRun(const IndexRun&) = delete;
  ~IndexRun();

  const std::shared_ptr<const RunReader>& get_reader() const { return reader_; }
  const RunInfo& get_info() const { return reader_->get_info(); }
  RunFile get_file() const { return {get_info().run_id, directory_index_}; }
  // Without the filters that the FilterCache counts.
  uint64_t get_memory_bytes() const;

  SegmentFilter& get_segment(uint32_t segment_index) { return segments_[segment_index]; }
  // Returns whether the FilterCache admits an absent filter. The caller then awaits load_filter.
  bool reserve_filter(uint32_t segment_index);
  Task<Status> load_filter(uint32_t segment_index);
  // Caches those of the filters of the first segments that fit.
  void cache_filters(std::vector<BloomFilter> filters);

  // The result is valid until the next cache_page of any run.
  const std::vector<IndexEntry>* find_cached_page(uint32_t page_index);
  void cache_page(uint32_t page_index, std::vector<IndexEntry> entries);
  // Returns true once for the group of pages around page_index, while the cache is at most half
  // full. The caller then awaits cache_page_group. A cache that starts empty thus fills with large
  // reads instead of one read per look-up.
  bool reserve_page_group(uint32_t page_index);
  Task<> cache_page_group(uint32_t page_index);

 private:
  void evict_page(uint32_t page_index);

  IndexPageCache& cache_;
  FilterCache& filter_cache_;
  const std::shared_ptr<const RunReader> reader_;
  const size_t directory_index_;
  std::vector<SegmentFilter> segments_;
  absl::node_hash_map<uint32_t, IndexPageCache::Page> cached_pages_;
  uint64_t pinned_page_count_ = 0;
  absl::flat_hash_set<uint32_t> read_group_indexes_;
};

RunReaders list_readers(const IndexRuns& runs);

}  // namespace varve::store
