#include "runtime/device_scheduler.h"

#include <gtest/gtest.h>

#include <map>
#include <numeric>

#include "simulator/simulator.h"

namespace varve {
namespace {

class DeviceSchedulerTest : public testing::Test {
 protected:
  Task<> run_steps(Priority priority, Duration step_duration, uint64_t byte_count = 0) {
    while (true) {
      const DeviceScheduler::Permit permit = co_await device_.acquire(priority, byte_count);
      const MonotonicTime start_time = loop_.get_monotonic_time();
      co_await sleep_for(step_duration);
      used_durations_[priority] += loop_.get_monotonic_time() - start_time;
    }
  }
  void measure_shares() {
    used_durations_.clear();
    simulator_.run_for(10s);
  }
  double get_share(Priority priority) { return used_durations_[priority] / 10.0s; }

  simulator::Simulator simulator_;
  Scheduler& loop_ = Scheduler::get_current();
  bool is_log_active_ = true;
  DeviceScheduler device_{loop_, {.get_last_append_time = [this] {
                            return is_log_active_ ? loop_.get_monotonic_time()
                                                  : MonotonicTime::min();
                          }}};
  std::map<Priority, Duration> used_durations_;
  TaskGroup tasks_;
};

TEST_F(DeviceSchedulerTest, GuaranteesEachClassItsShareWhateverItsStepsAndTasks) {
  for (size_t index = 1; index < priority_count; ++index) {
    for (size_t count = 0; count < index; ++count) {
      tasks_.spawn(run_steps(static_cast<Priority>(index), index * 1ms));
    }
  }
  measure_shares();
  const double total_weight = std::accumulate(priority_weights.begin(), priority_weights.end(), 0);
  for (size_t index = 1; index < priority_count; ++index) {
    EXPECT_NEAR(get_share(static_cast<Priority>(index)), priority_weights[index] / total_weight,
                0.005);
  }
}

TEST_F(DeviceSchedulerTest, YieldsOnlyToClientsAndLessWithABoost) {
  tasks_.spawn(run_steps(Priority::client, 1ms));
  tasks_.spawn(run_steps(Priority::compaction, 1ms));
  measure_shares();
  EXPECT_NEAR(get_share(Priority::client), 1, 0.01);
  EXPECT_NEAR(get_share(Priority::compaction), 1.0 / 6, 0.01);
  device_.set_boost(Priority::compaction, 5);
  measure_shares();
  EXPECT_NEAR(get_share(Priority::compaction), 0.5, 0.01);
  is_log_active_ = false;
  measure_shares();
  EXPECT_NEAR(get_share(Priority::compaction), 1, 0.01);
}

TEST_F(DeviceSchedulerTest, UrgentCompactionAloneStopsYielding) {
  tasks_.spawn(run_steps(Priority::compaction, 1ms));
  tasks_.spawn(run_steps(Priority::scrub, 1ms));
  device_.set_compaction_urgency(true);
  measure_shares();
  EXPECT_NEAR(get_share(Priority::compaction), 1, 0.01);
  EXPECT_NEAR(get_share(Priority::scrub), 10.0 / 110, 0.01);
  device_.set_compaction_urgency(false);
  measure_shares();
  EXPECT_NEAR(get_share(Priority::compaction), 20.0 / 130, 0.01);
}

TEST_F(DeviceSchedulerTest, RaisesTheShareOfRepairToItsMinimumRateWithinABound) {
  const std::pair<uint64_t, double> cases[] = {
      {4'000'000, 30.0 / 130}, {600'000, 0.5}, {4000, 240.0 / 340}};
  for (const auto& [byte_count, expected_share] : cases) {
    tasks_.spawn(run_steps(Priority::repair, 1ms, byte_count));
    measure_shares();
    EXPECT_NEAR(get_share(Priority::repair), expected_share, 0.01) << "byte_count=" << byte_count;
    tasks_.cancel_all();
  }
}

TEST_F(DeviceSchedulerTest, AFoldThatRepairWaitsForGetsTheMinimumRateOfRepair) {
  const std::pair<uint64_t, double> cases[] = {
      {0, 50.0 / 150}, {600'000, 0.5}, {4000, 240.0 / 340}};
  for (const auto& [byte_count, expected_share] : cases) {
    tasks_.spawn(run_steps(Priority::fold, 1ms, byte_count));
    measure_shares();
    EXPECT_NEAR(get_share(Priority::fold), expected_share, 0.01) << "byte_count=" << byte_count;
    tasks_.cancel_all();
  }
}

TEST_F(DeviceSchedulerTest, AStallBlocksNoOtherClassAndCausesNoLongerPause) {
  tasks_.spawn(run_steps(Priority::scrub, 4500ms));
  tasks_.spawn(run_steps(Priority::fold, 1ms));
  measure_shares();
  EXPECT_GE(used_durations_[Priority::scrub], 9s);
  EXPECT_NEAR(get_share(Priority::fold), 1.0 / 3, 0.02);
}

// A step on a deleted pack ends without suspending, so its notification precedes the first run of
// the next task of its class. A stall of the loop lets that task raise its class above the others.
TEST_F(DeviceSchedulerTest, StepsThatDoNotSuspendLeaveNoTaskWaiting) {
  simulator::Host& host = simulator_.add_host("host");
  simulator::SimulatedRuntime& runtime = host.get_runtime();
  DeviceScheduler device(runtime,
                         {.get_last_append_time = [&] { return runtime.get_monotonic_time(); }});
  int finished_count = 0;
  const auto run_step = [&](Priority priority, Duration step_duration) -> Task<> {
    const DeviceScheduler::Permit permit = co_await device.acquire(priority);
    if (step_duration > 0ms) co_await sleep_for(step_duration);
    ++finished_count;
  };
  runtime.spawn(run_step(Priority::fold, 1ms));
  runtime.spawn(run_step(Priority::compaction, 2ms));
  runtime.spawn(run_step(Priority::scrub, 0ms));
  runtime.spawn(run_step(Priority::scrub, 0ms));
  runtime.spawn(run_step(Priority::fold, 1ms));
  EXPECT_TRUE(simulator_.run_until([&] { return finished_count == 1; }));
  host.pause();
  simulator_.run_for(100ms);
  host.resume();
  simulator_.run_for(10s);
  EXPECT_EQ(finished_count, 5);
  host.kill();
}

}  // namespace
}  // namespace varve
