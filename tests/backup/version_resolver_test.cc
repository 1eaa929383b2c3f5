#include "backup/version_resolver.h"

#include "backup/saved_states.h"
#include "support/status_matchers.h"

namespace varve::backup {
namespace {

using testing::HasSubstr;

// Adds manifests that are authentic, but were written for another prefix.
void add_foreign_manifests(BackupFixture& fixture, bool is_other_shard, uint64_t first_number,
                           uint64_t last_number) {
  for (uint64_t number = first_number; number <= last_number; ++number) {
    MemoryBucket other_bucket(fixture.simulator);
    other_bucket.location = "bucket/other/";
    format::Manifest message;
    format::Header& header = *message.mutable_header() = fixture.process->writer.get_state().header;
    header.set_number(number);
    header.set_index_number(number);
    header.set_first_number(number);
    header.mutable_settings()->set_backup_id(1000);
    header.mutable_settings()->set_shard_index(is_other_shard ? 1 : 0);
    message.mutable_index();
    const Buffer bytes =
        Repository(other_bucket, BackupFixture::key).encode_manifest(message).bytes;
    fixture.bucket.add_backdated_version(get_manifest_key(number), bytes);
  }
}

// Everything but an invalid manifest after the last one, which ends the backup.
void send_random_request(BackupFixture& fixture) {
  MemoryBucket& bucket = fixture.bucket;
  simulator::Random& random = fixture.random;
  const uint64_t next_number = fixture.process->writer.get_state().get_next_number();
  auto& [key, versions] = random.draw_element(bucket.objects);
  if (versions.empty()) return;
  MemoryBucket::Version& version = random.draw_element(versions);
  const bool may_damage = parse_manifest_key(key) < next_number;
  const Buffer copy = Buffer::copy_from(version.contents.value_or(Buffer::allocate_zeroed(4)));
  switch (random.draw_below(8)) {
    case 0:
      return bucket.add_version(key, std::nullopt);
    case 1:
      if (may_damage) bucket.add_backdated_version(key, copy);
      return;
    case 2:
      copy.data()[random.draw_below(copy.size())] ^= std::byte{1};
      if (may_damage) bucket.add_backdated_version(key, copy);
      return;
    case 3:
      if (may_damage) bucket.add_backdated_version(key, copy.slice(0, copy.size() / 2 + 1));
      return;
    case 4:
      version.lock_end_time = std::max(version.lock_end_time, bucket.get_time() + 2000h);
      return;
    case 5:
      return bucket.add_version(damage_report_key_prefix + key, Buffer::allocate_zeroed(1));
    case 6:
      return add_foreign_manifests(fixture, random.draw_bool(0.5), next_number - 1,
                                   next_number + random.draw_below(4));
    default:
      return bucket.delete_unlocked_versions();
  }
}

TEST(VersionResolverTest, EveryPointRestoresAfterAnyRequestsOfTheCredential) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(seed);
    BackupFixture fixture(seed, /*uses_locks=*/true);
    SavedStates saved(fixture);
    fixture.add_filled_disk("idle", 20);
    MemorySource::Disk& disk = fixture.add_filled_disk("busy", 8);
    for (int round_index = 0; round_index < 40; ++round_index) {
      fixture.write_block(disk, fixture.random.draw_below(8));
      if (fixture.random.draw_bool(0.1)) fixture.restart_process();
      ASSERT_OK(fixture.run_round());
      saved.record_state(fixture.simulator.get_wall_time());
      for (int count = 0; count < 6; ++count) send_random_request(fixture);
      fixture.simulator.run_for(fixture.random.draw_bool(0.5) ? Duration(25h) : 30s);
    }
    fixture.bucket.delete_unlocked_versions();
    ASSERT_OK(saved.check_states(fixture.simulator.get_wall_time()));
    EXPECT_GT(fixture.read_header()->first_number(), 1);
  }
}

TEST(VersionResolverTest, IgnoresTheManifestsOfAnotherShardOrBackup) {
  expect_rule_is_necessary("backup.ignores_foreign_manifests", "is not up to date", [] {
    for (const bool is_other_shard : {true, false}) {
      BackupFixture fixture;
      MemorySource::Disk& disk = fixture.add_filled_disk("disk", 4);
      VARVE_RETURN_IF_ERROR(fixture.run_round());
      add_foreign_manifests(fixture, is_other_shard, 1, 40);
      VARVE_RETURN_IF_ERROR(fixture.check_latest_restore());
      fixture.write_block(disk, 0);
      VARVE_RETURN_IF_ERROR(fixture.run_round());
      VARVE_RETURN_IF_ERROR(fixture.check_latest_restore());
      VARVE_RETURN_IF_ERROR(fixture.check_every_manifest());
    }
    return Status();
  });
}

TEST(VersionResolverTest, AMovedBackupIsReadUnlessItsPrefixHasAnotherOne) {
  BackupFixture fixture;
  fixture.add_filled_disk("disk", 4);
  ASSERT_OK(fixture.run_round());
  fixture.bucket.location = "replica/";
  add_foreign_manifests(fixture, /*is_other_shard=*/true, 3, 3);
  EXPECT_OK(fixture.check_latest_restore());
  add_foreign_manifests(fixture, /*is_other_shard=*/false, 4, 4);
  EXPECT_THAT(std::string(fixture.check_restore().message()),
              HasSubstr("manifests of the backups"));
}

TEST(VersionResolverTest, TheSuccessorSelectsOneOfTwoAuthenticVersions) {
  BackupFixture fixture;
  MemorySource::Disk& disk = fixture.add_filled_disk("disk", 4);
  ASSERT_OK(fixture.run_round());
  format::Manifest lost;
  *lost.mutable_header() = fixture.read_header().value();
  fixture.write_block(disk, 0);
  ASSERT_OK(fixture.run_round());
  fixture.bucket.add_backdated_version(
      get_manifest_key(2),
      Repository(fixture.bucket, BackupFixture::key).encode_manifest(lost).bytes);
  EXPECT_OK(fixture.check_latest_restore());
  EXPECT_OK(fixture.check_every_manifest());
}

TEST(VersionResolverTest, TheLockOfAForgedVersionDoesNotCount) {
  BackupFixture fixture(1, /*uses_locks=*/true);
  fixture.add_filled_disk("disk", 4);
  ASSERT_OK(fixture.run_round());
  auto& [key, versions] = *fixture.bucket.objects.lower_bound(pack_key_prefix);
  fixture.bucket.add_backdated_version(key,
                                       Buffer::allocate_zeroed(versions.front().contents->size()));
  std::swap(versions.front().lock_end_time, versions.back().lock_end_time);
  EXPECT_THAT(fixture.run_verification()->problems,
              testing::ElementsAre(HasSubstr(key + "' is not locked")));
}

}  // namespace
}  // namespace varve::backup
