#include "backup/source_identity.h"

#include "backup/backup_fixture.h"
#include "support/status_matchers.h"

namespace varve::backup {
namespace {

Status check_round_is_refused(BackupFixture& fixture, const std::string& expected_message) {
  const uint64_t number = fixture.read_header()->number();
  const Status status = fixture.run_round();
  if (fixture.read_header()->number() != number) return absl::InternalError("it was saved");
  EXPECT_THAT(std::string(status.message()), testing::HasSubstr(expected_message));
  EXPECT_TRUE(fixture.process->writer.has_ended());
  return {};
}

TEST(SourceIdentityTest, RefusesAClusterThatIsDeployedAgain) {
  expect_rule_is_necessary("backup.source_continues_saved_catalog", "it was saved", [] {
    // Zero is the id before cluster version 4.
    for (const uint64_t former_id : {1, 0}) {
      for (const uint64_t id : {2, 0}) {
        BackupFixture fixture;
        fixture.source.version.id = former_id;
        fixture.add_filled_disk("disk", 4);
        VARVE_RETURN_IF_ERROR(fixture.run_round());
        fixture.source.disks.clear();
        fixture.source.version = {id, 1000};
        fixture.source.start_time = fixture.simulator.get_wall_time() + 1s;
        VARVE_RETURN_IF_ERROR(check_round_is_refused(fixture, "none of the 1 saved disks"));
      }
    }
    return Status();
  });
}

TEST(SourceIdentityTest, RefusesAnOlderSnapshotOfEtcdAtAnyRevision) {
  expect_rule_is_necessary("backup.source_has_recorded_manifest", "it was saved", [] {
    for (const int64_t revision : {10, 2000}) {
      BackupFixture fixture;
      MemorySource::Disk& disk = fixture.add_filled_disk("disk", 4);
      VARVE_RETURN_IF_ERROR(fixture.run_round());
      const auto former_numbers = fixture.source.manifest_numbers;
      fixture.write_block(disk, 0);
      fixture.source.version.revision = 1000;
      VARVE_RETURN_IF_ERROR(fixture.run_round());
      disk.states.pop_back();
      fixture.source.manifest_numbers = former_numbers;
      fixture.source.version.revision = revision;
      VARVE_RETURN_IF_ERROR(check_round_is_refused(fixture, "before the saved revision"));
    }
    return Status();
  });
}

TEST(SourceIdentityTest, ContinuesAfterThePurgeOfAllDisksBeforeAnIdIsSaved) {
  for (const uint64_t id : {0, 7}) {
    BackupFixture fixture;
    fixture.source.version.id = 0;
    fixture.add_filled_disk("disk", 4);
    ASSERT_OK(fixture.run_round());
    fixture.source.disks.clear();
    fixture.source.version.id = id;
    ASSERT_OK(fixture.run_round());
    EXPECT_TRUE(fixture.read_state()->points.empty());
  }
}

TEST(SourceIdentityTest, ContinuesAcrossAnUpgradeAndTheRemovalOfAllDisks) {
  BackupFixture fixture;
  fixture.source.version.id = 0;
  MemorySource::Disk& first = fixture.add_filled_disk("first", 4);
  ASSERT_OK(fixture.run_round());
  first.is_deleted = true;
  fixture.add_filled_disk("second", 4);
  ASSERT_OK(fixture.run_round());
  fixture.source.version.id = 7;
  ASSERT_OK(fixture.run_round());
  fixture.source.disks.clear();
  ASSERT_OK(fixture.run_round());
  EXPECT_TRUE(fixture.read_state()->points.empty());
}

}  // namespace
}  // namespace varve::backup
