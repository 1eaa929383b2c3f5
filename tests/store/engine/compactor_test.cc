#include "store/engine/compactor.h"

#include "store/local_store_harness.h"
#include "support/known_failure.h"
#include "support/status_matchers.h"

namespace varve::store {
namespace {

class CompactorTest : public testing::Test, public LocalStoreHarness {
 protected:
  void SetUp() override {
    options.min_pack_size = options.max_pack_size = 256 * kibibyte;
    ASSERT_OK(start());
  }

  std::vector<PackEntry> list_pack(const std::string& path) {
    const auto file = run(disk.open_file(path, OpenMode::existing)).value();
    const auto pack_id = static_cast<PackId>(std::stoul(path.substr(path.find('-') + 1)));
    return run(read_pack_listing(*file, pack_id, store->get_store_id())).value().entries;
  }
};

TEST(GarbageRatioTest, FallsWithTheFreeSpace) {
  const auto select_ratio = [](uint64_t headroom_bytes, CompactionGoal goal) {
    return select_garbage_ratio(
        {}, {.live_bytes = 9000, .stored_bytes = 9500, .headroom_bytes = headroom_bytes}, goal);
  };
  EXPECT_DOUBLE_EQ(select_ratio(9000, CompactionGoal::economical), 0.30);
  EXPECT_NEAR(select_ratio(1500, CompactionGoal::economical), 0.10, 0.001);
  EXPECT_DOUBLE_EQ(select_ratio(0, CompactionGoal::economical), 0.05);
  EXPECT_DOUBLE_EQ(select_ratio(9000, CompactionGoal::thorough), 0.05);
}

TEST(GarbageRatioTest, ReachesItsMinimumBeforeTheStoreIsFull) {
  const StoreUsage usage{
      .live_bytes = 9000, .stored_bytes = 9500, .headroom_bytes = 1500, .fold_reserve_bytes = 1400};
  EXPECT_DOUBLE_EQ(select_garbage_ratio({}, usage, CompactionGoal::economical), 0.05);
}

TEST_F(CompactorTest, OnlyAThoroughCompactionCopiesPacksWithLittleGarbage) {
  ObjectNumbers roots = make_number_range(0, 2000);
  ASSERT_OK(put(roots));
  std::erase_if(roots, [](uint64_t number) { return number % 6 == 0; });
  ASSERT_OK(sweep(roots));
  const uint64_t stored_bytes = store->get_usage().stored_bytes;
  EXPECT_EQ(run(store->compact(CompactionGoal::economical)).value().copied_bytes, 0);
  ASSERT_OK(run(store->compact(CompactionGoal::thorough)));
  EXPECT_LT(store->get_usage().stored_bytes, stored_bytes * 9 / 10);
  EXPECT_OK(verify_present(roots));
}

TEST_F(CompactorTest, SteadyOverwritesAreCopiedLessThanOnceAndLeaveBoundedGarbage) {
  ObjectNumbers roots = make_number_range(0, 3000);
  ASSERT_OK(put(roots));
  const uint64_t live_bytes = store->get_usage().live_bytes;
  simulator::Random random(1);
  uint64_t copied_bytes = 0;
  for (uint64_t first = roots.size(); first < 4 * roots.size(); first += 500) {
    const ObjectNumbers numbers = make_number_range(first, first + 500);
    ASSERT_OK(put(numbers));
    for (const uint64_t number : numbers) roots[random.draw_below(roots.size())] = number;
    ASSERT_OK(sweep(roots));
    copied_bytes += run(store->compact(CompactionGoal::economical)).value().copied_bytes;
    EXPECT_LT(store->get_usage().stored_bytes, live_bytes * 8 / 5);
  }
  EXPECT_LT(copied_bytes, 3 * live_bytes);
  ASSERT_OK(restart_after_power_loss());
  EXPECT_OK(verify_present(roots));
}

// The original space limit of bench/soak, which also has to cover history that awaits its expiry.
TEST_F(CompactorTest, SteadyOverwritesStoreAtMost130PercentOfTheLiveBytes) {
  expect_known_failure("exceeds 130% of live_bytes", [&]() -> Status {
    ObjectNumbers roots = make_number_range(0, 3000);
    VARVE_RETURN_IF_ERROR(put(roots));
    const uint64_t live_bytes = store->get_usage().live_bytes;
    simulator::Random random(1);
    for (uint64_t first = roots.size(); first < 4 * roots.size(); first += 500) {
      const ObjectNumbers numbers = make_number_range(first, first + 500);
      VARVE_RETURN_IF_ERROR(put(numbers));
      for (const uint64_t number : numbers) roots[random.draw_below(roots.size())] = number;
      VARVE_RETURN_IF_ERROR(get_status(sweep(roots)));
      VARVE_RETURN_IF_ERROR(run(store->compact(CompactionGoal::economical)).status());
      if (const uint64_t bytes = store->get_usage().stored_bytes; bytes > live_bytes * 13 / 10) {
        return make_error(StatusCode::kResourceExhausted,
                          "stored_bytes={} exceeds 130% of live_bytes={}", bytes, live_bytes);
      }
    }
    return Status();
  });
}

TEST_F(CompactorTest, KeepsSurvivorsApartFromConcurrentPuts) {
  ASSERT_OK(put(make_number_range(0, 1000)));
  const ObjectNumbers roots = make_number_range(0, 1000, 2);
  ASSERT_OK(sweep(roots));
  const std::string first_path = disk.list_files("pack-").front();
  spawn(store->compact());
  const ObjectNumbers new_numbers = make_number_range(1000, 1200);
  for (const uint64_t number : new_numbers) ASSERT_OK(put({number}));
  const WriteMark write_mark = store->get_write_mark();
  ASSERT_OK(restart_after_power_loss());
  ASSERT_NE(disk.list_files("pack-").front(), first_path);
  EXPECT_GE(store->get_write_mark(), write_mark);
  EXPECT_OK(verify_present(roots));
  EXPECT_OK(verify_present(new_numbers));

  const std::vector<Hash> new_hashes = get_numbered_hashes(new_numbers);
  for (const std::string& path : disk.list_files("pack-")) {
    std::set<bool> kinds;
    for (const PackEntry& entry : list_pack(path)) {
      kinds.insert(std::ranges::count(new_hashes, entry.hash) > 0);
    }
    EXPECT_LE(kinds.size(), 1) << path;
  }
}

}  // namespace
}  // namespace varve::store
