#include "disk/fold/upload_window.h"

#include <gtest/gtest.h>

namespace varve::disk {
namespace {

TEST(UploadWindowTest, GrowsWithFastPutsAndShrinksWithSlowOnes) {
  UploadWindow window;
  for (int count = 0; count < 20; ++count) window.record_put(window.get_slice_block_count(), 50ms);
  EXPECT_EQ(window.get_slice_block_count(), 2048);
  EXPECT_EQ(window.get_slice_count(), 4);
  for (int count = 0; count < 5; ++count) window.record_put(window.get_slice_block_count(), 1s);
  EXPECT_EQ(window.get_slice_block_count(), 256);
  EXPECT_EQ(window.get_slice_count(), 2);
}

}  // namespace
}  // namespace varve::disk
