#include "backup/backup_fixture.h"
#include "support/status_matchers.h"

namespace varve::backup {
namespace {

TEST(ExpiryTest, SpaceFollowsTheLiveDataAndPointsStayForKeep) {
  for (const bool uses_locks : {false, true}) {
    BackupFixture fixture(1, uses_locks);
    MemorySource::Disk& disk = fixture.add_filled_disk("disk", 256);
    const WallTime start_time = fixture.simulator.get_wall_time() + 1min;
    ASSERT_OK(fixture.run_round());
    // One block of each 16 stays, so every pack is sparse.
    std::string contents(256 * block_size, '\0');
    for (size_t offset = 0; offset < contents.size(); offset += 16 * block_size)
      contents.replace(offset, block_size, disk.states.back().contents, offset, block_size);
    fixture.source.add_state(disk, contents);
    ASSERT_OK(fixture.run_daily_rounds(3));
    EXPECT_OK(fixture.check_restore(start_time));
    ASSERT_OK(fixture.run_daily_rounds(20));
    EXPECT_TRUE(absl::IsOutOfRange(fixture.check_restore(start_time)));
    EXPECT_LT(fixture.bucket.get_stored_bytes(), 2 * (16 * block_size));
    EXPECT_OK(fixture.check_latest_restore());
    EXPECT_OK(fixture.check_every_manifest());
  }
}

TEST(ExpiryTest, SavesTheContentsOfEachLostPackAgain) {
  // Two packs have only blocks, and one has the map.
  for (int pack_index = 0; pack_index < 3; ++pack_index) {
    BackupFixture fixture(1, /*uses_locks=*/true);
    fixture.add_filled_disk("disk", 128);
    ASSERT_OK(fixture.run_round());
    auto& objects = fixture.bucket.objects;
    ASSERT_EQ(std::distance(objects.lower_bound(pack_key_prefix), objects.end()), 3);
    objects.erase(std::next(objects.lower_bound(pack_key_prefix), pack_index));
    EXPECT_TRUE(absl::IsDataLoss(fixture.run_daily_rounds(1)));
    ASSERT_OK(fixture.run_round());
    EXPECT_OK(fixture.check_latest_restore());
    ASSERT_OK(fixture.run_daily_rounds(5));
    EXPECT_OK(fixture.check_every_manifest());
  }
}

TEST(ExpiryTest, SavesAMissingMapAgainIfTheServerForbidsItsRead) {
  BackupFixture fixture;
  fixture.bucket.missing_version_code = StatusCode::kPermissionDenied;
  fixture.add_filled_disk("disk", 4);
  ASSERT_OK(fixture.run_round());
  ASSERT_OK(fixture.run_daily_rounds(1));
  fixture.bucket.objects.erase(fixture.bucket.objects.lower_bound(pack_key_prefix));
  EXPECT_TRUE(absl::IsDataLoss(fixture.run_daily_rounds(1)));
  ASSERT_OK(fixture.run_round());
  EXPECT_OK(fixture.check_latest_restore());
}

TEST(ExpiryTest, SavesThePackAgainThatAVerificationHasFoundDamaged) {
  expect_rule_is_necessary("backup.reported_pack_is_saved_again", "is damaged", [] {
    for (const bool restarts : {false, true}) {
      BackupFixture fixture;
      MemorySource::Disk& image = fixture.add_filled_disk("image", 40);
      image.description.set_is_image(true);
      VARVE_RETURN_IF_ERROR(fixture.run_round());
      fixture.damage_object(fixture.bucket.objects.lower_bound(pack_key_prefix)->first);
      EXPECT_FALSE(fixture.run_verification()->problems.empty());
      if (restarts) fixture.restart_process();
      fixture.source.add_clone("clone", image);
      fixture.source.add_state(fixture.source.add_disk("copy", 1), image.states.back().contents);
      fixture.simulator.run_for(30s);
      const WallTime time = fixture.simulator.get_wall_time();
      for (int count = 0; count < 5 && fixture.process->writer.get_saved_time() < time; ++count) {
        fixture.simulator.run_for(30s);
        fixture.run_round(false).IgnoreError();
      }
      EXPECT_GE(fixture.process->writer.get_saved_time(), time);
      VARVE_RETURN_IF_ERROR(fixture.check_latest_restore());
    }
    return Status();
  });
}

TEST(ExpiryTest, ALongerLockCountsAsRenewed) {
  expect_rule_is_necessary("backup.accepts_longer_lock", "cannot renew the lock", [] {
    BackupFixture fixture(1, /*uses_locks=*/true);
    fixture.add_filled_disk("disk", 4);
    VARVE_RETURN_IF_ERROR(fixture.run_round());
    fixture.bucket.objects.lower_bound(pack_key_prefix)->second.front().lock_end_time += 1000h;
    return fixture.run_daily_rounds(12);
  });
}

TEST(ExpiryTest, AFailedRenewalStopsNoOtherAndIsRepeated) {
  BackupFixture fixture(1, /*uses_locks=*/true);
  fixture.add_filled_disk("disk", 128);
  ASSERT_OK(fixture.run_round());
  const BackupState state = fixture.read_state().value();
  const PackId map_pack = PackId::decode(state.points.at(1).layers(0).root().pack());
  const std::string key = std::ranges::find_if(state.packs, [&](const auto& entry) {
                            return entry.first != map_pack;
                          })->first.get_key();
  fixture.bucket.should_fail = [&](const std::string& other) { return other == key; };
  Status status;
  for (int day_index = 0; day_index < 10; ++day_index) status = fixture.run_daily_rounds(1);
  EXPECT_THAT(std::string(status.message()), testing::HasSubstr("lock of object '" + key));
  fixture.bucket.should_fail = [](const std::string&) { return false; };
  EXPECT_THAT(fixture.run_verification()->problems, testing::ElementsAre(testing::HasSubstr(key)));
  fixture.simulator.run_for(4h);
  ASSERT_OK(fixture.run_round());
  EXPECT_OK(fixture.check_every_manifest());
}

TEST(ExpiryTest, AFastServerClockShortensNothing) {
  expect_rule_is_necessary("backup.expiry_uses_authenticated_time", "precedes the backup", [] {
    BackupFixture fixture;
    fixture.add_filled_disk("disk", 4);
    VARVE_RETURN_IF_ERROR(fixture.run_round());
    const WallTime time = fixture.simulator.get_wall_time();
    VARVE_RETURN_IF_ERROR(fixture.run_daily_rounds(1));
    fixture.bucket.clock_offset = 240h;
    VARVE_RETURN_IF_ERROR(fixture.run_daily_rounds(1));
    return fixture.check_restore(time);
  });
}

TEST(ExpiryTest, AWriterWhoseStateHasExpiredReloads) {
  BackupFixture fixture;
  MemorySource::Disk& disk = fixture.add_filled_disk("disk", 4);
  ASSERT_OK(fixture.run_round());
  auto paused_process = std::move(fixture.process);
  fixture.restart_process();
  fixture.source.write_bytes(disk, 0, fixture.draw_bytes(4 * block_size));
  ASSERT_OK(fixture.run_daily_rounds(8));
  fixture.process = std::move(paused_process);
  fixture.write_block(disk, 0);
  EXPECT_TRUE(absl::IsAborted(fixture.run_round()));
  ASSERT_OK(fixture.run_round());
  EXPECT_OK(fixture.check_latest_restore());
  EXPECT_OK(fixture.check_every_manifest());
}

TEST(ExpiryTest, KeepsThePacksOfASlowUpload) {
  expect_rule_is_necessary("backup.index_lists_unfinished_packs", "is missing", [] {
    BackupFixture fixture;
    MemorySource::Disk& disk = fixture.add_filled_disk("disk", 1100);
    disk.stalled_offset = 1099 * block_size;
    VARVE_RETURN_IF_ERROR(fixture.run_round(false));
    VARVE_RETURN_IF_ERROR(fixture.run_daily_rounds(6, false));
    disk.stalled_offset = UINT64_MAX;
    VARVE_RETURN_IF_ERROR(fixture.run_round());
    return fixture.check_latest_restore();
  });
}

TEST(ExpiryTest, DeduplicatesAgainstNoExpiredPack) {
  expect_rule_is_necessary("backup.index_clears_deduplication", "is missing", [] {
    BackupFixture fixture;
    MemorySource::Disk& disk = fixture.add_filled_disk("disk", 4);
    VARVE_RETURN_IF_ERROR(fixture.run_round());
    disk.is_deleted = true;
    VARVE_RETURN_IF_ERROR(fixture.run_daily_rounds(7));
    disk.is_deleted = false;
    VARVE_RETURN_IF_ERROR(fixture.run_round());
    return fixture.check_latest_restore();
  });
}

TEST(ExpiryTest, AFastHostClockShortensNothing) {
  expect_rule_is_necessary("backup.expiry_uses_server_time", "precedes the backup", [] {
    BackupFixture fixture;
    fixture.add_filled_disk("disk", 4);
    VARVE_RETURN_IF_ERROR(fixture.run_round());
    const WallTime time = fixture.simulator.get_wall_time();
    VARVE_RETURN_IF_ERROR(fixture.run_daily_rounds(1));
    // The clocks of the host and of the cluster step ahead.
    fixture.simulator.run_for(240h);
    fixture.bucket.clock_offset = -240h;
    VARVE_RETURN_IF_ERROR(fixture.run_daily_rounds(1));
    return fixture.check_restore(time);
  });
}

TEST(ExpiryTest, LocksProtectAnIdleDisk) {
  expect_rule_is_necessary("backup.index_renews_locks", "is missing", [] {
    BackupFixture fixture(1, /*uses_locks=*/true);
    fixture.add_filled_disk("disk", 40);
    for (int day_index = 0; day_index < 30; ++day_index) {
      VARVE_RETURN_IF_ERROR(fixture.run_daily_rounds(1));
      fixture.bucket.delete_unlocked_versions();
    }
    return fixture.check_every_manifest();
  });
}

}  // namespace
}  // namespace varve::backup
