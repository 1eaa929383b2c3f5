#pragma once

#include <algorithm>
#include <array>
#include <numeric>
#include <utility>

#include "disk/state/request_meter.h"

namespace varve::disk {

// Measures the requests of one disk, for `disk list` and for the balancer.
class LoadMeter {
 public:
  void record_request(MonotonicTime now, bool is_write, uint64_t payload_size) {
    (is_write ? writes_ : reads_).record_request(now, payload_size);
    unsampled_cost_ += (1 + payload_size / block_size) * (is_write ? write_cost_factor : 1);
  }

  RequestMeter::Totals get_reads_per_second(MonotonicTime now) {
    return reads_.get_totals_per_second(now);
  }
  RequestMeter::Totals get_writes_per_second(MonotonicTime now) {
    return writes_.get_totals_per_second(now);
  }

  // Called once per second.
  void sample_cost() {
    costs_[sample_count_++ % costs_.size()] = static_cast<float>(std::exchange(unsampled_cost_, 0));
  }
  // The mean of the last samples, in the units of DiskLoad. It omits the highest of three or more,
  // since a move cannot spread a burst that has ended.
  double get_cost_per_second() const {
    const auto count = static_cast<double>(std::min(sample_count_, costs_.size()));
    const double sum = std::reduce(costs_.begin(), costs_.end(), 0.0);
    return count < 3 ? sum / std::max(count, 1.0) : (sum - std::ranges::max(costs_)) / (count - 1);
  }

 private:
  // A server sends a written block six times, and a block that is read once.
  static constexpr uint64_t write_cost_factor = 3;

  RequestMeter reads_;
  RequestMeter writes_;
  uint64_t unsampled_cost_ = 0;
  std::array<float, 8> costs_{};
  size_t sample_count_ = 0;
};

}  // namespace varve::disk
