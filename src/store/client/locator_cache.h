#pragma once

#include <atomic>
#include <optional>

#include "store/protocol/stripe_format.h"

namespace varve::store {

// The locators of blocks that a node has written or read, and of their neighbors in a fragment, in
// 21 bytes each. A hit saves a cold read its look-up. It is a hint, which may be stale or, rarely,
// that of another block. Memory is taken as the cache fills: it has several tables, each four times
// as large as the previous one, and starts to use one when the smaller ones are mostly full.
// Thread: shared by the event loops of a node, without locks; a tag reveals a torn entry.
class LocatorCache {
 public:
  explicit LocatorCache(uint64_t capacity_bytes);
  LocatorCache(const LocatorCache&) = delete;
  ~LocatorCache();

  std::optional<FragmentRange> find(const Hash& hash);
  // Calls visit(size_t index, const FragmentRange&) for each element of hashes that find finds.
  template <typename Visitor>
  void find_all(std::span<const Hash> hashes, Visitor visit) {
    constexpr size_t prefetch_distance = 8;
    for (const Hash& hash : hashes.first(std::min(hashes.size(), prefetch_distance)))
      prefetch(hash);
    for (size_t index = 0; index < hashes.size(); ++index) {
      if (index + prefetch_distance < hashes.size()) prefetch(hashes[index + prefetch_distance]);
      if (hashes[index].is_zero()) continue;
      if (const std::optional<FragmentRange> locator = find(hashes[index])) visit(index, *locator);
    }
  }
  void insert(const Hash& hash, const FragmentRange& locator) { insert_entry(hash, locator, 0); }
  // A third of the cache is never evicted for entries of a manifest, which nobody may ever read.
  void insert_neighbors(std::span<const ManifestEntry> manifest);
  // Starts to load the memory that find or insert will need.
  void prefetch(const Hash& hash) {
    for (const Table table : get_used_tables()) __builtin_prefetch(&get_bucket(table, hash));
  }
  uint64_t get_used_bytes() const;

  // Called when a read has had to look up a block of this fragment. Returns true if another did
  // too, among about as many fragments as the cache holds. The manifest is then likely to repay its
  // read.
  bool record_miss(const FragmentId& id);

 private:
  static constexpr size_t entries_per_bucket = 3;

  struct alignas(64) Bucket {
    // Words 2 and 3 of each locator key.
    std::array<std::array<std::atomic<uint64_t>, 2>, entries_per_bucket> words;
    std::array<std::atomic<uint32_t>, entries_per_bucket> tags;  // Zero if the entry is empty.
    std::atomic<uint32_t> eviction_count;
  };

  using Table = std::span<Bucket>;

  static Bucket& get_bucket(Table table, const Hash& hash) {
    return table[static_cast<unsigned __int128>(hash.get_word(1)) * table.size() >> 64];
  }
  std::span<const Table> get_used_tables() const {
    return std::span(tables_).first(used_table_count_.load(std::memory_order_relaxed));
  }
  void count_new_entry(size_t used_table_count);
  static void store_entry(Bucket& bucket, size_t entry_index, const Hash& key);
  void insert_entry(const Hash& hash, const FragmentRange& locator, size_t first_evictable_index);
  static std::optional<Hash> load_key(const Bucket& bucket, size_t entry_index, const Hash& hash);

  Table buckets_;              // Mapped memory, whose pages are not resident until they are used.
  std::vector<Table> tables_;  // The parts of buckets_, smallest first.
  std::atomic<size_t> used_table_count_ = 1;
  alignas(64) std::atomic<uint64_t> new_entry_count_ = 0;
  // Each fragment overwrites an earlier one of its slot.
  std::vector<std::atomic<uint32_t>> missed_fragment_tags_;
};

}  // namespace varve::store
