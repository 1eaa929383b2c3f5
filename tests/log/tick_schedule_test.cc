#include "log/tick_schedule.h"

#include <gtest/gtest.h>

namespace varve::log {
namespace {

constexpr Duration slow_log_latency = 2ms;

void record_entries(TickSchedule& schedule, uint64_t entry_count, uint64_t disk_count = 4,
                    uint64_t payload_size = block_size) {
  for (uint64_t index = 0; index < entry_count; ++index)
    schedule.record_entry(DiskId{index % disk_count}, payload_size);
}

TEST(TickScheduleTest, AdaptsThePeriodToTheLoad) {
  // Entries of 4 KiB per second, and the expected period.
  const std::pair<int, Duration> steps[] = {{200, 0ms},    {300, 4ms},    {200, 4ms},
                                            {12'000, 2ms}, {22'000, 1ms}, {500'000, 1ms},
                                            {9'000, 4ms},  {100, 0ms}};
  TickSchedule schedule(4ms);
  MonotonicTime now;
  for (const auto& [entry_count, expected_period] : steps) {
    record_entries(schedule, entry_count);
    schedule.update_period(now += 1s, slow_log_latency);
    ASSERT_EQ(schedule.is_periodic(), expected_period > 0ms) << "entry_count=" << entry_count;
    if (!schedule.is_periodic()) continue;
    EXPECT_EQ(schedule.get_delay_to_next_tick(WallTime(1h)), expected_period);
    EXPECT_EQ(schedule.get_delay_to_next_tick(WallTime(1h - 300us)), 300us);
  }
}

TEST(TickScheduleTest, FewDisksNeedFourEntriesPerPeriod) {
  // Entries per second, the number of their disks, and whether ticks are expected.
  const std::tuple<uint64_t, uint64_t, bool> steps[] = {
      {900, 1, false}, {900, 3, false}, {1100, 1, true}, {600, 1, true},
      {400, 1, false}, {400, 4, true},  {400, 3, false}};
  TickSchedule schedule(4ms);
  MonotonicTime now;
  for (const auto& [entry_count, disk_count, expected_is_periodic] : steps) {
    record_entries(schedule, entry_count, disk_count);
    schedule.update_period(now += 1s, slow_log_latency);
    ASSERT_EQ(schedule.is_periodic(), expected_is_periodic)
        << "entry_count=" << entry_count << " disk_count=" << disk_count;
  }
}

TEST(TickScheduleTest, FastLogPairsTheEntriesOfManyDisksBelowFourPerPeriod) {
  enum class Mode { immediate, pairing, periodic };
  // Entries per second, the number of their disks, the log's latency, and the expected mode.
  const std::tuple<uint64_t, uint64_t, Duration, Mode> steps[] = {
      {200, 4, 1ms, Mode::immediate}, {300, 4, 1ms, Mode::pairing},
      {200, 4, 1ms, Mode::pairing},   {900, 4, 1ms, Mode::pairing},
      {1100, 4, 1ms, Mode::periodic}, {800, 4, 1ms, Mode::periodic},
      {700, 4, 1ms, Mode::pairing},   {700, 4, 3ms, Mode::periodic},
      {700, 4, 1ms, Mode::pairing},   {400, 3, 1ms, Mode::immediate},
      {300, 4, 1ms, Mode::pairing},   {700, 1, 1ms, Mode::immediate},
      {300, 4, 1ms, Mode::pairing},   {100, 4, 1ms, Mode::immediate}};
  TickSchedule schedule(4ms);
  MonotonicTime now;
  for (size_t step_index = 0; step_index < std::size(steps); ++step_index) {
    const auto& [entry_count, disk_count, log_latency, expected_mode] = steps[step_index];
    record_entries(schedule, entry_count, disk_count);
    schedule.update_period(now += 1s, log_latency);
    ASSERT_EQ(schedule.is_pairing(), expected_mode == Mode::pairing) << "step_index=" << step_index;
    ASSERT_EQ(schedule.is_periodic(), expected_mode == Mode::periodic)
        << "step_index=" << step_index;
  }
}

TEST(TickScheduleTest, ShortensThePeriodForFewLargeEntries) {
  TickSchedule schedule(4ms);
  record_entries(schedule, 1000, 4, 100 * kibibyte);
  schedule.update_period(MonotonicTime(1s), slow_log_latency);
  EXPECT_EQ(schedule.get_delay_to_next_tick(WallTime(1h)), 2ms);
}

TEST(TickScheduleTest, NeverTicksWithAPeriodOfZero) {
  TickSchedule schedule(0ms);
  record_entries(schedule, 4);
  schedule.update_period(MonotonicTime(1us), slow_log_latency);
  EXPECT_FALSE(schedule.is_periodic());
}

}  // namespace
}  // namespace varve::log
