#include "backup/shards.h"

#include "backup/backup_fixture.h"
#include "support/status_matchers.h"

namespace varve::backup {
namespace {

constexpr uint32_t shard_count = 3;

// Uses the source and the checks of BackupFixture, with a bucket per shard.
struct ShardedFixture : BackupFixture {
  explicit ShardedFixture(uint64_t seed = 1) : BackupFixture(seed) {
    for (uint32_t index = 0; index < shard_count; ++index)
      shards.push_back(&repositories.emplace_back(buckets.emplace_back(simulator), key, index));
    for (uint32_t index = 0; index < shard_count; ++index)
      writers.emplace_back(shards, index, source, pack_options);
  }

  Status initialize() {
    return simulator.run(initialize_shards(shards, read_header()->settings()));
  }
  Status run_shard(uint32_t index) {
    simulator.run_for(1s);
    return simulator.run(writers[index].run_round(/*waits_for_all=*/true));
  }
  Status run_all_shards() {
    for (uint32_t index = 0; index < shard_count; ++index) VARVE_RETURN_IF_ERROR(run_shard(index));
    return {};
  }
  size_t count_points() const {
    size_t point_count = 0;
    for (const BackupWriter& writer : writers) point_count += writer.get_state().points.size();
    return point_count;
  }

  // Returns what all shards restore, after it has compared each disk with its point.
  Result<MemoryTarget> restore_shards() {
    std::vector<BackupState> states(shard_count);
    for (uint32_t index = 0; index < shard_count; ++index)
      VARVE_RETURN_IF_ERROR(simulator.run(shards[index]->update_state(states[index])));
    remove_superseded_points(states);
    MemoryTarget target;
    BackupState merged;
    for (uint32_t index = 0; index < shard_count; ++index) {
      VARVE_RETURN_IF_ERROR(
          simulator.run(run_restore(*shards[index], target, plan_restore(states[index]))));
      merged.points.merge(states[index].points);
    }
    VARVE_RETURN_IF_ERROR(check_target(target, merged));
    return target;
  }

