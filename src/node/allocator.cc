#include "node/allocator.h"

#include <mimalloc.h>
#include <sys/mman.h>

#include <bit>
#include <memory>
#include <thread>
#include <vector>

#include "base/units.h"

namespace varve::node {

#if !__has_feature(address_sanitizer)
namespace {

constexpr size_t huge_page_size = 2 * mebibyte;
constexpr size_t segment_size = 32 * mebibyte;  // mimalloc aligns a segment to its size.
// An arena's memory never returns to the kernel, so the indexes of a large store stay outside it.
constexpr size_t prefaulted_arena_size = 4 * gibibyte;
constexpr size_t prefaulted_segment_count = 2;
constexpr auto prefault_interval = std::chrono::milliseconds(100);

// Gives mimalloc size bytes of transparent huge pages, and returns their start, or null. A thread
// whose heap is committed lazily takes its first segment from an arena only if is_large is false.
std::byte* add_arena(size_t size, bool is_large) {
  size_t mapped_size = size + segment_size;
  void* memory = ::mmap(nullptr, mapped_size, PROT_READ | PROT_WRITE,
                        MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (memory == MAP_FAILED) return nullptr;
  void* const arena = std::align(segment_size, size, memory, mapped_size);
  ::madvise(arena, size, MADV_HUGEPAGE);
  mi_manage_os_memory(arena, size, /*is_committed=*/true, is_large, /*is_zero=*/true,
                      /*numa_node=*/-1);
  return static_cast<std::byte*>(arena);
}

// mimalloc takes an arena's first free segments, so trial allocations find those it will use next.
void prefault_arena(std::byte* arena) {
  ::pthread_setname_np(::pthread_self(), "varve-prefault");
  std::vector<void*> allocations(prefaulted_segment_count);
  for (size_t position = 0;; std::this_thread::sleep_for(prefault_interval)) {
    for (void*& allocation : allocations) allocation = mi_malloc(segment_size * 3 / 4);
    const size_t offset =
        std::bit_cast<uintptr_t>(allocations.back()) - std::bit_cast<uintptr_t>(arena);
    for (void* allocation : allocations) mi_free(allocation);
    if (offset >= prefaulted_arena_size) return;
    // A call holds the lock of the address space, so each takes only one page.
    for (; position / segment_size <= offset / segment_size; position += huge_page_size) {
      ::madvise(arena + position, huge_page_size, MADV_POPULATE_WRITE);
    }
  }
}

}  // namespace
#endif

void configure_node_allocator() {
#if !__has_feature(address_sanitizer)
  mi_option_disable(mi_option_allow_decommit);
  mi_option_enable(mi_option_large_os_pages);
#endif
}

void start_heap_prefaulter() {
#if !__has_feature(address_sanitizer)
  std::byte* const arena = add_arena(prefaulted_arena_size, /*is_large=*/true);
  if (arena != nullptr) std::thread(prefault_arena, arena).detach();
#endif
}

void reserve_huge_page_heap() {
#if !__has_feature(address_sanitizer)
  add_arena(segment_size, /*is_large=*/false);
#endif
}

void commit_new_thread_heaps([[maybe_unused]] bool is_eager) {
#if !__has_feature(address_sanitizer)
  mi_option_set(mi_option_eager_commit_delay, is_eager ? 0 : 1);
#endif
}

}  // namespace varve::node
