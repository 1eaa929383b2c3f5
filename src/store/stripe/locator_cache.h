#pragma once

#include <atomic>
#include <mutex>
#include <optional>

#include "store/placement/record_key.h"

namespace varve::store {

// The locators of blocks that a node has written or read, in 21 bytes each. A hit saves a cold read
// its look-up. It is a hint, which may be stale or, rarely, that of another block.
// Thread: shared by the event loops of a node, without locks; a tag reveals a torn entry.
class LocatorCache {
 public:
  // The memory is allocated at the first use.
  explicit LocatorCache(uint64_t capacity_bytes)
      : bucket_count_(capacity_bytes / sizeof(Bucket) + 1) {}

  std::optional<FragmentRange> find(const Hash& hash);
  void insert(const Hash& hash, const FragmentRange& locator);

 private:
  static constexpr size_t entries_per_bucket = 3;

  struct alignas(64) Bucket {
    // Words 2 and 3 of each locator key.
    std::array<std::array<std::atomic<uint64_t>, 2>, entries_per_bucket> words;
    std::array<std::atomic<uint32_t>, entries_per_bucket> tags;  // Zero if the entry is empty.
    std::atomic<uint32_t> insertion_count;
  };

  Bucket& get_bucket(const Hash& hash);
  static std::optional<Hash> load_key(const Bucket& bucket, size_t entry_index, const Hash& hash);

  const size_t bucket_count_;
  std::once_flag is_allocated_;
  std::vector<Bucket> buckets_;
};

}  // namespace varve::store
