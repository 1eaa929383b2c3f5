#include "runtime/device_scheduler.h"

#include <gtest/gtest.h>

#include <map>
#include <numeric>

#include "simulator/simulator.h"

namespace varve {
namespace {

const uint64_t step_size = DeviceSchedulerOptions().step_size;

// The device transfers one request at a time, and then delays its completion by latency_.
class DeviceSchedulerTest : public testing::Test {
 protected:
  Duration get_transfer_duration(uint64_t byte_count) const {
    return Duration(1s) * byte_count / bytes_per_second_;
  }
  Task<> run_reads(Priority priority, uint64_t byte_count, Duration stall_duration = {}) {
    while (true) {
      const DeviceScheduler::Permit permit = co_await device_.acquire(priority, byte_count);
      const MonotonicTime now = loop_.get_monotonic_time();
      max_queue_delay_ = std::max(max_queue_delay_, busy_until_ - now);
      busy_until_ = std::max(busy_until_, now) + get_transfer_duration(byte_count);
      co_await sleep_until(busy_until_ + latency_ + stall_duration);
      read_bytes_[priority] += byte_count;
    }
  }
  void spawn_readers(Priority priority, uint64_t byte_count, size_t reader_count = 64) {
    for (size_t count = 0; count < reader_count; ++count)
      tasks_.spawn(run_reads(priority, byte_count));
  }
  void measure_shares() {
    simulator_.run_for(3s);
    read_bytes_.clear();
    max_queue_delay_ = {};
    simulator_.run_for(2s);
  }
  // The part of the device's bandwidth.
  double get_share(Priority priority) { return read_bytes_[priority] / 2.0 / bytes_per_second_; }

