#include <gmock/gmock.h>

#include "history/history_queries.h"
#include "history_model/history_harness.h"

namespace varve::history {
namespace {

// Each write_interval call makes one interval of one entry.
struct ExpiryHarness : HistoryHarness {
  ExpiryHarness() { retention = 10h; }

  void write_interval() {
    write_blocks(disk, 0, 50);
    ASSERT_OK(fold_entries(disk));
  }
  uint64_t expire_after(Duration duration) {
    advance_time(duration);
    EXPECT_OK(run_maintenance(disk));
    return get_value(disk.get_head().oldest_sequence);
  }

  ModelDisk& disk = create_disk(64);
};

class ExpiryTest : public testing::Test, public ExpiryHarness {};

TEST_F(ExpiryTest, KeepsTheStateAtTheStartOfTheWindow) {
  const WallTime first_write_time = now.wall_time;
  write_interval();
  advance_time(5h);
  write_interval();
  EXPECT_EQ(expire_after(5h), 0);
  EXPECT_FALSE(disk.get_history().is_maintenance_due(now, {retention}));
  advance_time(1ns);
  EXPECT_TRUE(disk.get_history().is_maintenance_due(now, {retention}));
  EXPECT_EQ(expire_after(0s), 1);
  EXPECT_EQ(run(find_sequence_at_time(context, disk.get_head(), first_write_time)).value(),
            SequenceNumber{1});
  EXPECT_EQ(expire_after(1000h), 2);
  EXPECT_OK(verify_all_disks());
}

TEST_F(ExpiryTest, RefusesPointsOutsideTheWindowAndNamesTheValidRange) {
  write_interval();
  advance_time(11h);
  write_interval();
  const DiskHead& head = disk.get_head();
  for (const Status& status : {
           run(open_block_map_at(context, head, SequenceNumber{0})).status(),
           run(write_checkpoint_at(context, head, SequenceNumber{3}, writer)).status(),
       }) {
    EXPECT_EQ(status.code(), StatusCode::kOutOfRange);
    EXPECT_THAT(status.ToString(), testing::HasSubstr("valid range 1 to 2"));
  }
  EXPECT_THAT(run(find_sequence_at_time(context, head, WallTime())).status().ToString(),
              testing::HasSubstr("valid range 2027-01-15T08:00:00Z"));
  EXPECT_EQ(run(read_history_entries(context, head, SequenceNumber{1}, 1)).status().code(),
            StatusCode::kOutOfRange);
  EXPECT_TRUE(run(read_history_entries(context, head, SequenceNumber{3}, 1)).value().empty());
}

TEST(ExpiryRuleTest, AWallClockJumpExpiresNothing) {
  expect_rule_is_necessary(
      "history.expiry_requires_uptime", "sequence 0 is outside the valid range 1 to 1", [] {
        ExpiryHarness harness;
        harness.write_interval();
        harness.now.wall_time += 1000h;
        harness.expire_after(1h);
        return harness.run(harness.disk.verify_state(harness.context, SequenceNumber{0}));
      });
}

TEST_F(ExpiryTest, UptimeAloneExpiresNothing) {
  write_interval();
  now.uptime += 1000h;
  EXPECT_EQ(expire_after(1h), 0);
}

TEST_F(ExpiryTest, AShorterRetentionAppliesOnlyToLaterWrites) {
  write_interval();
  retention = 1h;
  EXPECT_EQ(expire_after(8h), 0);
  write_interval();
  EXPECT_EQ(expire_after(90min), 0);
  write_interval();
  EXPECT_EQ(expire_after(31min), 2);
  EXPECT_EQ(expire_after(30min), 3);
}

TEST_F(ExpiryTest, ALongerRetentionAppliesToAllRetainedWritesEvenAfterItIsShortenedAgain) {
  write_interval();
  retention = 100h;
  EXPECT_TRUE(disk.get_history().is_maintenance_due(now, {retention}));
  EXPECT_EQ(expire_after(50h), 0);
  retention = 1h;
  ASSERT_OK(run(disk.reopen_history()));
  EXPECT_EQ(expire_after(49h), 0);
  EXPECT_EQ(expire_after(2h), 1);
}

TEST(RetentionScheduleTest, NeverShortensAnEntrysRetentionHoweverManyStepsItTakes) {
  RetentionSchedule schedule;
  for (uint64_t sequence = 1; sequence <= 100; ++sequence) {
    schedule.raise_retention(SequenceNumber{sequence}, 200h - 1h * sequence);
  }
  for (uint64_t sequence = 1; sequence <= 100; ++sequence) {
    EXPECT_GE(schedule.get_retention(SequenceNumber{sequence}), 200h - 1h * sequence);
  }
  EXPECT_EQ(schedule.get_retention(SequenceNumber{100}), 100h);
  ByteWriter writer;
  schedule.write(writer);
  EXPECT_LT(writer.size(), 200);
}

TEST_F(ExpiryTest, AnIdleDiskEndsWithOnlyItsLiveBlocks) {
  write_interval();
  write_blocks(disk, 3, 1);  // It stays in the overlay, and shadows too little for a merge.
  ASSERT_OK(run_maintenance(disk));
  EXPECT_EQ(expire_after(11h), 2);
  ASSERT_EQ(get_layers(disk).size(), 1);
  EXPECT_EQ(get_layers(disk).front().stored_block_count, 50);
  EXPECT_TRUE(disk.get_head().index.empty());
  EXPECT_OK(verify_all_disks());
}

}  // namespace
}  // namespace varve::history
