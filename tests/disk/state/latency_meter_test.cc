#include "disk/state/latency_meter.h"

#include <gtest/gtest.h>

namespace varve::disk {
namespace {

TEST(LatencyHistogramTest, QuantileIsWithinAQuarterOfEachDuration) {
  for (Duration duration = 20us; duration < 200s; duration = duration * 11 / 10) {
    LatencyHistogram histogram;
    histogram.add_duration(duration);
    EXPECT_NEAR(histogram.get_quantile(0.5) / 1.0s, duration / 1.0s, duration / 4.0s);
  }
}

TEST(LatencyHistogramTest, SeparatesTheMedianFromTheTail) {
  LatencyHistogram histogram;
  EXPECT_EQ(histogram.get_quantile(0.5), 0s);
  for (int index = 0; index < 100; ++index) histogram.add_duration(index < 98 ? -1ms : 24h);
  EXPECT_LE(histogram.get_quantile(0.5), 4us);
  EXPECT_GE(histogram.get_quantile(0.99), 200s);
}

TEST(LatencyMeterTest, OverlappingAndLongDelaysCountOnceAndThenExpire) {
  const MonotonicTime start_time(1000s);
  LatencyMeter meter;
  meter.record_throttling(start_time, start_time + 30s);
  meter.record_throttling(start_time + 1s, start_time + 2s);
  EXPECT_DOUBLE_EQ(meter.get_summary(start_time + 3s).throttled_fraction, 3.0 / 8);
  EXPECT_DOUBLE_EQ(meter.get_summary(start_time + 27s).throttled_fraction, 1);
  EXPECT_DOUBLE_EQ(meter.get_summary(start_time + 33s).throttled_fraction, 5.0 / 8);
  EXPECT_DOUBLE_EQ(meter.get_summary(start_time + 35s).throttled_fraction, 0);
}

}  // namespace
}  // namespace varve::disk
