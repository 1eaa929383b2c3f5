#include "store/object_encoding.h"
#include "store/stripe/stripe_node.h"
#include "store_cluster/stripe_cluster.h"
#include "support/status_matchers.h"

namespace varve::store {
namespace {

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
  cluster.collect_scheduled(epoch, blocks, /*budget=*/{}, recompression_age);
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
  cluster.collect_scheduled(epoch, live_blocks, GarbageBudget{.free_ratio = 10});
  EXPECT_LE(cluster.read_status().live_bytes, initial_bytes * 13 / 10);
}

TEST(StripeGarbageTest, SpaceOfDroppedStripesIsFreedBeforeTheCleanupDelay) {
  StripeCluster cluster({.node = {.local_store = {.cleanup_delay = 1h}}});
  ASSERT_OK(cluster.put(cluster.create_objects(4000)));
  cluster.run_for(2min);
  const uint64_t initial_bytes = cluster.read_status().stored_bytes;
  cluster.collect_scheduled(cluster.begin_epoch(), {});
  cluster.run_for(2s);
  EXPECT_LT(cluster.read_status().stored_bytes, initial_bytes / 2);
}

// Puts stripe_count stripes, and returns every second block.
StoreCluster::Objects put_half_dead_stripes(StripeCluster& cluster, size_t stripe_count,
                                            size_t blocks_per_stripe) {
  StoreCluster::Objects survivors;
  for (; stripe_count > 0; --stripe_count) {
    const StoreCluster::Objects blocks = cluster.create_objects(blocks_per_stripe);
    EXPECT_OK(cluster.put(blocks));
    for (size_t index = 0; index < blocks.size(); index += 4)
      survivors.insert(survivors.end(), {blocks[index], blocks[index + 1]});
  }
  cluster.run_for(2min);
  return survivors;
}

TEST(LivenessBatcherTest, CombinesTheLookupsThatArriveDuringOne) {
  StripeCluster cluster;
  const StoreCluster::Objects blocks = cluster.create_objects(20);
  size_t lookup_count = 0, finished_count = 0;
  const auto find_marks = [&](std::vector<Hash> hashes) -> Task<std::vector<bool>> {
    ++lookup_count;
    co_await sleep_for(1ms);
    std::vector<bool> is_live(hashes.size());
    for (size_t index = 0; index < hashes.size(); ++index)
      is_live[index] = hashes[index] == blocks[0].hash;
    co_return is_live;
  };
  const auto look_up_blocks = [&]() -> Task<> {
    LivenessBatcher batcher(find_marks);
    const auto look_up_block = [&](size_t index) -> Task<> {
      std::vector<Hash> hashes(index + 1, blocks[1 + index % 19].hash);
      std::vector<bool> expected(index + 1);
      hashes[index / 2] = blocks[0].hash;
      expected[index / 2] = true;
      EXPECT_EQ(co_await batcher.find_live_blocks(std::move(hashes)), expected);
      ++finished_count;
    };
    TaskGroup tasks;
    for (size_t index = 0; index < blocks.size(); ++index) tasks.spawn(look_up_block(index));
    co_await tasks.wait_until_empty();
  };
  cluster.call(look_up_blocks());
  EXPECT_EQ(finished_count, blocks.size());
  EXPECT_EQ(lookup_count, 2);
}

// Its stripe has been compacted, and the owners have queued the old locators.
class QueuedLocatorCluster : public StripeCluster {
 public:
  QueuedLocatorCluster()
      : StripeCluster({.node = {.local_store = {.index_cache_bytes = 4 * kibibyte}}}) {
    survivors = put_half_dead_stripes(*this, /*stripe_count=*/1, /*blocks_per_stripe=*/400);
    old_key = encode_locator_key(survivors[0].hash, get_locator(survivors[0]));
    epoch = begin_epoch();
    collect_garbage(epoch, survivors);
    collect_scheduled(epoch, survivors);
    EXPECT_EQ(count_old_locators(), copy_count);
    EXPECT_OK(read_and_compare(survivors));
  }

  size_t count_old_locators() { return find_records(survivors[0].hash)[old_key].size(); }
  void drop_queued_locators() {
    for (const NodeId id : get_store_ids()) {
      const auto start_drops = [&]() -> Task<> {
        find_store_role(id)->get_stripe_node().locator_drops.start_drops();
        co_return;
      };
      run(get_store_node(id).call(start_drops()));
    }
    run_for(1s);
  }

