#include "disk/fold/upload_window.h"

#include <gtest/gtest.h>

namespace varve::disk {
namespace {

void record_puts(UploadWindow& window, size_t node_count, Duration duration) {
  for (int count = 0; count < 10; ++count) {
    window.record_put(window.get_slice_block_count(false, node_count), node_count, duration);
  }
}

TEST(UploadWindowTest, GrowsWithFastPutsAndShrinksWithSlowOnes) {
  UploadWindow window;
  record_puts(window, 5, 50ms);
  EXPECT_EQ(window.get_slice_block_count(false, 5), 20 * 1024);
  EXPECT_EQ(window.get_slice_count(false), 1);
  EXPECT_EQ(window.get_slice_block_count(true, 5), 2048);
  EXPECT_EQ(window.get_slice_count(true), 4);
  record_puts(window, 5, 3s);
  EXPECT_EQ(window.get_slice_block_count(false, 5), 256);
  EXPECT_EQ(window.get_slice_count(true), 2);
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
