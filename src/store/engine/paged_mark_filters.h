#pragma once

#include <deque>

#include "store/engine/local_store_space.h"
#include "store/engine/mark_filter.h"

namespace varve::store {

// The mark filters of one cycle that are in a file instead of memory. New marks are held back, and
// added to the filter of one partition at a time, in a single pass over it.
// The file is scratch space, which a restart fills again from the saved marks. It keeps its size
// between cycles, so that a store that has become full can still collect.
// Invariant: a page is used only if it matches its checksum in memory. After a failed pass, every
// method fails until the next create_filters. Thread: owned by one event loop.
class PagedMarkFilters {
 public:
  PagedMarkFilters(StoreFiles& files, const SpaceManager& space, HelperPool& helpers)
      : files_(files), space_(space), helpers_(helpers) {}

  // Replaces all filters with empty ones for partitions. Returns those for which the device has
  // space. block_counts is indexed by partition.
  Task<PartitionSet> create_filters(std::vector<uint64_t> block_counts, PartitionSet partitions,
                                    uint64_t salt, uint64_t max_pending_bytes);
  void clear();
  // Does nothing if there are filters again.
  Task<> remove_file();
  bool has_file() const { return file_ != nullptr; }
  bool is_empty() const { return filters_.empty(); }

  // Ignores the marks of partitions without a filter here.
  void add_marks(std::span<const uint64_t> marks);
  Task<Status> wait_for_capacity();
  // Returns when no mark is held back.
  Task<Status> write_all_marks();

  // These see only the marks that have been written.
  Task<Status> read_filter(PartitionIndex partition, uint64_t offset, MutableByteSpan destination);
  // Returns which marks have a filter here that can be read, and excludes them.
  Task<std::vector<bool>> find_absent_marks(std::vector<Mark> marks);

  uint64_t get_memory_bytes() const {
    return pending_count_ * sizeof(uint64_t) + page_count_ * sizeof(uint32_t);
  }

  // A pass owns it while it runs.
  struct FilterPages {
    uint64_t file_offset = 0;
    uint64_t block_count = 0;
    std::vector<uint32_t> checksums{};  // Empty until the first pass: no bit is set.
  };

 private:
  struct Filter {
    FilterPages pages;
    std::deque<uint64_t> pending_keys{};
  };

  // Returns the size that the file then has, which may be smaller.
  Task<uint64_t> resize_file(uint64_t size);
  bool is_pass_due() const;
  Task<> run_passes();

  StoreFiles& files_;
  const SpaceManager& space_;
  HelperPool& helpers_;
  std::shared_ptr<File> file_;
  bool may_have_file_ = true;
  std::vector<std::shared_ptr<Filter>> filters_;  // By partition, unless it is empty.
  uint64_t salt_ = 0;
  uint64_t page_count_ = 0;
  uint64_t max_pending_count_ = 0;
  uint64_t pending_count_ = 0;  // It includes the marks of the running pass.
  bool writes_all_marks_ = false;
  Status status_;
  Semaphore file_mutex_{1};
  Condition has_changed_;
  TaskGroup passes_;
};

}  // namespace varve::store
