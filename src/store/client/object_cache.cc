#include "store/client/object_cache.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <bit>
#include <deque>
#include <mutex>

#include "base/units.h"

namespace varve::store {

namespace {

constexpr uint64_t min_shard_bytes = 16 * mebibyte;
constexpr uint64_t max_shard_count = 256;
constexpr uint64_t initial_small_queue_bytes = 16 * mebibyte;  // Of all shards.
constexpr uint64_t entry_overhead_bytes = 192;
constexpr int8_t max_reuse_count = 3;

// A block fits a size class of the allocator exactly. The classes are up to a quarter apart.
uint64_t get_charged_size(const Buffer& contents) {
  const uint64_t slack_bytes = contents.size() == block_size ? 0 : contents.size() / 4;
  return contents.size() + slack_bytes + entry_overhead_bytes;
}

}  // namespace

class alignas(64) ObjectCache::Shard {
 public:
  using Listeners = absl::InlinedVector<ClaimListener, 1>;
  enum class ClaimResult { claimed, cached, queued };

  Shard(uint64_t capacity_bytes, uint64_t small_queue_limit_bytes)
      : capacity_bytes_(capacity_bytes),
        small_queue_limit_bytes_(small_queue_limit_bytes),
        ghost_tags_(std::bit_ceil(2 * capacity_bytes / block_size)) {}

  std::optional<Buffer> find(const Hash& hash, bool is_used) {
    const std::lock_guard lock(mutex_);
    const auto position = entries_.find(hash);
    if (position == entries_.end()) return std::nullopt;
    Entry& entry = position->second;
    if (is_used && entry.reuse_count < max_reuse_count) ++entry.reuse_count;
    return entry.contents;
  }

  // locator_bytes is this shard's part of the memory that locators take.
  void insert(const Hash& hash, Buffer contents, bool is_used, uint64_t locator_bytes) {
    const uint64_t size = get_charged_size(contents);
    const uint64_t limit_bytes = subtract_saturating(
        capacity_bytes_, subtract_saturating(locator_bytes, capacity_bytes_ / 16));
    const std::lock_guard lock(mutex_);
    if (size > limit_bytes || entries_.contains(hash)) return;
    const bool was_evicted_recently = get_ghost_slot(hash) == get_ghost_tag(hash);
    if (was_evicted_recently) small_queue_limit_bytes_ += size;
    trim_small_queue(size);
    while (small_queue_.bytes + main_queue_.bytes + size > limit_bytes) {
      advance_eviction(is_small_queue_large() || main_queue_.bytes == 0 ? small_queue_
                                                                        : main_queue_);
    }
    entries_.emplace(hash, Entry{std::move(contents), is_used ? int8_t{0} : int8_t{-1}});
    (was_evicted_recently ? main_queue_ : small_queue_).push(hash, size);
  }

  uint64_t get_used_bytes() {
    const std::lock_guard lock(mutex_);
    return small_queue_.bytes + main_queue_.bytes;
  }

  ClaimResult try_claim(const Hash& hash, const ClaimListener& listener) {
    const std::lock_guard lock(mutex_);
    if (entries_.contains(hash)) return ClaimResult::cached;
    const auto [claim, is_new] = claims_.try_emplace(hash);
    if (is_new) return ClaimResult::claimed;
    if (listener != nullptr) claim->second.push_back(listener);
    return ClaimResult::queued;
  }

  Listeners release_claim(const Hash& hash) {
    const std::lock_guard lock(mutex_);
    auto claim = claims_.extract(hash);
    VARVE_CHECK(!claim.empty(), "hash={} is not claimed", format_hash(hash));
    return std::move(claim.mapped());
  }

 private:
  struct Entry {
    Buffer contents;
    int8_t reuse_count = 0;  // -1 for a prefetched object that has not been used.
  };
  struct Queue {
    void push(const Hash& hash, uint64_t size) {
      hashes.push_back(hash);
      bytes += size;
    }

    std::deque<Hash> hashes;
    uint64_t bytes = 0;
  };

  bool is_small_queue_large() const { return small_queue_.bytes > capacity_bytes_ / 10; }

