#pragma once

#include <atomic>
#include <optional>

#include "store/protocol/stripe_format.h"

namespace varve::store {

// The locators of blocks that a node has written or read, and of their neighbors in a fragment, in
// 21 bytes each. A hit saves a cold read its look-up. It is a hint, which may be stale or, rarely,
// that of another block.
// Thread: shared by the event loops of a node, without locks; a tag reveals a torn entry.
class LocatorCache {
 public:
  explicit LocatorCache(uint64_t capacity_bytes);

  std::optional<FragmentRange> find(const Hash& hash);
  void insert(const Hash& hash, const FragmentRange& locator) { insert_entry(hash, locator, 0); }
  // A third of the cache is never evicted for entries of a manifest, which nobody may ever read.
  void insert_neighbors(std::span<const ManifestEntry> manifest);
  // Starts to load the memory that find or insert will need.
  void prefetch(const Hash& hash) { __builtin_prefetch(&get_bucket(hash)); }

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

  Bucket& get_bucket(const Hash& hash) { return buckets_[hash.get_word(1) % buckets_.size()]; }
  void insert_entry(const Hash& hash, const FragmentRange& locator, size_t first_evictable_index);
  static std::optional<Hash> load_key(const Bucket& bucket, size_t entry_index, const Hash& hash);

  std::vector<Bucket> buckets_;
  // Each fragment overwrites an earlier one of its slot.
  std::vector<std::atomic<uint32_t>> missed_fragment_tags_;
};

}  // namespace varve::store
