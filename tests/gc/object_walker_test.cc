#include "gc/object_walker.h"

#include <set>

#include "history_model/random_history.h"

namespace varve::gc {
namespace {

struct RecordingSink : MarkSink {
  void add_mark(const Hash& hash) override {
    hashes.insert(hash);
    ++mark_count;
  }
  Task<Status> flush_if_full() override { co_return Status(); }

  std::set<Hash> hashes;
  uint64_t mark_count = 0;
};

// Marks from the disks of harness, in order, and erases all other objects. Returns the mark count.
Result<uint64_t> collect_garbage(history::HistoryHarness& harness) {
  RecordingSink sink;
  ObjectWalker walker(harness.store, sink);
  for (const auto& disk : harness.disks) {
    VARVE_RETURN_IF_ERROR(harness.run(walker.walk_head(disk->get_history().get_head_hash())));
  }
  for (const history::PageTree& layer : walker.get_base_layers()) {
    VARVE_RETURN_IF_ERROR(harness.run(walker.walk_layer(layer)));
  }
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
    ASSERT_OK(collect_garbage(history)) << "step_index=" << step_index;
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

TEST(ObjectWalkerTest, MarksTheBlocksOfARestoreWhoseSourceHasExpired) {
  expect_rule_is_necessary("gc.mark_restore_entries", [] {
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
  expect_rule_is_necessary("gc.mark_shadowed_entries", [] {
    history::HistoryHarness harness;
    history::ModelDisk& source = harness.create_disk(1000);
    harness.write_blocks(source, 0, 40);
    harness.write_blocks(source, 0, 1000);
    VARVE_RETURN_IF_ERROR(harness.run_maintenance(source));
    EXPECT_EQ(history::get_layers(harness.create_clone(source, SequenceNumber{2})).size(), 2);
    harness.create_clone(source, SequenceNumber{1});
    harness.delete_disk(source);
    return collect_and_verify(harness);
  });
}

TEST(ObjectWalkerTest, MarksTheBlocksOfALayerThatWasFirstVisitedForItsPages) {
  expect_rule_is_necessary("gc.visited_key_has_kind_and_mode", []() -> Status {
    history::HistoryHarness harness;
    history::ModelDisk& disk = harness.create_disk(64);
    harness.write_blocks(disk, 0, 50);
    VARVE_RETURN_IF_ERROR(harness.fold_entries(disk));
    const history::ModelDisk& clone = harness.create_clone(disk, SequenceNumber{1});
    RecordingSink sink;
    ObjectWalker walker(harness.store, sink);
    VARVE_RETURN_IF_ERROR(harness.run(walker.walk_head(disk.get_history().get_head_hash())));
    VARVE_RETURN_IF_ERROR(harness.run(walker.walk_head(clone.get_history().get_head_hash())));
    if (walker.get_base_layers() == std::vector{history::get_layers(clone).front().tree}) return {};
    return absl::InternalError("the blocks of the clone's layer are not walked");
  });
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
  ObjectWalker walker(harness.store, sink);
  ASSERT_OK(harness.run(walker.walk_head(update.value().head_hash)));
  ASSERT_OK(harness.run(walker.walk_head(victim.get_history().get_head_hash())));
  ASSERT_EQ(walker.get_base_layers().size(), 1);
  ASSERT_OK(harness.run(walker.walk_layer(walker.get_base_layers().front())));
  for (const auto& [block, hash] : victim.get_state(SequenceNumber{0}).blocks) {
    EXPECT_TRUE(sink.hashes.contains(hash)) << "block=" << block;
  }
}

TEST(ObjectWalkerTest, AnyUnreadableObjectAbortsTheWalk) {
  expect_rule_is_necessary("gc.abort_on_unreadable_object", []() -> Status {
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
