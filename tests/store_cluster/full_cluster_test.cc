// Repair, handoff and the compaction of stripes when nodes run out of space.

#include "store/placement/space_budget.h"
#include "store_cluster/stripe_cluster.h"
#include "support/status_matchers.h"

namespace varve::store {
namespace {

constexpr uint64_t node_capacity_bytes = 16 * mebibyte;

StoreClusterOptions make_small_options() {
  StoreClusterOptions options;
  options.node.local_store.capacity_limit_bytes = node_capacity_bytes;
  return options;
}

StoreCluster::Objects fill_to_ratio(StoreCluster& cluster, double ratio) {
  StoreCluster::Objects all_blocks;
  while (static_cast<double>(cluster.read_status().live_bytes) < ratio * 5 * node_capacity_bytes) {
    const auto blocks = cluster.create_objects(200);
    EXPECT_OK(cluster.put(blocks));
    std::ranges::copy(blocks, std::back_inserter(all_blocks));
  }
  return all_blocks;
}

void limit_free_space(StoreCluster& cluster, NodeId id, uint64_t free_bytes) {
  simulator::SimulatedDisk& device = cluster.get_store_host(id).get_disk();
  device.get_options().capacity_bytes = device.get_used_bytes() + free_bytes;
}

void set_draining(StoreCluster& cluster, NodeId id, bool is_draining) {
  cluster.get_store_node(id).update_record(
      [=](meta::NodeRecord& record) { record.set_is_draining(is_draining); });
}

std::vector<StoreUsage> list_usage(StoreCluster& cluster) {
  std::vector<StoreUsage> usage;
  for (const NodeId id : cluster.get_running_store_ids()) {
    usage.push_back(cluster.find_store(id)->get_usage());
  }
  return usage;
}

// Background work stops earlier, so clients take the rest.
void put_until_three_nodes_are_full(StoreCluster& cluster) {
  while (std::ranges::count(list_usage(cluster), true, &StoreUsage::is_full) < 3) {
    ASSERT_OK(cluster.put(cluster.create_objects(20)));
  }
}

void lose_node(StoreCluster& cluster, NodeId id) {
  cluster.get_store_host(id).kill();
  cluster.set_node_state(id, meta::NODE_STATE_LOST);
}

// Fails unless background work has come near floor_bytes, and has left a quarter of
// fold_reserve_bytes for clients on the three nodes that they need.
Status check_client_space(StoreCluster& cluster, uint64_t floor_bytes) {
  std::vector<StoreUsage> all_usage = list_usage(cluster);
  std::ranges::sort(all_usage, std::greater(), &StoreUsage::headroom_bytes);
  const StoreUsage& usage = all_usage.at(copy_count - 1);
  if (usage.headroom_bytes < usage.fold_reserve_bytes / 4 * 5) {
    return make_error(StatusCode::kUnknown, "clients lack space: headroom_bytes={}",
                      usage.headroom_bytes);
  }
  if (usage.headroom_bytes > floor_bytes + usage.fold_reserve_bytes) {
    return make_error(StatusCode::kUnknown, "the work has ended early: headroom_bytes={}",
                      usage.headroom_bytes);
  }
  return {};
}

// Omits one block in omitted_interval, so that each stripe has some garbage.
StoreCluster::Objects omit_blocks(const StoreCluster::Objects& blocks, size_t omitted_interval) {
  StoreCluster::Objects kept_blocks;
  for (size_t index = 0; index < blocks.size(); ++index) {
    if (index % omitted_interval != 0) kept_blocks.push_back(blocks[index]);
  }
  return kept_blocks;
}

TEST(FullClusterTest, OneLargeNodeDoesNotRaiseTheEstimatedHeadroom) {
  StoreCluster cluster;
  for (const uint32_t id : {3, 4, 5, 6}) limit_free_space(cluster, NodeId{id}, 4 * mebibyte);
  const auto estimate_headroom = [&]() -> Task<uint64_t> {
    co_return cluster.get_client().estimate_headroom_per_node();
  };
  cluster.call(estimate_headroom());  // It starts the polls.
  cluster.run_for(10s);
  for (int round = 0; round < 10; ++round) {
    ASSERT_OK(cluster.put(cluster.create_objects(10)));
    const uint64_t byte_count = cluster.call(estimate_headroom());
    EXPECT_GT(byte_count, mebibyte / 2);
    EXPECT_LT(byte_count, 4 * mebibyte / copy_count);
  }
}

TEST(FullClusterTest, DrainingNodeThatTakesTheThirdCopyKeepsItsHeadroom) {
  StoreCluster cluster;
  const auto estimate_headroom = [&]() -> Task<uint64_t> {
    co_return cluster.get_client().estimate_headroom_per_node();
  };
  cluster.call(estimate_headroom());  // It starts the polls.
  cluster.run_for(10s);
  const uint64_t initial_bytes = cluster.call(estimate_headroom());
  for (const uint32_t id : {4, 5}) set_draining(cluster, NodeId{id}, true);
  cluster.run_for(10s);
  EXPECT_LT(cluster.call(estimate_headroom()), initial_bytes / 4 * 3);
  cluster.get_store_host(NodeId{6}).kill();
  cluster.set_node_state(NodeId{6}, meta::NODE_STATE_DOWN);
  cluster.run_for(20s);
  ASSERT_OK(cluster.put(cluster.create_objects(10)));
  EXPECT_GT(cluster.call(estimate_headroom()), initial_bytes / 2);
}

TEST(FullClusterTest, CompactionAndExpiryEachHaveAReserveOfTheirOwn) {
  StoreCluster cluster(make_small_options());
  for (const Priority priority : {Priority::client, Priority::compaction, Priority::fold}) {
    const auto put_metadata = [&](size_t count) {
      return cluster.call(cluster.get_client().put(cluster.create_objects(count),
                                                   ObjectClass::metadata, GcEpoch{}, priority));
    };
    ASSERT_OK(put_metadata(10)) << "priority=" << int{get_value(priority)};
    for (const size_t count : {100, 1}) {
      while (put_metadata(count).ok()) cluster.run_for(10ms);
    }
  }
}

// No node is full yet, and the survivors of all stripes exceed the free space.
TEST(FullClusterTest, CompactionOfStripesLeavesTheReserves) {
  expect_rule_is_necessary("stripe.batches_fit_free_space", "headroom_bytes", []() -> Status {
    StripeCluster cluster(make_small_options());
    StoreCluster::Objects blocks = fill_to_ratio(cluster, 0.68);
    size_t index = 0;
    std::erase_if(blocks, [&](const EncodedObject& /*block*/) { return index++ % 3 == 0; });
    const GcEpoch epoch = cluster.begin_epoch();
    cluster.collect_garbage(epoch, blocks);
    const uint64_t initial_bytes = cluster.read_status().live_bytes;
    uint64_t headroom_bytes = 0;
    for (const StoreUsage& usage : list_usage(cluster)) headroom_bytes += usage.headroom_bytes;
    const Future<Status> result = cluster.start_collection(epoch, blocks);
    uint64_t growth_bytes = 0;
    const auto is_finished = [&] {
      uint64_t live_bytes = 0;
      for (const StoreUsage& usage : list_usage(cluster)) live_bytes += usage.live_bytes;
      growth_bytes = std::max(growth_bytes, subtract_saturating(live_bytes, initial_bytes));
      return result.is_ready();
    };
    EXPECT_TRUE(cluster.run_until(is_finished, 10min));
    if (growth_bytes > headroom_bytes / 4) {
      return make_error(StatusCode::kResourceExhausted, "growth_bytes={} of headroom_bytes={}",
                        growth_bytes, headroom_bytes);
    }
    VARVE_RETURN_IF_ERROR(cluster.run(result.wait_for_value()));
    EXPECT_LT(cluster.read_status().live_bytes, initial_bytes * 3 / 4);
    return cluster.read_and_compare(blocks);
  });
}

TEST(FullClusterTest, StripesAreCompactedOnDevicesThatOtherFilesHaveFilled) {
  expect_rule_is_necessary("store.stripes_borrow_reserve_file", "live_bytes", []() -> Status {
    StripeCluster cluster;
    for (const NodeId id : cluster.get_store_ids()) limit_free_space(cluster, id, 200 * mebibyte);
    const StoreCluster::Objects blocks = omit_blocks(fill_to_ratio(cluster, 1.0), 2);
    cluster.run_for(5s);
    for (const NodeId id : cluster.get_store_ids()) {
      simulator::SimulatedDisk& device = cluster.get_store_host(id).get_disk();
      const auto file = cluster.run(device.open_file("/data/other", OpenMode::create));
      VARVE_RETURN_IF_ERROR(file.status());
      VARVE_RETURN_IF_ERROR(cluster.run(
          (*file)->allocate(device.get_options().capacity_bytes - device.get_used_bytes())));
    }
    cluster.run_for(5s);
    const uint64_t initial_bytes = cluster.read_status().live_bytes;
    for (int count = 0; count < 4; ++count) {
      cluster.run_cycle(blocks).IgnoreError();
      cluster.run_for(15s);
    }
    if (const uint64_t live_bytes = cluster.read_status().live_bytes;
        live_bytes > initial_bytes * 3 / 5) {
      return make_error(StatusCode::kResourceExhausted, "live_bytes={} of initial_bytes={} stay",
                        live_bytes, initial_bytes);
    }
    return cluster.read_and_compare(blocks);
  });
}

TEST(FullClusterTest, PutsBesideTwoFullNodesLeaveNoPartialStripes) {
  expect_rule_is_necessary("stripe.put_avoids_node_without_headroom", "ratio", []() -> Status {
    StripeCluster cluster;
    VARVE_RETURN_IF_ERROR(cluster.put(cluster.create_objects(2000)));
    // The reserve file shrinks with the capacity, and the second round takes that space too.
    for (int round = 0; round < 2; ++round) {
      for (const NodeId id : {NodeId{2}, NodeId{3}}) limit_free_space(cluster, id, 0);
      cluster.run_for(5s);
    }
    const uint64_t initial_bytes = cluster.read_status().live_bytes;
    double written_bytes = 0;
    for (int count = 0; count < 20; ++count) {
      const StoreCluster::Objects blocks = cluster.create_objects(100);
      for (const EncodedObject& block : blocks) written_bytes += block.bytes.size();
      VARVE_RETURN_IF_ERROR(cluster.put(blocks));
    }
    const double ratio = (cluster.read_status().live_bytes - initial_bytes) / written_bytes;
    return ratio < 3.3 ? Status() : make_error(StatusCode::kInternal, "the ratio is {}", ratio);
  });
}

// After the two timeouts no group is left, and the node of the first is no longer suspected.
TEST(FullClusterTest, TimeoutOfACompactionIsNoLackOfSpace) {
  StripeCluster cluster(make_small_options());
  while (std::ranges::count(list_usage(cluster), false, &StoreUsage::is_full) > 0)
    ASSERT_OK(cluster.put(cluster.create_objects(20)));
  cluster.run_for(5s);
  const auto stall_device = [&](NodeId id) {
    cluster.get_store_host(id).get_disk().get_options().latency = {1h, 1h};
  };
  stall_device(NodeId{2});
  cluster.schedule_after(4s, [&] { stall_device(NodeId{3}); });
  const Status status = cluster.call(cluster.get_client().put(
      cluster.create_objects(10), ObjectClass::moved_block, GcEpoch{}, Priority::compaction));
  // With a few seeds, the put stores copies on the three other nodes instead.
  if (!status.ok()) EXPECT_EQ(status.code(), StatusCode::kUnavailable) << status;
}

TEST(FullClusterTest, CancelledDrainFreesTheSurplusCopies) {
  StoreCluster cluster(make_small_options());
  const auto blocks = fill_to_ratio(cluster, 0.63);
  set_draining(cluster, NodeId{6}, true);
  cluster.run_for(1min);
  put_until_three_nodes_are_full(cluster);
  set_draining(cluster, NodeId{6}, false);
  cluster.run_for(3min);
  EXPECT_OK(cluster.check_repair(blocks));
  cluster.collect_garbage(cluster.increment_gc_epoch(), blocks);
  EXPECT_EQ(std::ranges::count(list_usage(cluster), true, &StoreUsage::is_full), 0);
}

TEST(FullClusterTest, ReturnOfALostNodeFreesTheSurplusCopies) {
  StoreCluster cluster(make_small_options());
  const auto blocks = fill_to_ratio(cluster, 0.63);
  cluster.get_store_host(NodeId{6}).kill();
  cluster.set_node_state(NodeId{6}, meta::NODE_STATE_LOST);
  cluster.run_for(1min);
  put_until_three_nodes_are_full(cluster);
  ASSERT_OK(cluster.restart_node(NodeId{6}));
  cluster.set_node_state(NodeId{6}, meta::NODE_STATE_UP);
  cluster.run_for(3min);
  EXPECT_OK(cluster.check_repair(blocks));
  cluster.collect_garbage(cluster.increment_gc_epoch(), blocks);
  EXPECT_EQ(std::ranges::count(list_usage(cluster), true, &StoreUsage::is_full), 0);
}

// Its free space is only the share that it has yet to receive.
TEST(FullClusterTest, JoiningNodeGainsNoPartitionsThatFullOwnersBlock) {
  StoreCluster cluster(make_small_options());
  const auto blocks = fill_to_ratio(cluster, 0.63);
  cluster.get_store_host(NodeId{6}).kill();
  cluster.set_node_state(NodeId{6}, meta::NODE_STATE_LOST);
  cluster.run_for(1min);
  put_until_three_nodes_are_full(cluster);
  ASSERT_OK(cluster.wipe_and_restart_node(NodeId{6}));
  std::vector<simulator::LinkFilter> links;
  for (const NodeId id : cluster.get_store_ids())
    links.push_back({&cluster.get_store_host(id), &cluster.get_store_host(NodeId{6})});
  const auto block_id = cluster.get_network().block(links);
  cluster.set_node_state(NodeId{6}, meta::NODE_STATE_UP);
  cluster.run_for(90s);
  EXPECT_NEAR(cluster.read_status().nodes.at(NodeId{6}).owned_partition_count,
              copy_count * partition_count / 5.0, 1);
  cluster.get_network().unblock(block_id);
  cluster.run_for(3min);
  EXPECT_OK(cluster.check_repair(blocks));
}

TEST(FullClusterTest, FullNodeThatLeavesDoesNotBlockNarrowing) {
  for (const bool is_drained : {false, true}) {
    StripeCluster cluster;
    const auto blocks = cluster.create_objects(600);
    ASSERT_OK(cluster.put(blocks));
    limit_free_space(cluster, NodeId{6}, 0);
    cluster.run_for(5s);
    ASSERT_TRUE(cluster.get_placement().has_full_nodes());
    is_drained ? set_draining(cluster, NodeId{6}, true) : cluster.remove_node(NodeId{6});
    cluster.run_for(5s);
    EXPECT_OK(cluster.run_cycle(blocks)) << "is_drained=" << is_drained;
    EXPECT_EQ(cluster.get_members(blocks.front()).size(), 4);
  }
}

// Other files take all free space of a node, fill_delay after its first put.
Status narrow_beside_full_node(uint64_t seed, Duration fill_delay) {
  StripeCluster cluster({.seed = seed});
  const auto blocks = cluster.create_objects(60);
  VARVE_RETURN_IF_ERROR(cluster.put(blocks));
  cluster.run_for(fill_delay);
  limit_free_space(cluster, NodeId{5}, 0);
  cluster.remove_node(NodeId{6});
  cluster.run_for(60s);
  // The node has given up the partitions whose repair it refused, and so has freed some space.
  limit_free_space(cluster, NodeId{5}, 0);
  cluster.run_for(10s);
  EXPECT_TRUE(cluster.get_placement().has_full_nodes());
  const GcEpoch epoch = cluster.begin_epoch();
  VARVE_RETURN_IF_ERROR(cluster.try_collect_garbage(epoch, blocks));
  VARVE_RETURN_IF_ERROR(cluster.run(cluster.start_collection(epoch, blocks).wait_for_value()));
  return cluster.check_redundancy(blocks);
}

TEST(FullClusterTest, FullNodeThatStaysDoesNotBlockNarrowing) {
  EXPECT_OK(narrow_beside_full_node(/*seed=*/1, /*fill_delay=*/2s));
}

// The seed decides whether the full node has a record to compact.
TEST(FullClusterTest, NodeThatFillsBeforeItHasAReserveFileDoesNotBlockNarrowing) {
  for (uint64_t seed = 1; seed <= 24; ++seed)
    EXPECT_OK(narrow_beside_full_node(seed, /*fill_delay=*/0s)) << "seed=" << seed;
}

// Three of the four remaining nodes have space for every copy.
TEST(FullClusterTest, RepairAvoidsANodeThatOtherFilesHaveFilled) {
  StoreCluster cluster;
  const auto blocks = cluster.create_objects(600);
  ASSERT_OK(cluster.put(blocks));
  cluster.run_for(3s);
  limit_free_space(cluster, NodeId{2}, 0);
  cluster.run_for(10s);
  cluster.remove_node(NodeId{6});
  cluster.run_for(3min);
  EXPECT_OK(cluster.wait_until_repaired());
  EXPECT_OK(cluster.check_copy_counts(blocks, copy_count, copy_count + 1));
}

// Each group of 3+2 that loses a member has two other nodes to choose from.
TEST(FullClusterTest, RepairOfStripesAvoidsANodeThatOtherFilesHaveFilled) {
  StripeCluster cluster({.store_node_count = 7});
  StoreCluster::Objects blocks;
  for (int stripe_count = 0; stripe_count < 30; ++stripe_count) {
    const auto stripe_blocks = cluster.create_objects(60);
    ASSERT_OK(cluster.put(stripe_blocks));
    std::ranges::copy(stripe_blocks, std::back_inserter(blocks));
  }
  cluster.run_for(3s);
  limit_free_space(cluster, NodeId{2}, 0);
  cluster.run_for(10s);
  ASSERT_TRUE(cluster.get_placement().is_node_full(NodeId{2}));
  cluster.remove_node(NodeId{6});
  cluster.run_for(3min);
  EXPECT_OK(cluster.wait_and_check_redundancy(blocks));
}

// The node fills after it has gained fragments of the departing one.
TEST(FullClusterTest, StripeGroupLeavesAMemberThatFillsAfterALossOrADrain) {
  for (const bool is_drained : {false, true}) {
    SCOPED_TRACE(testing::Message() << "is_drained=" << is_drained);
    StripeCluster cluster({.store_node_count = 7});
    StoreCluster::Objects blocks;
    for (int stripe_count = 0; stripe_count < 60; ++stripe_count) {
      const auto stripe_blocks = cluster.create_objects(30);
      ASSERT_OK(cluster.put(stripe_blocks));
      std::ranges::copy(stripe_blocks, std::back_inserter(blocks));
    }
    cluster.run_for(3s);
    const TableVersion version = cluster.read_table().version;
    cluster.get_store_host(NodeId{2}).pause();
    is_drained ? set_draining(cluster, NodeId{6}, true) : cluster.remove_node(NodeId{6});
    while (cluster.read_table().version == version) cluster.run_for(10ms);
    limit_free_space(cluster, NodeId{2}, 0);
    cluster.get_store_host(NodeId{2}).resume();
    cluster.run_for(3min);
    const StoreStatus status = cluster.read_status();
    EXPECT_EQ(status.under_replicated_partition_count, 0);
    if (is_drained) {
      EXPECT_TRUE(status.nodes.at(NodeId{6}).is_drained);
      cluster.remove_node(NodeId{6});
    }
    EXPECT_OK(cluster.check_redundancy(blocks));
  }
}

// The node refuses the repair, and no later table moves the partitions that it has gained.
TEST(FullClusterTest, RepairLeavesANodeThatFillsAfterTheLoss) {
  StoreCluster cluster;
  const auto blocks = cluster.create_objects(600);
  ASSERT_OK(cluster.put(blocks));
  cluster.run_for(3s);
  const TableVersion version = cluster.read_table().version;
  cluster.get_store_host(NodeId{2}).pause();
  cluster.remove_node(NodeId{6});
  while (cluster.read_table().version == version) cluster.run_for(10ms);
  limit_free_space(cluster, NodeId{2}, 0);
  cluster.get_store_host(NodeId{2}).resume();
  cluster.run_for(3min);
  EXPECT_OK(cluster.check_repair(blocks));
}

// The node holds copies in place of the full owner, which refuses them.
TEST(FullClusterTest, NodeIsRefilledOrDrainedBesideAFullNode) {
  for (const bool is_drained : {false, true}) {
    expect_rule_is_necessary(
        "store.blocked_partition_leaves_full_owner", "has not ended", [=]() -> Status {
          StoreCluster cluster;
          VARVE_RETURN_IF_ERROR(cluster.put(cluster.create_objects(2000)));
          for (int round = 0; round < 2; ++round) {
            limit_free_space(cluster, NodeId{2}, 0);
            cluster.run_for(5s);
          }
          const auto blocks = cluster.create_objects(600);
          VARVE_RETURN_IF_ERROR(cluster.put(blocks));
          cluster.run_for(3s);
          if (is_drained) {
            set_draining(cluster, NodeId{3}, true);
          } else {
            VARVE_RETURN_IF_ERROR(cluster.wipe_and_restart_node(NodeId{3}));
          }
          cluster.run_for(30s);
          const StoreStatus status = cluster.read_status();
          if (status.under_replicated_partition_count > 0 ||
              status.nodes.at(NodeId{3}).is_drained != is_drained) {
            return absl::InternalError("the repair or the drain has not ended");
          }
          return cluster.check_copy_counts(blocks, 3, 4);
        });
  }
}

// Returns the bytes that the nodes gain if interrupt runs after the first victims were selected.
uint64_t measure_interrupted_narrowing(const std::function<void(StripeCluster&)>& interrupt) {
  StripeCluster cluster;
  const auto blocks = cluster.create_objects(600);
  EXPECT_OK(cluster.put(blocks));
  const auto count_live_bytes = [&] {
    uint64_t byte_count = 0;
    for (const StoreUsage& usage : list_usage(cluster)) byte_count += usage.live_bytes;
    return byte_count;
  };
  const uint64_t initial_bytes = count_live_bytes();
  const FragmentRange locator = cluster.get_locator(blocks.front());
  set_draining(cluster, NodeId{6}, true);
  cluster.run_for(5s);
  const StripeCluster::Breakpoint breakpoint{StripeCluster::Breakpoint::Position::after_retirement};
  const auto collection = cluster.start_collection(cluster.begin_epoch(), blocks, breakpoint);
  interrupt(cluster);
  cluster.run_for(5s);
  breakpoint.may_continue.set_value(true);
  cluster.run(collection.wait_for_value()).IgnoreError();
  EXPECT_EQ(cluster.get_locator(blocks.front()), locator);
  EXPECT_OK(cluster.read_and_compare(blocks));
  return subtract_saturating(count_live_bytes(), initial_bytes);
}

// The bound admits the locators that the drain has moved.
TEST(FullClusterTest, CancelledDrainEndsTheCopyingOfItsStripes) {
  const auto cancel_drain = [](StripeCluster& cluster) { set_draining(cluster, NodeId{6}, false); };
  EXPECT_LT(measure_interrupted_narrowing(cancel_drain), 20 * block_size);
}

TEST(FullClusterTest, NewEpochEndsTheCopyingOfStripes) {
  EXPECT_LT(measure_interrupted_narrowing(&StripeCluster::begin_epoch), 20 * block_size);
}

void check_return_of_full_node(uint64_t seed) {
  SCOPED_TRACE(fmt::format("seed={}", seed));
  StoreClusterOptions options = make_small_options();
  options.seed = seed;
  StripeCluster cluster(options);
  const auto blocks = cluster.create_objects(300);
  ASSERT_OK(cluster.put(blocks));
  const FragmentId id = cluster.get_locator(blocks.front()).fragment_id;
  const NodeId holder_id = cluster.get_members(blocks.front())[id.index];
  cluster.get_store_host(holder_id).kill();
  cluster.set_node_state(holder_id, meta::NODE_STATE_LOST);
  cluster.run_for(70s);
  ASSERT_OK(cluster.run_cycle(blocks));
  limit_free_space(cluster, holder_id, 0);
  cluster.set_node_state(holder_id, meta::NODE_STATE_UP);
  ASSERT_OK(cluster.restart_node(holder_id));
  cluster.run_for(70s);
  ASSERT_TRUE(cluster.get_placement().has_full_nodes());
  ASSERT_EQ(cluster.find_records(encode_fragment_key(id)).size(), 1);
  EXPECT_OK(cluster.run_cycle(blocks));
  EXPECT_EQ(cluster.find_records(encode_fragment_key(id)).size(), 0);
  EXPECT_OK(cluster.read_and_compare(blocks));
}

// The seed decides whether the narrowed stripe is compacted before the obsolete one is retired.
TEST(FullClusterTest, FullNodeThatReturnsDropsTheFragmentOfANarrowedStripe) {
  for (uint64_t seed = 1; seed <= 10; ++seed) check_return_of_full_node(seed);
}

void expect_reserves_after_narrowing(size_t omitted_interval) {
  StripeCluster cluster(make_small_options());
  const auto blocks = omit_blocks(fill_to_ratio(cluster, 0.72), omitted_interval);
  cluster.get_store_host(NodeId{6}).kill();
  cluster.set_node_state(NodeId{6}, meta::NODE_STATE_LOST);
  for (int cycle_count = 0; cycle_count < 3; ++cycle_count) {
    cluster.run_for(70s);
    cluster.run_cycle(blocks).IgnoreError();
  }
  cluster.run_for(20s);
  EXPECT_FALSE(cluster.get_placement().has_full_nodes());
  for (const StoreUsage& usage : list_usage(cluster)) {
    EXPECT_GT(usage.headroom_bytes, usage.fold_reserve_bytes / 2);
  }
  EXPECT_OK(cluster.read_and_compare(blocks));
}

TEST(FullClusterTest, NarrowingLeavesTheReserves) { expect_reserves_after_narrowing(12); }

// With 25% of garbage, 2+2 takes less space than five fragments of 3+2, and more than four.
TEST(FullClusterTest, NarrowingDoesNotCountALostFragmentAsFreedSpace) {
  expect_reserves_after_narrowing(4);
}

Status narrow_after_losses(double fill_ratio, std::initializer_list<uint32_t> lost_ids) {
  StripeCluster cluster(make_small_options());
  const auto blocks = fill_to_ratio(cluster, fill_ratio);
  for (const uint32_t id : lost_ids) lose_node(cluster, NodeId{id});
  for (int cycle_count = 0; cycle_count < 4; ++cycle_count) {
    cluster.run_for(70s);
    cluster.run_cycle(blocks).IgnoreError();
  }
  cluster.run_for(20s);
  VARVE_RETURN_IF_ERROR(check_client_space(cluster, compute_narrowing_floor(node_capacity_bytes)));
  return cluster.read_and_compare(blocks);
}

TEST(FullClusterTest, NarrowingThatDoesNotFitLeavesSpaceForClients) {
  expect_rule_is_necessary("stripe.narrowing_leaves_client_space", "clients lack space",
                           [] { return narrow_after_losses(0.46, {5, 6}); });
  EXPECT_OK(narrow_after_losses(0.61, {6}));
}

TEST(FullClusterTest, NarrowingThatFitsIsCompleted) {
  StripeCluster cluster(make_small_options());
  const auto blocks = fill_to_ratio(cluster, 0.42);
  lose_node(cluster, NodeId{6});
  for (int cycle_count = 0; cycle_count < 4; ++cycle_count) {
    cluster.run_for(70s);
    cluster.run_cycle(blocks).IgnoreError();
  }
  EXPECT_OK(cluster.wait_and_check_redundancy(blocks));
}

TEST(FullClusterTest, RepairThatDoesNotFitLeavesSpaceForClients) {
  expect_rule_is_necessary("store.repair_leaves_client_space", "clients lack space", [] {
    StoreCluster cluster(make_small_options());
    const auto blocks = fill_to_ratio(cluster, 0.64);
    for (const StoreUsage& usage : list_usage(cluster))
      EXPECT_GT(usage.headroom_bytes, compute_repair_floor(node_capacity_bytes));
    lose_node(cluster, NodeId{6});
    cluster.run_for(3min);
    VARVE_RETURN_IF_ERROR(check_client_space(cluster, compute_repair_floor(node_capacity_bytes)));
    return cluster.read_and_compare(blocks);
  });
}

// The node only gets back its own share, which clients had space to write.
TEST(FullClusterTest, WipedNodeIsRefilledBeyondTheRepairFloor) {
  StoreCluster cluster(make_small_options());
  const uint64_t floor_bytes = compute_repair_floor(node_capacity_bytes);
  StoreCluster::Objects blocks;
  const auto get_fullest_id = [&] {
    return std::ranges::min(cluster.get_store_ids(), {}, [&](NodeId id) {
      return cluster.find_store(id)->get_usage().headroom_bytes;
    });
  };
  while (!cluster.find_store(get_fullest_id())->get_usage().is_full) {
    const auto new_blocks = cluster.create_objects(50);
    ASSERT_OK(cluster.put(new_blocks));
    std::ranges::copy(new_blocks, std::back_inserter(blocks));
  }
  const NodeId id = get_fullest_id();
  ASSERT_OK(cluster.wipe_and_restart_node(id));
  cluster.run_for(3min);
  EXPECT_OK(cluster.check_repair(blocks));
  EXPECT_LT(cluster.find_store(id)->get_usage().headroom_bytes, floor_bytes);
}

// Every group of 3+2 includes the full node, so puts use 2+2 on the other four.
TEST(FullClusterTest, OnlyFullNodeIsFreedOfNarrowStripesAfterALostNodeReturns) {
  StripeCluster cluster(make_small_options());
  cluster.get_store_host(NodeId{6}).kill();
  cluster.set_node_state(NodeId{6}, meta::NODE_STATE_LOST);
  cluster.run_for(5s);
  const auto blocks = fill_to_ratio(cluster, 0.2);
  cluster.set_node_state(NodeId{6}, meta::NODE_STATE_UP);
  ASSERT_OK(cluster.restart_node(NodeId{6}));
  cluster.run_for(70s);
  const NodeId full_id = std::ranges::max(cluster.get_store_ids(), {}, [&](NodeId id) {
    return cluster.find_store(id)->get_usage().stored_bytes;
  });
  for (uint64_t free_bytes = 4 * mebibyte; !cluster.find_store(full_id)->get_usage().is_full;) {
    limit_free_space(cluster, full_id, free_bytes -= 64 * kibibyte);
    cluster.run_for(1s);
  }
  cluster.run_for(5s);
  ASSERT_TRUE(cluster.get_placement().is_node_full(full_id));
  EXPECT_OK(cluster.run_cycle(blocks));
  cluster.run_for(70s);
  EXPECT_FALSE(cluster.get_placement().has_full_nodes());
  EXPECT_OK(cluster.wait_and_check_redundancy(blocks));
}

TEST(FullClusterTest, CollectionDoesNotReplaceAStripeWithLargerReplicas) {
  StripeCluster cluster;
  const auto all_blocks = cluster.create_objects(400);
  ASSERT_OK(cluster.put(all_blocks));
  cluster.get_client_host().kill();  // Its controller would restore the layout.
  SimulatedNode& node = cluster.add_client_node();
  ASSERT_OK(cluster.run(node.call(update_partition_table(node.get_context()))));
  cluster.set_collector_node(node);
  auto& client = node.create_object<StoreClient>(node.get_context(),
                                                 node.create_object<ObjectCache>(mebibyte));
  cluster.run_for(70s);
  const auto count_copied_blocks = [&](const StoreCluster::Objects& blocks) {
    const GcEpoch epoch = cluster.begin_epoch();
    EXPECT_OK(cluster.run(cluster.start_collection(epoch, blocks, {}, &client).wait_for_value()));
    return std::ranges::count_if(blocks, [&](const EncodedObject& block) {
      return cluster.find_records(block.hash).contains(block.hash);
    });
  };
  EXPECT_EQ(count_copied_blocks(omit_blocks(all_blocks, 3)), 0);
  EXPECT_EQ(count_copied_blocks({all_blocks.front()}), 1);
}

}  // namespace
}  // namespace varve::store
