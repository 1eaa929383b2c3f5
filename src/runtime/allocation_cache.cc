#include "runtime/allocation_cache.h"

#include <mimalloc.h>

#include <algorithm>
#include <bit>
#include <new>
#include <utility>

namespace varve {
namespace {

// The classes are mimalloc's: 16, 32, 48 and 64 bytes, and then four per doubling.
constexpr size_t get_class_size(size_t class_index) {
  return class_index < 4 ? 16 * (class_index + 1) : (5 + class_index % 4) << (3 + class_index / 4);
}

constexpr size_t get_class_index(size_t size) {
  const size_t last_offset = std::max<size_t>(size, 1) - 1;
  const size_t shift = std::bit_width(last_offset | 64) - 3;
  return 4 * (shift - 4) + (last_offset >> shift);
}

// Also bounds the total size of the allocations that one class keeps.
constexpr size_t max_cached_size = get_class_size(AllocationCache::size_class_count - 1);

static_assert([] {
  for (size_t index = 0; index < AllocationCache::size_class_count; ++index) {
    const size_t size = get_class_size(index);
    if (get_class_index(size) != index || get_class_index(size + 1) != index + 1) return false;
  }
  return get_class_index(0) == 0;
}());

constinit thread_local AllocationCache* current_cache = nullptr;

}  // namespace

AllocationCache::AllocationCache() : previous_(std::exchange(current_cache, this)) {
  for (size_t index = 0; index < size_class_count; ++index) {
    size_classes_[index].capacity =
        std::min(size_classes_[index].allocations.size(), max_cached_size / get_class_size(index));
  }
}

AllocationCache::~AllocationCache() {
  current_cache = previous_;
  for (size_t index = 0; index < size_class_count; ++index) {
    while (void* const allocation = take_allocation(index)) ::operator delete(allocation);
  }
}

}  // namespace varve

#if !__has_feature(address_sanitizer)

// Every thread rounds size up, because any allocation may be deleted on a thread with a cache.
void* operator new(size_t size) {
  using namespace varve;
  if (size > max_cached_size) return mi_new(size);
  const size_t class_index = get_class_index(size);
  void* const allocation =
      current_cache != nullptr ? current_cache->take_allocation(class_index) : nullptr;
  return allocation != nullptr ? allocation : mi_new(get_class_size(class_index));
}

void* operator new(size_t size, const std::nothrow_t& /*tag*/) noexcept {
  using namespace varve;
  return mi_new_nothrow(size > max_cached_size ? size : get_class_size(get_class_index(size)));
}

void operator delete(void* allocation, size_t size) noexcept {
  using namespace varve;
  if (allocation == nullptr) return;
  if (size > max_cached_size || current_cache == nullptr ||
      !current_cache->keep_allocation(get_class_index(size), allocation)) {
    mi_free(allocation);
  }
}

void operator delete(void* allocation) noexcept { mi_free(allocation); }

#endif