  simulator::Simulator simulator_;
  Scheduler& loop_ = Scheduler::get_current();
  uint64_t bytes_per_second_ = 200'000'000;
  Duration latency_ = 100us;
  MonotonicTime busy_until_;
  bool is_log_active_ = true;
  DeviceScheduler device_{loop_, {.get_last_append_time = [this] {
                            return is_log_active_ ? loop_.get_monotonic_time()
                                                  : MonotonicTime::min();
                          }}};
  std::map<Priority, uint64_t> read_bytes_;
  Duration max_queue_delay_{};
  TaskGroup tasks_;
};

TEST_F(DeviceSchedulerTest, GuaranteesEachClassItsShareWhateverItsReadsAndTasks) {
  for (size_t index = 1; index < priority_count; ++index)
    spawn_readers(static_cast<Priority>(index), (index + 2) * 16 * kibibyte, 16 * index);
  measure_shares();
  std::array weights = priority_weights;
  weights[static_cast<size_t>(Priority::repair)] *= 2;
  const double total_weight = std::accumulate(weights.begin() + 1, weights.end(), 0);
  for (size_t index = 1; index < priority_count; ++index)
    EXPECT_NEAR(get_share(static_cast<Priority>(index)), weights[index] / total_weight, 0.005);
}

TEST_F(DeviceSchedulerTest, UsesAllOfAnIdleDeviceWithAShortQueue) {
  spawn_readers(Priority::compaction, 64 * kibibyte);
  for (const uint64_t bytes_per_second : {2'000'000'000, 100'000'000, 10'000'000}) {
    bytes_per_second_ = bytes_per_second;
    measure_shares();
    EXPECT_GT(get_share(Priority::compaction), 0.99) << "bytes_per_second=" << bytes_per_second;
    EXPECT_LE(max_queue_delay_, std::clamp<Duration>(2 * DeviceScheduler::target_latency,
                                                     get_transfer_duration(step_size / 2),
                                                     get_transfer_duration(step_size * 2)))
        << "bytes_per_second=" << bytes_per_second;
  }
}

// As on a busy event loop, or with a device behind a network.
TEST_F(DeviceSchedulerTest, LatencyDoesNotLeaveTheDeviceIdle) {
  latency_ = 2ms;
  spawn_readers(Priority::compaction, 32 * kibibyte);
  measure_shares();
  EXPECT_GT(get_share(Priority::compaction), 0.99);
}

TEST_F(DeviceSchedulerTest, YieldsToClientsThatFillTheQueueButDoesNotStarve) {
  spawn_readers(Priority::client, 64 * kibibyte, 28);
  spawn_readers(Priority::compaction, 64 * kibibyte);
  measure_shares();
  EXPECT_NEAR(get_share(Priority::client), 28.0 / 32, 0.01);
  EXPECT_NEAR(get_share(Priority::compaction), 4.0 / 32, 0.01);
  is_log_active_ = false;
  measure_shares();
  EXPECT_NEAR(get_share(Priority::compaction), 32.0 / 60, 0.01);
}

TEST_F(DeviceSchedulerTest, RepairKeepsAWholeStepInFlightBesideClientsThatFillTheQueue) {
  spawn_readers(Priority::client, 64 * kibibyte, 24);
  spawn_readers(Priority::repair, 64 * kibibyte);
  measure_shares();
  EXPECT_NEAR(get_share(Priority::repair), 8.0 / 32, 0.01);
  spawn_readers(Priority::compaction, 64 * kibibyte);
  measure_shares();
  EXPECT_GT(get_share(Priority::repair), 0.14);
  EXPECT_NEAR(get_share(Priority::repair) / get_share(Priority::compaction), 3, 0.1);
}

TEST_F(DeviceSchedulerTest, BoundsTheNumberOfSmallReads) {
  latency_ = 1ms;
  bytes_per_second_ = 100'000'000'000;
  spawn_readers(Priority::marking, 4 * kibibyte);
  measure_shares();
  EXPECT_NEAR(read_bytes_[Priority::marking] / 2000.0 / (4 * kibibyte),
              DeviceScheduler::max_read_count, 0.5);
}

TEST_F(DeviceSchedulerTest, ABoostMultipliesTheWeight) {
  spawn_readers(Priority::fold, 64 * kibibyte);
  spawn_readers(Priority::compaction, 64 * kibibyte);
  device_.set_boost(Priority::compaction, 5);
  measure_shares();
  EXPECT_NEAR(get_share(Priority::compaction), 100.0 / 150, 0.01);
}

TEST_F(DeviceSchedulerTest, UrgentCompactionAloneStopsYielding) {
  spawn_readers(Priority::client, 64 * kibibyte, 12);
  spawn_readers(Priority::scrub, 64 * kibibyte);
  device_.set_compaction_urgency(true);
  measure_shares();
  EXPECT_NEAR(get_share(Priority::scrub), 4.0 / 16, 0.01);
  spawn_readers(Priority::compaction, 64 * kibibyte);
  measure_shares();
  EXPECT_GT(get_share(Priority::compaction), 0.5);
  EXPECT_GT(get_share(Priority::scrub), 0.03);
  device_.set_compaction_urgency(false);
  measure_shares();
  EXPECT_NEAR(get_share(Priority::compaction), 4.0 / 16 * 20 / 30, 0.01);
}

TEST_F(DeviceSchedulerTest, AStallCausesNoPauseOfItsClass) {
  tasks_.spawn(run_reads(Priority::scrub, step_size, 4500ms));
  spawn_readers(Priority::fold, 64 * kibibyte);
  simulator_.run_for(9100ms);
  EXPECT_EQ(read_bytes_[Priority::scrub], 2 * step_size);
}

TEST_F(DeviceSchedulerTest, AStalledReadBlocksOthersOnlyBriefly) {
  tasks_.spawn(run_reads(Priority::scrub, 4 * step_size, 1h));
  spawn_readers(Priority::fold, 64 * kibibyte);
  simulator_.run_for(26ms);
  EXPECT_GT(read_bytes_[Priority::fold], 0);
  simulator_.run_for(2s);
  EXPECT_GT(get_share(Priority::fold), 0.99);
}

TEST_F(DeviceSchedulerTest, SlowReadsDoNotPassForStalledOnes) {
  bytes_per_second_ = 2'000'000;
  spawn_readers(Priority::compaction, 64 * kibibyte);
  measure_shares();
  EXPECT_LE(max_queue_delay_, get_transfer_duration(step_size / 2 + 64 * kibibyte));
}

// A read of a deleted pack ends without suspending, so its notification precedes the first run of
// the next task of its class.
TEST_F(DeviceSchedulerTest, StepsThatDoNotSuspendLeaveNoTaskWaiting) {
  simulator::Host& host = simulator_.add_host("host");
  simulator::SimulatedRuntime& runtime = host.get_runtime();
  DeviceScheduler device(runtime,
                         {.get_last_append_time = [&] { return runtime.get_monotonic_time(); }});
  int finished_count = 0;
  const auto run_step = [&](Priority priority, Duration step_duration) -> Task<> {
    const DeviceScheduler::Permit permit = co_await device.acquire(priority, step_size);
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
