#include "log/commit_barrier.h"

#include <gtest/gtest.h>

#include <array>

namespace varve::log {
namespace {

class CommitBarrierTest : public testing::Test {
 protected:
  Duration record_arrival(size_t stream_index, Duration time) {
    return barrier_.record_arrival(groups_.at(stream_index), MonotonicTime(time)) -
           MonotonicTime(time);
  }

  CommitBarrier barrier_;
  std::array<std::shared_ptr<CommitBarrier::Group>, 3> groups_;
};

TEST_F(CommitBarrierTest, WaitsForTheStreamsOfThePreviousTickOnce) {
  for (const size_t stream_index : {0, 1, 2}) EXPECT_EQ(record_arrival(stream_index, 0ms), 0us);
  EXPECT_EQ(record_arrival(2, 3ms), CommitBarrier::max_wait);
  EXPECT_EQ(record_arrival(0, 3ms + 100us), CommitBarrier::max_wait - 100us);
  EXPECT_EQ(record_arrival(1, 3ms + 200us), 0us);
  EXPECT_EQ(record_arrival(0, 6ms), CommitBarrier::max_wait);
  EXPECT_EQ(record_arrival(0, 9ms), 0us);
}

TEST_F(CommitBarrierTest, NeverWaitsForAStreamThatIsOutOfPhase) {
  for (Duration time{}; time < 30ms; time += 3ms) {
    EXPECT_EQ(record_arrival(0, time), 0us);
    record_arrival(1, time + 1ms);
    EXPECT_EQ(record_arrival(2, time + 1ms), 0us);
  }
}

}  // namespace
}  // namespace varve::log
