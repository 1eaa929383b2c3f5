#pragma once

#include <absl/container/inlined_vector.h>

#include "store/index/index_state.h"
#include "store/index/page_search.h"
#include "store/pack/pack_table.h"

namespace varve::store {

struct IndexScan {
  std::vector<IndexEntry> entries;  // Live, and sorted by sort_entries.
  std::optional<uint64_t> next_key;
};

// Has every entry of range that is live when it is taken. Any event loop may read it.
struct IndexSnapshot {
  KeyRange range;
  RunReaders runs;
  std::vector<IndexEntry> memtable_entries;
};

// Searches the index. A result is exact at the moment at which its Task returns, so a caller acts
// on it atomically until its next suspension. Searches wait while the index is rebuilt.
class IndexReader {
 public:
  using Locations = std::vector<std::optional<Location>>;
  using Match = IndexMatch;

  IndexReader(const LocalStoreOptions& options, const StoreFiles& files, const PackTable& table,
              IndexState& state)
      : options_(options), files_(files), table_(table), state_(state) {}

  // Returns the newest live location of each hash. A few hundred hashes take 100 microseconds.
  // If min_locator_time is not zero, all hashes are locator keys whose stripes have at least that
  // unix_time.
  Task<Result<Locations>> find(std::span<const Hash> hashes, uint32_t min_locator_time = 0);
  // Returns, for each hash in order, all its live entries from the newest to the oldest.
  Task<Result<std::vector<Match>>> find_all_copies(std::span<const Hash> hashes);
  // Returns, for each hash in order, its newest live entry, or else that of each key with its
  // prefix.
  Task<Result<std::vector<Match>>> find_by_prefix(std::span<const Hash> hashes);
  // Like find_by_prefix, but returns nothing if that would have to wait.
  std::vector<Match> find_cached_by_prefix(std::span<const Hash> hashes) const;
  // Returns the entries of a prefix of range, which are a few thousand at most.
  Task<Result<IndexScan>> scan(KeyRange range);
  // Covers a prefix of range that is at most step_count times as large as that of a scan.
  Task<Result<IndexSnapshot>> take_snapshot(KeyRange range, uint32_t step_count);
  // Returns an upper bound.
  uint64_t estimate_entry_count(PartitionIndex partition) const;
  // Divides the live objects among the partitions in proportion to their entries.
  std::vector<PartitionSize> estimate_partition_sizes() const;

 private:
  enum class SearchKind : uint8_t { newest_copy, all_copies, prefix };
  // A segment or a page of a run that may have a hash. It is valid until the next suspension.
  struct Candidate {
    const std::shared_ptr<IndexRun>* run;
    uint32_t index;
    uint32_t hash_index;
  };
  using Candidates = absl::InlinedVector<Candidate, 256>;
  struct Search {
    std::span<const Hash> hashes;
    SearchKind kind = SearchKind::newest_copy;
    uint32_t min_locator_time = 0;
    bool bypasses_cache = false;  // uncached_pages then has segments.
    std::vector<Match> matches{};
    std::vector<Candidate> uncached_pages{};
    std::vector<Candidate> uncached_filters{};
  };

  // Includes the entries that are not live.
  Task<Result<Search>> run_search(std::span<const Hash> hashes, SearchKind kind,
                                  uint32_t min_locator_time = 0);
  Task<Status> wait_until_intact();
  // Returns false if the search that began at generation must be repeated.
  bool accept_reads(uint64_t generation, const Status& read_status);
  // Returns true if the hash itself has a live entry, and search needs no older one.
  bool search_memtables(size_t hash_index, Search& search) const;
  void list_segments(const Search& search, uint32_t hash_index, Candidates& segments) const;
  void list_pages(const Candidate& segment, Search& search, Candidates& pages) const;
  static void search_cached_pages(const Candidates& pages, Search& search);
  Search search_memory(std::span<const Hash> hashes, SearchKind kind,
                       uint32_t min_locator_time = 0) const;
  Task<> load_filter(std::shared_ptr<IndexRun> run, uint32_t segment_index);
  Task<Status> search_uncached_pages(Search& search);
  std::vector<Match> select_prefix_matches(Search search) const;
  Locations select_locations(const Search& search) const;
  uint64_t count_memtable_entries(PartitionIndex partition) const;
  // Limits range to one shard, and to about page_count pages of each run and of the memtables.
  KeyRange limit_scan_range(KeyRange range, uint32_t page_count) const;
  void append_memtable_entries(KeyRange range, std::vector<IndexEntry>& entries) const;

  const LocalStoreOptions& options_;
  const StoreFiles& files_;
  const PackTable& table_;
  IndexState& state_;
  TaskGroup filter_loads_;
};

}  // namespace varve::store
