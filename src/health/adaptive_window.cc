#include "health/adaptive_window.h"

#include <algorithm>
#include <cmath>

namespace varve::health {

AdaptiveWindow::AdaptiveWindow(Options options) : options_(options) {
  set_size(static_cast<double>(options.initial_size));
}

void AdaptiveWindow::record_transfer(uint64_t size, uint64_t in_flight_bytes, Duration latency) {
  latency = std::max<Duration>(latency, 1us);
  // The latency of a first transfer that is large or queued says nothing about the path.
  if (base_latency_ == Duration{} ? in_flight_bytes <= options_.min_size
                                  : latency < base_latency_) {
    base_latency_ = latency;
  } else if (size_ <= options_.min_size) {
    // A latency that the smallest window does not lower belongs to the path.
    base_latency_ += (latency - base_latency_) / 8;
  }
  const double ratio = 1.0 * (base_latency_ + options_.max_queue_delay) / latency;
  const double estimate = static_cast<double>(in_flight_bytes) * std::min(ratio, 2.0);
  const auto current_size = static_cast<double>(size_);
  if (ratio >= 1) {
    set_size(std::max(current_size, estimate));
  } else if (estimate < current_size) {
    // The weight keeps a pause, which delays few bytes, from closing the window.
    const double weight = std::min(1.0, 2 * static_cast<double>(size) / current_size);
    set_size(std::lerp(current_size, estimate, weight));
  }
}

Duration AdaptiveWindow::estimate_latency(uint64_t in_flight_bytes) const {
  const double used_fraction = static_cast<double>(in_flight_bytes) / static_cast<double>(size_);
  return std::max(base_latency_, std::chrono::duration_cast<Duration>(
                                     used_fraction * (base_latency_ + options_.max_queue_delay)));
}

void AdaptiveWindow::set_size(double size) {
  size_ = std::min(std::max(static_cast<uint64_t>(size), options_.min_size), options_.max_size);
}

}  // namespace varve::health
