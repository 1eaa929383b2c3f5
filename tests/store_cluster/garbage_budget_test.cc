#include "store/stripe/garbage_budget.h"

#include "store_cluster/stripe_cluster.h"
#include "support/status_matchers.h"

namespace varve::store {
namespace {

constexpr double min_ratio = 1.0 / 3;
constexpr GarbageBudget ample_budget{.free_ratio = 10};

TEST(GarbageBudgetTest, SelectsTheHighestRatioThatFits) {
  // 1,000 of these bytes are live.
  const std::vector<StripeGarbage> stripes{{100, 0.8}, {880, 0}, {500, 1}, {100, 0.4}, {100, 0.6}};
  const std::pair<GarbageBudget, double> cases[] = {
      {ample_budget, 0.8},
      {{.free_ratio = 0}, 0.6},  // A quarter of the 680 spare bytes.
      {{.free_ratio = 10, .negligible_copy_bytes = 70}, 0.4},
      {{.free_ratio = 10, .negligible_copy_bytes = 130}, min_ratio}};
  for (const auto& [budget, expected_ratio] : cases)
    EXPECT_EQ(select_budgeted_garbage_ratio(stripes, budget, min_ratio), expected_ratio);
}

TEST(GarbageBudgetTest, CopiesEqualStripesThatExceedItTogether) {
  const std::vector<StripeGarbage> stripes(10, {100, 0.5});
  EXPECT_EQ(select_budgeted_garbage_ratio(stripes, ample_budget, min_ratio), min_ratio);
}

TEST(GarbageBudgetTest, KeepsNoStripeThatIsNearlyDead) {
  EXPECT_EQ(select_budgeted_garbage_ratio({{1000, 0}, {100, 0.95}}, ample_budget, min_ratio), 0.9);
  EXPECT_EQ(select_budgeted_garbage_ratio({}, ample_budget, min_ratio), min_ratio);
}

struct SteadyState {
  double copies_per_write = 0;
  double stored_ratio = 0;  // The bytes of the store, per byte that it needs without garbage.
};

// Each block is retained for retained_cycle_count cycles, and then dies with a probability of a
// third in each.
SteadyState run_overwrites(size_t retained_cycle_count, std::optional<GarbageBudget> budget) {
  constexpr size_t stripes_per_cycle = 20, blocks_per_stripe = 48, measured_cycle_count = 6;
  StripeCluster cluster;
  Runtime& runtime = cluster.get_client_node().get_runtime();
  std::vector<StoreCluster::Objects> blocks_by_cycle;
  double bytes_per_block = 0, written_bytes = 0, copied_bytes = 0, stored_ratio = 0;
  const size_t cycle_count = retained_cycle_count + 6 + measured_cycle_count;
  for (size_t cycle = 0; cycle < cycle_count; ++cycle) {
    const bool is_measured = cycle + measured_cycle_count >= cycle_count;
    blocks_by_cycle.emplace_back();
    for (size_t count = 0; count < stripes_per_cycle; ++count) {
      const StoreCluster::Objects blocks = cluster.create_objects(blocks_per_stripe);
      EXPECT_OK(cluster.put(blocks));
      std::ranges::copy(blocks, std::back_inserter(blocks_by_cycle.back()));
      for (const EncodedObject& block : blocks)
        written_bytes += is_measured ? block.bytes.size() : 0;
    }
    cluster.run_for(20s);
    if (cycle == 0)
      bytes_per_block = 1.0 * cluster.read_status().live_bytes / blocks_by_cycle[0].size();
    StoreCluster::Objects live_blocks;
    for (size_t index = 0; index <= cycle; ++index) {
      if (cycle - index >= retained_cycle_count)
        std::erase_if(blocks_by_cycle[index], [&](auto&) { return runtime.get_random() % 3 == 0; });
      std::ranges::copy(blocks_by_cycle[index], std::back_inserter(live_blocks));
    }
    const GcEpoch epoch = cluster.begin_epoch();
    cluster.collect_garbage(epoch, live_blocks);
    const uint64_t cycle_copied_bytes = cluster.collect_scheduled(epoch, live_blocks, budget);
    if (is_measured) copied_bytes += cycle_copied_bytes;
    if (cycle + 1 < cycle_count) continue;
    cluster.run_for(20s);
    stored_ratio = cluster.read_status().live_bytes / (bytes_per_block * live_blocks.size());
    EXPECT_OK(cluster.read_and_compare(live_blocks));
  }
  return {copied_bytes / written_bytes, stored_ratio};
}

TEST(GarbageBudgetTest, SparesMostCopiesIfHistoryIsMostOfTheStore) {
  const SteadyState state = run_overwrites(/*retained_cycle_count=*/10, ample_budget);
  EXPECT_LT(state.copies_per_write, run_overwrites(10, std::nullopt).copies_per_write / 2);
  EXPECT_LT(state.stored_ratio, 1.3);
}

TEST(GarbageBudgetTest, BoundsTheGarbageWithoutHistory) {
  EXPECT_LT(run_overwrites(/*retained_cycle_count=*/1, ample_budget).stored_ratio, 1.3);
}

}  // namespace
}  // namespace varve::store
