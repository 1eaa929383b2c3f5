#pragma once

#include "runtime/semaphore.h"
#include "store/object_store.h"

namespace varve::store {

// Bounds the bytes of the fragments in flight. The size of a fragment is unknown until it arrives,
// so each counts as large as the recent ones. Thread: owned by one event loop.
class TransferWindow {
 public:
  explicit TransferWindow(uint64_t capacity_bytes) : bytes_(capacity_bytes) {}

  Task<Semaphore::Permit> acquire() {
    const Semaphore::Permit position = co_await queue_.acquire();
    co_return co_await bytes_.acquire(std::max(smoothed_size_, min_counted_size));
  }
  void record_size(uint64_t size) { smoothed_size_ = (7 * smoothed_size_ + size) / 8; }

 private:
  // Bounds the error when large fragments follow small ones.
  static constexpr uint64_t min_counted_size = max_object_size / 8;

  Semaphore queue_{1};  // A waiter reads smoothed_size_ only when it is the first.
  Semaphore bytes_;
  uint64_t smoothed_size_ = max_object_size;
};

}  // namespace varve::store
