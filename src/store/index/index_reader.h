#pragma once

#include <absl/container/inlined_vector.h>

#include "store/index/index_state.h"
#include "store/pack/pack_table.h"

namespace varve::store {

struct IndexScan {
  std::vector<IndexEntry> entries;  // Live, and sorted by sort_entries.
  std::optional<uint64_t> next_key;
};

// What consecutive scans of one range have read of each run beyond their own entries. With it, a
// scan of many small steps reads and verifies each page about once, in large requests.
struct ScanReadAhead {
  struct RunPages {
    std::shared_ptr<IndexRun> run;
    PageRange pages;
    std::vector<IndexEntry> entries;
  };

  uint32_t page_count = 0;  // The least that is read of a run at a time, within the range.
  std::vector<RunPages> runs;
};

// Searches the index. A result is exact at the moment at which its Task returns, so a caller acts
// on it atomically until its next suspension. Searches wait while the index is rebuilt.
class IndexReader {
 public:
  using Locations = std::vector<std::optional<Location>>;
  struct Match {
    size_t hash_index;
    IndexEntry entry;
  };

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
  Task<Result<IndexScan>> scan(KeyRange range, ScanReadAhead& read_ahead);
  // Returns an upper bound.
  uint64_t estimate_entry_count(PartitionIndex partition) const;
  // Divides the live objects among the partitions in proportion to their entries.
  std::vector<PartitionSize> estimate_partition_sizes() const;

 private:
  enum class SearchKind : uint8_t { newest_copy, all_copies, prefix };
  struct PageRead {
    std::shared_ptr<IndexRun> run;
    uint32_t page_index;
    std::vector<size_t> hash_indexes;
  };
  struct Search {
    void add_if_matching(size_t hash_index, const IndexEntry& entry) {
      const Hash& hash = hashes[hash_index];
      if (kind == SearchKind::prefix ? have_same_prefix(entry.hash, hash) : entry.hash == hash)
        matches.push_back({hash_index, entry});
    }

    std::span<const Hash> hashes;
    SearchKind kind = SearchKind::newest_copy;
    uint32_t min_locator_time = 0;
    std::vector<Match> matches;
    std::map<std::pair<RunId, uint32_t>, PageRead> page_reads;
  };
  // A page that may have a hash.
  struct Candidate {
    const std::shared_ptr<IndexRun>* run;
    uint32_t page_index;
    size_t hash_index;
    const std::vector<IndexEntry>* page = nullptr;
    size_t position = 0;  // An estimate, within page.
  };
  using Candidates = absl::InlinedVector<Candidate, 32>;

  static bool search_page(std::span<const IndexEntry> page, size_t position, size_t hash_index,
                          Search& search);
  static Task<Status> read_and_search_page(const PageRead& page_read, Search& search);

  // Includes the entries that are not live.
  Task<Result<Search>> run_search(std::span<const Hash> hashes, SearchKind kind,
                                  uint32_t min_locator_time = 0);
  Task<Status> wait_until_intact();
  // Returns false if the search that began at generation must be repeated.
  bool accept_reads(uint64_t generation, const Status& read_status);
  void prefetch(const Hash& hash, uint32_t min_locator_time) const;
  // Returns true if the hash itself has a live entry, and search needs no older one.
  bool search_memtables(size_t hash_index, Search& search) const;
  void list_candidates(const Search& search, size_t hash_index, Candidates& candidates) const;
  static void search_candidates(Candidates& candidates, Search& search);
  // Leaves the pages that are not cached in page_reads.
  Search search_memory(std::span<const Hash> hashes, SearchKind kind,
                       uint32_t min_locator_time = 0) const;
  std::vector<Match> select_prefix_matches(Search search) const;
  Locations select_locations(const Search& search) const;
  uint64_t count_memtable_entries(PartitionIndex partition) const;
  KeyRange limit_scan_range(KeyRange range) const;
  // Makes read_ahead hold the pages of prefix, of exactly the current runs.
  Task<Status> read_scanned_pages(KeyRange prefix, KeyRange range, ScanReadAhead& read_ahead);

  const LocalStoreOptions& options_;
  const StoreFiles& files_;
  const PackTable& table_;
  IndexState& state_;
};

}  // namespace varve::store
