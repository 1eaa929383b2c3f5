#include <gmock/gmock.h>

#include "history/disk_diff.h"
#include "history/history_queries.h"
#include "history/history_statistics.h"
#include "history_model/history_harness.h"

namespace varve::history {
namespace {

// One disk of 2 TiB with the production geometry, and without a model.
class DiskHistoryTest : public testing::Test, public HistoryHarness {
 protected:
  static constexpr uint64_t disk_size = 2048 * gibibyte;

  DiskHistoryTest() : HistoryHarness(1, PageGeometry(), 64 * mebibyte) {
    const Hash hash =
        run(create_disk_head(context, {.size_bytes = disk_size}, now, writer)).value();
    EXPECT_OK(run(writer.flush()));
    history = run(DiskHistory::open(context, hash, {})).value();
  }

  HistoryEntry& add_entry(Operation operation, uint64_t offset, uint64_t length) {
    change.entries.push_back(
        {.sequence = get_next(get_head().last_sequence, change.entries.size() + 1),
         .timestamp = now.wall_time,
         .operation = operation,
         .offset = offset,
         .length = length});
    HistoryEntry& entry = change.entries.back();
    entry.block_hashes.resize(get_block_hash_count(operation, offset, length));
    for (Hash& hash : entry.block_hashes) hash = get_model_hash(next_content_id++);
    return entry;
  }
  void add_random_writes(size_t count, uint64_t block_count) {
    while (count-- > 0)
      add_entry(Operation::write, random.draw_below(block_count) * block_size, block_size);
  }
  Status fold_change() {
    change.now = now;
    change.retention.duration = retention;
    VARVE_ASSIGN_OR_RETURN(HistoryUpdate update,
                           run(history->prepare_update(std::exchange(change, {}), writer)));
    history->apply_update(std::move(update));
    return run(writer.flush());
  }
  const DiskHead& get_head() const { return history->get_head(); }
  // Opens the disk as another node would.
  std::unique_ptr<DiskHistory> open_cold() {
    return run(DiskHistory::open(cold_context, history->get_head_hash(), {})).value();
  }

