#pragma once

#include "runtime/semaphore.h"
#include "store/object_store.h"

namespace varve::store {

// Bounds the bytes of the fragments in flight. The size of a fragment is unknown until it arrives,
// so each counts as large as the recent ones. Thread: owned by one event loop.
class TransferWindow {
 public:
  explicit TransferWindow(uint64_t capacity_bytes) : bytes_(capacity_bytes) {}

  // The fragment counts as if the capacity were multiplied by scale.
  Task<Semaphore::Permit> acquire(double scale = 1) {
    const Semaphore::Permit position = co_await queue_.acquire();
    const auto size = static_cast<double>(std::max(smoothed_size_, min_counted_size));
    co_return co_await bytes_.acquire(static_cast<uint64_t>(size / scale));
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
