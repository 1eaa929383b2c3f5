#include "store/client/scan_filter.h"

#include "base/units.h"
#include "store/client/object_cache.h"

namespace varve::store {

namespace {

constexpr uint64_t blocks_per_sample = 16;

}  // namespace

ScanFilter::ScanFilter(ObjectCache& cache, uint64_t cache_bytes)
    : cache_(cache),
      sample_tags_(cache_bytes / block_size / blocks_per_sample + 1),
      available_bytes_(std::make_shared<std::atomic<int64_t>>(cache_bytes / 4)) {}

// Returns true if the block is cached or was read recently.
bool ScanFilter::record_sample(const Hash& hash) {
  const uint64_t word = hash.get_word(2);
  const uint16_t tag = word >> 48 | 1;
  std::atomic<uint16_t>& slot = sample_tags_[word / blocks_per_sample % sample_tags_.size()];
  return slot.exchange(tag, std::memory_order_relaxed) == tag ||
         cache_.find(hash, /*is_used=*/false);
}

bool ScanFilter::record_and_detect_reuse(std::span<const Hash> hashes) {
  size_t sample_count = 0, reused_count = 0;
  for (const Hash& hash : hashes) {
    if (hash.get_word(2) % blocks_per_sample != 1) continue;  // This also skips the zero Hash.
    ++sample_count;
    if (record_sample(hash)) ++reused_count;
  }
  if (sample_count > 0) return 2 * reused_count >= sample_count;
  const auto first_stored = std::ranges::find_if_not(hashes, &Hash::is_zero);
  return first_stored == hashes.end() || record_sample(*first_stored);
}

std::shared_ptr<void> ScanFilter::try_reserve_blocks(size_t block_count) {
  const auto size = static_cast<int64_t>(block_count * block_size);
  const bool has_space = available_bytes_->fetch_sub(size) >= size;
  const std::shared_ptr<void> reservation(
      available_bytes_.get(),
      [available_bytes = available_bytes_, size](void*) { *available_bytes += size; });
  return has_space ? reservation : nullptr;
}

}  // namespace varve::store
