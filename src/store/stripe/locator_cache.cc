#include "store/stripe/locator_cache.h"

#include "store/mark.h"

namespace varve::store {

namespace {

uint32_t compute_tag(const Hash& key) {
  return mix_bits(mix_bits(key.get_word(0) ^ key.get_word(2)) + key.get_word(3)) | 1;
}

}  // namespace

LocatorCache::Bucket& LocatorCache::get_bucket(const Hash& hash) {
  std::call_once(is_allocated_, [this] { buckets_ = std::vector<Bucket>(bucket_count_); });
  return buckets_[hash.get_word(1) % bucket_count_];
}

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

void LocatorCache::insert(const Hash& hash, const FragmentRange& locator) {
  Bucket& bucket = get_bucket(hash);
  size_t index = 0;
  while (index < entries_per_bucket && !load_key(bucket, index, hash)) ++index;
  if (index == entries_per_bucket) {
    index = bucket.insertion_count.fetch_add(1, std::memory_order_relaxed) % entries_per_bucket;
  }
  const Hash key = encode_locator_key(hash, locator);
  bucket.words[index][0].store(key.get_word(2), std::memory_order_relaxed);
  bucket.words[index][1].store(key.get_word(3), std::memory_order_relaxed);
  bucket.tags[index].store(compute_tag(key), std::memory_order_relaxed);
}

}  // namespace varve::store
