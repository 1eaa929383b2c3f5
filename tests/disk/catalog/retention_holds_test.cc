#include "disk/catalog/retention_holds.h"

#include "disk/catalog/snapshots.h"
#include "disk/disk_cluster.h"
#include "support/seed_range.h"

namespace varve::disk {
namespace {

constexpr Duration former_retention = 40s;

// Disk "a" is written once, and its retention is shortened after that write has expired.
struct ShortenedDisk : DiskCluster {
  ShortenedDisk() {
    NewDisk disk = make_new_disk("a", test_disk_size);
    disk.settings.set_retention_ns(former_retention.count());
    EXPECT_OK(run_admin(get_admin().create_disk(disk)));
    write_and_detach("old");
    expire_during(2 * former_retention);
    EXPECT_OK(run_admin(get_admin().change_settings("a", {.retention = 1s})));
  }

  void write_and_detach(const std::string& text) {
    const TestClient client = attach(node_count - 1, "a").value();
    EXPECT_OK(write_text(client, text));
    detach(client);
  }
  void expire_during(Duration duration) {
    for (const Duration end_time = get_time() + duration; get_time() < end_time;) {
      run_for(5s);
      EXPECT_OK(run_admin(get_admin().expire_history()));
    }
    EXPECT_OK(collect_garbage());
  }
  // Returns the status of reading the old state near the end of the former retention.
  Status check_old_state() {
    expire_during(former_retention * 3 / 4);
    VARVE_RETURN_IF_ERROR(check_contents(1, "a@1", "old"));
    expire_during(former_retention / 2);
    EXPECT_FALSE(check_contents(1, "a@1", "old").ok());
    return {};
  }
};

TEST(RetentionHoldsTest, OverwrittenStateLastsForTheRetentionOfItsTime) {
  expect_rule_is_necessary("disk.shortening_holds_state", "outside|no disk or image is named", [] {
    ShortenedDisk cluster;
    cluster.write_and_detach("new");
    return cluster.check_old_state();
  });
}

TEST(RetentionHoldsTest, DeletedDiskLastsForTheRetentionOfEachOfItsStates) {
  expect_rule_is_necessary("disk.shortening_holds_state", "outside|no disk or image is named", [] {
    ShortenedDisk cluster;
    EXPECT_OK(cluster.run_admin(cluster.get_admin().delete_disk("a", true)));
    return cluster.check_old_state();
  });
}

TEST(RetentionHoldsTest, RepeatedChangesKeepEveryPromiseInABoundedRecordAndWindow) {
  constexpr Duration long_retention = 100h;
  DiskRecord record;
  for (Duration uptime = 1h; uptime < 1000h; uptime += 1h) {
    const meta::ClusterTime now{WallTime(uptime), uptime};
    change_retention(record, long_retention, now.wall_time, now);
    change_retention(record, 1s, now.wall_time, now);
    const Duration window =
        now.wall_time - get_retention_policy(record, now, ExpiryState::active).hold_timestamp;
    ASSERT_GE(window, std::min<Duration>(long_retention, uptime - 1h));
    ASSERT_LE(window, 2 * long_retention);
    ASSERT_LT(record.ByteSizeLong(), kibibyte);
  }
  EXPECT_TRUE(has_active_hold(record, {WallTime(5000h), 1000h}, ExpiryState::active));
  EXPECT_TRUE(has_active_hold(record, {WallTime(1000h), 5000h}, ExpiryState::active));
  EXPECT_FALSE(has_active_hold(record, {WallTime(1100h), 1100h}, ExpiryState::active));
}

TEST(RetentionHoldsTest, DeletedSnapshotEndsAfterTheLongestRetentionThatItHasHad) {
  for (uint64_t seed = get_first_seed(); seed < get_first_seed() + get_seed_count(200); ++seed) {
    simulator::Random random(seed);
    DiskRecord record;
    Duration longest_retention = random.draw_duration({1h, 100h});
    record.mutable_settings()->set_retention_ns(longest_retention.count());
    SnapshotRecord deleted;
    deleted.set_is_deleted(true);
    deleted.set_end_time_ns(longest_retention.count());
    Duration time{};
    for (int change_count = 0; change_count < 12; ++change_count) {
      time += random.draw_duration({1s, 10h});
      if (time >= longest_retention) break;
      const Duration retention = random.draw_duration({1s, 100h});
      change_retention(record, retention, WallTime(), {WallTime(time), time});
      longest_retention = std::max(longest_retention, retention);
      SnapshotRecord snapshot = deleted;
      update_end_time(snapshot, record);
      ASSERT_EQ(Duration(snapshot.end_time_ns()), longest_retention) << "seed=" << seed;
    }
  }
}

}  // namespace
}  // namespace varve::disk
