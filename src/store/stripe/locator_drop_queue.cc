#include "store/stripe/locator_drop_queue.h"

#include "base/slices.h"
#include "runtime/combinators.h"
#include "runtime/cross_thread.h"
#include "store/index/page_search.h"
#include "store/protocol/store_protocol.h"

namespace varve::store {

namespace {

constexpr size_t max_key_count = 512 * 1024;
// The next epoch can begin within seconds.
constexpr size_t max_concurrent_part_count = 4;
// In a larger index, the pages of a full queue are too far apart to share reads.
constexpr uint64_t max_entry_count =
    uint64_t{max_key_count} * entries_per_index_page * max_skipped_page_count;
// Runs also hold dead entries, and the output of a merge is not cached.
constexpr uint64_t cache_bytes_per_cached_entry = 4 * sizeof(IndexEntry);

}  // namespace

LocatorDropQueue::LocatorDropQueue(LocalStore& store, const LocalStoreOptions& options)
    : store_(store), min_entry_count_(options.index_cache_bytes / cache_bytes_per_cached_entry) {}

Task<Status> LocatorDropQueue::add_keys(std::vector<Hash> keys, GcEpoch epoch) {
  const uint64_t entry_count = store_.get_usage().object_count;
  if (epoch > epoch_) keys_.clear();
  epoch_ = std::max(epoch_, epoch);
  if (entry_count <= min_entry_count_ || entry_count > max_entry_count || epoch < epoch_ ||
      (keys_.size() >= max_key_count && !tasks_.empty())) {
    co_return co_await store_.drop_unused(std::move(keys), epoch);
  }
  keys_.insert(keys_.end(), keys.begin(), keys.end());
  if (keys_.size() >= max_key_count && tasks_.empty()) start_drops();
  co_return Status();
}

void LocatorDropQueue::start_drops() {
  if (!keys_.empty()) tasks_.spawn(drop_keys(std::exchange(keys_, {}), epoch_));
}

Task<> LocatorDropQueue::drop_keys(std::vector<Hash> keys, GcEpoch epoch) {
  auto sort_keys = [keys = std::move(keys)]() mutable {
    std::ranges::sort(keys, {}, get_sort_key);
    return std::move(keys);
  };
  const std::vector<Hash> sorted_keys = co_await run_in_worker(std::move(sort_keys));
  const auto parts = split_into_slices(std::span(sorted_keys), max_list_length);
  const auto drop_part = [&](size_t index) {
    return store_.drop_unused({parts[index].begin(), parts[index].end()}, epoch);
  };
  (co_await for_each_concurrently(parts.size(), max_concurrent_part_count, drop_part))
      .IgnoreError();
}

}  // namespace varve::store
