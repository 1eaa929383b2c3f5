#include "disk/state/log_window.h"

namespace varve::disk {

// The reserve of quiet disks can double the bytes in flight, and so the delay.
LogWindow::LogWindow(uint64_t max_size)
    : window_({.min_size = 128 * kibibyte,
               .initial_size = 512 * kibibyte,
               .max_size = max_size,
               .max_queue_delay = 80ms}) {}

void LogWindow::record_entry(BatchNumber batch, uint64_t size, uint64_t in_flight_bytes,
                             MonotonicTime now) {
  if (batches_.empty() || batches_.back().number != batch) batches_.push_back({.number = batch});
  batches_.back() = {batch, batches_.back().size + size, in_flight_bytes, now};
}

void LogWindow::record_durable_batch(BatchNumber batch, MonotonicTime now) {
  for (; !batches_.empty() && batches_.front().number <= batch; batches_.pop_front()) {
    const Batch& oldest = batches_.front();
    window_.record_transfer(oldest.size, oldest.in_flight_bytes, now - oldest.submit_time);
  }
}

}  // namespace varve::disk
