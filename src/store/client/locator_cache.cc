#include "store/client/locator_cache.h"

#include <sys/mman.h>
#include <unistd.h>

#include "store/mark.h"

namespace varve::store {

namespace {

uint32_t compute_tag(const Hash& key) {
  return mix_bits(mix_bits(key.get_word(0) ^ key.get_word(2)) + key.get_word(3)) | 1;
}

}  // namespace

LocatorCache::LocatorCache(uint64_t capacity_bytes)
    : missed_fragment_tags_(
          capacity_bytes / sizeof(Bucket) * entries_per_bucket * block_size / max_object_size + 1) {
  const size_t bucket_count = capacity_bytes / sizeof(Bucket) + 1;
  void* const memory = ::mmap(nullptr, bucket_count * sizeof(Bucket), PROT_READ | PROT_WRITE,
                              MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  VARVE_CHECK(memory != MAP_FAILED, "mmap of capacity_bytes={} failed with errno={}",
              capacity_bytes, errno);
  buckets_ = {static_cast<Bucket*>(memory), bucket_count};
  const uint64_t min_table_bytes = std::clamp(capacity_bytes / 4, kibibyte, mebibyte);
  Table rest = buckets_;
  for (; rest.size_bytes() / 4 >= min_table_bytes; rest = rest.first(rest.size() / 4)) {
    tables_.push_back(rest.subspan(rest.size() / 4));
  }
  tables_.push_back(rest);
  std::ranges::reverse(tables_);
  // A table that is in use soon touches all its pages, and each small one would take two faults and
  // a TLB flush on all cores. The first table keeps them, so that an idle node takes no huge page.
  const size_t offset = align_up(tables_.front().size_bytes(), ::getpagesize());
  if (offset < buckets_.size_bytes())
    ::madvise(static_cast<std::byte*>(memory) + offset, buckets_.size_bytes() - offset,
              MADV_HUGEPAGE);
}

LocatorCache::~LocatorCache() { ::munmap(buckets_.data(), buckets_.size_bytes()); }

uint64_t LocatorCache::get_used_bytes() const {
  const Table last_table = get_used_tables().back();
  return (last_table.data() + last_table.size() - buckets_.data()) * sizeof(Bucket);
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
  for (const Table table : get_used_tables()) {
    const Bucket& bucket = get_bucket(table, hash);
    for (size_t index = 0; index < entries_per_bucket; ++index) {
      if (const std::optional<Hash> key = load_key(bucket, index, hash))
        return decode_locator_key(*key);
    }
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
  const Hash key = encode_locator_key(hash, locator);
  const std::span<const Table> tables = get_used_tables();
  // No entry is ever cleared, so none of this hash follows an empty one.
  for (const Table table : tables) {
    Bucket& bucket = get_bucket(table, hash);
    for (size_t index = 0; index < entries_per_bucket; ++index) {
      const bool is_empty = bucket.tags[index].load(std::memory_order_relaxed) == 0;
      if (is_empty) count_new_entry(tables.size());
      if (is_empty || load_key(bucket, index, hash)) return store_entry(bucket, index, key);
    }
  }
  count_new_entry(tables.size());
  // Each table evicts in proportion to its size.
  const size_t distance =
      std::min<size_t>(std::countr_zero(hash.get_word(3)) / 2, tables.size() - 1);
  Bucket& bucket = get_bucket(tables[tables.size() - 1 - distance], hash);
  const uint32_t eviction_count = bucket.eviction_count.fetch_add(1, std::memory_order_relaxed);
  store_entry(bucket,
              first_evictable_index + eviction_count % (entries_per_bucket - first_evictable_index),
              key);
}

// The next table is taken into use when half of the entries are, since few have been evicted then.
void LocatorCache::count_new_entry(size_t used_table_count) {
  if (used_table_count == tables_.size()) return;
  const uint64_t entry_count = get_used_bytes() / sizeof(Bucket) * entries_per_bucket;
  if (2 * new_entry_count_.fetch_add(1, std::memory_order_relaxed) < entry_count) return;
  used_table_count_.compare_exchange_strong(used_table_count, used_table_count + 1,
                                            std::memory_order_relaxed);
}

void LocatorCache::store_entry(Bucket& bucket, size_t entry_index, const Hash& key) {
  bucket.words[entry_index][0].store(key.get_word(2), std::memory_order_relaxed);
  bucket.words[entry_index][1].store(key.get_word(3), std::memory_order_relaxed);
  bucket.tags[entry_index].store(compute_tag(key), std::memory_order_relaxed);
}

}  // namespace varve::store
