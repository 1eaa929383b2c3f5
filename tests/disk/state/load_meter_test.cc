#include "disk/state/load_meter.h"

#include <gtest/gtest.h>

namespace varve::disk {
namespace {

void record_second(LoadMeter& meter, int read_count) {
  for (int index = 0; index < read_count; ++index)
    meter.record_request(MonotonicTime(), /*is_write=*/false, /*payload_size=*/0);
  meter.sample_cost();
}

TEST(LoadMeterTest, CostIgnoresABurstAndFollowsALastingChange) {
  LoadMeter meter;
  EXPECT_EQ(meter.get_cost_per_second(), 0);
  record_second(meter, 10);
  EXPECT_EQ(meter.get_cost_per_second(), 10);  // As after a move.
  for (const int read_count : {10, 10, 10, 250}) record_second(meter, read_count);
  EXPECT_EQ(meter.get_cost_per_second(), 10);
  for (int index = 0; index < 3; ++index) record_second(meter, 250);
  EXPECT_GT(meter.get_cost_per_second(), 100);
}

}  // namespace
}  // namespace varve::disk
