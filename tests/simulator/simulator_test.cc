#include "support/simulated_cluster.h"
#include "support/status_matchers.h"

namespace varve::simulator {
namespace {

Task<> count_ticks(int& tick_count) {
  while (true) {
    co_await sleep_for(10ms);
    ++tick_count;
  }
}

Task<Status> sleep_and_succeed(Duration duration) {
  co_await sleep_for(duration);
  co_return Status();
}

Task<> ping_forever(SimulatedNode& node, std::string address, int& reply_count) {
  while (true) {
    if ((co_await node.get_context().rpc.call(address, rpc::ping_method, {}, 50ms)).ok())
      ++reply_count;
    co_await sleep_for(1ms);
  }
}

uint64_t run_faulty_cluster(uint64_t seed) {
  int reply_count = 0;
  SimulatedCluster cluster(seed, 3, [&](SimulatedNode& node) -> Task<Status> {
    node.get_runtime().spawn(ping_forever(node, "node1:7000", reply_count));
    co_return Status();
  });
  cluster.get_network().get_options().loss_probability = 0.01;
  cluster.get_network().get_options().reset_probability = 0.01;
  for (size_t round_index = 0; round_index < 10; ++round_index) {
    EXPECT_OK(cluster.run(cluster.start_stopped_nodes()));
    cluster.run_for(200ms);
    Host& host = cluster.get_host(cluster.get_random().draw_below(3));
    round_index % 2 == 0 ? host.kill() : host.cut_power();
  }
  EXPECT_GT(reply_count, 100);
  return cluster.get_trace_digest();
}

TEST(SimulatorTest, SeedDeterminesTheTrace) {
  EXPECT_EQ(run_faulty_cluster(1), run_faulty_cluster(1));
  EXPECT_NE(run_faulty_cluster(1), run_faulty_cluster(2));
}

TEST(SimulatorTest, RunEndsAtTheTimeLimit) {
  Simulator simulator;
  EXPECT_OK(simulator.run(sleep_and_succeed(72h), 73h));
  EXPECT_EQ(simulator.run(sleep_and_succeed(2s), 1s).code(), StatusCode::kDeadlineExceeded);
}

TEST(SimulatorTest, PauseStopsTasksButNotTheClock) {
  int first_count = 0;
  int second_count = 0;
  Simulator simulator;
  Host& host = simulator.add_host("host");
  host.add_runtime().spawn(count_ticks(first_count));
  host.add_runtime().spawn(count_ticks(second_count));
  const MonotonicTime start_time = host.get_monotonic_time();
  host.pause();
  simulator.run_for(1s);
  EXPECT_EQ(first_count + second_count, 0);
  EXPECT_GT(host.get_monotonic_time() - start_time, 999ms);
  host.resume();
  host.get_runtime().pause();
  simulator.run_for(105ms);
  EXPECT_EQ(first_count, 0);
  EXPECT_EQ(second_count, 11);
}

TEST(SimulatorTest, KillDestroysObjectsAndDropsCallbacksAndAbortsCalls) {
  Simulator simulator;
  Host& host = simulator.add_host("host");
  SimulatedRuntime& runtime = host.get_runtime();
  const auto call_count = std::make_shared<int>();
  host.adopt_object(runtime, call_count);
  runtime.post([call_count] { ++*call_count; });
  runtime.post_to_worker([call_count] { ++*call_count; });
  simulator.schedule_after(0ns, [&] { host.kill(); });
  EXPECT_EQ(simulator.run(runtime.call(sleep_and_succeed(1s))).code(), StatusCode::kAborted);
  simulator.run_for(1s);
  EXPECT_EQ(*call_count, 0);
  EXPECT_EQ(call_count.use_count(), 1);
}

TEST(SimulatorTest, WallClockStepLeavesMonotonicClockAlone) {
  Simulator simulator;
  Host& host = simulator.add_host("host");
  const MonotonicTime monotonic_time = host.get_monotonic_time();
  host.step_wall_clock(-1h);
  EXPECT_EQ(host.get_wall_time(), simulator.get_wall_time() - 1h);
  EXPECT_EQ(host.get_monotonic_time(), monotonic_time);
}

TEST(SimulatorTest, EnablesEachFaultPointInSomeSeeds) {
  int enabled_seed_count = 0;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    Simulator simulator(seed);
    EXPECT_FALSE(simulator.should_inject_fault("point"));
    simulator.enable_random_fault_points();
    bool has_fired = false;
    for (int index = 0; index < 2000; ++index) has_fired |= simulator.should_inject_fault("point");
    enabled_seed_count += has_fired ? 1 : 0;
  }
  EXPECT_GT(enabled_seed_count, 20);
  EXPECT_LT(enabled_seed_count, 60);
}

}  // namespace
}  // namespace varve::simulator
