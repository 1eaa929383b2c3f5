#include "disk/fold/upload_window.h"

#include <gtest/gtest.h>

namespace varve::disk {
namespace {

size_t count_in_flight_blocks(const UploadWindow& window, bool is_pipelined, size_t node_count) {
  return window.get_slice_block_count(is_pipelined, node_count) *
         window.get_slice_count(is_pipelined);
}

// Each put takes latency, and block_duration for each block in flight.
void record_puts(UploadWindow& window, size_t node_count, Duration latency,
                 Duration block_duration = {}) {
  for (int count = 0; count < 20; ++count) {
    const size_t block_count = count_in_flight_blocks(window, false, node_count);
    window.record_put({block_count, block_count, latency + block_duration * block_count},
                      node_count);
  }
}

TEST(UploadWindowTest, GrowsWithFastPutsAndShrinksWithSlowOnes) {
  UploadWindow window;
  record_puts(window, 5, 50ms);
  EXPECT_EQ(window.get_slice_block_count(false, 5), 20 * 1024);
  EXPECT_EQ(window.get_slice_count(false), 1);
  EXPECT_EQ(window.get_slice_block_count(true, 5), 4096);
  EXPECT_EQ(window.get_slice_count(true), 4);
  record_puts(window, 5, 3s);
  EXPECT_EQ(window.get_slice_block_count(false, 5), 256);
  EXPECT_EQ(window.get_slice_count(true), 2);
}

TEST(UploadWindowTest, LatencyBelowASecondDoesNotShrinkIt) {
  UploadWindow window;
  record_puts(window, 13, 800ms);
  EXPECT_EQ(count_in_flight_blocks(window, true, 13), 4 * 4096);
}

TEST(UploadWindowTest, SlowStoreGetsAboutASecondOfItsRate) {
  UploadWindow window;
  record_puts(window, 5, 50ms);
  record_puts(window, 5, 50ms, 500us);
  EXPECT_NEAR(count_in_flight_blocks(window, true, 5), 2000, 300);
}

TEST(UploadWindowTest, ConcurrentLatePutsShrinkItOnce) {
  UploadWindow window;
  record_puts(window, 5, 50ms);
  for (size_t put_count = 4; put_count > 0; --put_count)
    window.record_put({(5 - put_count) * 4096, put_count * 4096, 3s}, 5);
  EXPECT_GT(count_in_flight_blocks(window, true, 5), 4096);
}

TEST(UploadWindowTest, LargeClusterKeepsLargeSlicesDespiteItsLatency) {
  UploadWindow window;
  record_puts(window, 250, 2s);
  EXPECT_EQ(window.get_slice_block_count(true, 250), 32'000);
}

TEST(UploadWindowTest, SlowPutsOfALargeClusterKeepManyBlocksPerMessage) {
  UploadWindow window;
  EXPECT_GT(window.get_slice_block_count(true, 250), 60 * 250);
  record_puts(window, 250, 20s);
  EXPECT_GT(window.get_slice_block_count(true, 250), 60 * 250);
}

}  // namespace
}  // namespace varve::disk
