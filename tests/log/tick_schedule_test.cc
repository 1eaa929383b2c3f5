#include "log/tick_schedule.h"

#include <gtest/gtest.h>

namespace varve::log {
namespace {

TEST(TickScheduleTest, AdaptsThePeriodToTheLoad) {
  // Entries of 4 KiB per second, and the expected period.
  const std::pair<int, Duration> steps[] = {{200, 0ms},    {300, 4ms},    {200, 4ms},
                                            {12'000, 2ms}, {22'000, 1ms}, {500'000, 1ms},
                                            {9'000, 4ms},  {100, 0ms}};
  TickSchedule schedule(4ms);
  MonotonicTime now;
  for (const auto& [entry_count, expected_period] : steps) {
    for (int index = 0; index < entry_count; ++index) schedule.record_entry(block_size);
    schedule.update_period(now += 1s);
    ASSERT_EQ(schedule.is_periodic(), expected_period > 0ms) << "entry_count=" << entry_count;
    if (!schedule.is_periodic()) continue;
    EXPECT_EQ(schedule.get_delay_to_next_tick(WallTime(1h)), expected_period);
    EXPECT_EQ(schedule.get_delay_to_next_tick(WallTime(1h - 300us)), 300us);
  }
}

TEST(TickScheduleTest, ShortensThePeriodForFewLargeEntries) {
  TickSchedule schedule(4ms);
  for (int index = 0; index < 1000; ++index) schedule.record_entry(100 * kibibyte);
  schedule.update_period(MonotonicTime(1s));
  EXPECT_EQ(schedule.get_delay_to_next_tick(WallTime(1h)), 2ms);
}

TEST(TickScheduleTest, NeverTicksWithAPeriodOfZero) {
  TickSchedule schedule(0ms);
  schedule.record_entry(block_size);
  schedule.update_period(MonotonicTime(1us));
  EXPECT_FALSE(schedule.is_periodic());
}

}  // namespace
}  // namespace varve::log
