#include "gc/object_walker.h"

#include <set>

#include "gc/mark_planner.h"
#include "history_model/random_history.h"

namespace varve::gc {
namespace {

struct RecordingSink : MarkSink {
  void add_mark(const Hash& hash) override {
    hashes.insert(hash);
    ++counts[hash];
    ++mark_count;
  }
  Task<> flush_if_full() override { co_return; }

  std::set<Hash> hashes;
  std::map<Hash, int> counts;
  uint64_t mark_count = 0;
};

// Performs the walks of a cycle whose tasks have about marks_per_task marks. Returns their number.
Result<size_t> mark_heads(history::HistoryHarness& harness, const std::vector<Hash>& head_hashes,
                          MarkSink& sink, uint64_t marks_per_task = UINT32_MAX) {
  GcWorkRecord work;
  for (const Hash& hash : head_hashes) {
    GcRoot& root = *work.add_roots();
    root.set_hash(serialize_hash(hash));
    root.set_is_head(true);
  }
  const GcOptions options{.min_marks_per_task = marks_per_task,
                          .max_marks_per_task = marks_per_task};
  MarkPlanner planner(harness.store, options, 1);
  const WalkErrors errors = harness.run(planner.read_roots(work.roots()));
  if (!errors.empty()) return errors.begin()->second;
  size_t task_count = 0;
  const auto run_tasks = [&](const std::vector<MarkTask>& tasks) -> Status {
    task_count += tasks.size();
    for (const MarkTask& task : tasks) {
      for (const GcWalk& walk : task.walks) {
        Semaphore leaf_slots(8);
        ObjectWalker walker(harness.store, sink, walk, leaf_slots);
        VARVE_RETURN_IF_ERROR(harness.run(walker.mark_objects()));
        for (const auto& [layer, block_count] : walker.get_restored_layers()) {
          GcFinding& finding = *work.add_findings();
          finding.set_restored_layer(layer);
          finding.set_restored_block_count(block_count);
        }
      }
    }
    return {};
  };
  VARVE_RETURN_IF_ERROR(run_tasks(planner.plan_roots()));
  VARVE_RETURN_IF_ERROR(run_tasks(planner.plan_restored_layers(work.findings())));
  return task_count;
}

// Marks from the disks of harness, and erases all other objects. Returns the mark count.
Result<uint64_t> collect_garbage(history::HistoryHarness& harness,
                                 uint64_t marks_per_task = UINT32_MAX) {
  std::vector<Hash> head_hashes;
  head_hashes.reserve(harness.disks.size());
  for (const auto& disk : harness.disks) head_hashes.push_back(disk->get_history().get_head_hash());
  RecordingSink sink;
  VARVE_RETURN_IF_ERROR(mark_heads(harness, head_hashes, sink, marks_per_task));
  std::erase_if(harness.store.objects,
                [&](const auto& object) { return !sink.hashes.contains(object.first); });
  return sink.mark_count;
}

Status collect_and_verify(history::HistoryHarness& harness) {
  VARVE_RETURN_IF_ERROR(collect_garbage(harness).status());
  return harness.verify_all_disks();
}

class CollectionModelTest : public testing::TestWithParam<uint64_t> {};

TEST_P(CollectionModelTest, KeepsEveryRetainedStateAndInTheEndNoOtherBlock) {
  history::RandomHistory history(GetParam());
  for (int step_index = 1; step_index <= 100; ++step_index) {
    ASSERT_OK(history.run_step()) << "step_index=" << step_index;
    ASSERT_OK(collect_garbage(history, /*marks_per_task=*/4 * step_index))
        << "step_index=" << step_index;
    if (step_index % 25 == 0) ASSERT_OK(history.verify_all_disks()) << "step_index=" << step_index;
  }

  history.disks.resize(1);
  history::ModelDisk& disk = *history.disks.front();
  disk.is_image_live = [](DiskId /*image_id*/) { return false; };
  disk.add_write(history.now.wall_time, 0, 1, 1);
  ASSERT_OK(history.fold_entries(disk));
  history.advance_time(2 * history.retention);
  ASSERT_OK(history.run_maintenance(disk));
  ASSERT_OK(collect_and_verify(history));
  std::set<Hash> live_hashes;
  for (const auto& [block, hash] : disk.get_state(disk.get_head().last_sequence).blocks) {
    live_hashes.insert(hash);
  }
  for (uint64_t content_id = 1; content_id < 600; ++content_id) {
    const Hash hash = history::get_model_hash(content_id);
    EXPECT_EQ(history.store.objects.contains(hash), live_hashes.contains(hash)) << content_id;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, CollectionModelTest, testing::Range<uint64_t>(101, 113));

TEST(ObjectWalkerTest, OverlapsTheReadsOfALongHistory) {
  history::HistoryHarness harness;
  history::ModelDisk& disk = harness.create_disk(64);
  for (int interval_count = 0; interval_count < 100; ++interval_count) {
    harness.write_blocks(disk, 0, 50);
    ASSERT_OK(harness.run_maintenance(disk));
    harness.advance_time(harness.retention / 200);
  }
  harness.store.latency = 3ms;
  harness.store.counters = {};
  std::set<MonotonicTime> response_times;
  harness.store.inject_error = [&](MemoryObjectStore::CallKind /*kind*/) {
    response_times.insert(Scheduler::get_current().get_monotonic_time());
    return Status();
  };
  ASSERT_OK(collect_garbage(harness));
  EXPECT_LT(response_times.size(), harness.store.counters.get_call_count / 2);
  EXPECT_OK(harness.verify_all_disks());
}

TEST(ObjectWalkerTest, MarksTheHashPagesOfAChunk) {
  expect_rule_is_necessary("gc.mark_chunk_pages", "no object has", [] {
    history::HistoryHarness harness;
    harness.store.reports_duplicates = true;
    history::ModelDisk& disk = harness.create_disk(64);
    harness.write_blocks(disk, 0, 20);
    VARVE_RETURN_IF_ERROR(harness.fold_entries(disk));
    return collect_and_verify(harness);
  });
}

TEST(ObjectWalkerTest, MarksTheBlocksOfARestoreWhoseSourceHasExpired) {
  expect_rule_is_necessary("gc.mark_restore_entries", "no object has", [] {
    history::HistoryHarness harness;
    history::ModelDisk& disk = harness.create_disk(64);
    harness.write_blocks(disk, 0, 50);
    harness.write_blocks(disk, 0, 50);
    VARVE_RETURN_IF_ERROR(harness.run_maintenance(disk));
    harness.advance_time(harness.retention / 2);
    harness.write_blocks(disk, 0, 50);
    VARVE_RETURN_IF_ERROR(harness.run_maintenance(disk));
    harness.advance_time(harness.retention / 4);
    disk.add_restore(harness.now.wall_time, SequenceNumber{1});
    VARVE_RETURN_IF_ERROR(harness.fold_entries(disk));
    harness.advance_time(harness.retention * 3 / 4 + 1s);
    VARVE_RETURN_IF_ERROR(harness.fold_entries(disk));
    EXPECT_EQ(disk.get_head().oldest_sequence, SequenceNumber{3});
    return collect_and_verify(harness);
  });
}

TEST(ObjectWalkerTest, MarksTheBlocksOfALayerThatOneCloneShadowsAndAnotherReads) {
  history::HistoryHarness harness;
  history::ModelDisk& source = harness.create_disk(1000);
  harness.write_blocks(source, 0, 40);
  harness.write_blocks(source, 0, 1000);
  ASSERT_OK(harness.run_maintenance(source));
  EXPECT_EQ(history::get_layers(harness.create_clone(source, SequenceNumber{2})).size(), 2);
  harness.create_clone(source, SequenceNumber{1});
  harness.delete_disk(source);
  EXPECT_OK(collect_and_verify(harness));
}

TEST(ObjectWalkerTest, MarksTheBlocksOfALayerOfWhichAnotherDiskNeedsOnlyThePages) {
  history::HistoryHarness harness;
  history::ModelDisk& disk = harness.create_disk(64);
  harness.write_blocks(disk, 0, 50);
  ASSERT_OK(harness.fold_entries(disk));
  const uint64_t history_mark_count = collect_garbage(harness).value();
  harness.create_clone(disk, SequenceNumber{1});
  EXPECT_GE(collect_garbage(harness).value(), history_mark_count + 50);
}

TEST(ObjectWalkerTest, SplitsOneHistoryAndOneLayerAmongTasks) {
  history::HistoryHarness harness;
  history::ModelDisk& source = harness.create_disk(1000);
  for (uint64_t block = 0; block < 1000; block += 20) {
    harness.write_blocks(source, block, 20);
    ASSERT_OK(harness.run_maintenance(source));
  }
  for (const history::ModelDisk* disk :
       {&source, &harness.create_clone(source, SequenceNumber{50})}) {
    RecordingSink whole;
    RecordingSink parts;
    const std::vector head_hashes{disk->get_history().get_head_hash()};
    EXPECT_EQ(mark_heads(harness, head_hashes, whole).value(), 1);
    EXPECT_GE(mark_heads(harness, head_hashes, parts, 50).value(), 20);
    EXPECT_EQ(parts.hashes, whole.hashes);
    for (const auto& [block, hash] : source.get_state(SequenceNumber{50}).blocks) {
      ASSERT_EQ(parts.counts[hash], whole.counts[hash]) << "block=" << block;
    }
  }
}

TEST(ObjectWalkerTest, WalksAPageThatAnotherDiskHasWrittenAsABlock) {
  history::HistoryHarness harness;
  history::ModelDisk& source = harness.create_disk(64);
  harness.write_blocks(source, 0, 50);
  ASSERT_OK(harness.fold_entries(source));
  const history::ModelDisk& victim = harness.create_clone(source, SequenceNumber{1});
  const history::ModelDisk& tenant = harness.create_disk(1);
  const history::HistoryEntry entry{
      .sequence = SequenceNumber{1},
      .timestamp = harness.now.wall_time,
      .length = block_size,
      .block_hashes = {history::get_layers(victim).front().tree.root.hash}};
  const auto update = harness.run(tenant.get_history().prepare_update(
      {.entries = {entry}, .now = harness.now, .retention = {1h}}, harness.writer));
  ASSERT_OK(harness.run(harness.writer.flush()));

  RecordingSink sink;
  ASSERT_OK(
      mark_heads(harness, {update.value().head_hash, victim.get_history().get_head_hash()}, sink));
  for (const auto& [block, hash] : victim.get_state(SequenceNumber{0}).blocks) {
    EXPECT_TRUE(sink.hashes.contains(hash)) << "block=" << block;
  }
}

TEST(ObjectWalkerTest, AnyUnreadableObjectAbortsTheWalk) {
  expect_rule_is_necessary("gc.abort_on_unreadable_object", "no object has", []() -> Status {
    history::HistoryHarness harness;
    history::ModelDisk& source = harness.create_disk(64);
    harness.write_blocks(source, 0, 50);
    VARVE_RETURN_IF_ERROR(harness.fold_entries(source));
    history::ModelDisk& clone = harness.create_clone(source, SequenceNumber{1});
    harness.delete_disk(source);
    for (int count = 0; count < 2; ++count) harness.write_blocks(clone, 10, 45);
    VARVE_RETURN_IF_ERROR(harness.fold_entries(clone));
    for (int failed_read_index = 0;; ++failed_read_index) {
      int read_count = 0;
      harness.store.inject_error = [&](MemoryObjectStore::CallKind /*kind*/) {
        return read_count++ == failed_read_index ? absl::UnavailableError("injected") : Status();
      };
      const bool has_swept = collect_garbage(harness).ok();
      harness.store.inject_error = {};
      if (has_swept) return harness.verify_all_disks();
    }
  });
}

TEST(ObjectWalkerTest, TheCostFollowsTheDataAndNotTheCheckpointsOrTheClones) {
  history::HistoryHarness harness(1, history::PageGeometry());
  history::ModelDisk& source = harness.create_disk(2000, {.max_overlay_chunk_count = 1});
  harness.write_blocks(source, 0, 2000);
  ASSERT_OK(harness.fold_entries(source));
  history::ModelDisk& image = harness.create_clone(source, SequenceNumber{1}, DiskId{1});
  harness.delete_disk(source);
  for (int clone_index = 0; clone_index < 10; ++clone_index) {
    history::ModelDisk& clone = harness.create_clone(image, SequenceNumber{0});
    for (uint64_t block = 0; block < 10; ++block) {
      harness.write_blocks(clone, block, 1);
      ASSERT_OK(harness.run_maintenance(clone));
    }
  }
  // Walking each of the 100 checkpoints would take 200,000 marks.
  EXPECT_LT(collect_garbage(harness).value(), 3000);
}

}  // namespace
}  // namespace varve::gc
