#include "health/peer_health.h"

#include <gtest/gtest.h>

#include "health/successors.h"
#include "health/verdict.h"

namespace varve::health {
namespace {

constexpr NodeId peer_id{1};

class PeerHealthTest : public testing::Test, public Scheduler {
 protected:
  MonotonicTime get_monotonic_time() override { return now_; }

  // Fails a get, and returns for how long the peer is then avoided.
  Duration measure_backoff() {
    health_.record_failure(peer_id, RequestKind::get, now_);
    const MonotonicTime start_time = now_;
    while (!health_.is_healthy(peer_id, RequestKind::get)) now_ += 1ms;
    return now_ - start_time;
  }

  std::set<NodeId> list_suspects(std::initializer_list<Duration> latencies) {
    for (uint32_t id = 0; const Duration latency : latencies) {
      ++id;
      for (int count = 0; count < 50; ++count) {
        health_.record_response(NodeId{id}, RequestKind::append, now_ - latency);
      }
    }
    return health_.take_observations().suspected_nodes;
  }

  MonotonicTime now_{1h};
  PeerHealth health_{*this};
};

TEST_F(PeerHealthTest, BackoffDoublesWithFailuresAndEndsWithResponses) {
  EXPECT_EQ(measure_backoff(), 40ms);
  EXPECT_EQ(measure_backoff(), 80ms);
  now_ += 1s;
  health_.record_response(peer_id, RequestKind::get, now_);
  EXPECT_EQ(measure_backoff(), 40ms);
}

TEST_F(PeerHealthTest, RepeatedPausesDoNotDelayTheHedgesOfGets) {
  const auto get_delay = [&] {
    return health_.get_hedge_delay(peer_id, RequestKind::get, 10ms, 1);
  };
  for (int pause_count = 0; pause_count < 10; ++pause_count) {
    health_.record_response(peer_id, RequestKind::get, now_ - 900ms);
    for (int count = 0; count < 50; ++count)
      health_.record_response(NodeId{2}, RequestKind::get, now_ - 1ms);
    EXPECT_EQ(get_delay(), 10ms);
  }
  // The latency of all nodes still counts.
  for (uint32_t count = 0; count < 100; ++count)
    health_.record_response(NodeId{1 + count % 2}, RequestKind::get, now_ - 300ms);
  EXPECT_GE(get_delay(), 300ms);
}

TEST_F(PeerHealthTest, SuspectsOneSlowNodeButNoneIfAllAreSlow) {
  EXPECT_EQ(list_suspects({30ms, 2ms, 3ms}), std::set{peer_id});
  EXPECT_TRUE(list_suspects({300ms, 200ms, 300ms}).empty());
}

TEST_F(PeerHealthTest, VerdictAffectsOnlyTheImpairedRoleAndExpires) {
  health_.set_verdict({.impaired_log_nodes = {peer_id}});
  EXPECT_EQ(health_.list_unhealthy_nodes(RequestKind::append), std::set{peer_id});
  EXPECT_TRUE(health_.is_healthy(peer_id, RequestKind::put));
  now_ += 6s;
  EXPECT_TRUE(health_.is_healthy(peer_id, RequestKind::append));
}

TEST_F(PeerHealthTest, TakeoverTimeoutGrowsForAThirdNodeAndDuringOverload) {
  health_.record_takeover(NodeId{2});
  EXPECT_EQ(health_.get_takeover_timeout(peer_id, 1s), 1s);
  health_.set_verdict({.recently_fenced_nodes = {NodeId{3}}});
  EXPECT_EQ(health_.get_takeover_timeout(peer_id, 1s), 16s);
  EXPECT_EQ(health_.get_takeover_timeout(NodeId{3}, 1s), 1s);
  now_ += 11s;
  health_.set_verdict({.is_overloaded = true});
  EXPECT_EQ(health_.get_takeover_timeout(peer_id, 1s), 4s);
}

TEST(VerdictTest, BlamesOneSlowDeviceButNoneIfAllAreSlow) {
  const auto list_impaired_nodes = [](Duration peer_latency) {
    NodeReports reports;
    for (uint32_t id = 1; id <= 5; ++id) {
      DeviceReport& device = *reports[NodeId{id}].add_devices();
      device.set_has_store(true);
      device.set_latency_ns((id == 1 ? 500ms : peer_latency) / 1ns);
    }
    return parse_verdict(compute_verdict(reports, {})).impaired_store_nodes;
  };
  EXPECT_EQ(list_impaired_nodes(1ms), std::set{peer_id});
  EXPECT_TRUE(list_impaired_nodes(200ms).empty());
}

TEST(SuccessorsTest, OrderIsIndependentOfTheInputOrderAndOfOtherServers) {
  std::vector<std::string> expected = rank_successors("a", {"a", "b", "c", "d", "e", "f"});
  ASSERT_EQ(expected.size(), 5);
  std::erase(expected, "d");
  EXPECT_EQ(rank_successors("a", {"f", "e", "c", "b"}), expected);
}

}  // namespace
}  // namespace varve::health
