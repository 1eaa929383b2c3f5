#include "meta/time/synchronized_clock.h"

#include "meta/transactions.h"
#include "support/simulated_cluster.h"
#include "support/status_matchers.h"

namespace varve::meta {
namespace {

class ClockCluster : public SimulatedCluster {
 public:
  explicit ClockCluster(size_t node_count = 5)
      : SimulatedCluster(1, node_count, std::bind_front(&ClockCluster::create_clock, this)),
        clocks_(node_count) {}

  void start_and_synchronize() {
    EXPECT_OK(run(start_stopped_nodes()));
    EXPECT_TRUE(run_until(
        [&] { return std::ranges::all_of(clocks_, &SynchronizedClock::is_verified); }, 5s));
  }
  bool is_synchronized(size_t index) const { return clocks_[index]->is_synchronized(); }
  std::string describe_wait(size_t index) const { return clocks_[index]->describe_wait(); }
  // Starts three of five registered nodes after a crash of all, the third with a wrong clock.
  void restart_three_nodes(Duration clock_error) {
    start_and_synchronize();
    for (size_t index = 0; index < get_node_count(); ++index) get_host(index).cut_power();
    get_host(2).step_wall_clock(clock_error);
    for (const size_t index : {0, 1, 2}) EXPECT_OK(run(start_node(index)));
    run_for(5s);
  }
  ClockErrorRecord read_errors() {
    ClockErrorRecord record;
    EXPECT_TRUE(record.ParseFromString(get_etcd().get_store().get(clock_errors_key).value));
    return record;
  }
  void start_persisting(size_t index) {
    get_node(index).get_runtime().spawn(clocks_[index]->persist_uptime_periodically());
  }
  ClusterTime read_clock(size_t index) {
    return clocks_[index]->get_time(get_host(index).get_monotonic_time());
  }
  Duration get_max_error() {
    Duration max_error{};
    for (size_t index = 0; index < get_node_count(); ++index) {
      max_error =
          std::max(max_error, std::chrono::abs(read_clock(index).wall_time - get_wall_time()));
    }
    return max_error;
  }
  void step_all_clocks(Duration distance) {
    for (size_t index = 0; index < get_node_count(); ++index)
      get_host(index).step_wall_clock(distance);
  }

 private:
  Task<Status> create_clock(SimulatedNode& node) {
    NodeContext& context = node.get_context();
    clocks_[get_value(node.get_id()) - 1] = &node.create_object<SynchronizedClock>(
        context.node_id, context.runtime, context.meta, context.rpc, context.membership,
        node.get_rpc_server());
    co_return Status();
  }