  Objects survivors;
  Hash old_key;
  GcEpoch epoch{};
};

TEST(LocatorDropQueueTest, DropsEveryOldLocator) {
  QueuedLocatorCluster cluster;
  cluster.drop_queued_locators();
  for (const EncodedObject& block : cluster.survivors)
    EXPECT_EQ(cluster.find_records(block.hash).size(), 1);
  EXPECT_OK(cluster.check_redundancy(cluster.survivors));
}

TEST(LocatorDropQueueTest, KeepsALocatorThatAPutHasUsedSinceItWasQueued) {
  QueuedLocatorCluster cluster;
  const NodeId id = cluster.get_owners(cluster.survivors[0])[0];
  ASSERT_OK(cluster.run(cluster.get_store_node(id).call(cluster.find_store(id)->put(
      {create_record(cluster.old_key)}, ObjectClass::block, cluster.epoch))));
  cluster.drop_queued_locators();
  EXPECT_EQ(cluster.count_old_locators(), 1);
}

TEST(LocatorDropQueueTest, DropsNothingInALaterEpoch) {
  QueuedLocatorCluster cluster;
  cluster.begin_epoch();
  cluster.drop_queued_locators();
  EXPECT_EQ(cluster.count_old_locators(), copy_count);
}

// Each check lists the groups again. While a holder is down, each also counts as inconclusive.
TEST(LocatorScrubberTest, ChecksManyLocatorsTogether) {
  StripeCluster cluster;
  const StoreCluster::Objects blocks = cluster.create_objects(1);
  ASSERT_OK(cluster.put(blocks));
  const FragmentRange locator = cluster.get_locator(blocks[0]);
  const std::vector<NodeId> members = cluster.get_members(blocks[0]);
  SimulatedNode& node = cluster.get_store_node(members[(locator.fragment_id.index + 1) % 5]);
  cluster.get_store_host(members[locator.fragment_id.index]).kill();
  StoreCluster::Objects records;
  for (uint64_t index = 0; index < 140'000; ++index)
    records.push_back(
        create_record(encode_locator_key(compute_hash(get_object_bytes(index)), locator)));
  ASSERT_OK(cluster.run(
      node.call(cluster.find_store(node.get_id())->put(records, ObjectClass::block, {}))));
  LocatorScrubber& scrubber =
      cluster.find_store_role(node.get_id())->get_stripe_node().locator_scrubber;
  const uint64_t initial_count = scrubber.get_inconclusive_check_count();
  ASSERT_OK(cluster.run(node.call(scrubber.scrub_locators())));
  EXPECT_EQ(scrubber.get_inconclusive_check_count(), initial_count + 1);
}

// Returns the simulated time of a read of every period-th block of a large fragment.
Duration measure_survivor_read(size_t period, bool is_holder_empty) {
  StripeCluster cluster;
  const StoreCluster::Objects blocks = cluster.create_objects(900);
  EXPECT_OK(cluster.put(blocks));
  const FragmentId id = cluster.get_locator(blocks.front()).fragment_id;
  StripeManifest entries;
  StoreCluster::Objects survivors;
  for (size_t index = 0; index < blocks.size(); index += period) {
    const FragmentRange locator = cluster.get_locator(blocks[index]);
    if (locator.fragment_id != id) continue;
    entries.push_back({blocks[index].hash, locator});
    survivors.push_back(blocks[index]);
  }
  const StripeGroup group = cluster.read_table().groups[id.stripe_id.group_index];
  StripeInventory inventory;
  for (FragmentIndex index = 0; index < group.members.size(); ++index)
    inventory.copies.insert({index, group.members[index]});
  if (is_holder_empty) cluster.drop_fragment(id);
  cluster.run_for(1min);
  cluster.get_store_host(group.members[id.index]).get_disk().get_options().bandwidth =
      std::make_shared<simulator::SimulatedBandwidth>(simulator::SimulatedBandwidth{4 * mebibyte});
  const auto read_survivors = [&]() -> Task<Duration> {
    const meta::NodeContext context = cluster.get_client_node().get_context();
    SurvivorReader reader(context, cluster.get_placement(), cluster.get_peers(),
                          {.priority = Priority::compaction});
    const MonotonicTime start_time = context.runtime.get_monotonic_time();
    const auto result = co_await reader.read_blocks(entries, group.code, inventory);
    EXPECT_OK(result.status());
    const auto get_bytes = [](const EncodedObject& block) { return to_string_view(block.bytes); };
    EXPECT_TRUE(result.ok() && std::ranges::equal(*result, survivors, {}, get_bytes, get_bytes));
    co_return context.runtime.get_monotonic_time() - start_time;
  };
  return cluster.call(read_survivors());
}

TEST(SurvivorReaderTest, SkipsTheGarbageBetweenFewSurvivors) {
  EXPECT_LT(4 * measure_survivor_read(/*period=*/50, false), measure_survivor_read(1, false));
}

TEST(SurvivorReaderTest, MergesRangesThatExceedOneRequest) { measure_survivor_read(7, false); }

TEST(SurvivorReaderTest, DecodesAFragmentThatItsHolderLacks) { measure_survivor_read(50, true); }

}  // namespace
}  // namespace varve::store
