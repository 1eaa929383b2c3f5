#include "disk/state/request_meter.h"

#include <gtest/gtest.h>

namespace varve::disk {
namespace {

TEST(RequestMeterTest, FollowsASteadyRateAndReturnsToZero) {
  RequestMeter meter;
  MonotonicTime now(1h + 3ms);
  for (int count = 0; count < 3000; ++count) {
    meter.record_request(now += 10ms, 4096);
    if (count < 1000) continue;
    ASSERT_NEAR(meter.get_totals_per_second(now).request_count, 100, 0.5);
    ASSERT_NEAR(meter.get_totals_per_second(now).byte_count, 409600, 2048);
  }
  EXPECT_GT(meter.get_totals_per_second(now + 4s).request_count, 0);
  EXPECT_EQ(meter.get_totals_per_second(now + 10s).request_count, 0);
}

}  // namespace
}  // namespace varve::disk
