#pragma once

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
    const auto cost = static_cast<double>(std::exchange(unsampled_cost_, 0));
    cost_per_second_ = std::midpoint(cost_per_second_, cost);
  }
  // A moving average, in the units of DiskLoad.
  double get_cost_per_second() const { return cost_per_second_; }

 private:
  // A server sends a written block six times, and a block that is read once.
  static constexpr uint64_t write_cost_factor = 3;

  RequestMeter reads_;
  RequestMeter writes_;
  uint64_t unsampled_cost_ = 0;
  double cost_per_second_ = 0;
};

}  // namespace varve::disk
