#include "backup/backup_fixture.h"
#include "base/parse.h"
#include "support/status_matchers.h"

namespace varve::backup {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

std::string find_first_pack(const MemoryBucket& bucket) {
  return bucket.objects.lower_bound(pack_key_prefix)->first;
}

TEST(RestoreTest, RestoresProjectsAndGroupsAndRenames) {
  BackupFixture fixture;
  format::Project& project = *fixture.source.project_list.add_projects();
  project.set_name("acme");
  project.set_max_disk_count(7);
  fixture.add_filled_disk("acme/vm-sys", 4, "acme/vm").description.set_max_iops(100);
  fixture.add_filled_disk("acme/wal", 4, "acme/vm");
  ASSERT_OK(fixture.run_round());
  const BackupState state = fixture.read_state().value();
  MemoryTarget target;
  ASSERT_OK(fixture.restore_all(target, state));
  EXPECT_EQ(target.projects.at("acme").max_disk_count(), 7);
  EXPECT_EQ(target.disks.at("acme/vm-sys").description.max_iops(), 100);
  EXPECT_THAT(target.groups.at("acme/vm"), ElementsAre("acme/vm-sys", "acme/wal"));

  target.written_bytes = 0;
  ASSERT_OK(fixture.restore_all(target, state));
  EXPECT_EQ(target.written_bytes, 0);
  target.disks.at("acme/wal").tag = {};
  EXPECT_TRUE(absl::IsAlreadyExists(fixture.restore_all(target, state)));
  EXPECT_THAT(plan_group_restore(state, "acme/vm", "new")->groups.at("new"),
              ElementsAre("new-sys", "new-wal"));
}

TEST(RestoreTest, ARepeatedRestoreRefusesAChangedDiskAndFinishesTheOthers) {
  expect_rule_is_necessary("backup.restore_refuses_changed_disk", "counts as restored", [] {
    BackupFixture fixture;
    fixture.add_filled_disk("changed", 4);
    fixture.add_filled_disk("other", 4);
    VARVE_RETURN_IF_ERROR(fixture.run_round());
    const BackupState state = fixture.read_state().value();
    MemoryTarget target;
    VARVE_RETURN_IF_ERROR(fixture.restore_all(target, state));
    target.disks.at("changed").has_changed = true;
    target.disks.erase("other");
    const Status status = fixture.restore_all(target, state);
    if (status.ok()) return absl::InternalError("a changed disk counts as restored");
    EXPECT_THAT(std::string(status.message()), HasSubstr("'changed': the disk has changed"));
    return fixture.check_target(target, state);
  });
}

TEST(RestoreTest, IgnoresOverwritesAndDeleteMarkers) {
  expect_rule_is_necessary("backup.reads_oldest_version", "damaged", [] {
    BackupFixture fixture(1, /*uses_locks=*/true);
    fixture.add_filled_disk("disk", 40);
    VARVE_RETURN_IF_ERROR(fixture.run_round());
    for (const auto& [key, versions] : fixture.bucket.objects) {
      fixture.bucket.add_version(key, Buffer::allocate_zeroed(100));
      fixture.bucket.add_version(key, std::nullopt);
    }
    return fixture.check_every_manifest();
  });
}

TEST(RestoreTest, ADamagedPackYieldsNoDisk) {
  expect_rule_is_necessary("backup.only_complete_disk_is_published", "an incomplete disk", [] {
    BackupFixture fixture;
    fixture.add_filled_disk("disk", 4);
    VARVE_RETURN_IF_ERROR(fixture.run_round());
    const std::string key = find_first_pack(fixture.bucket);
    fixture.bucket.objects.at(key).front().contents->data()[100] ^= std::byte{1};
    MemoryTarget target;
    const Status status = fixture.restore_all(target, fixture.read_state().value());
    EXPECT_THAT(std::string(status.message()), HasSubstr(key + "' is damaged"));
    EXPECT_THAT(fixture.run_verification()->problems, ElementsAre(HasSubstr(key + "' is damaged")));
    return target.disks.empty() ? Status() : absl::InternalError("an incomplete disk exists");
  });
}

TEST(RestoreTest, VerificationNamesEachMissingOrUnlockedObject) {
  BackupFixture fixture(1, /*uses_locks=*/true);
  fixture.add_filled_disk("disk", 100);
  ASSERT_OK(fixture.run_round());
  const std::string key = find_first_pack(fixture.bucket);
  fixture.bucket.objects.at(key).front().lock_end_time = {};
  EXPECT_THAT(fixture.run_verification()->problems,
              ElementsAre(HasSubstr(key + "' is not locked")));
  ASSERT_OK(fixture.run_daily_rounds(1));
  fixture.bucket.objects.erase(key);
  fixture.bucket.objects.erase(get_manifest_key(2));
  EXPECT_THAT(fixture.run_verification()->problems,
              ElementsAre(HasSubstr(get_manifest_key(2) + "' is missing"),
                          HasSubstr(key + "' is missing")));
  EXPECT_TRUE(absl::IsDataLoss(fixture.check_restore()));
}

TEST(RestoreTest, AnInvalidManifestBlocksOnlyTheStatesThatNeedIt) {
  // Manifests 1 and 5 are indexes, and 9 is the last.
  for (const uint64_t invalid_number : {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 1000}) {
    BackupFixture fixture;
    MemorySource::Disk& disk = fixture.add_filled_disk("disk", 4);
    std::vector<WallTime> times(2, make_time(fixture.read_header()->time_ns()));
    for (int number = 2; number <= 9; ++number) {
      fixture.write_block(disk, 0);
      ASSERT_OK(number == 5 ? fixture.run_daily_rounds(1) : fixture.run_round());
      times.push_back(make_time(fixture.read_header()->time_ns()));
    }
    const std::string key = get_manifest_key(invalid_number);
    fixture.bucket.objects.erase(key);
    fixture.bucket.add_version(key, encode_object(Key{}, key, {}, {}));
    for (uint64_t number = 1; number <= 9; ++number) {
      SCOPED_TRACE(fmt::format("invalid_number={} number={}", invalid_number, number));
      const bool is_needed = invalid_number <= number && invalid_number >= (number < 5 ? 1 : 5);
      const Result<BackupState> state = fixture.read_state(times[number]);
      EXPECT_EQ(state.ok() ? state->header.number() : 0, is_needed ? 0 : number) << state.status();
    }
    if (invalid_number > 5) {
      EXPECT_THAT(std::string(fixture.read_state().status().message()),
                  HasSubstr(format_time(times[std::min<uint64_t>(9, invalid_number - 1)])));
    }
  }
}

class Standby {
 public:
  explicit Standby(BackupFixture& fixture)
      : fixture_(fixture), repository_(fixture.bucket, BackupFixture::key) {}

