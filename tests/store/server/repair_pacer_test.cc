#include "store/server/repair_pacer.h"

#include <gtest/gtest.h>

namespace varve::store {
namespace {

// 63 nodes read eight sources for each fragment of a node with 200 TB.
constexpr double dense_source_bytes = 200e12 * 8 / 63;

struct Outcome {
  double bytes_per_second = 0;
  double latency_ratio = 0;
};

// Returns the means over a repair of ten minutes, which follows five minutes without one. The
// latency is proportional to get_latency_ratio of the rate.
Outcome simulate_repair(double source_bytes, auto get_latency_ratio) {
  constexpr int step_count = 1200;
  RepairPacer pacer({});
  MonotonicTime now;
  for (; now < MonotonicTime(5min); now += 500ms) pacer.record_latency(now, 4ms);
  Outcome outcome;
  for (int step = 0; step < step_count; ++step, now += 500ms) {
    pacer.record_work(now, source_bytes);
    const double ratio = get_latency_ratio(pacer.get_bytes_per_second());
    outcome.bytes_per_second += pacer.get_bytes_per_second() / step_count;
    outcome.latency_ratio += ratio / step_count;
    pacer.record_latency(now, duration_cast<Duration>(4ms * ratio));
  }
  return outcome;
}

TEST(RepairPacerTest, DenseNodeIsRepairedInFourHours) {
  const Outcome outcome = simulate_repair(dense_source_bytes, [](double) { return 1.1; });
  EXPECT_NEAR(dense_source_bytes / outcome.bytes_per_second / 3600, 4, 0.1);
}

TEST(RepairPacerTest, SmallNodeIsRepairedAtTheMinimumTarget) {
  EXPECT_NEAR(simulate_repair(1e9, [](double) { return 1.0; }).bytes_per_second, 120e6, 1);
}

TEST(RepairPacerTest, RateSettlesWhereTheLatencyReachesItsLimit) {
  const Outcome outcome =
      simulate_repair(dense_source_bytes, [](double rate) { return 1 + 0.25 * rate / 1e9; });
  EXPECT_LE(outcome.latency_ratio, 1.25);
  EXPECT_GT(outcome.bytes_per_second, 0.8e9);
}

TEST(RepairPacerTest, LatencyWithAnotherCauseDoesNotStopTheRepair) {
  const Outcome outcome = simulate_repair(dense_source_bytes, [](double) { return 3.0; });
  EXPECT_NEAR(dense_source_bytes / outcome.bytes_per_second / 3600, 16, 0.1);
}

}  // namespace
}  // namespace varve::store
