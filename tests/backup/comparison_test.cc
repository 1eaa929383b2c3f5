#include "backup/comparison.h"

#include "backup/backup_fixture.h"
#include "support/status_matchers.h"

namespace varve::backup {
namespace {

using testing::ElementsAre;

ComparisonReport compare_backup(BackupFixture& fixture) {
  Repository repository(fixture.bucket, BackupFixture::key);
  const BackupState state = fixture.read_state().value();
  return fixture.simulator.run(compare_points(repository, fixture.source, state)).value();
}

TEST(ComparisonTest, FindsEachDifferingByteInDataAndInZeros) {
  BackupFixture fixture;
  MemorySource::Disk& disk = fixture.source.add_disk("disk", 8 * block_size + 5);
  fixture.write_block(disk, 2);
  ASSERT_OK(fixture.run_round());
  disk.read_bytes = 0;
  const ComparisonReport report = compare_backup(fixture);
  EXPECT_EQ(report.compared_point_count, 1);
  EXPECT_THAT(report.problems, ElementsAre());
  EXPECT_EQ(disk.read_bytes, block_size);
  for (const uint64_t offset : {uint64_t{0}, 2 * block_size + 9, 8 * block_size + 4}) {
    disk.states.back().contents[offset] ^= 1;
    EXPECT_THAT(
        compare_backup(fixture).problems,
        ElementsAre(fmt::format(
            "disk 'disk' at sequence 1: it differs from the cluster at offset {}", offset)));
    disk.states.back().contents[offset] ^= 1;
  }
}

TEST(ComparisonTest, SkipsAnExpiredStateAndAReusedSequence) {
  BackupFixture fixture;
  MemorySource::Disk& expired = fixture.add_filled_disk("expired", 4);
  MemorySource::Disk& rewound = fixture.add_filled_disk("rewound", 4);
  ASSERT_OK(fixture.run_round());
  fixture.write_block(expired, 0);
  expired.oldest_sequence = 2;
  rewound.states.pop_back();
  fixture.write_block(rewound, 0);
  const ComparisonReport report = compare_backup(fixture);
  EXPECT_EQ(report.skipped_point_count, 2);
  EXPECT_THAT(report.problems, ElementsAre());
}

}  // namespace
}  // namespace varve::backup