  simulator::Random random{1};
  HistoryContext cold_context{store, 64 * mebibyte};
  std::unique_ptr<DiskHistory> history;
  HistoryChange change;
};

TEST_F(DiskHistoryTest, DuplicatesShareHashPagesAtAnyAddressAndRequestSize) {
  constexpr uint64_t block_count = 6000;
  const uint64_t first_content_id = next_content_id;
  const auto write_contents = [&](uint64_t first_block, uint64_t blocks_per_write) {
    next_content_id = first_content_id;
    store.counters = {};
    for (uint64_t block = 0; block < block_count; block += blocks_per_write) {
      add_entry(Operation::write, (first_block + block) * block_size,
                blocks_per_write * block_size);
    }
    EXPECT_OK(fold_change());
  };
  write_contents(0, 30);
  EXPECT_LE(store.counters.put_object_count, 4) << "new blocks got hash pages";
  store.reports_duplicates = true;
  write_contents(10'000, 30);
  write_contents(20'001, 125);
  EXPECT_LT(store.counters.put_bytes, 3 * block_count);

  store.counters = {};
  const std::unique_ptr<DiskHistory> reopened = open_cold();
  EXPECT_EQ(store.counters.get_call_count, 3);  // The head, the chunks and their pages.
  const BlockMap& map = reopened->get_block_map();
  EXPECT_EQ(run(map.get_hashes(20'001, block_count)).value(),
            run(map.get_hashes(0, block_count)).value());
}

TEST_F(DiskHistoryTest, ATrimOfATerabyteIsOneExtent) {
  add_entry(Operation::write, 5 * gibibyte, block_size);
  ASSERT_OK(fold_change());
  advance_time(retention / 8);
  store.counters = {};
  add_entry(Operation::trim, 0, 1024 * gibibyte);
  ASSERT_OK(fold_change());
  advance_time(retention / 8);
  ASSERT_OK(fold_change());

  EXPECT_LT(store.counters.put_bytes, 2048);
  EXPECT_EQ(history->get_block_map().get_stack().layers.front().extent_count, 1);
  const auto runs = run(open_cold()->get_block_map().get_runs(0, disk_size / block_size)).value();
  ASSERT_EQ(runs.size(), 1);
  EXPECT_TRUE(runs.front().is_zero);
  EXPECT_EQ(runs.front().block_count, disk_size / block_size);
  EXPECT_EQ(
      run(find_changed_extents(context, get_head(), SequenceNumber{1}, SequenceNumber{2}))->extents,
      (std::vector<ChangedExtent>{{5 * gibibyte, block_size}}));
}

TEST_F(DiskHistoryTest, ScanOfAFragmentedMapEndsSoonAfterTheRequestedRuns) {
  constexpr uint64_t contiguous_block_count = 500;
  for (uint64_t block = 0; block < 20'000; block += block < contiguous_block_count ? 1 : 2)
    add_entry(Operation::write, block * block_size, block_size);
  ASSERT_OK(fold_change());
  const BlockMap& map = history->get_block_map();
  EXPECT_GT(run(map.get_runs(1000, 19'000)).value().size(), 8192);
  EXPECT_LT(run(map.get_runs(1000, 19'000, 1)).value().size(), 128);
  EXPECT_EQ(run(map.get_runs(0, 20'000, 1)).value().front().block_count,
            contiguous_block_count + 1);
}

TEST_F(DiskHistoryTest, AFoldReadsNothingAndStoresAboutFortyBytesPerWriteInChunks) {
  store.counters = {};
  for (int fold_index = 0; fold_index < 40; ++fold_index) {
    add_random_writes(300, 25 * mebibyte);
    ASSERT_OK(fold_change());
  }
  EXPECT_EQ(store.counters.get_call_count, 0);
  size_t chunk_bytes = 0;
  for (const ChunkReference& chunk : get_head().open_interval.chunks) {
    chunk_bytes += store.objects.at(chunk.hash).contents.size();
  }
  EXPECT_THAT(chunk_bytes / 12'000, testing::AllOf(testing::Ge(36), testing::Le(40)));
}

TEST_F(DiskHistoryTest, SplitsALargeChangeIntoBoundedObjects) {
  add_random_writes(150'000, 25 * mebibyte);
  const auto hashes = add_entry(Operation::write, 512, max_payload_size).block_hashes;
  ASSERT_EQ(hashes.size(), 8193);
  ASSERT_OK(fold_change());
  for (const auto& [hash, object] : store.objects)
    ASSERT_LE(object.contents.size(), store::max_object_size);
  EXPECT_THAT(run(open_cold()->get_block_map().get_hashes(0, 8193)).value(),
              testing::ElementsAreArray(hashes));
}

TEST_F(DiskHistoryTest, AMergeOfDenseLayersStoresOnlyThePagesAroundTheirEdges) {
  for (uint64_t layer_index = 0; layer_index < 4; ++layer_index) {
    add_entry(Operation::write, (77 + layer_index * 8000) * block_size, 8000 * block_size);
    ASSERT_OK(fold_change());
    advance_time(retention / 8);
  }
  ASSERT_OK(fold_change());
  store.counters = {};
  ASSERT_OK(
      run(merge_layers(context, {.inputs = history->get_block_map().get_stack().layers}, writer)));
  ASSERT_OK(run(writer.flush()));
  EXPECT_LT(store.counters.put_bytes, 32'000 * sizeof(Hash) / 4);
}

TEST_F(DiskHistoryTest, AttachAndCloneReadOneIntervalHoweverLongTheHistory) {
  for (int fold_index = 0; fold_index < 1500; ++fold_index) {
    add_random_writes(1, 1000);
    ASSERT_OK(fold_change());
  }
  store.counters = {};
  open_cold();
  EXPECT_LE(store.counters.get_call_count, 2);
  EXPECT_LE(store.counters.get_object_count, HistoryOptions().max_overlay_chunk_count + 1);
  store.counters = {};
  ASSERT_OK(run(write_checkpoint_at(cold_context, get_head(), SequenceNumber{700}, writer)));
  EXPECT_LE(store.counters.get_call_count, 3);
  EXPECT_LE(store.counters.get_object_count, HistoryOptions().max_overlay_chunk_count + 2);
}

class LeafPreloadTest : public DiskHistoryTest {
 protected:
  static constexpr uint64_t block_count = 25 * mebibyte;

  LeafPreloadTest() {
    add_random_writes(200'000, block_count);
    EXPECT_OK(fold_change());
  }

  // Returns the number of objects that the look-ups, and any preload that they start, have read.
  size_t look_up_random_blocks(const DiskHistory& disk, size_t count, Duration interval) {
    store.counters = {};
    for (size_t index = 0; index < count; ++index) {
      EXPECT_OK(run(disk.get_block_map().get_hashes(random.draw_below(block_count), 1)));
      simulator.run_for(interval);
    }
    return store.counters.get_object_count;
  }
};

TEST_F(LeafPreloadTest, FrequentMissesLoadEveryLeaf) {
  const auto disk = open_cold();
  look_up_random_blocks(*disk, 2 * LeafPreloader::min_miss_count, 1ms);
  // Under one block in a hundred is stored, and only those need a hash page.
  EXPECT_LT(look_up_random_blocks(*disk, 200, 1ms), 10);
}

TEST_F(LeafPreloadTest, RareMissesLoadOnlyTheirOwnLeaves) {
  const auto disk = open_cold();
  look_up_random_blocks(*disk, 2 * LeafPreloader::min_miss_count, 100ms);
  EXPECT_GT(look_up_random_blocks(*disk, 30, 100ms), 10);
}

TEST_F(LeafPreloadTest, AMapThatOverflowsTheCacheIsPreloadedOnce) {
  HistoryContext small_context(store, 64 * kibibyte);
  const auto disk = run(DiskHistory::open(small_context, history->get_head_hash(), {})).value();
  look_up_random_blocks(*disk, 2 * LeafPreloader::min_miss_count, 1ms);
  const size_t layer_count = disk->get_block_map().get_stack().layers.size();
  // A look-up reads at most a root, a leaf and a hash page per layer.
  EXPECT_LE(look_up_random_blocks(*disk, 100, 1ms), 100 * 3 * layer_count);
}

TEST_F(DiskHistoryTest, AColdLookupTakesOneReadPerTreeLevelAndASequentialOnePrefetches) {
  for (int index = 0; index < 8; ++index)
    add_entry(Operation::write, index * max_payload_size, max_payload_size);
  for (int layer_index = 0; layer_index < 4; ++layer_index) {
    ASSERT_OK(fold_change());
    advance_time(retention / 8);
    add_random_writes(5000, mebibyte);
  }
  const auto cold = open_cold();
  ASSERT_GE(cold->get_block_map().get_stack().layers.size(), 3);
  store.counters = {};
  ASSERT_OK(run(cold->get_block_map().get_hashes(60'000, 1)));
  EXPECT_LE(store.counters.get_call_count, 3);
  store.counters = {};
  ASSERT_OK(run(cold->get_block_map().get_hashes(60'000, 1)));
  EXPECT_EQ(store.counters.get_call_count, 0);

  for (uint64_t block = 0; block < 16384; block += 16) {
    ASSERT_OK(run(cold->get_block_map().get_hashes(block, 16)));
  }
  EXPECT_LE(store.counters.get_call_count, 16);  // Of 128 hash pages.
}

TEST_F(DiskHistoryTest, ASuspendedLookupKeepsItsStateAndOutlivesItsMap) {
  const Hash expected_hash = add_entry(Operation::write, 0, block_size).block_hashes.front();
  ASSERT_OK(fold_change());
  advance_time(retention / 8);
  ASSERT_OK(fold_change());
  auto cold = open_cold();
  store.latency = 1ms;
  std::vector<Hash> hashes;
  const auto read_block = [&]() -> Task<> {
    hashes = (co_await cold->get_block_map().get_hashes(0, 1)).value();
  };
  TaskGroup group;
  group.spawn(read_block());
  cold->apply_update({});
  cold.reset();
  run(group.wait_until_empty());
  EXPECT_EQ(hashes, std::vector{expected_hash});
}

TEST_F(DiskHistoryTest, ARepeatedUpdatePutsEveryObjectAgainDespiteTheCache) {
  add_random_writes(70'000, mebibyte);
  const HistoryChange repeated_change = change;
  store::ObjectWriter failed_writer(store, GcEpoch{});
  ASSERT_OK(run(history->prepare_update(change, failed_writer)));
  store.objects.clear();  // Nothing referred to them, so they were collected.
  ASSERT_OK(fold_change());
  const HistoryEntry& entry = repeated_change.entries.front();
  const auto map = run(open_block_map_at(cold_context, get_head(), get_head().last_sequence));
  ASSERT_OK(map);
  EXPECT_OK(run((*map)->get_hashes(entry.offset / block_size, 100'000)));
}

TEST_F(DiskHistoryTest, AMissingPageIsAnErrorAndNeverZeros) {
  add_entry(Operation::write, 0, block_size);
  ASSERT_OK(fold_change());
  advance_time(retention / 8);
  ASSERT_OK(fold_change());
  const auto cold = open_cold();
  store.objects.erase(cold->get_block_map().get_stack().layers.front().tree.root.hash);
  EXPECT_EQ(run(cold->get_block_map().get_hashes(0, 1)).status().code(), StatusCode::kNotFound);
  EXPECT_EQ(run(cold->get_block_map().get_runs(0, 1)).status().code(), StatusCode::kNotFound);
}

TEST_F(DiskHistoryTest, RejectsInconsistentEntriesAndKeepsItsState) {
  const auto expect_error = [&](const char* message) {
    EXPECT_THAT(fold_change().ToString(), testing::HasSubstr(message));
    EXPECT_EQ(get_head().last_sequence, SequenceNumber{0});
  };
  add_entry(Operation::write, 0, 1).sequence = SequenceNumber{2};
  expect_error("is not consecutive");
  add_entry(Operation::write, disk_size, 1);
  expect_error("is out of range");
  add_entry(Operation::trim, 1, 2 * block_size).block_hashes.pop_back();
  expect_error("wrong number of hashes");
  add_entry(Operation::resize, 0, 1);
  expect_error("shrinks the disk");
  add_entry(Operation::restore, 0, 1);
  expect_error("has no checkpoint");
}

TEST_F(DiskHistoryTest, TheTimelineLocatesAnEncryptionBurstToTheSecond) {
  const WallTime start_time = now.wall_time;
  SequenceNumber last_good_sequence{};
  for (int second = 0; second < 3600; ++second, advance_time(1s)) {
    const bool is_burst = second >= 2017 && second < 2030;
    for (int count = is_burst ? 50 : 1; count > 0; --count) {
      HistoryEntry& entry = add_entry(Operation::write, 0, block_size);
      entry.compressed_percent = is_burst ? 100 : 25;
      if (second == 2016) last_good_sequence = entry.sequence;
    }
    if (second % 10 == 9) ASSERT_OK(fold_change());
  }
  const auto find_burst = [&](WallTime from, Duration bucket_duration) {
    const auto buckets = run(read_timeline(context, get_head(), from, bucket_duration, 60)).value();
    return *std::ranges::find_if(buckets, [](const TimelineBucket& bucket) {
      return bucket.totals.compressed_bytes > bucket.totals.written_bytes / 2;
    });
  };
  const TimelineBucket minute = find_burst(start_time, 1min);
  EXPECT_EQ(minute.totals.write_count, 47 + 13 * 50);
  const TimelineBucket second = find_burst(minute.start_time, 1s);
  EXPECT_EQ(second.start_time, start_time + 2017s);
  EXPECT_EQ(second.first_sequence, get_next(last_good_sequence));
  EXPECT_EQ(second.last_sequence, get_next(last_good_sequence, 50));
  EXPECT_EQ(run(read_timeline(context, get_head(), start_time, 0s, 1)).status().code(),
            StatusCode::kInvalidArgument);
}

TEST_F(DiskHistoryTest, EstimatesTheUsageOfDataThatFollowsAGap) {
  constexpr uint64_t write_count = 300'000;
  for (uint64_t index = 0; index < write_count; ++index)
    add_entry(Operation::write, 13 * gibibyte + 2 * index * block_size, block_size);
  ASSERT_OK(fold_change());
  const DiskUsage usage = run(measure_disk_usage(context, get_head())).value();
  EXPECT_TRUE(usage.is_estimate);
  EXPECT_NEAR(usage.live_bytes, write_count * block_size, 0.05 * write_count * block_size);
}

TEST_F(DiskHistoryTest, SamplesTheUsageAndPagesTheDiffOfAFragmentedDisk) {
  constexpr uint64_t write_count = 300'000;
  const uint64_t stride = align_down(disk_size / write_count, block_size);
  for (uint64_t index = 0; index < write_count; ++index) {
    add_entry(Operation::write, index * 7919 % write_count * stride, block_size);
  }
  ASSERT_OK(fold_change());
  const DiskUsage usage = run(measure_disk_usage(context, get_head())).value();
  EXPECT_NEAR(usage.live_bytes, write_count * block_size, 0.05 * write_count * block_size);

  uint64_t extent_count = 0;
  for (std::optional<uint64_t> offset = 0; offset;) {
    const DiffPage page = run(find_changed_extents(context, get_head(), SequenceNumber{0},
                                                   get_head().last_sequence, *offset))
                              .value();
    for (const ChangedExtent& extent : page.extents) {
      ASSERT_EQ(extent, (ChangedExtent{extent_count++ * stride, block_size}));
    }
    EXPECT_LT(page.extents.size(), write_count);
    offset = page.next_offset;
  }
  EXPECT_EQ(extent_count, write_count);
}

}  // namespace
}  // namespace varve::history
