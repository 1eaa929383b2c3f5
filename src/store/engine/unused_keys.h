#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/safety_rule.h"
#include "store/engine/mark_file.h"

namespace varve::store {

// The keys that a transfer has stored during the current epoch, and that no put or probe has named
// since. Their locations are marked, but nothing relies on them. Forgetting a key is always safe.
// Invariant: a key that this set lacks has no unused_key record in the file, or a later used_key.
// Thread: owned by one event loop.
class UnusedKeys {
 public:
  enum class WatchId : uint64_t { none };

  explicit UnusedKeys(MarkFile& file) : file_(file) {}

  // Applies an unused_key or used_key record. Returns false if it is invalid.
  bool load_record(MarkRecordKind kind, MarkFile::Words words) {
    if (words.size_bytes() != sizeof(Hash)) return false;
    const auto key = ByteReader(std::as_bytes(words)).read<Hash>();
    watch_ids_.erase(key);
    if (kind == MarkRecordKind::unused_key) watch_ids_[key] = WatchId::none;
    return true;
  }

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
    if (is_absent) {
      append_record(MarkRecordKind::unused_key, key);
    } else {
      watch_ids_.erase(entry);
    }
  }
  // The file must be durable before the put or probe of key is confirmed.
  void remove_key(const Hash& key) {
    if (watch_ids_.empty()) return;
    if (contains(key) && is_rule_enforced("store.use_of_key_is_saved")) {
      append_record(MarkRecordKind::used_key, key);
    }
    watch_ids_.erase(key);
  }
  bool contains(const Hash& key) const {
    const auto entry = watch_ids_.find(key);
    return entry != watch_ids_.end() && entry->second == WatchId::none;
  }
  // The caller also restarts or discards the file.
  void clear() { watch_ids_ = {}; }

 private:
  static constexpr size_t max_key_count = 1 << 20;

  void append_record(MarkRecordKind kind, const Hash& key) {
    file_.append(kind, std::bit_cast<std::array<uint64_t, sizeof(Hash) / sizeof(uint64_t)>>(key));
  }

  MarkFile& file_;
  absl::flat_hash_map<Hash, WatchId> watch_ids_;
  uint64_t watch_count_ = 0;
};

}  // namespace varve::store
