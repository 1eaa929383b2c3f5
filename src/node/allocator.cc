#include "node/allocator.h"

#include <mimalloc.h>
#include <sys/mman.h>

#include <memory>

#include "base/units.h"

namespace varve::node {

void configure_node_allocator() {
#if !__has_feature(address_sanitizer)
  mi_option_disable(mi_option_allow_decommit);
  mi_option_enable(mi_option_large_os_pages);
#endif
}

void reserve_huge_page_heap() {
#if !__has_feature(address_sanitizer)
  constexpr size_t segment_size = 32 * mebibyte;  // mimalloc aligns a segment to its size.
  size_t mapped_size = 2 * segment_size;
  void* memory =
      ::mmap(nullptr, mapped_size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) return;
  void* const segment = std::align(segment_size, segment_size, memory, mapped_size);
  ::madvise(segment, segment_size, MADV_HUGEPAGE);
  mi_manage_os_memory(segment, segment_size, /*is_committed=*/true, /*is_large=*/false,
                      /*is_zero=*/true, /*numa_node=*/-1);
#endif
}

void commit_new_thread_heaps([[maybe_unused]] bool is_eager) {
#if !__has_feature(address_sanitizer)
  mi_option_set(mi_option_eager_commit_delay, is_eager ? 0 : 1);
#endif
}

}  // namespace varve::node