  std::deque<MemoryBucket> buckets;
  std::deque<Repository> repositories;
  std::vector<Repository*> shards;
  std::deque<BackupWriter> writers;
};

void move_to_shard(MemorySource::Disk& disk, uint32_t shard_index) {
  for (int number = 0; get_shard_index(disk.description, shard_count) != shard_index; ++number)
    disk.description.set_group_name(fmt::format("group-{}", number));
}

TEST(ShardsTest, AnInterruptedInitializationCanBeRepeatedOnlyUntilItSucceeds) {
  ShardedFixture fixture;
  fixture.buckets[1].should_fail = [](const std::string&) { return true; };
  EXPECT_TRUE(absl::IsUnavailable(fixture.initialize()));
  fixture.buckets[1].should_fail = [](const std::string&) { return false; };
  ASSERT_OK(fixture.initialize());
  EXPECT_TRUE(absl::IsAlreadyExists(fixture.initialize()));
  EXPECT_OK(fixture.run_all_shards());
}

TEST(ShardsTest, ADiskThatChangesItsShardIsInTheBackupThroughout) {
  expect_rule_is_necessary("backup.moving_disk_keeps_its_point", "lacks the disk", []() -> Status {
    ShardedFixture fixture;
    VARVE_RETURN_IF_ERROR(fixture.initialize());
    MemorySource::Disk& disk = fixture.add_filled_disk("disk", 4);
    VARVE_RETURN_IF_ERROR(fixture.run_all_shards());
    move_to_shard(disk, 2);
    for (const uint32_t index : {1, 1, 2, 1}) {
      VARVE_RETURN_IF_ERROR(fixture.run_shard(index));
      VARVE_ASSIGN_OR_RETURN(const MemoryTarget target, fixture.restore_shards());
      if (!target.disks.contains("disk")) return absl::InternalError("the backup lacks the disk");
    }
    EXPECT_EQ(fixture.count_points(), 1);
    return {};
  });
}

TEST(ShardsTest, AMemberThatReturnsIsInItsGroup) {
  // The group's shard may miss the departure, or the other shard the return.
  for (const auto& [notices_departure, notices_return] :
       {std::pair(true, true), std::pair(false, true), std::pair(true, false)}) {
    ShardedFixture fixture;
    ASSERT_OK(fixture.initialize());
    MemorySource::Disk& member = fixture.add_filled_disk("member", 4);
    move_to_shard(member, 2);
    const std::string group_name = member.description.group_name();
    fixture.add_filled_disk("other", 4, group_name);
    ASSERT_OK(fixture.run_all_shards());
    member.description.clear_group_name();
    if (notices_departure) ASSERT_OK(fixture.run_shard(2));
    ASSERT_OK(fixture.run_shard(1));
    member.description.set_group_name(group_name);
    if (notices_return) ASSERT_OK(fixture.run_shard(1));
    ASSERT_OK(fixture.run_shard(2));
    EXPECT_THAT(fixture.restore_shards()->groups[group_name],
                testing::ElementsAre("member", "other"));
  }
}

TEST(ShardsTest, AShardWithoutAPointRefusesAClusterThatIsDeployedAgain) {
  ShardedFixture fixture;
  ASSERT_OK(fixture.initialize());
  fixture.add_filled_disk("disk", 4);
  ASSERT_OK(fixture.run_shard(1));
  ASSERT_OK(fixture.run_shard(2));
  fixture.source.disks.clear();
  fixture.source.version.id = 2;
  for (uint32_t index = 0; index < shard_count; ++index)
    EXPECT_TRUE(absl::IsFailedPrecondition(fixture.run_shard(index))) << index;
}

TEST(ShardsTest, AReusedNameDenotesTheNewerDisk) {
  ShardedFixture fixture;
  ASSERT_OK(fixture.initialize());
  MemorySource::Disk& former = fixture.add_filled_disk("disk", 4);
  ASSERT_OK(fixture.run_all_shards());
  former.is_deleted = true;
  const MemorySource::Disk& disk = fixture.add_filled_disk("disk", 4);
  ASSERT_OK(fixture.run_shard(2));
  ASSERT_EQ(fixture.count_points(), 2);
  EXPECT_EQ(fixture.restore_shards()->disks.at("disk").contents, disk.states.back().contents);
}

TEST(ShardsTest, EachShardSavesTheImageOfItsClonesOnce) {
  ShardedFixture fixture;
  ASSERT_OK(fixture.initialize());
  const MemorySource::Disk& image = fixture.add_filled_disk("image", 4);
  for (int index = 0; index < 9; ++index)
    fixture.source.add_clone(fmt::format("c{}", index), image);
  ASSERT_OK(fixture.run_all_shards());
  uint64_t read_bytes = 0;
  for (const auto& [id, disk] : fixture.source.disks) read_bytes += disk.read_bytes;
  EXPECT_EQ(read_bytes, shard_count * (4 * block_size));
  EXPECT_EQ(fixture.restore_shards()->disks.size(), 10);
}

TEST(ShardsTest, NoDiskGoesBackOrDisappearsWhileGroupsChange) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(seed);
    ShardedFixture fixture(seed);
    simulator::Random& random = fixture.random;
    ASSERT_OK(fixture.initialize());
    for (int index = 0; index < 4; ++index) fixture.add_filled_disk(fmt::format("d{}", index), 2);
    ASSERT_OK(fixture.run_all_shards());
    std::map<uint64_t, size_t> saved_sequences;
    for (int step_index = 0; step_index < 60; ++step_index) {
      MemorySource::Disk& changed = random.draw_element(fixture.source.disks).second;
      if (random.draw_bool(0.5)) fixture.write_block(changed, 0);
      if (random.draw_bool(0.5)) move_to_shard(changed, random.draw_below(shard_count));
      if (random.draw_bool(0.1)) fixture.simulator.run_for(25h);
      ASSERT_OK(fixture.run_shard(random.draw_below(shard_count)));
      const Result<MemoryTarget> target = fixture.restore_shards();
      ASSERT_OK(target.status());
      for (const auto& [id, disk] : fixture.source.disks) {
        const auto state =
            std::ranges::find(disk.states, target->disks.at(disk.description.name()).contents,
                              &MemorySource::State::contents);
        const size_t sequence = state - disk.states.begin();
        ASSERT_GE(sequence, saved_sequences[id]);
        saved_sequences[id] = sequence;
      }
    }
  }
}

TEST(ShardsTest, ASealedDiskKeepsItsPointUntilItsSuccessorHasOne) {
  expect_rule_is_necessary("backup.sealed_disk_keeps_its_point", "lacks the sealed disk", [] {
    for (uint32_t shard_index = 0; shard_index < shard_count; ++shard_index) {
      ShardedFixture fixture;
      VARVE_RETURN_IF_ERROR(fixture.initialize());
      MemorySource::Disk& disk = fixture.add_filled_disk("web", 4);
      VARVE_RETURN_IF_ERROR(fixture.run_all_shards());
      const auto check_point_is_kept = [&]() -> Status {
        for (uint32_t index = 0; index < shard_count; ++index)
          fixture.run_shard(index).IgnoreError();
        VARVE_ASSIGN_OR_RETURN(const MemoryTarget target, fixture.restore_shards());
        return target.disks.contains("web")
                   ? Status()
                   : absl::InternalError("the backup lacks the sealed disk");
      };
      disk.is_deleted = disk.is_sealed = true;
      VARVE_RETURN_IF_ERROR(check_point_is_kept());
      MemorySource::Disk& successor = fixture.add_filled_disk("web-recovered", 4);
      move_to_shard(successor, shard_index);
      successor.predecessor_id = disk.description.id();
      successor.fails_reads = true;
      VARVE_RETURN_IF_ERROR(check_point_is_kept());
      disk.is_sealed = false;  // It is purged.
      VARVE_RETURN_IF_ERROR(check_point_is_kept());
      successor.fails_reads = false;
      for (int round = 0; round < 2; ++round) VARVE_RETURN_IF_ERROR(fixture.run_all_shards());
      VARVE_ASSIGN_OR_RETURN(const MemoryTarget target, fixture.restore_shards());
      EXPECT_EQ(target.disks.size(), 1);
      EXPECT_TRUE(target.disks.contains("web-recovered"));
    }
    return Status();
  });
}

}  // namespace
}  // namespace varve::backup
