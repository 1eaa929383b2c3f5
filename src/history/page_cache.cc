#include "history/page_cache.h"

namespace varve::history {

namespace {

// The hash table slot, the clock element and the allocation headers of one page.
constexpr size_t slot_overhead_bytes = 256;
// These bound the time of one insert when most pages are referenced or in use.
constexpr size_t max_second_chance_count = 32;
constexpr size_t max_skip_count = 64;

}  // namespace

void PageCache::insert(const PageKey& key, std::shared_ptr<const Page> page) {
  const size_t size = page->get_memory_size() + slot_overhead_bytes;
  if (!slots_.try_emplace(key, Slot{std::move(page)}).second) return;
  used_bytes_ += size;
  clock_order_.push_back(key);
  evict_pages();
}

void PageCache::evict_pages() {
  for (size_t skip_count = 0; used_bytes_ > capacity_bytes_ && skip_count < max_skip_count;) {
    const PageKey key = clock_order_.front();
    clock_order_.pop_front();
    const auto position = slots_.find(key);
    Slot& slot = position->second;
    const bool has_second_chance =
        std::exchange(slot.is_referenced, false) && skip_count < max_second_chance_count;
    if (has_second_chance || slot.page.use_count() > 1) {
      clock_order_.push_back(key);
      ++skip_count;
    } else {
      used_bytes_ -= slot.page->get_memory_size() + slot_overhead_bytes;
      slots_.erase(position);
    }
  }
}

}  // namespace varve::history