  Status update_disks() {
    VARVE_RETURN_IF_ERROR(fixture_.simulator.run(repository_.update_state(state_)));
    return fixture_.simulator.run(update_standby(repository_, target, state_));
  }
  Status promote_and_check() {
    VARVE_RETURN_IF_ERROR(fixture_.simulator.run(repository_.commit_final_manifest(state_)));
    VARVE_RETURN_IF_ERROR(fixture_.simulator.run(promote_standby(repository_, target, state_)));
    return fixture_.check_target(target, state_);
  }

  MemoryTarget target;

 private:
  BackupFixture& fixture_;
  Repository repository_;
  BackupState state_;
};

TEST(StandbyTest, WritesOnlyChangedBlocksAlsoAfterMerges) {
  BackupFixture fixture;
  MemorySource::Disk& disk = fixture.add_filled_disk("disk", 40);
  ASSERT_OK(fixture.run_round());
  Standby standby(fixture);
  ASSERT_OK(standby.update_disks());
  for (uint64_t address = 0; address < 30; ++address) {
    fixture.write_block(disk, address);
    ASSERT_OK(fixture.run_round());
    ASSERT_OK(standby.update_disks());
  }
  EXPECT_FALSE(standby.target.disks.contains("disk"));
  EXPECT_OK(standby.promote_and_check());
  EXPECT_OK(standby.promote_and_check());
  EXPECT_EQ(standby.target.written_bytes, 70 * block_size);
}

TEST(StandbyTest, RepeatsAnInterruptedUpdate) {
  expect_rule_is_necessary("backup.tag_follows_complete_point", "wrong contents", [] {
    BackupFixture fixture;
    fixture.add_filled_disk("disk", 4);
    VARVE_RETURN_IF_ERROR(fixture.run_round());
    Standby standby(fixture);
    fixture.bucket.should_fail = [](const std::string& key) {
      return key.starts_with(pack_key_prefix);
    };
    EXPECT_FALSE(standby.update_disks().ok());
    fixture.bucket.should_fail = [](const std::string&) { return false; };
    return standby.promote_and_check();
  });
}

TEST(StandbyTest, APromotionDuringARoundStopsTheWriter) {
  expect_rule_is_necessary("backup.final_manifest_stops_writer", "the writer continued", [] {
    BackupFixture fixture;
    MemorySource::Disk& disk = fixture.add_filled_disk("disk", 4);
    VARVE_RETURN_IF_ERROR(fixture.run_round());
    fixture.write_block(disk, 0);
    disk.stalled_offset = 0;
    VARVE_RETURN_IF_ERROR(fixture.run_round(false));
    VARVE_RETURN_IF_ERROR(Standby(fixture).promote_and_check());
    const uint64_t final_number = fixture.read_header()->number();
    disk.stalled_offset = UINT64_MAX;
    for (int count = 0; count < 2; ++count) fixture.run_round().IgnoreError();
    return fixture.read_header()->number() == final_number && fixture.process->writer.has_ended()
               ? Status()
               : absl::InternalError("the writer continued");
  });
}

}  // namespace
}  // namespace varve::backup
