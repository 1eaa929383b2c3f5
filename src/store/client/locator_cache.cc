#include "store/client/locator_cache.h"

#include "store/mark.h"

namespace varve::store {

namespace {

uint32_t compute_tag(const Hash& key) {
  return mix_bits(mix_bits(key.get_word(0) ^ key.get_word(2)) + key.get_word(3)) | 1;
}

}  // namespace

LocatorCache::LocatorCache(uint64_t capacity_bytes)
    : buckets_(capacity_bytes / sizeof(Bucket) + 1),
      missed_fragment_tags_(buckets_.size() * entries_per_bucket * block_size / max_object_size +
                            1) {}

std::optional<Hash> LocatorCache::load_key(const Bucket& bucket, size_t entry_index,
                                           const Hash& hash) {
  const auto& words = bucket.words[entry_index];
  const auto key = std::bit_cast<Hash>(std::array{hash.get_word(0), hash.get_word(1),
                                                  words[0].load(std::memory_order_relaxed),
                                                  words[1].load(std::memory_order_relaxed)});
  if (bucket.tags[entry_index].load(std::memory_order_relaxed) != compute_tag(key))
    return std::nullopt;
  return key;
}

std::optional<FragmentRange> LocatorCache::find(const Hash& hash) {
  const Bucket& bucket = get_bucket(hash);
  for (size_t index = 0; index < entries_per_bucket; ++index) {
    if (const std::optional<Hash> key = load_key(bucket, index, hash))
      return decode_locator_key(*key);
  }
  return std::nullopt;
}

void LocatorCache::insert_neighbors(std::span<const ManifestEntry> manifest) {
  for (const ManifestEntry& entry : manifest) prefetch(entry.hash);
  for (const ManifestEntry& entry : manifest) insert_entry(entry.hash, entry.locator, 1);
}

bool LocatorCache::record_miss(const FragmentId& id) {
  const uint64_t bits = mix_bits(encode_fragment_key(id).get_word(1));
  const uint32_t tag = bits >> 32 | 1;
  std::atomic<uint32_t>& slot = missed_fragment_tags_[bits % missed_fragment_tags_.size()];
  const bool is_repeated = slot.load(std::memory_order_relaxed) == tag;
  slot.store(is_repeated ? 0 : tag, std::memory_order_relaxed);
  return is_repeated;
}

void LocatorCache::insert_entry(const Hash& hash, const FragmentRange& locator,
                                size_t first_evictable_index) {
  Bucket& bucket = get_bucket(hash);
  size_t index = 0;
  while (index < entries_per_bucket && bucket.tags[index].load(std::memory_order_relaxed) != 0 &&
         !load_key(bucket, index, hash)) {
    ++index;
  }
  if (index == entries_per_bucket) {
    index = first_evictable_index + bucket.eviction_count.fetch_add(1, std::memory_order_relaxed) %
                                        (entries_per_bucket - first_evictable_index);
  }
  const Hash key = encode_locator_key(hash, locator);
  bucket.words[index][0].store(key.get_word(2), std::memory_order_relaxed);
  bucket.words[index][1].store(key.get_word(3), std::memory_order_relaxed);
  bucket.tags[index].store(compute_tag(key), std::memory_order_relaxed);
}

}  // namespace varve::store
