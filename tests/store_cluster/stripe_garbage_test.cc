#include "store_cluster/stripe_cluster.h"
#include "support/status_matchers.h"

namespace varve::store {
namespace {

// Collects as a scheduled cycle does, with the garbage ratio that the free space allows.
Task<Status> collect_scheduled(StripeCluster& cluster, GcEpoch epoch, std::vector<Hash> live_hashes,
                               Duration recompression_age = {}) {
  std::ranges::sort(live_hashes);
  const auto find_live_blocks = [&](std::vector<Hash> hashes) -> Task<std::vector<bool>> {
    std::vector<bool> is_live(hashes.size());
    for (size_t index = 0; index < hashes.size(); ++index)
      is_live[index] = std::ranges::binary_search(live_hashes, hashes[index]);
    co_return is_live;
  };
  meta::NodeContext context = cluster.get_client_node().get_context();
  for (const NodeId id : cluster.get_store_ids()) {
    context.node_id = id;
    const double ratio = select_max_garbage_ratio(cluster.find_store(id)->get_usage(), false);
    StripeCollector collector(context, cluster.get_placement(), cluster.get_peers(),
                              cluster.get_client(),
                              {.epoch = epoch,
                               .find_live_blocks = find_live_blocks,
                               .max_garbage_ratio = ratio,
                               .recompression_age = recompression_age});
    VARVE_CO_RETURN_IF_ERROR(co_await collector.collect_stripes());
  }
  co_return Status();
}

// Each byte is one of 16 letters, which only an entropy coder can exploit. LZ4 halves some blocks.
StoreCluster::Objects create_letter_blocks(StripeCluster& cluster, size_t count) {
  std::vector<Buffer> blocks(count);
  for (size_t index = 0; index < count; ++index) {
    blocks[index] = Buffer::allocate_zeroed(block_size);
    for (std::byte& value : blocks[index].get_span().first(block_size >> index % 2))
      value = static_cast<std::byte>('a' + cluster.get_random().draw_word() % 16);
  }
  return encode_objects(blocks);
}

// Collects a stripe of which a quarter is live. Returns the ratio of the survivors' sizes.
double measure_survivor_size_ratio(Duration stripe_age, Duration recompression_age) {
  StripeCluster cluster;
  StoreCluster::Objects blocks = create_letter_blocks(cluster, 120);
  EXPECT_EQ(cluster.put(blocks), Status());
  const StripeId former_id = cluster.get_locator(blocks.front()).fragment_id.stripe_id;
  size_t index = 0;
  std::erase_if(blocks, [&](const EncodedObject&) { return index++ % 8 >= 2; });
  cluster.run_for(stripe_age);
  const GcEpoch epoch = cluster.begin_epoch();
  cluster.collect_garbage(epoch, blocks);
  EXPECT_EQ(
      cluster.call(collect_scheduled(cluster, epoch, collect_hashes(blocks), recompression_age)),
      Status());
  EXPECT_EQ(cluster.wait_and_check_redundancy(blocks), Status());
  double former_size = 0, size = 0;
  for (const EncodedObject& block : blocks) {
    const FragmentRange locator = cluster.get_locator(block);
    EXPECT_NE(locator.fragment_id.stripe_id, former_id);
    former_size += block.bytes.size();
    size += locator.size;
  }
  return size / former_size;
}

TEST(StripeGarbageTest, SurvivorsOfAnOldStripeAreRecompressed) {
  EXPECT_LT(measure_survivor_size_ratio(2min, /*recompression_age=*/1min), 0.65);
}

TEST(StripeGarbageTest, SurvivorsKeepTheirEncodingIfYoungOrIfRecompressionIsDisabled) {
  EXPECT_EQ(measure_survivor_size_ratio(2min, /*recompression_age=*/3min), 1);
  EXPECT_EQ(measure_survivor_size_ratio(2min, /*recompression_age=*/{}), 1);
}

TEST(StripeGarbageTest, OverwritesLeaveAtMost130PercentOfTheInitialBytes) {
  constexpr size_t stripe_count = 40, blocks_per_stripe = 120;
  StripeCluster cluster;
  StoreCluster::Objects live_blocks;
  const auto put_stripes = [&](size_t count) {
    for (; count > 0; --count) {
      const auto blocks = cluster.create_objects(blocks_per_stripe);
      ASSERT_OK(cluster.put(blocks));
      live_blocks.insert(live_blocks.end(), blocks.begin(), blocks.end());
    }
  };
  put_stripes(stripe_count);
  const uint64_t initial_bytes = cluster.read_status().live_bytes;
  // New blocks replace 40% of each stripe.
  size_t index = 0;
  std::erase_if(live_blocks, [&](const EncodedObject&) { return index++ % 5 < 2; });
  put_stripes(stripe_count * 2 / 5);
  cluster.run_for(2min);
  const GcEpoch epoch = cluster.begin_epoch();
  cluster.collect_garbage(epoch, live_blocks);
  ASSERT_OK(cluster.call(collect_scheduled(cluster, epoch, collect_hashes(live_blocks))));
  EXPECT_LE(cluster.read_status().live_bytes, initial_bytes * 13 / 10);
}

TEST(StripeGarbageTest, SpaceOfDroppedStripesIsFreedBeforeTheCleanupDelay) {
  StripeCluster cluster({.node = {.local_store = {.cleanup_delay = 1h}}});
  ASSERT_OK(cluster.put(cluster.create_objects(4000)));
  cluster.run_for(2min);
  const uint64_t initial_bytes = cluster.read_status().stored_bytes;
  ASSERT_OK(cluster.call(collect_scheduled(cluster, cluster.begin_epoch(), {})));
  cluster.run_for(2s);
  EXPECT_LT(cluster.read_status().stored_bytes, initial_bytes / 2);
}

}  // namespace
}  // namespace varve::store
