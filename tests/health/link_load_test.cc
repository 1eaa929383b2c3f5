#include "health/link_load.h"

#include <gtest/gtest.h>

namespace varve::health {
namespace {

struct Rates {
  uint64_t current = 0;
  uint64_t peak = 0;
};

// The rates are in MB/s.
bool is_busy_among(Rates suspect, Rates others) {
  NodeReports reports;
  for (uint32_t id = 1; id <= 5; ++id) {
    const Rates rates = id == 1 ? suspect : others;
    LinkReport& link = *reports[NodeId{id}].mutable_link();
    link.set_bytes_per_second(rates.current * 1'000'000);
    link.set_peak_bytes_per_second(rates.peak * 1'000'000);
  }
  return is_link_busy(reports, NodeId{1});
}

TEST(LinkLoadTest, OnlyUnusualTrafficExplainsADelay) {
  EXPECT_TRUE(is_busy_among({20, 25}, {5, 6}));
  EXPECT_FALSE(is_busy_among({1, 1}, {0, 0}));          // An almost idle cluster.
  EXPECT_FALSE(is_busy_among({20, 500}, {5, 6}));       // It has been much faster.
  EXPECT_FALSE(is_busy_among({20, 25}, {5, 500}));      // Its peers have been much faster.
  EXPECT_FALSE(is_busy_among({100, 150}, {100, 150}));  // Its peers carry as much.
}

TEST(LinkLoadTest, MeterReportsTheBusierDirectionAndForgetsItsPeak) {
  LinkMeter meter;
  const MonotonicTime start_time = MonotonicTime() + 1h;
  meter.add_sample(start_time, 0, 0);
  EXPECT_EQ(meter.add_sample(start_time + 500ms, 100, 500).bytes_per_second(), 1000);
  EXPECT_EQ(meter.add_sample(start_time + 6min, 100, 500).peak_bytes_per_second(), 1000);
  EXPECT_EQ(meter.add_sample(start_time + 12min, 100, 500).peak_bytes_per_second(), 0);
}

}  // namespace
}  // namespace varve::health
