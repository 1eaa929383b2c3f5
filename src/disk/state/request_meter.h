#pragma once

#include "base/units.h"

namespace varve::disk {

// Averages requests over the past 5 to 10 s, without a timer.
class RequestMeter {
 public:
  struct Totals {
    double request_count = 0;
    double byte_count = 0;
  };

  void record_request(MonotonicTime now, uint64_t byte_count) {
    advance_window(now);
    current_.request_count += 1;
    current_.byte_count += byte_count;
  }

  Totals get_totals_per_second(MonotonicTime now) {
    advance_window(now);
    const double seconds = (now - window_start_ + window_length) / 1.0s;
    return {(previous_.request_count + current_.request_count) / seconds,
            (previous_.byte_count + current_.byte_count) / seconds};
  }

 private:
  static constexpr Duration window_length = 5s;

  void advance_window(MonotonicTime now) {
    if (now < window_start_ + window_length) return;
    const int64_t window_count = (now - window_start_) / window_length;
    previous_ = window_count == 1 ? current_ : Totals();
    current_ = {};
    window_start_ += window_count * window_length;
  }

  MonotonicTime window_start_;
  Totals previous_;
  Totals current_;
};

}  // namespace varve::disk
