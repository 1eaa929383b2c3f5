#include "backup/backup_fixture.h"
#include "base/parse.h"
#include "runtime/combinators.h"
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
    target.disks.at("changed").last_sequence = 1;
    target.disks.erase("other");
    const Status status = fixture.restore_all(target, state);
    if (status.ok()) return absl::InternalError("a changed disk counts as restored");
    EXPECT_THAT(std::string(status.message()), HasSubstr("'changed': the disk has changed"));
    return fixture.check_target(target, state);
  });
}

TEST(RestoreTest, IgnoresOverwritesAndDeleteMarkers) {
  expect_rule_is_necessary("backup.tries_each_version", "damaged", [] {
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

TEST(RestoreTest, AfterADamagedIndexTheErrorNamesAnEarlierState) {
  BackupFixture fixture;
  MemorySource::Disk& disk = fixture.add_filled_disk("disk", 4);
  ASSERT_OK(fixture.run_round());
  const WallTime time = make_time(fixture.read_header()->time_ns());
  ASSERT_OK(fixture.run_daily_rounds(1));
  fixture.write_block(disk, 0);
  ASSERT_OK(fixture.run_round());
  fixture.damage_object(get_manifest_key(fixture.read_header()->index_number()));
  EXPECT_THAT(std::string(fixture.read_state().status().message()), HasSubstr(format_time(time)));
  EXPECT_OK(fixture.check_restore(time));
}

TEST(RestoreTest, VerificationContinuesAfterADamagedManifest) {
  BackupFixture fixture;
  MemorySource::Disk& disk = fixture.add_filled_disk("disk", 100);
  for (int count = 0; count < 3; ++count) {
    fixture.write_block(disk, 0);
    ASSERT_OK(fixture.run_round());
  }
  const std::string key = find_first_pack(fixture.bucket);
  fixture.bucket.objects.erase(key);
  fixture.damage_object(get_manifest_key(3));
  const Result<VerificationReport> report = fixture.run_verification();
  ASSERT_OK(report);
  EXPECT_THAT(report->problems, ElementsAre(HasSubstr(get_manifest_key(3) + "' is damaged"),
                                            HasSubstr(key + "' is missing")));
}

TEST(RestoreTest, AFailedDiskStopsOnlyItsOwnGroup) {
  BackupFixture fixture;
  fixture.add_filled_disk("lost", 4, "first");
  ASSERT_OK(fixture.run_round());
  const std::string key = find_first_pack(fixture.bucket);
  fixture.add_filled_disk("intact", 4, "second");
  ASSERT_OK(fixture.run_round());
  fixture.bucket.objects.erase(key);
  MemoryTarget target;
  EXPECT_THAT(std::string(fixture.restore_all(target, fixture.read_state().value()).message()),
              HasSubstr("cannot restore 'lost'"));
  EXPECT_THAT(target.groups, ElementsAre(testing::Key("second")));
}

TEST(RestoreTest, AnImageWithATagThatATokenCanWriteIsNoBase) {
  BackupFixture fixture;
  MemorySource::Disk& image = fixture.add_filled_disk("image", 4);
  image.description.set_is_image(true);
  fixture.source.add_clone("clone", image);
  ASSERT_OK(fixture.run_round());
  const BackupState state = fixture.read_state().value();
  MemoryTarget target;
  ASSERT_OK(fixture.restore_all(target, state));
  target.disks.erase("clone");
  target.disks.at("image").contents[0] ^= 1;
  target.disks.at("image").is_tag_trusted = false;
  ASSERT_OK(fixture.restore_all(target, state));
  EXPECT_TRUE(target.disks.at("clone").contents == image.states.back().contents);
}

class Standby {
 public:
  explicit Standby(BackupFixture& fixture)
      : fixture_(fixture), repository_(fixture.bucket, BackupFixture::key) {}

  Status update_disks() {
    VARVE_RETURN_IF_ERROR(fixture_.simulator.run(repository_.update_state(state_)));
    return fixture_.simulator.run(update_standby(repository_, target, state_));
  }
  Status promote_and_check(bool accepts_damage = false) {
    VARVE_RETURN_IF_ERROR(
        fixture_.simulator.run(repository_.commit_final_manifest(accepts_damage)));
    VARVE_RETURN_IF_ERROR(fixture_.simulator.run(repository_.update_state(state_)));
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

TEST(StandbyTest, RewritesADiskThatAnotherClientHasChanged) {
  expect_rule_is_necessary("backup.standby_rewrites_changed_disk", "wrong contents", [] {
    for (const bool has_new_point : {true, false}) {
      BackupFixture fixture;
      MemorySource::Disk& disk = fixture.add_filled_disk("disk", 4);
      VARVE_RETURN_IF_ERROR(fixture.run_round());
      Standby standby(fixture);
      VARVE_RETURN_IF_ERROR(standby.update_disks());
      MemoryTarget::Disk& copy = standby.target.disks.begin()->second;
      copy.contents[0] ^= 1;
      ++copy.last_sequence;
      if (has_new_point) fixture.write_block(disk, 1);
      VARVE_RETURN_IF_ERROR(fixture.run_round());
      VARVE_RETURN_IF_ERROR(standby.update_disks());
      VARVE_RETURN_IF_ERROR(standby.promote_and_check());
    }
    return Status();
  });
}

TEST(StandbyTest, RewritesTheCloneThatReplacesASealedDisk) {
  for (const bool is_update_interrupted : {false, true}) {
    BackupFixture fixture;
    MemorySource::Disk& disk = fixture.add_filled_disk("disk", 4);
    ASSERT_OK(fixture.run_round());
    Standby standby(fixture);
    ASSERT_OK(standby.update_disks());
    fixture.write_block(disk, 1);
    ASSERT_OK(fixture.run_round());
    fixture.bucket.should_fail = [&](const std::string& key) {
      return is_update_interrupted && key.starts_with(pack_key_prefix);
    };
    EXPECT_EQ(standby.update_disks().ok(), !is_update_interrupted);
    fixture.bucket.should_fail = [](const std::string&) { return false; };
    MemoryTarget::Disk& clone = standby.target.disks.begin()->second;
    clone.id = 1000;
    clone.contents[0] ^= 1;
    EXPECT_OK(standby.promote_and_check());
  }
}

TEST(StandbyTest, ConcurrentFollowersPublishNoWrongDisk) {
  expect_rule_is_necessary("backup.standby_counts_its_writes", "wrong contents", [] {
    for (uint64_t seed = 1; seed <= 300; ++seed) {
      BackupFixture fixture(seed);
      MemorySource::Disk& disk = fixture.add_filled_disk("disk", 8);
      std::vector<BackupState> states;
      for (int count = 0; count < 3; ++count) {
        for (const uint64_t address : {0, 2, 4}) fixture.write_block(disk, address);
        VARVE_RETURN_IF_ERROR(fixture.run_round());
        states.push_back(fixture.read_state().value());
      }
      Repository repository(fixture.bucket, BackupFixture::key);
      MemoryTarget target;
      VARVE_RETURN_IF_ERROR(fixture.simulator.run(update_standby(repository, target, states[0])));
      target.draw_delay = [&] { return fixture.random.draw_one_of<Duration>({1ms, 50ms, 500ms}); };
      std::vector<Task<Status>> tasks;
      tasks.push_back(update_standby(repository, target, states[1]));
      tasks.push_back(seed % 2 == 0 ? update_standby(repository, target, states[2])
                                    : promote_standby(repository, target, states[2]));
      fixture.simulator.run(wait_for_all(std::move(tasks)));
      VARVE_RETURN_IF_ERROR(fixture.simulator.run(promote_standby(repository, target, states[2])));
      VARVE_RETURN_IF_ERROR(fixture.check_target(target, states[2]));
    }
    return Status();
  });
}

TEST(StandbyTest, OverwritesADiskOfAnEarlierReleaseUnlessTheBucketHasLostItsBlocks) {
  for (const bool loses_pack : {false, true}) {
    BackupFixture fixture;
    MemorySource::Disk& disk = fixture.add_filled_disk("disk", 4);
    ASSERT_OK(fixture.run_round());
    Standby standby(fixture);
    ASSERT_OK(standby.update_disks());
    const std::string key = find_first_pack(fixture.bucket);
    fixture.write_block(disk, 1);
    ASSERT_OK(fixture.run_round());
    MemoryTarget::Disk& copy = standby.target.disks.begin()->second;
    copy.progress.reset();
    if (loses_pack) {
      fixture.bucket.objects.erase(key);
    } else {
      copy.contents[0] ^= 1;
    }
    EXPECT_OK(standby.promote_and_check());
  }
}

// The other writer changes a block that the update does not write. The second failure interrupts
// the overwrite.
TEST(StandbyTest, DetectsAnotherWriterDuringAnInterruptedUpdate) {
  expect_rule_is_necessary("backup.standby_overwrites_unknown_writes", "wrong contents", [] {
    for (const bool fails_again : {false, true}) {
      BackupFixture fixture;
      MemorySource::Disk& disk = fixture.add_filled_disk("disk", 4);
      VARVE_RETURN_IF_ERROR(fixture.run_round());
      Standby standby(fixture);
      VARVE_RETURN_IF_ERROR(standby.update_disks());
      fixture.write_block(disk, 1);
      VARVE_RETURN_IF_ERROR(fixture.run_round());
      fixture.bucket.should_fail = [](const std::string& key) {
        return key.starts_with(pack_key_prefix);
      };
      EXPECT_FALSE(standby.update_disks().ok());
      MemoryTarget::Disk& copy = standby.target.disks.begin()->second;
      copy.contents[0] ^= 1;
      ++copy.last_sequence;
      if (fails_again) EXPECT_FALSE(standby.update_disks().ok());
      fixture.bucket.should_fail = [](const std::string&) { return false; };
      VARVE_RETURN_IF_ERROR(standby.promote_and_check());
    }
    return Status();
  });
}

TEST(StandbyTest, OverwritesAnUnknownWriteToABlockThatNoExtentCovers) {
  BackupFixture fixture;
  MemorySource::Disk& disk = fixture.add_filled_disk("disk", 4);
  ASSERT_OK(fixture.run_round());
  fixture.source.add_state(disk, disk.states.back().contents + std::string(4 * block_size, '\0'));
  ASSERT_OK(fixture.run_round());
  Standby standby(fixture);
  ASSERT_OK(standby.update_disks());
  MemoryTarget::Disk& copy = standby.target.disks.begin()->second;
  copy.progress.reset();
  copy.contents[6 * block_size] ^= 1;
  EXPECT_OK(standby.promote_and_check());
}

TEST(StandbyTest, ARepeatedPromotionRefusesAChangedDisk) {
  BackupFixture fixture;
  fixture.add_filled_disk("disk", 4);
  ASSERT_OK(fixture.run_round());
  Standby standby(fixture);
  ASSERT_OK(standby.promote_and_check());
  standby.target.disks.at("disk").last_sequence = 1;
  EXPECT_THAT(std::string(standby.promote_and_check().message()), HasSubstr("has changed"));
}

TEST(StandbyTest, IsPromotedAfterAnInvalidManifest) {
  // Manifest 3 is the last one.
  for (const uint64_t invalid_number : {3, 4, 1000}) {
    SCOPED_TRACE(invalid_number);
    BackupFixture fixture;
    MemorySource::Disk& disk = fixture.add_filled_disk("disk", 4);
    ASSERT_OK(fixture.run_round());
    fixture.write_block(disk, 0);
    ASSERT_OK(fixture.run_round());
    Standby follower(fixture);
    ASSERT_OK(follower.update_disks());
    fixture.bucket.objects.erase(get_manifest_key(invalid_number));
    fixture.bucket.add_version(get_manifest_key(invalid_number), Buffer::allocate_zeroed(4));
    Standby standby(fixture);
    standby.target = follower.target;
    ASSERT_TRUE(absl::IsDataLoss(standby.promote_and_check()));
    ASSERT_OK(standby.promote_and_check(/*accepts_damage=*/true));
    fixture.write_block(disk, 1);
    EXPECT_FALSE(fixture.run_round().ok());
    EXPECT_TRUE(fixture.read_header()->is_final());
  }
}

TEST(StandbyTest, APromotionAfterAnInvalidManifestKeepsTheNewerDisks) {
  BackupFixture fixture;
  MemorySource::Disk& disk = fixture.add_filled_disk("disk", 4);
  fixture.add_filled_disk("unchanged", 4);
  ASSERT_OK(fixture.run_round());
  const std::string promoted_contents = disk.states.back().contents;
  fixture.write_block(disk, 0);
  const MemorySource::Disk& new_disk = fixture.add_filled_disk("new", 4);
  ASSERT_OK(fixture.run_round());
  Standby follower(fixture);
  ASSERT_OK(follower.update_disks());
  const std::string key = get_manifest_key(fixture.read_header()->number());
  fixture.bucket.objects.erase(key);
  fixture.bucket.add_version(key, Buffer::allocate_zeroed(4));

  Repository repository(fixture.bucket, BackupFixture::key);
  BackupState state;
  ASSERT_OK(fixture.simulator.run(repository.commit_final_manifest(true)));
  ASSERT_OK(fixture.simulator.run(repository.update_state(state)));
  ASSERT_OK(fixture.simulator.run(
      promote_standby(repository, follower.target, state, {}, /*keeps_newer_disks=*/true)));
  EXPECT_TRUE(follower.target.disks.at("disk").contents == promoted_contents);
  std::set<std::string> kept_contents;
  for (const auto& [name, copy] : follower.target.disks) {
    if (name != "disk" && name != "unchanged") kept_contents.insert(copy.contents);
  }
  EXPECT_TRUE(kept_contents ==
              (std::set{disk.states.back().contents, new_disk.states.back().contents}));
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
