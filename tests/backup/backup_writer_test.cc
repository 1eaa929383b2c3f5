#include "backup/backup_fixture.h"
#include "support/status_matchers.h"

namespace varve::backup {
namespace {

using testing::HasSubstr;

bool is_pack(const std::string& key) { return key.starts_with(pack_key_prefix); }

void change_randomly(BackupFixture& fixture) {
  simulator::Random& random = fixture.random;
  MemorySource& source = fixture.source;
  MemorySource::Disk& disk = random.draw_element(source.disks).second;
  if (disk.description.is_image()) {
    disk.is_deleted = random.draw_bool(0.2);
    if (random.draw_bool(0.2)) source.add_clone(fmt::format("c{}", source.disks.size()), disk);
    return;
  }
  std::string contents = disk.states.back().contents;
  const uint64_t offset = random.draw_below(contents.size());
  const uint64_t length = std::min(contents.size() - offset, random.draw_between(1, 40'000));
  switch (random.draw_below(16)) {
    case 0:
      contents.resize(random.draw_between(1, 60 * block_size));
      return source.add_state(disk, contents);
    case 1:
      return source.add_state(disk,
                              random.draw_element(source.disks).second.states.back().contents);
    case 2:
      disk.is_deleted = !disk.is_deleted && random.draw_bool(0.3);
      return;
    case 3:
      disk.oldest_sequence = disk.states.size() - 1;
      return;
    case 4:
      return disk.description.set_group_name(random.draw_one_of({"", "first", "second"}));
    case 5:
      disk.stalled_offset = random.draw_bool(0.3) ? offset : UINT64_MAX;
      return;
    case 6:
    case 7:
      return source.write_bytes(disk, offset, std::string(length, random.draw_one_of({'\0', 'x'})));
    default:
      return source.write_bytes(disk, offset, fixture.draw_bytes(length));
  }
}

// Two writers, restarts, lost requests and responses, slow disks and expiry, beside a standby.
TEST(BackupWriterTest, EveryManifestRestoresUnderAllFaults) {
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    SCOPED_TRACE(seed);
    BackupFixture fixture(seed, /*uses_locks=*/seed % 2 == 0);
    simulator::Random& random = fixture.random;
    for (int index = 0; index < 4; ++index) fixture.add_filled_disk(fmt::format("d{}", index), 40);
    MemorySource::Disk& image = fixture.add_filled_disk("image", 40);
    image.description.set_is_image(true);
    fixture.source.add_clone("clone", image);
    auto other_process = std::make_unique<BackupFixture::Process>(fixture);
    Repository standby_repository(fixture.bucket, BackupFixture::key);
    BackupState standby_state;
    MemoryTarget standby;
    const double failure_probability = random.draw_one_of({0.0, 0.01, 0.05});
    fixture.bucket.should_fail = [&](const std::string&) {
      return random.draw_bool(failure_probability);
    };
    for (int round_index = 0; round_index < 80; ++round_index) {
      for (uint64_t count = random.draw_below(5); count > 0; --count) change_randomly(fixture);
      if (random.draw_bool(0.05)) fixture.restart_process();
      if (random.draw_bool(0.1)) std::swap(fixture.process, other_process);
      fixture.simulator.run_for(random.draw_bool(0.2) ? Duration(25h) : 30s);
      const Status status = fixture.run_round(false);
      // The sequence of an upload that waits for a slot can expire.
      ASSERT_TRUE(status.ok() || absl::IsUnavailable(status) || absl::IsAborted(status) ||
                  absl::IsOutOfRange(status))
          << status;
      if (random.draw_bool(0.3) &&
          fixture.simulator.run(standby_repository.update_state(standby_state)).ok()) {
        fixture.simulator.run(update_standby(standby_repository, standby, standby_state))
            .IgnoreError();
      }
    }
    fixture.bucket.should_fail = [](const std::string&) { return false; };
    other_process.reset();
    ASSERT_OK(fixture.check_restore());
    for (auto& [id, disk] : fixture.source.disks) disk.stalled_offset = UINT64_MAX;
    fixture.restart_process();
    ASSERT_OK(fixture.run_daily_rounds(2));
    ASSERT_OK(fixture.check_latest_restore());
    ASSERT_OK(fixture.check_every_manifest());
    EXPECT_GT(fixture.read_header()->first_number(), 1);
    ASSERT_OK(fixture.simulator.run(standby_repository.commit_final_manifest()));
    ASSERT_OK(fixture.simulator.run(standby_repository.update_state(standby_state)));
    ASSERT_OK(fixture.simulator.run(promote_standby(standby_repository, standby, standby_state)));
    ASSERT_OK(fixture.check_target(standby, standby_state));
  }
}

TEST(BackupWriterTest, SurvivesACrashAtEachRequest) {
  bool has_crashed = true;
  for (uint64_t message_count = 0; has_crashed; ++message_count) {
    SCOPED_TRACE(message_count);
    BackupFixture fixture;
    MemorySource::Disk& disk = fixture.add_filled_disk("disk", 32);
    ASSERT_OK(fixture.run_round());
    fixture.source.write_bytes(disk, 0, fixture.draw_bytes(24 * block_size));
    ASSERT_OK(fixture.run_daily_rounds(5));
    fixture.write_block(disk, 3);
    uint64_t count = 0;
    fixture.bucket.should_fail = [&](const std::string&) { return count++ >= message_count; };
    has_crashed = !fixture.run_daily_rounds(1).ok();
    fixture.restart_process();
    fixture.bucket.should_fail = [](const std::string&) { return false; };
    ASSERT_OK(fixture.check_every_manifest());
    ASSERT_OK(fixture.run_round());
    ASSERT_OK(fixture.check_latest_restore());
  }
}

TEST(BackupWriterTest, MapsWithManyPagesRestoreAndStayShallow) {
  BackupFixture fixture;
  constexpr uint64_t block_count = 10'000;
  MemorySource::Disk& disk = fixture.source.add_disk("disk", block_count * block_size);
  std::string contents = disk.states.back().contents;
  for (uint64_t address = 0; address < block_count; address += 2)
    contents[address * block_size] = 1;
  fixture.source.add_state(disk, contents);
  for (int round_index = 0; round_index < 20; ++round_index) {
    ASSERT_OK(fixture.run_round());
    // Only the last state is needed, as the next base.
    disk.states[disk.states.size() - 2].contents = std::string();
    fixture.write_block(disk, fixture.random.draw_below(block_count));
  }
  ASSERT_OK(fixture.run_round());
  EXPECT_LE(fixture.read_state()->points.at(1).layers_size(), 10);
  EXPECT_OK(fixture.check_latest_restore());
}

TEST(BackupWriterTest, UploadsOnlyNewBlocksAndNothingWhileIdle) {
  BackupFixture fixture;
  MemorySource::Disk& disk = fixture.add_filled_disk("disk", 100);
  fixture.source.add_state(fixture.source.add_disk("clone", 1), disk.states.back().contents);
  fixture.source.disks.at(2).stalled_offset = 0;
  ASSERT_OK(fixture.run_round(false));
  fixture.source.disks.at(2).stalled_offset = UINT64_MAX;
  ASSERT_OK(fixture.run_round());
  fixture.write_block(disk, 5);
  ASSERT_OK(fixture.run_round());
  EXPECT_LT(fixture.bucket.get_stored_bytes(), 103 * block_size);

  const std::pair counts(fixture.bucket.message_count, fixture.source.cut_count);
  ASSERT_OK(fixture.run_round());
  EXPECT_EQ(std::pair(fixture.bucket.message_count, fixture.source.cut_count), counts);
  EXPECT_OK(fixture.check_latest_restore());
}

TEST(BackupWriterTest, AFailingDiskDelaysOnlyItselfAndTheSavedTime) {
  BackupFixture fixture;
  MemorySource::Disk& failing = fixture.add_filled_disk("failing", 4);
  MemorySource::Disk& healthy = fixture.add_filled_disk("healthy", 4);
  ASSERT_OK(fixture.run_round());
  const WallTime saved_time = fixture.process->writer.get_saved_time();
  fixture.simulator.run_for(30s);
  failing.fails_reads = true;
  fixture.write_block(failing, 0);
  fixture.write_block(healthy, 0);
  EXPECT_THAT(std::string(fixture.run_round().message()), HasSubstr("cannot save disk 'failing'"));
  EXPECT_EQ(fixture.read_state()->points.at(2).sequence(), 2);
  EXPECT_EQ(fixture.process->writer.get_saved_time(), saved_time);
  failing.fails_reads = false;
  ASSERT_OK(fixture.run_round());
  EXPECT_GE(fixture.process->writer.get_saved_time(), saved_time + 30s);
}

TEST(BackupWriterTest, AnUploadThatOutlastsItsRoundSkipsNoRound) {
  BackupFixture fixture;
  MemorySource::Disk& disk = fixture.add_filled_disk("disk", 4);
  disk.stalled_offset = 0;
  ASSERT_OK(fixture.run_round(false));
  disk.stalled_offset = UINT64_MAX;
  fixture.write_block(disk, 0);
  fixture.simulator.run_for(15s);
  ASSERT_OK(fixture.run_round(false));
  EXPECT_OK(fixture.check_latest_restore());
}

TEST(BackupWriterTest, RefusesAnotherClusterAndASecondInitialization) {
  BackupFixture fixture;
  fixture.source.cluster_id = "other";
  EXPECT_THAT(std::string(fixture.run_round().message()), HasSubstr("backup of cluster source"));
  EXPECT_TRUE(fixture.process->writer.has_ended());
  EXPECT_TRUE(absl::IsAlreadyExists(
      fixture.simulator.run(Repository(fixture.bucket, Key{}).initialize({}))));
}

TEST(BackupWriterTest, TheSavedTimeCoversNoUnsavedWriteAfterARestart) {
  BackupFixture fixture;
  MemorySource::Disk& slow = fixture.add_filled_disk("slow", 4);
  MemorySource::Disk& other = fixture.add_filled_disk("other", 4);
  ASSERT_OK(fixture.run_round());
  const WallTime saved_time = fixture.process->writer.get_saved_time();
  slow.stalled_offset = 0;
  fixture.write_block(slow, 0);
  for (int count = 0; count < 3; ++count) {
    fixture.simulator.run_for(30s);
    fixture.write_block(other, 0);
    fixture.restart_process();
    ASSERT_OK(fixture.run_round(false));
    EXPECT_EQ(fixture.process->writer.get_saved_time(), saved_time);
    EXPECT_EQ(make_time(fixture.read_header()->saved_time_ns()), saved_time);
  }
}

TEST(BackupWriterTest, TheBucketHasTheSavedTimeOfAnIdleSource) {
  BackupFixture fixture;
  fixture.add_filled_disk("disk", 4);
  for (int count = 0; count < 10; ++count) {
    ASSERT_OK(fixture.run_round(false));
    EXPECT_GT(make_time(fixture.read_header()->saved_time_ns()),
              fixture.simulator.get_wall_time() - 45s);
    fixture.simulator.run_for(30s);
  }
}

TEST(BackupWriterTest, ALostCommitKeepsTheUploadsOfOtherDisks) {
  BackupFixture fixture;
  MemorySource::Disk& large = fixture.add_filled_disk("large", 1100);
  MemorySource::Disk& small = fixture.add_filled_disk("small", 4);
  large.stalled_offset = 1099 * block_size;
  auto other_process = std::make_unique<BackupFixture::Process>(fixture);
  for (int count = 0; count < 6; ++count) {
    fixture.write_block(small, 0);
    ASSERT_OK(fixture.run_round(false));
    std::swap(fixture.process, other_process);
  }
  large.stalled_offset = UINT64_MAX;
  ASSERT_OK(fixture.run_round());
  EXPECT_LE(large.read_bytes, 2 * (1100 * block_size));
  EXPECT_OK(fixture.check_latest_restore());
}

TEST(BackupWriterTest, ALostCommitDiscardsAnUploadThatTheOtherWriterHasOvertaken) {
  expect_rule_is_necessary("backup.lost_commit_discards_stale_uploads", "has gone back", [] {
    BackupFixture fixture;
    MemorySource::Disk& disk = fixture.add_filled_disk("disk", 4);
    disk.stalled_offset = 0;
    VARVE_RETURN_IF_ERROR(fixture.run_round(false));
    disk.stalled_offset = UINT64_MAX;
    fixture.write_block(disk, 0);
    VARVE_RETURN_IF_ERROR(
        fixture.simulator.run(BackupFixture::Process(fixture).writer.run_round()));
    VARVE_RETURN_IF_ERROR(fixture.run_round());
    Repository repository(fixture.bucket, BackupFixture::key);
    return fixture.simulator.run(repository.visit_manifests(
        2, fixture.read_header()->number(), [](const StoredManifest& manifest) {
          const auto& points = manifest.message.points();
          return points.empty() || points[0].sequence() == 2
                     ? Status()
                     : absl::InternalError("the disk has gone back");
        }));
  });
}

TEST(BackupWriterTest, InitializationRefusesAServerThatLocksOrDeletesNothing) {
  for (const bool ignores_locks : {false, true}) {
    simulator::Simulator simulator(1);
    MemoryBucket bucket(simulator);
    bucket.ignores_locks = ignores_locks;
    bucket.refuses_deletions = !ignores_locks;
    format::Settings settings;
    settings.set_uses_locks(true);
    EXPECT_THAT(
        std::string(simulator.run(Repository(bucket, Key{}).initialize(settings)).message()),
        HasSubstr(ignores_locks ? "does not lock" : "s3:DeleteObject"));
    EXPECT_FALSE(bucket.objects.contains(get_manifest_key(1)));
  }
}

TEST(BackupWriterTest, PacksPrecedeTheirManifest) {
  expect_rule_is_necessary("backup.packs_precede_manifest", "is missing", [] {
    BackupFixture fixture;
    fixture.add_filled_disk("disk", 4);
    fixture.bucket.should_fail = is_pack;
    fixture.run_round().IgnoreError();
    fixture.restart_process();
    fixture.bucket.should_fail = [](const std::string&) { return false; };
    return fixture.check_restore();
  });
}

TEST(BackupWriterTest, AReusedSequenceIsNoBase) {
  expect_rule_is_necessary("backup.base_has_same_timestamp", "wrong contents", [] {
    BackupFixture fixture;
    MemorySource::Disk& disk = fixture.add_filled_disk("disk", 4);
    fixture.write_block(disk, 0);
    VARVE_RETURN_IF_ERROR(fixture.run_round());
    disk.states.pop_back();
    fixture.write_block(disk, 1);
    fixture.write_block(disk, 2);
    VARVE_RETURN_IF_ERROR(fixture.run_round());
    return fixture.check_latest_restore();
  });
}

TEST(BackupWriterTest, AGroupAdvancesOnlyAsAWhole) {
  expect_rule_is_necessary("backup.group_is_one_cut", "without the earlier write", [] {
    BackupFixture fixture;
    MemorySource::Disk& log = fixture.add_filled_disk("log", 4, "vm");
    MemorySource::Disk& table = fixture.add_filled_disk("table", 4, "vm");
    VARVE_RETURN_IF_ERROR(fixture.run_round());
    fixture.write_block(log, 0);
    fixture.write_block(table, 0);
    log.stalled_offset = 0;
    VARVE_RETURN_IF_ERROR(fixture.run_round(false));
    if (const auto points = fixture.read_state()->points;
        points.at(2).sequence() > points.at(1).sequence()) {
      return absl::InternalError("the later write is saved without the earlier write");
    }
    log.stalled_offset = UINT64_MAX;
    VARVE_RETURN_IF_ERROR(fixture.run_round());
    return fixture.check_latest_restore();
  });
}

TEST(BackupWriterTest, ADeleteMarkerDoesNotForkTheChain) {
  expect_rule_is_necessary("backup.commit_checks_listing", "has left the chain", [] {
    BackupFixture fixture;
    MemorySource::Disk& disk = fixture.add_filled_disk("disk", 4);
    VARVE_RETURN_IF_ERROR(fixture.run_round());
    fixture.write_block(disk, 0);
    VARVE_RETURN_IF_ERROR(
        fixture.simulator.run(BackupFixture::Process(fixture).writer.run_round()));
    const BackupState committed = fixture.read_state().value();
    fixture.bucket.add_version(get_manifest_key(3), std::nullopt);
    for (const uint64_t address : {1, 2}) {
      fixture.write_block(disk, address);
      fixture.run_round().IgnoreError();
    }
    if (fixture.read_state(make_time(committed.header.time_ns()))->hash != committed.hash)
      return absl::InternalError("a committed manifest has left the chain");
    return fixture.check_latest_restore();
  });
}

TEST(BackupWriterTest, ARoundSavesUnfoldedWrites) {
  expect_rule_is_necessary("backup.point_has_acknowledged_writes", "is not up to date", [] {
    BackupFixture fixture;
    MemorySource::Disk& disk = fixture.add_filled_disk("disk", 4);
    disk.folded_sequence = 1;
    VARVE_RETURN_IF_ERROR(fixture.run_round());
    const uint64_t cut_count = fixture.source.cut_count;
    VARVE_RETURN_IF_ERROR(fixture.run_round());
    EXPECT_EQ(fixture.source.cut_count, cut_count);
    fixture.write_block(disk, 0);
    VARVE_RETURN_IF_ERROR(fixture.run_round());
    return fixture.check_latest_restore();
  });
}

TEST(BackupWriterTest, AFailedFoldFailsTheRoundAndStopsTheSavedTime) {
  BackupFixture fixture;
  MemorySource::Disk& disk = fixture.add_filled_disk("stuck", 4);
  MemorySource::Disk& other = fixture.add_filled_disk("other", 4);
  ASSERT_OK(fixture.run_round());
  const WallTime saved_time = fixture.process->writer.get_saved_time();
  fixture.write_block(disk, 0);
  fixture.write_block(disk, 1);
  disk.folded_sequence = 2;
  disk.fails_folds = true;
  for (int round = 0; round < 4; ++round) {
    if (round == 2) fixture.restart_process();
    fixture.simulator.run_for(30s);
    fixture.write_block(other, 0);
    EXPECT_EQ(fixture.run_round().message(),
              "cannot save the last writes of disk 'stuck': injected fold failure");
    EXPECT_LE(fixture.process->writer.get_saved_time(), saved_time);
    const BackupState state = fixture.read_state().value();
    EXPECT_EQ(state.points.at(disk.description.id()).sequence(), 2);
    EXPECT_EQ(state.points.at(other.description.id()).sequence(), other.states.size() - 1);
  }
  disk.fails_folds = false;
  ASSERT_OK(fixture.run_round());
  EXPECT_GE(fixture.process->writer.get_saved_time(), saved_time + 120s);
  EXPECT_OK(fixture.check_latest_restore());
}

TEST(BackupWriterTest, ANewDiskWithItsNameReplacesASealedDisk) {
  BackupFixture fixture;
  MemorySource::Disk& disk = fixture.add_filled_disk("web", 4);
  ASSERT_OK(fixture.run_round());
  disk.is_deleted = disk.is_sealed = true;
  fixture.add_filled_disk("web", 4);
  ASSERT_OK(fixture.run_round());
  EXPECT_OK(fixture.check_latest_restore());
}

}  // namespace
}  // namespace varve::backup
