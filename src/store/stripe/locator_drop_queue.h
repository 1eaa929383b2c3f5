#pragma once

#include "store/engine/local_store.h"

namespace varve::store {

// Drops the old locators of the blocks that collection has copied. In a large index, each can
// cost the read of a page, so it collects them and drops them in the order of the index.
// A key that a restart or a new epoch discards is left to the next sweep's check of duplicates.
// Thread: owned by one event loop.
class LocatorDropQueue {
 public:
  LocatorDropQueue(LocalStore& store, const LocalStoreOptions& options);

  // Calls LocalStore::drop_unused, now or at the next start_drops.
  Task<Status> add_keys(std::vector<Hash> keys, GcEpoch epoch);
  void start_drops();
  // LocalStore::end_cycle would keep the locators that are not dropped yet.
  bool is_idle() const { return keys_.empty() && tasks_.empty(); }

 private:
  Task<> drop_keys(std::vector<Hash> keys, GcEpoch epoch);

  LocalStore& store_;
  const uint64_t min_entry_count_;  // Up to this many records, keys are dropped at once.
  std::vector<Hash> keys_;
  GcEpoch epoch_{};  // Of keys_.
  TaskGroup tasks_;
};

}  // namespace varve::store