  std::vector<SynchronizedClock*> clocks_;
};

// The simulated oscillators drift freely between two samples.
constexpr Duration tolerance = 3ms;

TEST(SynchronizedClockTest, IgnoresMinorityOfWrongClocks) {
  ClockCluster cluster;
  cluster.get_host(0).step_wall_clock(1000h);
  cluster.get_host(3).step_wall_clock(-1000h);
  cluster.start_and_synchronize();
  EXPECT_LT(cluster.get_max_error(), tolerance);
  cluster.run_for(5min);
  EXPECT_LT(cluster.get_max_error(), tolerance);
}

TEST(SynchronizedClockTest, FirstNodeDoesNotImposeItsWrongClock) {
  ClockCluster cluster;
  cluster.get_host(0).step_wall_clock(1000h);
  ASSERT_OK(cluster.run(cluster.start_node(0)));
  cluster.run_for(10s);
  cluster.start_and_synchronize();
  EXPECT_LT(cluster.get_max_error(), tolerance);
}

TEST(SynchronizedClockTest, TwoWrongClocksThatStartFirstDoNotSetTheTime) {
  ClockCluster cluster;
  for (const size_t index : {0, 1}) cluster.get_host(index).step_wall_clock(1h);
  for (const size_t index : {0, 1, 2}) ASSERT_OK(cluster.run(cluster.start_node(index)));
  cluster.run_for(5min);
  cluster.start_and_synchronize();
  EXPECT_LT(cluster.get_max_error(), 50ms);
  cluster.run_for(1s);
  const ClockErrorRecord record = cluster.read_errors();
  EXPECT_EQ(record.periods_size(), 3);
  for (const ClockErrorPeriod& period : record.periods()) {
    EXPECT_TRUE(period.is_closed());
    EXPECT_LT(std::chrono::abs(Duration(period.min_error_ns()) + 1h), 1s);
  }
}

TEST(SynchronizedClockTest, ThreeWrongClocksOfSevenDoNotSetTheTime) {
  ClockCluster cluster(7);
  cluster.start_and_synchronize();
  for (size_t index = 0; index < 7; ++index) cluster.get_host(index).cut_power();
  for (const size_t index : {0, 1, 2}) {
    cluster.get_host(index).step_wall_clock(1h);
    ASSERT_OK(cluster.run(cluster.start_node(index)));
  }
  cluster.run_for(5min);
  cluster.start_and_synchronize();
  EXPECT_LT(cluster.get_max_error(), 50ms);
  EXPECT_EQ(cluster.read_errors().periods_size(), 3);
}

TEST(SynchronizedClockTest, StartsWithThreeAgreeingClocks) {
  for (const size_t node_count : {5, 7}) {
    ClockCluster cluster(node_count);
    for (const size_t index : {0, 1, 2}) ASSERT_OK(cluster.run(cluster.start_node(index)));
    cluster.run_for(1s);
    EXPECT_EQ(cluster.is_synchronized(0), node_count == 5);
    cluster.run_for(1min);
    EXPECT_TRUE(cluster.is_synchronized(0));
  }
}

TEST(SynchronizedClockTest, StartsWithTwoNodesDownAndOneWrongClock) {
  for (const Duration error : {Duration(2s), Duration(-1000h)}) {
    ClockCluster cluster;
    cluster.restart_three_nodes(error);
    cluster.run_for(ClockOptions().verification_timeout);
    for (const size_t index : {0, 1, 2}) EXPECT_TRUE(cluster.is_synchronized(index));
    EXPECT_EQ(cluster.read_errors().periods_size(), 3);
    cluster.start_and_synchronize();
    cluster.run_for(10s);
    EXPECT_EQ(cluster.read_errors().periods_size(), 0);
  }
}

TEST(SynchronizedClockTest, WaitNamesTheWrongClockAndEndsWithEitherRemedy) {
  for (const bool corrects_clock : {false, true}) {
    ClockCluster cluster;
    cluster.restart_three_nodes(1h);
    EXPECT_THAT(cluster.describe_wait(0),
                testing::ContainsRegex("node 1 [-+]0.0 s, node 2 [-+]0.0 s, node 3 \\+3600.0 s, "
                                       "node 4 missing, node 5 missing$"));
    if (corrects_clock) {
      cluster.get_host(2).step_wall_clock(-1h);
    } else {
      ASSERT_OK(cluster.run(cluster.start_node(3)));
    }
    cluster.run_for(2s);
    for (const size_t index : {0, 1, 2}) {
      EXPECT_TRUE(cluster.is_synchronized(index));
      EXPECT_LT(std::chrono::abs(cluster.read_clock(index).wall_time - cluster.get_wall_time()),
                50ms);
    }
  }
}

TEST(SynchronizedClockTest, RecordsItsErrorUntilItHasFollowedCorrectedClocks) {
  ClockCluster cluster;
  cluster.step_all_clocks(1500ms);
  cluster.start_and_synchronize();
  cluster.step_all_clocks(-1500ms);
  for (const bool is_closed : {false, true}) {
    cluster.run_for(is_closed ? 30min : 10s);
    const ClockErrorRecord record = cluster.read_errors();
    EXPECT_GE(record.periods_size(), 5);
    EXPECT_EQ(record.periods(0).is_closed(), is_closed);
    EXPECT_LT(Duration(record.periods(0).min_error_ns()), -1400ms);
    EXPECT_EQ(cluster.get_max_error() < 1s, is_closed);
  }
}

TEST(SynchronizedClockTest, OnlySlewsAfterAllClocksJump) {
  for (const Duration distance : {Duration(100h), Duration(-100h)}) {
    expect_rule_is_necessary("meta.clock_only_slews", "error_ms=[0-9]+", [&] {
      ClockCluster cluster;
      cluster.start_and_synchronize();
      cluster.step_all_clocks(distance);
      cluster.run_for(1min);
      if (cluster.get_max_error() < 50ms) return Status();
      return make_error(StatusCode::kInternal, "error_ms={}", cluster.get_max_error() / 1ms);
    });
  }
}

TEST(SynchronizedClockTest, FollowsItsPeersIfItsMonotonicClockLosesTime) {
  // One stop, and a rate that is about 2% too low.
  for (const Duration stop_duration : {Duration(29s), Duration(20ms)}) {
    expect_rule_is_necessary("meta.clock_follows_peers", "error_ms=[0-9]+", [&] {
      ClockCluster cluster;
      cluster.start_and_synchronize();
      for (Duration lost_time{}; lost_time < 2s; lost_time += stop_duration) {
        cluster.get_host(0).pause();
        cluster.run_for(stop_duration);
        cluster.get_host(0).rewind_monotonic_clock(stop_duration);
        cluster.get_host(0).resume();
        cluster.run_for(1s);
      }
      cluster.run_for(6s);
      if (cluster.get_max_error() > 110ms)
        return make_error(StatusCode::kInternal, "error_ms={}", cluster.get_max_error() / 1ms);
      EXPECT_EQ(cluster.read_errors().periods_size(), stop_duration > max_clock_error ? 1 : 0);
      return Status();
    });
  }
}

TEST(SynchronizedClockTest, ConvergesToCorrectedClocks) {
  ClockCluster cluster;
  cluster.step_all_clocks(50ms);
  cluster.start_and_synchronize();
  EXPECT_GT(cluster.get_max_error(), 40ms);
  cluster.step_all_clocks(-50ms);
  cluster.run_for(5min);
  EXPECT_LT(cluster.get_max_error(), tolerance);
}

TEST(SynchronizedClockTest, RestartedNodeAdoptsRunningClusterTime) {
  ClockCluster cluster(12);
  cluster.start_and_synchronize();
  cluster.step_all_clocks(100h);
  for (size_t index = 0; index < cluster.get_node_count(); ++index) {
    cluster.get_host(index).kill();
    cluster.start_and_synchronize();
  }
  EXPECT_LT(cluster.get_max_error(), 50ms);
}

TEST(SynchronizedClockTest, UptimeFollowsRunningTimeWithTwoControllers) {
  ClockCluster cluster;
  cluster.start_and_synchronize();
  cluster.start_persisting(0);
  cluster.start_persisting(1);
  cluster.step_all_clocks(100h);
  cluster.run_for(10min);
  for (size_t index = 0; index < cluster.get_node_count(); ++index) {
    EXPECT_LE(cluster.read_clock(index).uptime, cluster.get_time());
    EXPECT_GT(cluster.read_clock(index).uptime, cluster.get_time() - 2s);
  }
}

TEST(SynchronizedClockTest, UptimeExcludesDowntimeWhileClocksJump) {
  ClockCluster cluster;
  cluster.start_and_synchronize();
  cluster.start_persisting(0);
  cluster.run_for(2min);
  const Duration uptime = cluster.read_clock(2).uptime;
  for (size_t index = 0; index < cluster.get_node_count(); ++index)
    cluster.get_host(index).cut_power();
  cluster.run_for(5h);
  cluster.step_all_clocks(100h);
  cluster.start_and_synchronize();
  EXPECT_LT(cluster.read_clock(2).uptime, uptime + 1s);
  EXPECT_GT(cluster.read_clock(2).uptime, uptime - ClockOptions().uptime_persist_interval - 1s);
}

TEST(SynchronizedClockTest, KeepsTimeAndBoundsUptimeWithoutEtcd) {
  ClockCluster cluster;
  cluster.start_and_synchronize();
  cluster.start_persisting(0);
  cluster.run_for(1min);
  const Duration uptime = cluster.read_clock(0).uptime;
  cluster.get_etcd().get_options().is_available = false;
  cluster.run_for(5min);
  EXPECT_LT(cluster.get_max_error(), tolerance);
  EXPECT_LE(cluster.read_clock(0).uptime, uptime + ClockOptions().max_unpersisted_uptime);
}

}  // namespace
}  // namespace varve::meta
