#include "health/adaptive_window.h"

#include <gtest/gtest.h>

namespace varve::health {
namespace {

constexpr uint64_t transfer_size = 64 * kibibyte;

class AdaptiveWindowTest : public testing::Test {
 protected:
  // Keeps the window full on a path with a first-in, first-out queue. Returns the last latency.
  Duration fill_window(uint64_t bytes_per_second, Duration round_trip, int transfer_count = 2000) {
    Duration latency{};
    for (int index = 0; index < transfer_count; ++index) {
      const uint64_t size = window_.get_size();
      latency = std::max(round_trip, Duration(size * std::nano::den / bytes_per_second));
      window_.record_transfer(transfer_size, size, latency);
    }
    return latency;
  }

  AdaptiveWindow window_{{.min_size = 128 * kibibyte,
                          .initial_size = 512 * kibibyte,
                          .max_size = 4 * mebibyte,
                          .max_queue_delay = 100ms}};
};

TEST_F(AdaptiveWindowTest, FollowsTheRateOfThePath) {
  fill_window(gibibyte, 1ms, /*transfer_count=*/3);
  EXPECT_EQ(window_.get_size(), 4 * mebibyte);
  EXPECT_NEAR(fill_window(4 * mebibyte, 1ms) / 1.0ms, 100, 5);
  fill_window(gibibyte, 1ms, /*transfer_count=*/4);
  EXPECT_EQ(window_.get_size(), 4 * mebibyte);
}

TEST_F(AdaptiveWindowTest, ReopensIfTheRoundTripBecomesLong) {
  fill_window(gibibyte, 1ms);
  fill_window(gibibyte, 400ms);
  EXPECT_EQ(window_.get_size(), 4 * mebibyte);
}

TEST_F(AdaptiveWindowTest, PauseAtALowLoadHardlyShrinksIt) {
  fill_window(gibibyte, 1ms);
  window_.record_transfer(transfer_size, transfer_size, 5s);
  EXPECT_GT(window_.get_size(), 3 * mebibyte);
}

}  // namespace
}  // namespace varve::health
