#include "backup/backup_clock.h"

#include "backup/saved_states.h"
#include "support/status_matchers.h"

namespace varve::backup {
namespace {

enum class Clock { host, cluster, server };

// The simulator's time is the host's, so a wrong host has two other clocks with an offset.
TEST(BackupClockTest, NoSingleWrongClockChangesWhatATimeRestores) {
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    SCOPED_TRACE(seed);
    BackupFixture fixture(seed, /*uses_locks=*/true);
    simulator::Random& random = fixture.random;
    const auto wrong_clock = static_cast<Clock>(seed % 3);
    Duration true_offset{};
    if (wrong_clock == Clock::host) {
      true_offset = random.draw_one_of<Duration>({5min, 1000h, -5min, -1000h});
      fixture.source.clock_offset = fixture.bucket.clock_offset = true_offset;
      const format::Settings settings = fixture.read_header()->settings();
      fixture.bucket.objects.clear();
      ASSERT_OK(
          fixture.simulator.run(Repository(fixture.bucket, fixture.key).initialize(settings)));
      fixture.simulator.run_for(1s);
    }
    const auto get_true_time = [&] { return fixture.simulator.get_wall_time() + true_offset; };
    SavedStates saved(fixture);
    fixture.add_filled_disk("idle", 4);
    MemorySource::Disk& disk = fixture.add_filled_disk("busy", 4);
    for (int round_index = 0; round_index < 40; ++round_index) {
      const Duration error = random.draw_one_of<Duration>({0h, 0h, 1000h, -1000h});
      if (wrong_clock == Clock::cluster) fixture.source.clock_offset = error;
      if (wrong_clock == Clock::server) fixture.bucket.listing_time_offset = error;
      if (random.draw_bool(0.1)) fixture.restart_process();
      fixture.write_block(disk, 0);
      const WallTime write_time = get_true_time();
      // A server with a fast clock has deletions tried that the locks refuse.
      const Status status = fixture.run_round();
      ASSERT_TRUE(status.ok() || (wrong_clock == Clock::server && absl::IsPermissionDenied(status)))
          << status;
      ASSERT_GE(fixture.process->writer.get_saved_time(), write_time - 1s);
      ASSERT_LE(fixture.process->writer.get_saved_time(), get_true_time());
      fixture.simulator.run_for(1s);
      saved.record_state(get_true_time());
      fixture.bucket.delete_unlocked_versions();
      fixture.simulator.run_for(random.draw_bool(0.5) ? Duration(25h) : 1s);
      ASSERT_OK(saved.check_states(get_true_time()));
    }
  }
}

TEST(BackupClockTest, AManifestFromTheFutureStopsNoIndex) {
  BackupFixture fixture(1, /*uses_locks=*/true);
  fixture.add_filled_disk("disk", 4);
  format::Manifest index;
  *index.mutable_header() =
      fixture.read_state()->make_next_header(fixture.simulator.get_wall_time() + 10000h);
  index.mutable_header()->set_index_number(2);
  index.mutable_index()->set_pack_generation(2);
  Repository repository(fixture.bucket, BackupFixture::key);
  ASSERT_OK(fixture.simulator.run(repository.commit_manifest(repository.encode_manifest(index))));
  ASSERT_OK(fixture.run_daily_rounds(20));
  fixture.bucket.delete_unlocked_versions();
  EXPECT_OK(fixture.check_latest_restore());
}

}  // namespace
}  // namespace varve::backup
