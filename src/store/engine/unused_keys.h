#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/hash.h"

namespace varve::store {

// The keys that a transfer has stored during the current epoch, and that no put or probe has named
// since. Their locations are marked, but nothing relies on them. Forgetting a key is always safe.
// Thread: owned by one event loop.
class UnusedKeys {
 public:
  enum class WatchId : uint64_t { none };

  // Precedes the lookup that finds key absent, so that a put or probe during it is noticed.
  WatchId begin_watch(const Hash& key) {
    if (watch_ids_.size() >= max_key_count) return WatchId::none;
    const WatchId id{++watch_count_};
    return watch_ids_.try_emplace(key, id).second ? id : WatchId::none;
  }
  // Adds key if is_absent and nothing has removed it since begin_watch.
  void end_watch(const Hash& key, WatchId id, bool is_absent) {
    const auto entry = watch_ids_.find(key);
    if (id == WatchId::none || entry == watch_ids_.end() || entry->second != id) return;
    entry->second = WatchId::none;
    if (!is_absent) watch_ids_.erase(entry);
  }
  void remove_key(const Hash& key) {
    if (!watch_ids_.empty()) watch_ids_.erase(key);
  }
  bool contains(const Hash& key) const {
    const auto entry = watch_ids_.find(key);
    return entry != watch_ids_.end() && entry->second == WatchId::none;
  }
  void clear() { watch_ids_ = {}; }

 private:
  static constexpr size_t max_key_count = 1 << 20;

  absl::flat_hash_map<Hash, WatchId> watch_ids_;
  uint64_t watch_count_ = 0;
};

}  // namespace varve::store