  // Evicts objects that were used only once, while the small queue is above its limit.
  void trim_small_queue(uint64_t new_size) {
    while (small_queue_.bytes > small_queue_limit_bytes_) {
      const bool awaits_reader = entries_.find(small_queue_.hashes.front())->second.reuse_count < 0;
      if (awaits_reader && !is_small_queue_large()) {
        small_queue_limit_bytes_ += new_size;
        return;
      }
      advance_eviction(small_queue_);
    }
  }

  // Evicts the oldest object of queue, or moves it to the main queue if it has been used again.
  void advance_eviction(Queue& queue) {
    const Hash hash = queue.hashes.front();
    const auto position = entries_.find(hash);
    const uint64_t size = get_charged_size(position->second.contents);
    queue.hashes.pop_front();
    queue.bytes -= size;
    if (position->second.reuse_count > 0) {
      --position->second.reuse_count;
      main_queue_.push(hash, size);
      return;
    }
    entries_.erase(position);
    if (&queue == &small_queue_) get_ghost_slot(hash) = get_ghost_tag(hash);
  }

  uint16_t& get_ghost_slot(const Hash& hash) {
    return ghost_tags_[hash.get_word(2) & (ghost_tags_.size() - 1)];
  }
  static uint16_t get_ghost_tag(const Hash& hash) { return hash.get_word(2) >> 48 | 1; }

  std::mutex mutex_;
  uint64_t capacity_bytes_;
  uint64_t small_queue_limit_bytes_;
  absl::flat_hash_map<Hash, Entry> entries_;
  Queue small_queue_, main_queue_;
  // Objects that were evicted from the small queue. Each overwrites an earlier one of its slot.
  std::vector<uint16_t> ghost_tags_;
  absl::flat_hash_map<Hash, Listeners> claims_;
};

ObjectCache::ObjectCache(uint64_t capacity_bytes)
    : locators_(capacity_bytes / 4), scan_filter_(*this, capacity_bytes) {
  const uint64_t shard_count =
      std::bit_floor(std::clamp<uint64_t>(capacity_bytes / min_shard_bytes, 1, max_shard_count));
  while (shards_.size() < shard_count) {
    shards_.push_back(std::make_unique<Shard>(capacity_bytes / shard_count,
                                              initial_small_queue_bytes / shard_count));
  }
}

ObjectCache::~ObjectCache() = default;

std::optional<Buffer> ObjectCache::find(const Hash& hash, bool is_used) {
  return get_shard(hash).find(hash, is_used);
}

void ObjectCache::insert(const Hash& hash, Buffer contents, bool is_used) {
  get_shard(hash).insert(hash, std::move(contents), is_used,
                         locators_.get_used_bytes() / shards_.size());
}

uint64_t ObjectCache::get_used_bytes() const {
  uint64_t used_bytes = 0;
  for (const std::unique_ptr<Shard>& shard : shards_) used_bytes += shard->get_used_bytes();
  return used_bytes;
}

bool ObjectCache::try_claim(const Hash& hash, const ClaimListener& listener) {
  const Shard::ClaimResult result = get_shard(hash).try_claim(hash, listener);
  if (result == Shard::ClaimResult::cached) (*listener)({hash});
  return result == Shard::ClaimResult::claimed;
}

bool ObjectCache::try_claim(const Hash& hash) {
  return get_shard(hash).try_claim(hash, nullptr) == Shard::ClaimResult::claimed;
}

void ObjectCache::release_claims(std::span<const Hash> hashes) {
  using Notification = std::pair<ClaimListener, std::vector<Hash>>;
  std::vector<Notification> notifications;  // At most one per event loop.
  for (const Hash& hash : hashes) {
    for (const ClaimListener& listener : get_shard(hash).release_claim(hash)) {
      auto position = std::ranges::find(notifications, listener, &Notification::first);
      if (position == notifications.end()) {
        position = notifications.insert(position, {listener, {}});
      }
      position->second.push_back(hash);
    }
  }
  for (const auto& [listener, released_hashes] : notifications) (*listener)(released_hashes);
}

}  // namespace varve::store
