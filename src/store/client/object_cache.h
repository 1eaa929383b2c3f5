#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/hash.h"
#include "store/client/duplicate_filter.h"
#include "store/client/locator_cache.h"
#include "store/client/scan_filter.h"

namespace varve::store {

// Verified objects by hash, evicted by S3-FIFO: a new object enters a small queue, and moves to the
// main one only if it is used again, so a scan displaces at most a tenth of the cache. The small
// queue takes free memory only as evictions from it prove premature, so reads without reuse cycle
// through a few mebibytes. The cache also records which objects are being fetched.
// Thread: shared by the event loops of a node; each of its shards has a mutex.
class ObjectCache {
 public:
  // Receives hashes whose claims have ended, on the thread that released them.
  using ClaimListener = std::shared_ptr<const std::function<void(const std::vector<Hash>&)>>;

  explicit ObjectCache(uint64_t capacity_bytes);
  ~ObjectCache();

  // is_used is false for a prefetch, which does not count toward keeping the object.
  std::optional<Buffer> find(const Hash& hash, bool is_used = true);
  // contents should not be a slice of a larger allocation, all of which it would keep alive.
  void insert(const Hash& hash, Buffer contents, bool is_used = true);
  // Includes an estimate of the allocator's overhead per object.
  uint64_t get_used_bytes() const;

  // Returns true if the caller is to fetch the object and then release the claim. Otherwise the
  // object is cached or claimed, and listener receives hash once it is no longer claimed.
  bool try_claim(const Hash& hash, const ClaimListener& listener);
  // Likewise, without a listener.
  bool try_claim(const Hash& hash);
  // Calls each waiting listener once.
  void release_claims(std::span<const Hash> hashes);

  // It has a quarter of capacity_bytes: a locator saves a third of the cost of a read, and takes a
  // two-hundredth of the memory of its block.
  LocatorCache& get_locators() { return locators_; }
  DuplicateFilter& get_duplicates() { return duplicates_; }
  ScanFilter& get_scan_filter() { return scan_filter_; }

 private:
  class Shard;

  Shard& get_shard(const Hash& hash) { return *shards_[hash.get_word(3) & (shards_.size() - 1)]; }

  std::vector<std::unique_ptr<Shard>> shards_;
  LocatorCache locators_;
  DuplicateFilter duplicates_;
  ScanFilter scan_filter_;
};

}  // namespace varve::store
