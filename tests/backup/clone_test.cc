#include "backup/backup_fixture.h"
#include "support/status_matchers.h"

namespace varve::backup {
namespace {

TEST(CloneTest, AFirstPointReadsOnlyWhatDiffersFromTheImage) {
  BackupFixture fixture;
  MemorySource::Disk& image = fixture.add_filled_disk("image", 40);
  MemorySource::Disk& clone = fixture.source.add_clone("clone", image);
  fixture.write_block(clone, 3);
  MemorySource::Disk& second_clone = fixture.source.add_clone("second", clone);
  fixture.write_block(second_clone, 4);
  ASSERT_OK(fixture.run_round());
  EXPECT_EQ(clone.read_bytes, block_size);
  EXPECT_EQ(second_clone.read_bytes, block_size);
  EXPECT_OK(fixture.check_latest_restore());

  image.is_deleted = true;
  ASSERT_OK(fixture.run_daily_rounds(8));
  EXPECT_OK(fixture.check_latest_restore());
  EXPECT_OK(fixture.check_every_manifest());
}

TEST(CloneTest, ARestoreWritesOnlyWhatDiffersFromTheImageAlsoAfterMerges) {
  BackupFixture fixture;
  MemorySource::Disk& image = fixture.add_filled_disk("image", 40);
  image.description.set_is_image(true);
  MemorySource::Disk& clone = fixture.source.add_clone("clone", image);
  fixture.source.write_bytes(clone, 0, std::string(block_size, '\0'));
  for (uint64_t address = 1; address < 20; ++address) {
    fixture.write_block(clone, address);
    ASSERT_OK(fixture.run_round());
  }
  MemoryTarget target;
  const BackupState state = fixture.read_state().value();
  ASSERT_OK(fixture.restore_all(target, state));
  EXPECT_OK(fixture.check_target(target, state));
  EXPECT_EQ(target.written_bytes, (40 + 20) * block_size);
}

TEST(CloneTest, AClonesSizeMayDifferFromTheImages) {
  BackupFixture fixture;
  MemorySource::Disk& image = fixture.source.add_disk("image", 4 * block_size + 100);
  fixture.source.write_bytes(image, 0, fixture.draw_bytes(4 * block_size + 100));
  image.description.set_is_image(true);
  std::vector<MemorySource::Disk*> clones;
  for (const uint64_t size : {block_size + 7, 4 * block_size + 50, 9 * block_size}) {
    clones.push_back(&fixture.source.add_clone(fmt::format("clone-{}", size), image));
    clones.back()->states.front().contents.resize(size);
  }
  ASSERT_OK(fixture.run_round());
  EXPECT_OK(fixture.check_latest_restore());
  for (MemorySource::Disk* clone : clones)
    fixture.source.add_state(*clone, clone->states.back().contents + std::string(20'000, '\0'));
  ASSERT_OK(fixture.run_round());
  EXPECT_OK(fixture.check_latest_restore());
}

TEST(CloneTest, AnImageThatCannotBeSavedDelaysNoCloneForLong) {
  BackupFixture fixture;
  MemorySource::Disk& image = fixture.add_filled_disk("image", 4);
  fixture.source.add_clone("clone", image);
  image.fails_reads = true;
  EXPECT_TRUE(absl::IsDataLoss(fixture.run_round()));
  EXPECT_TRUE(fixture.read_state()->points.contains(2));
  EXPECT_OK(fixture.check_restore());
}

TEST(CloneTest, AGroupWaitsAsAWholeForTheImageOfAMember) {
  BackupFixture fixture;
  fixture.add_filled_disk("log", 4, "vm");
  ASSERT_OK(fixture.run_round());
  fixture.source.add_clone("system", fixture.add_filled_disk("image", 4))
      .description.set_group_name("vm");
  ASSERT_OK(fixture.run_round());
  EXPECT_THAT(plan_restore(fixture.read_state().value()).groups.at("vm"),
              testing::ElementsAre("log", "system"));
}

TEST(CloneTest, AnImageThatExpiresDuringTheUploadIsNoBase) {
  expect_rule_is_necessary("backup.image_base_is_still_committed", "is missing", [] {
    BackupFixture fixture;
    MemorySource::Disk& image = fixture.add_filled_disk("image", 40);
    VARVE_RETURN_IF_ERROR(fixture.run_round());
    MemorySource::Disk& clone = fixture.source.add_clone("clone", image);
    fixture.write_block(clone, 0);
    clone.stalled_offset = 0;
    VARVE_RETURN_IF_ERROR(fixture.run_round(false));
    image.is_deleted = true;
    VARVE_RETURN_IF_ERROR(fixture.run_daily_rounds(8, false));
    clone.stalled_offset = UINT64_MAX;
    for (int count = 0; count < 2; ++count) VARVE_RETURN_IF_ERROR(fixture.run_round());
    return fixture.check_latest_restore();
  });
}

// The standby misses the manifest in which the clone is absent, as after `disk set --backup off`.
TEST(CloneTest, AStandbyWithAnEarlierCopyAppliesTheImagesLayers) {
  expect_rule_is_necessary("backup.standby_applies_image_layers", "wrong contents", [] {
    BackupFixture fixture;
    MemorySource::Disk& image = fixture.add_filled_disk("image", 4);
    MemorySource::Disk& clone = fixture.source.add_clone("clone", image);
    fixture.write_block(clone, 0);
    VARVE_RETURN_IF_ERROR(fixture.run_round());
    Repository repository(fixture.bucket, BackupFixture::key);
    MemoryTarget standby;
    VARVE_ASSIGN_OR_RETURN(BackupState state, fixture.read_state());
    VARVE_RETURN_IF_ERROR(fixture.simulator.run(update_standby(repository, standby, state)));
    clone.is_deleted = true;
    VARVE_RETURN_IF_ERROR(fixture.run_round());
    clone.is_deleted = false;
    fixture.source.add_state(clone, image.states.back().contents);
    VARVE_RETURN_IF_ERROR(fixture.run_round());
    fixture.write_block(clone, 1);
    VARVE_RETURN_IF_ERROR(fixture.run_round());
    VARVE_RETURN_IF_ERROR(fixture.simulator.run(repository.commit_final_manifest()));
    VARVE_RETURN_IF_ERROR(fixture.simulator.run(repository.update_state(state)));
    VARVE_RETURN_IF_ERROR(fixture.simulator.run(promote_standby(repository, standby, state)));
    return fixture.check_target(standby, state);
  });
}

}  // namespace
}  // namespace varve::backup
