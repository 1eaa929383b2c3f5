#include "disk/catalog/history_quota.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "support/seed_range.h"

namespace varve::disk {
namespace {

// A disk of which every write stores a new block, with all of its states.
class DiskModel {
 public:
  static constexpr size_t block_count = 16;

  DiskModel() {
    states_.emplace_back();
    for (size_t index = 0; index < block_count; ++index) write_block(index);
    expire_until(get_last_sequence());
  }

  uint64_t get_last_sequence() const { return states_.size() - 1; }
  uint64_t get_oldest_sequence() const { return oldest_sequence_; }
  const DiskRecord& get_record() const { return record_; }

  void write_block(size_t index) {
    State state = states_.back();
    state.blocks[index] = ++state.stored_block_count;
    states_.push_back(state);
  }
  void restore(uint64_t sequence) {
    sequence = get_value(
        find_last_equal_state(record_, SequenceNumber{sequence}, SequenceNumber{oldest_sequence_}));
    RestoredState restored;
    restored.set_source_sequence(sequence);
    restored.set_restore_sequence(states_.size());
    restored.set_previous_restore_sequence(record_.last_restore_sequence());
    restored.set_private_bytes(block_count * block_size);
    restored.set_changed_bytes(states_[sequence].stored_block_count * block_size);
    add_restored_state(record_, restored, states_.back().stored_block_count * block_size,
                       SequenceNumber{oldest_sequence_});
    record_.set_last_restore_sequence(states_.size());
    states_.push_back({states_[sequence].blocks, states_.back().stored_block_count});
  }
  void expire_until(uint64_t sequence) { oldest_sequence_ = sequence; }

  uint64_t estimate_restored_block_count() const {
    return estimate_snapshot_bytes({}, record_, oldest_sequence_,
                                   states_[oldest_sequence_].stored_block_count * block_size) /
           block_size;
  }
  // Of the retained blocks that are neither the oldest state's nor those of retained writes.
  uint64_t count_restored_blocks() const {
    const State& oldest = states_[oldest_sequence_];
    std::set<uint64_t> blocks;
    for (const State& state : std::span(states_).subspan(oldest_sequence_))
      blocks.insert(state.blocks.begin(), state.blocks.end());
    blocks.erase(blocks.upper_bound(oldest.stored_block_count), blocks.end());
    return blocks.size() - block_count;
  }

 private:
  struct State {
    std::array<uint64_t, block_count> blocks{};
    uint64_t stored_block_count = 0;
  };

  std::vector<State> states_;  // By sequence.
  uint64_t oldest_sequence_ = 0;
  DiskRecord record_;
};

TEST(HistoryQuotaTest, BoundsTheBlocksThatOnlyRestoresRetainWithABoundedRecord) {
  for (uint64_t seed = get_first_seed(); seed < get_first_seed() + get_seed_count(50); ++seed) {
    std::mt19937_64 random(seed);
    DiskModel disk;
    const uint64_t window_length = 10 + random() % 300;
    const uint64_t restore_period = 2 + random() % 30;
    for (int step = 0; step < 1000; ++step) {
      const uint64_t entry_count = disk.get_last_sequence() - disk.get_oldest_sequence();
      if (random() % restore_period == 0) {
        // Some seeds often return to a few states, which snapshots may have kept.
        disk.restore(random() % 4 < seed % 4 && step > 8
                         ? DiskModel::block_count + random() % 3
                         : disk.get_oldest_sequence() + random() % (entry_count + 1));
      } else {
        disk.write_block(random() % DiskModel::block_count);
      }
      if (entry_count > window_length) disk.expire_until(disk.get_oldest_sequence() + random() % 4);
      ASSERT_GE(disk.estimate_restored_block_count(), disk.count_restored_blocks())
          << "seed=" << seed << " step=" << step;
      ASSERT_LT(disk.get_record().ByteSizeLong(), kibibyte);
    }
    disk.expire_until(disk.get_last_sequence());
    EXPECT_EQ(disk.estimate_restored_block_count(), 0);
  }
}

TEST(HistoryQuotaTest, UndoOfAFewWritesCountsOnlyThoseOnceTheyHaveExpired) {
  DiskModel disk;
  const uint64_t sequence = disk.get_last_sequence();
  for (size_t index = 0; index < 3; ++index) disk.write_block(index);
  disk.restore(sequence);
  for (uint64_t expired_count = 0; expired_count <= 3; ++expired_count) {
    disk.expire_until(sequence + expired_count);
    EXPECT_EQ(disk.estimate_restored_block_count(), expired_count);
  }
}

TEST(HistoryQuotaTest, RepeatedRestoresToOneStateCountOnlyTheWritesBetweenThem) {
  for (const int restore_count : {2, 100}) {
    DiskModel disk;
    const uint64_t sequence = disk.get_last_sequence();
    for (int count = 0; count < restore_count; ++count) {
      disk.write_block(count % DiskModel::block_count);
      disk.restore(sequence);
    }
    while (disk.get_oldest_sequence() < disk.get_last_sequence()) {
      disk.expire_until(disk.get_oldest_sequence() + 1);
      ASSERT_LE(disk.estimate_restored_block_count(), 1) << "restore_count=" << restore_count;
    }
  }
}

TEST(HistoryQuotaTest, RestoreToAnOldestStateThatIsARestoreCountsOnlyTheLaterWrites) {
  DiskModel disk;
  disk.write_block(0);
  disk.restore(disk.get_oldest_sequence());
  disk.expire_until(disk.get_last_sequence());
  disk.write_block(0);
  disk.restore(disk.get_oldest_sequence());
  EXPECT_EQ(disk.estimate_restored_block_count(), 0);
  disk.expire_until(disk.get_oldest_sequence() + 1);
  EXPECT_EQ(disk.estimate_restored_block_count(), 1);
}

}  // namespace
}  // namespace varve::disk
