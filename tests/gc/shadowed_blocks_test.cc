#include "gc/shadowed_blocks.h"

#include "gc/erasure.h"
#include "gc/gc_cluster.h"
#include "support/known_failure.h"
#include "support/seed_range.h"
#include "support/status_matchers.h"

namespace varve::gc {
namespace {

// A disk with random entries, of which only the last few are retained.
class RandomDiskCluster : public GcCluster {
 public:
  explicit RandomDiskCluster(uint64_t seed) : GcCluster(seed), random_(seed) {
    retention = 10s;
    EXPECT_OK(call(add_empty_disk(/*block_count=*/60)));
  }

  void run_round() {
    history::ModelDisk& disk = *disks.at(0);
    const uint64_t first_sequence = get_value(disk.get_head().last_sequence) + 1;
    for (uint64_t count = random_.draw_between(0, 12); count > 0; --count)
      disk.add_random_entry(get_timestamp(), random_, /*content_count=*/1'000'000);
    EXPECT_OK(call(fold_disk(0)));
    for (uint64_t number = first_sequence; number <= get_value(disk.get_head().last_sequence);
         ++number) {
      for (const auto& [index, hash] : disk.get_state(SequenceNumber{number}).blocks)
        written_hashes_.insert(hash);
    }
    run_for(random_.draw_duration({1s, 12s}));
    EXPECT_OK(call(fold_disk(0)));
    const auto run_cycle = [this] { return get_coordinator().run_cycles({}, true); };
    EXPECT_OK(call(erase_store_garbage(get_client_node().get_context(), run_cycle)));
  }

  bool is_disk_named() {
    disk::DiskRoots roots;
    roots.heads.emplace_back(disks.at(0)->get_history().get_head_hash(), "disk");
    return call(list_disks_with_shadowed_blocks(history_context_, roots)).contains("disk");
  }

  // Counts the stored blocks that no retained state shows.
  size_t count_expired_blocks() {
    const history::ModelDisk& disk = *disks.at(0);
    std::set<Hash> hashes = written_hashes_;
    for (SequenceNumber sequence = disk.get_head().oldest_sequence;
         sequence <= disk.get_head().last_sequence; sequence = get_next(sequence)) {
      for (const auto& [index, hash] : disk.get_state(sequence).blocks) hashes.erase(hash);
    }
    size_t count = 0;
    for (const NodeId id : get_store_ids()) {
      auto lookup = find_store(id)->contains({hashes.begin(), hashes.end()});
      count += std::ranges::count(run(get_store_node(id).call(std::move(lookup))).value(), true);
    }
    return count;
  }

 private:
  simulator::Random random_;
  std::set<Hash> written_hashes_;
  history::HistoryContext& history_context_ =
      get_client_node().create_object<history::HistoryContext>(get_client(), 0);
};

TEST(ShadowedBlocksTest, NamesEveryDiskThatKeepsExpiredBlocksAfterAnErasure) {
  size_t named_count = 0, unnamed_count = 0;
  for (uint64_t index = 0; index < get_seed_count(3); ++index) {
    RandomDiskCluster cluster(get_first_seed() + index);
    for (int round = 0; round < 12; ++round) {
      cluster.run_round();
      const bool is_named = cluster.is_disk_named();
      ++(is_named ? named_count : unnamed_count);
      ASSERT_TRUE(is_named || cluster.count_expired_blocks() == 0) << "round=" << round;
    }
  }
  EXPECT_GT(named_count, 0);
  EXPECT_GT(unnamed_count, 0);
}

TEST(ShadowedBlocksTest, ErasureRemovesTheExpiredBlocksOfADiskInUse) {
  expect_known_failure("expired blocks stay", []() -> Status {
    RandomDiskCluster cluster(/*seed=*/1);
    for (int round = 0; round < 40; ++round) {
      cluster.run_round();
      if (cluster.count_expired_blocks() > 0) return absl::InternalError("expired blocks stay");
    }
    return {};
  });
}

}  // namespace
}  // namespace varve::gc
