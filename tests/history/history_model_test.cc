#include "history/disk_diff.h"
#include "history/history_queries.h"
#include "history/history_statistics.h"
#include "history_model/random_history.h"

namespace varve::history {
namespace {

class HistoryModelTest : public testing::TestWithParam<uint64_t>, public RandomHistory {
 protected:
  HistoryModelTest() : RandomHistory(GetParam()) {}

  void expect_diff_matches(const ModelDisk& disk) {
    const SequenceNumber from = disk.draw_retained_sequence(random);
    const SequenceNumber to = disk.draw_retained_sequence(random);
    ModelState left = disk.get_state(from);
    ModelState right = disk.get_state(to);
    const uint64_t size_bytes = std::max(left.size_bytes, right.size_bytes);
    std::vector<uint64_t> expected_blocks;
    for (uint64_t block = 0; block * block_size < size_bytes; ++block) {
      if (left.blocks[block] != right.blocks[block]) expected_blocks.push_back(block);
    }
    const Result<DiffPage> page = run(find_changed_extents(context, disk.get_head(), from, to));
    ASSERT_OK(page);
    std::vector<uint64_t> blocks;
    for (const auto& [offset, length] : page->extents) {
      ASSERT_LE(offset + length, size_bytes);
      for (uint64_t byte = offset; byte < offset + length; byte += block_size) {
        blocks.push_back(byte / block_size);
      }
    }
    EXPECT_EQ(blocks, expected_blocks) << "from=" << get_value(from) << " to=" << get_value(to);
    EXPECT_FALSE(page->next_offset);
  }

  void expect_time_search_matches(const ModelDisk& disk) {
    const DiskHead& head = disk.get_head();
    const SequenceNumber sequence = disk.draw_retained_sequence(random);
    if (sequence == SequenceNumber{}) return;
    const WallTime time = disk.get_entry(sequence).timestamp - random.draw_one_of({0ns, 1ns});
    const Result<SequenceNumber> found = run(find_sequence_at_time(context, head, time));
    if (time < head.oldest_timestamp) {
      EXPECT_EQ(found.status().code(), StatusCode::kOutOfRange);
      return;
    }
    SequenceNumber expected = head.oldest_sequence;
    while (expected < head.last_sequence && disk.get_entry(get_next(expected)).timestamp <= time) {
      expected = get_next(expected);
    }
    ASSERT_OK(found);
    EXPECT_EQ(*found, expected);
  }

  void expect_scattered_lookup_matches(const ModelDisk& disk) {
    ModelState state = disk.get_state(disk.get_head().last_sequence);
    std::vector<uint64_t> addresses;
    std::vector<Hash> expected_hashes;
    for (uint64_t block = 0; block * block_size < state.size_bytes;
         block += random.draw_below(30)) {
      addresses.push_back(block);
      expected_hashes.push_back(state.blocks[block]);
    }
    const auto hashes = run(disk.get_history().get_block_map().get_hashes_at(addresses));
    ASSERT_OK(hashes);
    EXPECT_EQ(*hashes, expected_hashes);
  }

  void expect_usage_matches(const ModelDisk& disk) {
    const DiskHead& head = disk.get_head();
    uint64_t version_count = 0;
    for (SequenceNumber sequence = head.oldest_sequence; sequence < head.last_sequence;) {
      sequence = get_next(sequence);
      version_count +=
          std::ranges::count(disk.get_entry(sequence).block_hashes, false, &Hash::is_zero);
    }
    const Result<DiskUsage> usage = run(measure_disk_usage(context, head));
    ASSERT_OK(usage);
    EXPECT_EQ(usage->live_bytes, disk.get_state(head.last_sequence).blocks.size() * block_size);
    EXPECT_EQ(usage->history_bytes, version_count * block_size);
  }

  void expect_window_is_retained(const ModelDisk& disk) const {
    if (disk.get_head().oldest_sequence == SequenceNumber{}) return;
    EXPECT_LT(disk.get_entry(disk.get_head().oldest_sequence).timestamp, now.wall_time - retention);
  }
};

TEST_P(HistoryModelTest, EveryRetainedStateAndQueryMatchesTheModel) {
  for (int step_index = 1; step_index <= 120 && !HasFailure(); ++step_index) {
    SCOPED_TRACE(step_index);
    const Result<ModelDisk*> disk = run_step();
    ASSERT_OK(disk);
    expect_window_is_retained(**disk);
    expect_diff_matches(**disk);
    expect_time_search_matches(**disk);
    expect_scattered_lookup_matches(**disk);
    expect_usage_matches(**disk);
    if (step_index % 60 == 0) ASSERT_OK(verify_all_disks());
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, HistoryModelTest, testing::Range<uint64_t>(1, 17));

}  // namespace
}  // namespace varve::history
