#include "runtime/serial_writer_detector.h"

#include <gtest/gtest.h>

namespace varve {
namespace {

class SerialWriterDetectorTest : public testing::Test {
 protected:
  // Returns whether the last of the arrivals asks for polling.
  bool run_arrivals(int arrival_count, size_t entry_count, Duration period) {
    MonotonicTime poll_deadline;
    for (int index = 0; index < arrival_count; ++index) {
      now_ += period;
      poll_deadline = detector_.record_arrival(entry_count, now_);
      detector_.record_completion(entry_count);
    }
    return poll_deadline > now_;
  }

  SerialWriterDetector detector_;
  MonotonicTime now_{1s};
};

TEST_F(SerialWriterDetectorTest, PollsForBackToBackSingleWrites) {
  EXPECT_FALSE(run_arrivals(10, 1, 400us));
  EXPECT_TRUE(run_arrivals(30, 1, 400us));
  EXPECT_TRUE(run_arrivals(1, 1, 5ms));
  EXPECT_FALSE(run_arrivals(1, 1, 5ms));
}

TEST_F(SerialWriterDetectorTest, DoesNotPollForSlowOrBatchedWrites) {
  EXPECT_FALSE(run_arrivals(100, 1, 2ms));
  EXPECT_FALSE(run_arrivals(100, 2, 400us));
}

TEST_F(SerialWriterDetectorTest, DoesNotPollForOverlappingWrites) {
  detector_.record_arrival(1, now_);
  EXPECT_FALSE(run_arrivals(100, 1, 400us));
}

}  // namespace
}  // namespace varve
