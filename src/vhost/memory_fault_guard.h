#pragma once

#include <atomic>

#include "base/buffer.h"

namespace varve::vhost {

// Survives SIGBUS in a mapping whose file cannot provide a page, because its file system is full or
// it has been truncated. A private page of zeros then replaces that page, so once has_fault is
// true, nothing that has been read or written through the mapping is valid.
// Thread: the one that accesses the mapping.
class MemoryFaultGuard {
 public:
  // pages is the whole mapping, which outlives the guard.
  MemoryFaultGuard(MutableByteSpan pages, size_t page_size);
  MemoryFaultGuard(const MemoryFaultGuard&) = delete;
  ~MemoryFaultGuard();

  bool has_fault() const {
    std::atomic_signal_fence(std::memory_order_seq_cst);
    return has_fault_.load(std::memory_order_relaxed);
  }
  // For the signal handler. Returns false unless address is accessible afterwards.
  bool replace_page(const std::byte* address);

 private:
  const MutableByteSpan pages_;
  const size_t page_size_;
  std::atomic<bool> has_fault_ = false;
};

}  // namespace varve::vhost
