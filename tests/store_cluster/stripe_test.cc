#include "runtime/combinators.h"
#include "store_cluster/stripe_cluster.h"
#include "support/status_matchers.h"

namespace varve::store {
namespace {

double sum_stored_sizes(const StoreCluster::Objects& blocks) {
  double size = 0;
  for (const EncodedObject& block : blocks) size += static_cast<double>(block.bytes.size());
  return size;
}

double measure_expansion(StripeCluster& cluster, const StoreCluster::Objects& blocks) {
  return static_cast<double>(cluster.read_status().live_bytes) / sum_stored_sizes(blocks);
}

StoreCluster::Objects put_stripes(StripeCluster& cluster, size_t stripe_count, size_t block_count) {
  StoreCluster::Objects all_blocks;
  while (stripe_count-- > 0) {
    const auto blocks = cluster.create_objects(block_count);
    EXPECT_OK(cluster.put(blocks));
    all_blocks.insert(all_blocks.end(), blocks.begin(), blocks.end());
  }
  return all_blocks;
}

uint64_t count_lookups(StripeCluster& cluster) {
  uint64_t count = 0;
  for (const auto& [id, node] : cluster.read_status().nodes)
    count += node.report.requested_object_count();
  return count;
}

void start_draining(StripeCluster& cluster, NodeId id) {
  cluster.get_store_node(id).update_record(
      [](meta::NodeRecord& record) { record.set_is_draining(true); });
  cluster.run_for(1s);
}

TEST(StripeTest, AnyTwoOfFiveNodesCanBeDestroyedInTurn) {
  StripeCluster cluster;
  const auto blocks = put_stripes(cluster, 8, 10);
  for (uint32_t first = 2; first <= 6; ++first) {
    for (uint32_t second = first + 1; second <= 6; ++second) {
      for (const uint32_t id : {first, second}) cluster.get_store_host(NodeId{id}).kill();
      ASSERT_OK(cluster.read_and_compare(blocks));
      for (const uint32_t id : {first, second})
        ASSERT_OK(cluster.wipe_and_restart_node(NodeId{id}));
      ASSERT_OK(cluster.wait_and_check_redundancy(blocks));
    }
  }
}

// Every pair is tried for reading, and eight disjoint ones are destroyed in sequence.
TEST(StripeTest, AnyTwoOfSixteenNodesCanBeDestroyed) {
  StripeCluster cluster({.store_node_count = 16});
  const auto blocks = put_stripes(cluster, 4, 8);
  const std::vector<NodeId> ids = cluster.get_store_ids();
  for (size_t first = 0; first < ids.size(); ++first) {
    for (size_t second = first + 1; second < ids.size(); ++second) {
      for (const size_t index : {first, second})
        cluster.get_network().isolate(cluster.get_store_host(ids[index]));
      ASSERT_OK(cluster.read_and_compare(blocks));
      cluster.get_network().unblock_all();
      cluster.run_for(200ms);
    }
  }
  for (size_t first = 0; first < ids.size(); first += 2) {
    for (const size_t index : {first, first + 1}) cluster.get_store_host(ids[index]).kill();
    for (const size_t index : {first, first + 1})
      ASSERT_OK(cluster.wipe_and_restart_node(ids[index]));
    ASSERT_OK(cluster.wait_until_repaired());
  }
  EXPECT_OK(cluster.wait_and_check_redundancy(blocks));
}

TEST(StripeTest, RepairUnderLoadIsLimitedPerDecodingNode) {
  constexpr uint64_t bytes_per_second = 250 * kibibyte;
  StoreClusterOptions options;
  options.node.stripe_repair_rate.min_target_bytes_per_second = bytes_per_second;
  // Every store counts as busy.
  options.node.local_store.scheduler.get_last_append_time = [] {
    return Scheduler::get_current().get_monotonic_time();
  };
  StripeCluster cluster(options);
  const auto blocks = put_stripes(cluster, 500, 10);
  // Each of the four other nodes reads a quarter of the sources, which are as large as the blocks.
  const double expected_seconds = sum_stored_sizes(blocks) / 4 / bytes_per_second;
  ASSERT_OK(cluster.wipe_and_restart_node(NodeId{2}));
  int seconds = 0;
  for (; !cluster.check_redundancy(blocks).ok() && seconds < 100; ++seconds) cluster.run_for(1s);
  EXPECT_GT(seconds, 0.9 * expected_seconds);
  EXPECT_LT(seconds, 1.4 * expected_seconds);
}

TEST(StripeTest, RepairEstimatesTheBytesAndTimeLeft) {
  StripeCluster cluster;
  const auto blocks = put_stripes(cluster, 60, 10);
  const uint64_t source_bytes = 3 * cluster.find_store(NodeId{2})->get_usage().live_bytes;
  cluster.get_store_host(NodeId{2}).get_disk().get_options().latency = {20ms, 20ms};
  ASSERT_OK(cluster.wipe_and_restart_node(NodeId{2}));
  uint64_t max_remaining_bytes = 0;
  for (int poll_count = 0; poll_count < 100; ++poll_count) {
    const StoreReport report = cluster.read_status().nodes.at(NodeId{2}).report;
    if (report.has_remaining_repair_seconds()) {
      max_remaining_bytes = std::max(max_remaining_bytes, report.remaining_repair_bytes());
    }
    cluster.run_for(20ms);
  }
  EXPECT_GT(max_remaining_bytes, source_bytes / 2);
  EXPECT_LT(max_remaining_bytes, source_bytes * 3 / 2);
  ASSERT_OK(cluster.wait_and_check_redundancy(blocks));
  EXPECT_EQ(cluster.read_status().remaining_repair_bytes, 0);
}

TEST(StripeTest, DrainEstimatesTheBytesOfItsFragments) {
  StripeCluster cluster({.store_node_count = 6});
  const auto blocks = put_stripes(cluster, 200, 10);
  const uint64_t live_bytes = cluster.find_store(NodeId{2})->get_usage().live_bytes;
  cluster.get_store_host(NodeId{2}).get_disk().get_options().latency = {100ms, 100ms};
  cluster.get_store_node(NodeId{2}).update_record(
      [](meta::NodeRecord& record) { record.set_is_draining(true); });
  uint64_t max_remaining_bytes = 0;
  for (int poll_count = 0; poll_count < 100; ++poll_count) {
    const StoreReport report = cluster.read_status().nodes.at(NodeId{2}).report;
    max_remaining_bytes = std::max(max_remaining_bytes, report.remaining_repair_bytes());
    cluster.run_for(20ms);
  }
  EXPECT_GT(max_remaining_bytes, live_bytes * 3 / 4);
  EXPECT_LT(max_remaining_bytes, live_bytes * 3 / 2);
  ASSERT_OK(cluster.wait_and_check_redundancy(blocks));
  EXPECT_EQ(cluster.read_status().remaining_repair_bytes, 0);
}

TEST(StripeTest, SixteenNodesDecodeAndRepairAfterLosingThreeMembers) {
  StripeCluster cluster({.store_node_count = 16});
  auto blocks = put_stripes(cluster, 2, 400);
  EXPECT_LT(measure_expansion(cluster, blocks), 1.6);
  const std::vector<NodeId> members = cluster.get_members(blocks[0]);
  ASSERT_EQ(members.size(), 11);
  cluster.remove_node(members[0]);
  cluster.remove_node(members[1]);
  ASSERT_OK(cluster.wait_and_check_redundancy(blocks));
  for (const NodeId id : std::span(members).subspan(2, 3)) cluster.remove_node(id);
  // Locators have three copies, like the maps that refer to the blocks.
  std::erase_if(
      blocks, [&](const EncodedObject& block) { return cluster.find_records(block.hash).empty(); });
  EXPECT_GT(blocks.size(), 780);
  EXPECT_OK(cluster.read_and_compare(blocks));
  EXPECT_OK(cluster.wait_and_check_redundancy(blocks));
}

TEST(StripeTest, LargePutIsSplitAndReadWithFewLookups) {
  StripeCluster cluster;
  const auto blocks = put_stripes(cluster, 1, 1500);
  EXPECT_NE(cluster.get_locator(blocks.front()).fragment_id.stripe_id,
            cluster.get_locator(blocks.back()).fragment_id.stripe_id);
  EXPECT_LT(measure_expansion(cluster, blocks), 1.85);
  ASSERT_OK(cluster.read_and_compare(blocks));
  EXPECT_LT(count_lookups(cluster), 50);
}

TEST(StripeTest, UniqueBytesExcludeParityAndCopies) {
  StripeCluster cluster;
  const auto replicated = cluster.create_objects(200);
  ASSERT_OK(cluster.call(
      cluster.get_client().put(replicated, ObjectClass::metadata, {}, Priority::fold)));
  const double size = sum_stored_sizes(replicated) + sum_stored_sizes(put_stripes(cluster, 2, 200));
  cluster.run_for(10s);
  EXPECT_NEAR(cluster.read_status().unique_bytes, size, 0.08 * size);
}

TEST(StripeTest, ScanReadsStripesAndReplicasAlsoWithAPausedHolder) {
  StripeCluster cluster({.cache_bytes = 64 * mebibyte});
  for (const bool is_paused : {false, true}) {
    auto blocks = put_stripes(cluster, 2, 200);
    const auto replicated = cluster.create_objects(10);
    ASSERT_OK(cluster.call(
        cluster.get_client().put(replicated, ObjectClass::metadata, {}, Priority::fold)));
    blocks.insert(blocks.begin() + 100, replicated.begin(), replicated.end());
    if (is_paused) cluster.get_store_host(cluster.get_members(blocks[0])[1]).pause();
    const auto scanned =
        cluster.call(run_with_timeout(1s, cluster.get_client().scan({collect_hashes(blocks)})));
    ASSERT_OK(scanned);
    EXPECT_EQ(collect_hashes(encode_objects(scanned->contents)), collect_hashes(blocks));
    EXPECT_TRUE(is_paused || count_lookups(cluster) < 50);
  }
}

TEST(StripeTest, CachedLocatorsSaveLookupsAndSurviveCompaction) {
  StripeCluster cluster({.cache_bytes = 16 * mebibyte});
  auto blocks = put_stripes(cluster, 1, 40);
  blocks.resize(10);
  ASSERT_OK(cluster.read_and_compare(blocks));
  EXPECT_EQ(count_lookups(cluster), 0);
  StoreClient& other_client = cluster.create_client();
  ASSERT_OK(cluster.run(
      cluster.start_collection(cluster.begin_epoch(), blocks, {}, &other_client).wait_for_value()));
  const uint64_t initial_count = count_lookups(cluster);
  for (int round = 0; round < 2; ++round) ASSERT_OK(cluster.read_and_compare(blocks));
  EXPECT_EQ(count_lookups(cluster) - initial_count, blocks.size());
}

TEST(StripeTest, ScrubKeepsTheLocatorsOfLostBlocks) {
  StripeCluster cluster;
  const auto blocks = put_stripes(cluster, 1, 9);
  const auto small_objects = encode_objects(std::vector{Buffer::copy_from(to_bytes("a"))});
  ASSERT_OK(cluster.put(small_objects));
  const StripeId stripe_id = cluster.get_locator(blocks[0]).fragment_id.stripe_id;
  for (const FragmentIndex index : {2, 3, 4}) {
    EXPECT_EQ(cluster.find_records(blocks.back().hash).size(), 1);
    cluster.drop_fragment({stripe_id, index});
    for (FragmentIndex repaired = 2; repaired < index; ++repaired)
      cluster.drop_fragment({stripe_id, repaired});
    ASSERT_OK(cluster.call(scrub_store(cluster.get_client_node().get_context())));
  }
  EXPECT_EQ(cluster.find_records(blocks.back().hash).size(), 1);
  EXPECT_EQ(cluster.read_and_compare({blocks.back()}).code(), StatusCode::kNotFound);
  EXPECT_OK(cluster.read_and_compare({blocks.front(), small_objects.front()}));
}

// The new copies may be on directories that their nodes use only by mistake.
TEST(StripeTest, UndecodableStripeIsKeptWhileItHasLiveBlocks) {
  StripeCluster cluster;
  cluster.get_cluster_options().confirms_empty_directories = true;
  const auto blocks = put_stripes(cluster, 1, 9);
  const FragmentId id = cluster.get_locator(blocks[0]).fragment_id;
  const NodeId holder_id = cluster.get_members(blocks[0])[id.index];
  const auto has_fragment = [&] {
    auto get = cluster.find_store(holder_id)->get({encode_fragment_key(id)});
    return cluster.run(cluster.get_store_node(holder_id).call(std::move(get)))
        .value()
        .front()
        .has_value();
  };
  const std::vector<NodeId> members = cluster.get_members(blocks[0]);
  for (const FragmentIndex index : {1, 2, 3}) cluster.get_store_host(members[index]).kill();
  for (const FragmentIndex index : {1, 2, 3}) {
    cluster.get_store_host(members[index]).get_disk().wipe();
    ASSERT_OK(cluster.restart_node(members[index]));
  }
  cluster.run_for(30s);
  for (int count = 0; count < 2; ++count) ASSERT_OK(cluster.run_cycle({blocks[0]}));
  EXPECT_TRUE(has_fragment());
  EXPECT_OK(cluster.read_and_compare({blocks[0]}));
  ASSERT_OK(cluster.run_cycle({}));
  EXPECT_FALSE(has_fragment());
}

TEST(StripeTest, ReturnedFragmentOfADroppedStripeIsCollected) {
  StripeCluster cluster({.store_node_count = 8});
  const StoreCluster::Objects live_blocks{put_stripes(cluster, 1, 16).front()};
  const FragmentId id = cluster.get_locator(live_blocks[0]).fragment_id;
  const NodeId holder_id = cluster.get_members(live_blocks[0])[id.index];
  const auto count_copies = [&] { return cluster.find_records(encode_fragment_key(id)).size(); };
  cluster.get_store_host(holder_id).kill();
  cluster.set_node_state(holder_id, meta::NODE_STATE_LOST);
  ASSERT_OK(cluster.wait_and_check_redundancy(live_blocks));
  for (int count = 0; count < 2; ++count) {
    cluster.run_for(30s);
    ASSERT_OK(cluster.run_cycle(live_blocks));
  }
  ASSERT_EQ(count_copies(), 0);
  cluster.set_node_state(holder_id, meta::NODE_STATE_UP);
  ASSERT_OK(cluster.restart_node(holder_id));
  for (int count = 0; count < 3; ++count) {
    cluster.run_for(30s);
    ASSERT_OK(cluster.run_cycle(live_blocks));
  }
  EXPECT_OK(cluster.read_and_compare(live_blocks));
  EXPECT_EQ(count_copies(), 0);
}

TEST(StripeTest, PausedHoldersCostOneHedgeDelayEach) {
  StripeCluster cluster;
  const auto blocks = put_stripes(cluster, 10, 20);
  cluster.get_store_host(NodeId{2}).pause();
  cluster.get_store_host(NodeId{3}).pause();
  const Duration start_time = cluster.get_time();
  EXPECT_OK(cluster.read_and_compare(blocks));
  EXPECT_LT(cluster.get_time() - start_time, 3 * StoreClientOptions().min_get_hedge_delay);
}

TEST(StripeTest, PutsNarrowAndThenReplicateWhileNodesAreDown) {
  StripeCluster cluster;
  cluster.get_store_host(NodeId{2}).kill();
  const auto narrow_blocks = put_stripes(cluster, 1, 10);
  EXPECT_EQ(cluster.get_members(narrow_blocks[0]).size(), 4);
  EXPECT_OK(cluster.check_redundancy(narrow_blocks));
  cluster.get_store_host(NodeId{3}).pause();
  EXPECT_OK(cluster.check_copy_counts(put_stripes(cluster, 1, 10), 3, 3));
}

// Replicas would stay live, and keep the reserve that the next compaction needs.
TEST(StripeTest, CompactionOnAFullClusterLeavesNoReplicas) {
  StoreClusterOptions options;
  options.node.local_store.capacity_limit_bytes = 8 * mebibyte;
  StripeCluster cluster(options);
  StoreCluster::Objects blocks;
  Status status;
  for (int count = 0; count < 1000 && status.ok(); ++count) {
    blocks = cluster.create_objects(60);
    status = cluster.call(
        cluster.get_client().put(blocks, ObjectClass::block, GcEpoch{}, Priority::compaction));
    cluster.run_for(1s);
    for (const EncodedObject& block : blocks) {
      ASSERT_FALSE(cluster.find_records(block.hash).contains(block.hash)) << "count=" << count;
    }
  }
  EXPECT_EQ(status.code(), StatusCode::kResourceExhausted);
}

// No group accepts a stripe, but three nodes have space for replicas.
TEST(StripeTest, CompactionProceedsWhileTwoOfFiveNodesAreFull) {
  StripeCluster cluster;
  StoreCluster::Objects blocks = put_stripes(cluster, 1, 60);
  const Hash fragment_key = encode_fragment_key(cluster.get_locator(blocks[0]).fragment_id);
  const std::set full_ids{NodeId{2}, NodeId{3}};
  // The reserve file shrinks with the capacity and by a loan to compaction, and the second round
  // takes that space too.
  for (int round = 0; round < 2; ++round) {
    for (const NodeId id : full_ids) {
      simulator::SimulatedDisk& disk = cluster.get_store_host(id).get_disk();
      disk.get_options().capacity_bytes = disk.get_used_bytes();
    }
    cluster.run_for(5s);
    for (const NodeId id : full_ids) {
      auto put = cluster.find_store(id)->put(cluster.create_objects(1000), ObjectClass::metadata,
                                             {}, Priority::compaction);
      cluster.run(cluster.get_store_node(id).call(std::move(put))).IgnoreError();
    }
  }
  for (const NodeId id : cluster.get_store_ids()) {
    ASSERT_EQ(cluster.get_placement().is_node_full(id), full_ids.contains(id));
  }
  blocks.resize(10);
  ASSERT_OK(cluster.run(cluster.start_collection(cluster.begin_epoch(), blocks).wait_for_value()));
  EXPECT_FALSE(cluster.find_records(fragment_key).contains(fragment_key));
  EXPECT_OK(cluster.check_copy_counts(blocks, 3, 5));
  EXPECT_OK(cluster.read_and_compare(blocks));
}

TEST(StripeTest, FullClusterDropsTheStripeOfAFailedPut) {
  StoreClusterOptions options;
  options.node.local_store.capacity_limit_bytes = 8 * mebibyte;
  StripeCluster cluster(options);
  StoreCluster::Objects blocks = put_stripes(cluster, 1, 60);
  const StoreClientOptions writer_options;
  StripeWriter writer(cluster.get_client_node().get_context(), cluster.get_placement(),
                      cluster.get_peers(), writer_options);
  const auto locators = cluster.call(writer.write_blocks({}, blocks));
  ASSERT_TRUE(locators.front().has_value());
  const Hash fragment_key =
      encode_fragment_key(locators.front().value_or(FragmentRange{}).fragment_id);
  while (!cluster.get_placement().has_full_nodes()) {
    std::ranges::copy(put_stripes(cluster, 1, 60), std::back_inserter(blocks));
    cluster.run_for(1s);
  }
  ASSERT_TRUE(cluster.find_records(fragment_key).contains(fragment_key));
  EXPECT_OK(cluster.run_cycle(blocks));
  EXPECT_FALSE(cluster.find_records(fragment_key).contains(fragment_key));
  EXPECT_OK(cluster.read_and_compare(blocks));
}

// Returns the size of the largest put that compacts stripes with one survivor each.
size_t measure_max_batch_size(size_t full_node_count, uint64_t capacity_limit_bytes) {
  struct RecordingStore : StoreClient {
    using StoreClient::StoreClient;
    Task<Status> put(std::vector<EncodedObject> objects, ObjectClass /*object_class*/,
                     GcEpoch /*gc_epoch*/, Priority /*priority*/) override {
      max_object_count = std::max(max_object_count, objects.size());
      co_return Status();
    }

    size_t max_object_count = 0;
  };
  StoreClusterOptions options;
  options.node.local_store.capacity_limit_bytes = capacity_limit_bytes;
  StripeCluster cluster(options);
  StoreCluster::Objects survivors;
  while (survivors.size() < 20) survivors.push_back(put_stripes(cluster, 1, 9).front());
  const std::vector<NodeId> ids = cluster.get_store_ids();
  for (const NodeId id : std::span(ids).first(full_node_count))
    cluster.get_store_host(id).get_disk().get_options().capacity_bytes = 0;
  cluster.run_for(5s);
  EXPECT_TRUE(cluster.get_placement().has_full_nodes());
  SimulatedNode& node = cluster.get_client_node();
  auto& store = node.create_object<RecordingStore>(node.get_context(),
                                                   node.create_object<ObjectCache>(mebibyte));
  EXPECT_OK(cluster.run(
      cluster.start_collection(cluster.begin_epoch(), survivors, {}, &store).wait_for_value()));
  return store.max_object_count;
}

TEST(StripeTest, CompactionUsesBatchesWhileThreeNodesHaveSpaceForThem) {
  EXPECT_GT(measure_max_batch_size(/*full_node_count=*/2, 64 * gibibyte), 1);
  EXPECT_EQ(measure_max_batch_size(/*full_node_count=*/3, 64 * gibibyte), 1);
  EXPECT_EQ(measure_max_batch_size(/*full_node_count=*/1, 64 * mebibyte), 1);
}

// The groups of 6+2 remain usable, and have less parity than the 6+3 that puts take.
TEST(StripeTest, CollectionKeepsAStripeOfTheWidestCode) {
  StripeCluster cluster({.store_node_count = 10});
  const auto set_domain = [](SimulatedNode& node, size_t index) {
    node.update_record(
        [=](meta::NodeRecord& record) { record.set_failure_domain(std::to_string(index)); });
  };
  const std::vector<NodeId> ids = cluster.get_store_ids();
  for (size_t index = 0; index < ids.size(); ++index) {
    set_domain(cluster.get_store_node(ids[index]), index / 2 % 4);
  }
  cluster.run_for(5s);
  for (int count = 0; count < 3; ++count) set_domain(cluster.add_node(), 0);
  ASSERT_OK(cluster.run(cluster.start_stopped_nodes()));
  cluster.run_for(10s);
  StoreCluster::Objects blocks = cluster.create_objects(100);
  std::erase_if(blocks, [](const EncodedObject& block) { return block.bytes.size() < block_size; });
  blocks.resize(20);
  ASSERT_OK(cluster.put(blocks));
  ASSERT_EQ(cluster.get_members(blocks[0]).size(), 9);
  blocks.resize(17);  // This garbage exceeds the limit of 20% only together with that parity.
  const FragmentId fragment_id = cluster.get_locator(blocks[0]).fragment_id;
  ASSERT_OK(cluster.run_cycle(blocks));
  EXPECT_TRUE(cluster.get_locator(blocks[0]).fragment_id == fragment_id);
  EXPECT_OK(cluster.check_redundancy(blocks));
}

TEST(StripeTest, CollectionWidensANarrowStripeOnceNodesHaveReturned) {
  StripeCluster cluster({.store_node_count = 8});
  const StripeGroup narrow_group = cluster.read_table().groups.back();
  for (const NodeId id : cluster.get_store_ids()) {
    if (!narrow_group.has_member(id)) cluster.get_store_host(id).kill();
  }
  StoreCluster::Objects blocks;
  // A put gives up on stripes after it has found four nodes down.
  for (int step = 0; step < 2; ++step) blocks = put_stripes(cluster, 1, 10);
  ASSERT_EQ(cluster.get_members(blocks[0]).size(), 4);
  ASSERT_OK(cluster.run(cluster.start_stopped_nodes()));
  ASSERT_OK(cluster.wait_and_check_redundancy(blocks));
  cluster.run_for(5s);
  ASSERT_OK(cluster.run_cycle(blocks));
  for (const EncodedObject& block : blocks) EXPECT_EQ(cluster.get_members(block).size(), 6);
  EXPECT_OK(cluster.check_redundancy(blocks));
}

TEST(StripeTest, NodesCollectSimilarNumbersOfGroupsAfterDrains) {
  StripeCluster cluster({.store_node_count = 7});
  for (const NodeId id : cluster.get_store_ids()) {
    start_draining(cluster, id);
    cluster.get_store_node(id).update_record(
        [](meta::NodeRecord& record) { record.set_is_draining(false); });
    cluster.run_for(1s);
  }
  for (const NodeId id : cluster.get_store_ids()) {
    EXPECT_NEAR(list_assigned_groups(cluster.read_table(), id).size(), 6, 2);
  }
}

TEST(StripeTest, DeduplicatesAgainstReplicasStripesAndConcurrentPuts) {
  StripeCluster cluster;
  const auto blocks = cluster.create_objects(300);
  const StoreCluster::Objects replicated(blocks.begin(), blocks.begin() + 10);
  ASSERT_OK(cluster.call(
      cluster.get_client().put(replicated, ObjectClass::metadata, {}, Priority::fold)));
  std::array<Future<Status>, 6> puts;
  for (Future<Status>& put : puts) {
    put = cluster.start_call(
        cluster.get_client().put(blocks, ObjectClass::block, {}, Priority::fold));
  }
  for (const Future<Status>& put : puts) ASSERT_OK(cluster.run(put.wait_for_value()));
  const uint64_t record_count = cluster.count_all_copies();
  const GcEpoch epoch = cluster.begin_epoch();
  ASSERT_OK(cluster.call(cluster.get_client().retain(collect_hashes(blocks), epoch)));
  cluster.collect_garbage(epoch, {});
  ASSERT_OK(cluster.run(cluster.start_collection(epoch, {}).wait_for_value()));
  EXPECT_EQ(cluster.count_all_copies(), record_count);
  for (const EncodedObject& block : blocks) ASSERT_EQ(cluster.find_records(block.hash).size(), 1);
}

TEST(StripeTest, RetainedBlocksOfAnIncompleteStripeGetAnotherStripe) {
  StripeCluster cluster;
  const auto blocks = cluster.create_objects(300);
  ASSERT_OK(cluster.put(blocks));
  const FragmentId fragment_id = cluster.get_locator(blocks.front()).fragment_id;
  cluster.drop_fragment(fragment_id);
  const GcEpoch epoch = cluster.begin_epoch();
  ASSERT_OK(cluster.call(cluster.get_client().retain(collect_hashes(blocks), epoch)));
  for (const EncodedObject& block : blocks)
    ASSERT_FALSE(cluster.find_records(block.hash).contains(block.hash));
  cluster.collect_garbage(epoch, {});
  ASSERT_OK(cluster.run(cluster.start_collection(epoch, {}).wait_for_value()));
  EXPECT_OK(cluster.read_and_compare(blocks));
}

TEST(StripeTest, CollectionCopiesSurvivorsAndLeavesNothingElse) {
  StripeCluster cluster;
  auto blocks = put_stripes(cluster, 6, 200);
  std::erase_if(blocks, [](const EncodedObject& block) { return block.hash.bytes[9] >= 128; });
  ASSERT_OK(cluster.run_cycle(blocks));
  ASSERT_OK(cluster.wait_and_check_redundancy(blocks));
  EXPECT_LT(measure_expansion(cluster, blocks), 1.9);
  for (const EncodedObject& block : blocks) ASSERT_EQ(cluster.find_records(block.hash).size(), 1);
  ASSERT_OK(cluster.run_cycle({}));
  EXPECT_EQ(cluster.count_all_copies(), 0);
  EXPECT_EQ(cluster.read_and_compare({blocks[0]}).code(), StatusCode::kNotFound);
}

TEST(StripeTest, CollectionEstimatesStripesInBatchesAndContinuesAtACursor) {
  StripeCluster cluster;
  const auto blocks = put_stripes(cluster, 200, 1);
  const GcEpoch epoch = cluster.begin_epoch();
  size_t request_count = 0;
  std::set<Hash> sampled_hashes;
  std::set<uint64_t> cursors;
  const auto find_live_blocks = [&](std::vector<Hash> hashes) -> Task<std::vector<bool>> {
    ++request_count;
    sampled_hashes.insert(hashes.begin(), hashes.end());
    co_return std::vector<bool>(hashes.size(), true);
  };
  const auto collect_from = [&](uint64_t cursor) {
    meta::NodeContext context = cluster.get_client_node().get_context();
    for (const NodeId id : cluster.get_store_ids()) {
      context.node_id = id;
      const auto collect_stripes = [&]() -> Task<Status> {
        StripeCollector collector(
            context, cluster.get_placement(), cluster.get_peers(), cluster.get_client(),
            {.epoch = epoch,
             .find_live_blocks = find_live_blocks,
             .cursor = cursor,
             .min_stripes_per_cursor = 1,
             .handle_cursor = [&](uint64_t next_cursor) { cursors.insert(next_cursor); }});
        co_return co_await collector.collect_stripes();
      };
      EXPECT_OK(cluster.run(collect_stripes()));
    }
  };
  collect_from(0);
  EXPECT_EQ(sampled_hashes.size(), blocks.size());
  EXPECT_LE(request_count, cluster.read_table().groups.size());
  ASSERT_GT(cursors.size(), 1);

  sampled_hashes.clear();
  const uint64_t cursor = *cursors.begin();
  collect_from(cursor);
  for (const EncodedObject& block : blocks) {
    const StripeId id = cluster.get_locator(block).fragment_id.stripe_id;
    EXPECT_EQ(sampled_hashes.contains(block.hash),
              get_fragment_sort_key(id.group_index, id.unix_time) >= cursor);
  }
}

TEST(StripeTest, CollectionRemovesDuplicatesAndAbandonedStripes) {
  StripeCluster cluster;
  const auto blocks = put_stripes(cluster, 1, 200);
  cluster.run_for(2s);
  cluster.get_store_host(NodeId{2}).kill();
  ASSERT_OK(cluster.put(blocks));
  ASSERT_OK(cluster.restart_node(NodeId{2}));
  const auto abandoned = encode_stripe({1, 1, 0}, {3, 2}, blocks).fragments;
  for (const size_t index : {1, 4}) {
    const NodeId id = cluster.read_table().groups[0].members[index];
    ASSERT_OK(cluster.run(cluster.get_store_node(id).call(
        cluster.find_store(id)->put({abandoned[index]}, ObjectClass::block, {}))));
  }
  ASSERT_OK(cluster.wait_until_repaired());
  // Handoff must not take the older locator of a block for the newer one.
  for (const EncodedObject& block : blocks) {
    ASSERT_THAT(cluster.find_records(block.hash),
                testing::AllOf(testing::SizeIs(2), testing::Each(testing::Pair(
                                                       testing::_, testing::SizeIs(copy_count)))));
  }
  EXPECT_GT(measure_expansion(cluster, blocks), 4);
  ASSERT_OK(cluster.run_cycle(blocks));
  ASSERT_OK(cluster.wait_and_check_redundancy(blocks));
  EXPECT_LT(measure_expansion(cluster, blocks), 2.2);
}

TEST(StripeTest, AbandonedAndPartlyDroppedStripesAreCollectedWhileANodeIsLost) {
  StripeCluster cluster({.store_node_count = 6});
  const StripeId dropped_id =
      cluster.get_locator(put_stripes(cluster, 1, 3)[0]).fragment_id.stripe_id;
  cluster.get_store_host(NodeId{2}).kill();
  cluster.set_node_state(NodeId{2}, meta::NODE_STATE_LOST);
  cluster.run_for(5s);
  for (const FragmentIndex index : {0, 1, 2}) cluster.drop_fragment({dropped_id, index});
  const auto fragments = encode_stripe({1, 1, 0}, {3, 2}, cluster.create_objects(3)).fragments;
  const std::vector<NodeId> members = cluster.read_table().groups[0].members;
  ASSERT_OK(cluster.run(
      cluster.get_store_node(members[0])
          .call(cluster.find_store(members[0])->put({fragments[0]}, ObjectClass::block, {}))));
  // A restarted member learns from the others that it has lost nothing.
  for (const NodeId id : members) {
    ASSERT_OK(cluster.restart_node(id));
    cluster.run_for(2s);
  }
  ASSERT_OK(cluster.run_cycle({}));
  EXPECT_EQ(cluster.count_all_copies(), 0);
}

// All members compare the group after the fragment was put, so none can tell that it lost nothing.
TEST(StripeTest, FragmentOfUnknownOriginIsCollectedOnceALostNodeIsRemoved) {
  StripeCluster cluster({.store_node_count = 6});
  const auto fragments = encode_stripe({1, 1, 0}, {3, 2}, cluster.create_objects(3)).fragments;
  const std::vector<NodeId> members = cluster.read_table().groups[0].members;
  ASSERT_OK(cluster.run(
      cluster.get_store_node(members[0])
          .call(cluster.find_store(members[0])->put({fragments[0]}, ObjectClass::block, {}))));
  cluster.get_store_host(members[1]).kill();
  cluster.set_node_state(members[1], meta::NODE_STATE_LOST);
  cluster.run_for(5s);
  ASSERT_OK(cluster.run_cycle({}));
  EXPECT_EQ(cluster.count_all_copies(), 1);
  cluster.remove_node(members[1]);
  cluster.run_for(1s);
  ASSERT_OK(cluster.run_cycle({}));
  EXPECT_EQ(cluster.count_all_copies(), 0);
}

TEST(StripeTest, StripeIsCompactedWhileANodeOutsideItsGroupIsDown) {
  StripeCluster cluster({.store_node_count = 7});
  const StoreCluster::Objects survivors{put_stripes(cluster, 1, 10).front()};
  const FragmentId old_id = cluster.get_locator(survivors[0]).fragment_id;
  std::vector<NodeId> spare_ids = cluster.get_store_ids();
  for (const NodeId id : cluster.get_members(survivors[0])) std::erase(spare_ids, id);
  cluster.get_store_host(spare_ids[0]).kill();
  EXPECT_OK(cluster.run_cycle(survivors));
  EXPECT_TRUE(cluster.find_records(encode_fragment_key(old_id)).empty());
  ASSERT_OK(cluster.restart_node(spare_ids[0]));
  EXPECT_OK(cluster.wait_and_check_redundancy(survivors));
}

TEST(StripeTest, CollectionRetriesStripesWhileMembersFailInTurn) {
  StripeCluster cluster;
  put_stripes(cluster, 30, 3);
  const GcEpoch epoch = cluster.begin_epoch();
  const StripeCluster::Breakpoint breakpoint{
      StripeCluster::Breakpoint::Position::before_retirement};
  const Future<Status> collection = cluster.start_collection(epoch, {}, breakpoint);
  breakpoint.may_continue.set_value(true);
  for (const NodeId id : {NodeId{2}, NodeId{3}}) {
    cluster.get_store_host(id).kill();
    cluster.run_for(4s);
    ASSERT_OK(cluster.restart_node(id));
  }
  ASSERT_OK(cluster.run(collection.wait_for_value()));
  cluster.collect_garbage(epoch, {});
  EXPECT_EQ(cluster.count_all_copies(), 0);
}

TEST(StripeTest, StripeThatIsUsedInEveryCycleIsCompactedInTheSecond) {
  StripeCluster cluster;
  const StoreCluster::Objects popular{put_stripes(cluster, 1, 100).front()};
  const FragmentRange first_locator = cluster.get_locator(popular[0]);
  cluster.run_for(2min);
  for (int cycle = 0; cycle < 2; ++cycle) {
    const GcEpoch epoch = cluster.begin_epoch();
    ASSERT_OK(cluster.put(popular, epoch));
    cluster.collect_garbage(epoch, popular);
    ASSERT_OK(cluster.run(cluster.start_collection(epoch, popular).wait_for_value()));
  }
  EXPECT_TRUE(cluster.find_records(encode_fragment_key(first_locator.fragment_id)).empty());
  EXPECT_OK(cluster.wait_and_check_redundancy(popular));
}

TEST(StripeTest, FiveNodesShrinkToThreeByNarrowing) {
  StripeCluster cluster;
  const auto blocks = put_stripes(cluster, 5, 20);
  cluster.remove_node(NodeId{2});
  cluster.run_for(10s);
  EXPECT_GT(cluster.read_status().under_replicated_partition_count, 0);
  EXPECT_THAT(cluster.read_status().blocking_conditions,
              testing::Contains(testing::HasSubstr("that fits")));
  ASSERT_OK(cluster.run_cycle(blocks));
  ASSERT_OK(cluster.wait_and_check_redundancy(blocks));
  start_draining(cluster, NodeId{3});
  cluster.run_for(10s);
  EXPECT_FALSE(cluster.read_status().nodes[NodeId{3}].is_drained);
  EXPECT_EQ(cluster.read_status().under_replicated_partition_count, 0);
  ASSERT_OK(cluster.run_cycle(blocks));
  ASSERT_OK(cluster.check_repair(blocks));
  EXPECT_TRUE(cluster.read_status().nodes[NodeId{3}].is_drained);
}

TEST(StripeTest, AllMembersCanBeReplacedAtOnce) {
  StripeCluster cluster;
  const auto blocks = put_stripes(cluster, 10, 10);
  const uint64_t record_count = cluster.count_all_copies();
  const std::vector<NodeId> old_ids = cluster.get_store_ids();
  for (const NodeId id : old_ids) {
    cluster.add_node();
    cluster.get_store_node(id).update_record(
        [](meta::NodeRecord& record) { record.set_is_draining(true); });
  }
  cluster.run_for(1s);
  EXPECT_OK(cluster.read_and_compare(blocks));
  ASSERT_OK(cluster.run(cluster.start_stopped_nodes()));
  ASSERT_OK(cluster.wait_and_check_redundancy(blocks));
  for (const NodeId id : old_ids) EXPECT_EQ(cluster.find_store(id)->get_usage().object_count, 0);
  EXPECT_EQ(cluster.count_all_copies(), record_count);
}

TEST(StripeTest, LossOfThreeMembersLosesOnlyTheirOwnBlocks) {
  StripeCluster cluster({.store_node_count = 7});
  const auto blocks = put_stripes(cluster, 1, 9);
  const StripeId stripe_id = cluster.get_locator(blocks[0]).fragment_id.stripe_id;
  for (const FragmentIndex index : {1, 2, 3}) cluster.drop_fragment({stripe_id, index});
  EXPECT_EQ(cluster.read_and_compare({blocks.back()}).code(), StatusCode::kNotFound);
  ASSERT_OK(cluster.run_cycle(blocks));
  EXPECT_OK(cluster.wait_and_check_redundancy({blocks.front()}));
  ASSERT_OK(cluster.put(blocks));
  EXPECT_OK(cluster.wait_and_check_redundancy(blocks));
}

TEST(StripeTest, ReadsSurviveAndRepairBitRot) {
  StripeCluster cluster;
  const auto blocks = put_stripes(cluster, 10, 30);
  for (const uint32_t id : {2, 3}) {
    for (int count = 0; count < 30; ++count)
      ASSERT_TRUE(cluster.get_store_host(NodeId{id}).get_disk().flip_random_bit("pack"));
  }
  EXPECT_OK(cluster.read_and_compare(blocks));
  const auto scrub = [&] {
    return cluster.call(scrub_store(cluster.get_client_node().get_context())).value();
  };
  EXPECT_GT(scrub().damaged_copy_count, 0);
  EXPECT_OK(cluster.wait_and_check_redundancy(blocks));
  EXPECT_EQ(scrub().damaged_copy_count, 0);
}

TEST(StripeTest, ScrubReplacesWrongFragmentsWithValidChecksums) {
  for (const FragmentIndex index : {0, 4}) {
    StripeCluster cluster;
    const auto blocks = put_stripes(cluster, 1, 30);
    const FragmentId id{cluster.get_locator(blocks[0]).fragment_id.stripe_id, index};
    SimulatedNode& node = cluster.get_store_node(cluster.get_members(blocks[0])[index]);
    LocalStore& store = *cluster.find_store(node.get_id());
    const std::vector<Hash> keys{encode_fragment_key(id)};
    const auto read_fragment = [&] {
      return cluster.run(node.call(store.get(keys)))->front().value_or(EncodedObject()).bytes;
    };
    const Buffer original = read_fragment();
    cluster.drop_fragment(id);
    const EncodedObject wrong =
        create_fragment_record(id, Buffer::allocate_zeroed(original.size()));
    ASSERT_OK(cluster.run(node.call(store.put({wrong}, ObjectClass::block, {}))));
    EXPECT_OK(cluster.read_and_compare(blocks));
    EXPECT_EQ(
        cluster.call(scrub_store(cluster.get_client_node().get_context()))->damaged_copy_count, 1);
    EXPECT_TRUE(to_string_view(read_fragment()) == to_string_view(original));
  }
}

}  // namespace
}  // namespace varve::store
