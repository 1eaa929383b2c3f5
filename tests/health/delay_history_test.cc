#include "health/delay_history.h"

#include <gtest/gtest.h>

namespace varve::health {
namespace {

constexpr MonotonicTime start_time{};

TEST(DelayHistoryTest, TransientEpisodeDelaysOnlySimilarVerdicts) {
  DelayHistory history;
  EXPECT_FALSE(history.is_node_slow({NodeId{1}, 1, 20ms}, start_time));
  EXPECT_TRUE(history.is_node_slow({NodeId{1}, 2, 20ms}, start_time));
  history.add_transient_episode({NodeId{1}, 4, 20ms}, start_time);
  EXPECT_FALSE(history.is_node_slow({NodeId{2}, 7, 40ms}, start_time));
  EXPECT_TRUE(history.is_node_slow({NodeId{2}, 8, 40ms}, start_time));
  EXPECT_TRUE(history.is_node_slow({NodeId{2}, 2, 80ms}, start_time));
  EXPECT_TRUE(history.is_node_slow({NodeId{2}, 2, 20ms}, start_time + 5min));
  history.add_transient_episode({NodeId{1}, 15, 20ms}, start_time);
  EXPECT_TRUE(history.is_node_slow({NodeId{2}, 16, 20ms}, start_time));
}

TEST(DelayHistoryTest, DelayThatFollowsTheDisksCausesNoSecondEvacuation) {
  DelayHistory history;
  history.add_evacuation({NodeId{1}, 2, 20ms, /*has_dominant_traffic=*/true}, start_time);
  EXPECT_FALSE(history.is_node_slow({NodeId{2}, 100, 20ms, true}, start_time));
  EXPECT_TRUE(history.is_node_slow({NodeId{2}, 2, 20ms, false}, start_time));
  EXPECT_TRUE(history.is_node_slow({NodeId{2}, 2, 80ms, true}, start_time));
  EXPECT_TRUE(history.is_node_slow({NodeId{1}, 2, 20ms, true}, start_time));
}

}  // namespace
}  // namespace varve::health
