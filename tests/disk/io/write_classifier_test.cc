#include "disk/io/write_classifier.h"

#include <gtest/gtest.h>

#include <random>

namespace varve::disk {
namespace {

class WriteClassifierTest : public testing::Test {
 protected:
  bool is_synchronous(uint64_t offset, uint64_t queue_depth) {
    return classifier_.classify_write({.range = ByteRange::from_length(offset, block_size),
                                       .queue_depth = queue_depth,
                                       .time = now_,
                                       .max_round_trip_time = 5ms}) == log::WriteClass::synchronous;
  }
  // Submits random writes after the earlier ones are durable. Returns how many are synchronous.
  int submit_round(int write_count, Duration delay = 3ms) {
    now_ += delay;
    int synchronous_count = 0;
    for (int depth = 1; depth <= write_count; ++depth) {
      if (is_synchronous(random_() % gibibyte * block_size, depth)) ++synchronous_count;
    }
    return synchronous_count;
  }

  WriteClassifier classifier_;
  MonotonicTime now_;
  std::mt19937_64 random_{1};
};

TEST_F(WriteClassifierTest, RecognizesAClosedLoopUntilItExceedsItsDepth) {
  for (const int depth : {1, 4, 32}) {
    for (int round = 0; round < 30; ++round) submit_round(depth);
    EXPECT_EQ(submit_round(depth), depth);
    submit_round(depth + 1);
    EXPECT_EQ(submit_round(depth), 0);
  }
}

TEST_F(WriteClassifierTest, TakesPoissonArrivalsForAsynchronous) {
  for (const double mean_count : {0.05, 0.5, 1.0, 2.0, 20.0}) {
    std::poisson_distribution<int> distribution(mean_count);
    for (int round = 0; round < 20'000; ++round) ASSERT_EQ(submit_round(distribution(random_)), 0);
  }
}

TEST_F(WriteClassifierTest, TakesRandomWritesThatAreOverwrittenForAsynchronous) {
  uint64_t offset = 0;
  for (int index = 0; index < 10'000; ++index) {
    now_ += 10ms;
    if (index == 0 || random_() % 3 != 0) offset = random_() % gibibyte * block_size;
    ASSERT_FALSE(is_synchronous(offset, 1)) << "index=" << index;
  }
}

TEST_F(WriteClassifierTest, RecognizesASlowJournalAmongPageWrites) {
  // Each block of the journal is written twice.
  for (uint64_t commit_index = 0; commit_index < 40; ++commit_index) {
    const bool is_commit_synchronous = is_synchronous((100 + commit_index / 2) * block_size, 1);
    EXPECT_EQ(is_commit_synchronous, commit_index >= 4) << "commit_index=" << commit_index;
    submit_round(commit_index < 4 ? 0 : 4, 2s);
  }
  submit_round(100);
  EXPECT_EQ(submit_round(1), 0);
}

}  // namespace
}  // namespace varve::disk
