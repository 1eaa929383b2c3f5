#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "base/hash.h"

namespace varve::store {

class ObjectCache;

// Decides which blocks of scans and large reads bypass the cache: those that nobody has read within
// about the cache's capacity, according to a sample of their hashes. A second reader caches them.
// Thread: shared by the event loops of a node.
class ScanFilter {
 public:
  ScanFilter(ObjectCache& cache, uint64_t cache_bytes);

  // Reserves the memory of blocks that bypass the cache. Returns null if all reservations together
  // would exceed a quarter of cache_bytes.
  std::shared_ptr<void> try_reserve_blocks(size_t block_count);
  // Records the blocks as read. Returns true if they should be cached.
  bool record_and_detect_reuse(std::span<const Hash> hashes);

 private:
  bool record_sample(const Hash& hash);

  ObjectCache& cache_;
  // Each sampled hash overwrites an earlier one of its slot.
  std::vector<std::atomic<uint16_t>> sample_tags_;
  // A reservation can outlive this object, in a posted callback.
  std::shared_ptr<std::atomic<int64_t>> available_bytes_;
};

}  // namespace varve::store
