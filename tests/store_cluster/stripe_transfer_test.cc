// Repair and handoff pass on the marks of fragments, and add none.

#include "store_cluster/stripe_cluster.h"
#include "support/status_matchers.h"

namespace varve::store {
namespace {

// Has one stripe, which no put has used in epoch.
struct TransferCluster : StripeCluster {
  TransferCluster() {
    EXPECT_OK(put(blocks));
    run_for(61s);
    epoch = begin_epoch();
  }

  Status replace_all_nodes() {
    for (const NodeId id : get_store_ids()) {
      add_node();
      get_store_node(id).update_record(
          [](meta::NodeRecord& record) { record.set_is_draining(true); });
    }
    run_for(1s);
    VARVE_RETURN_IF_ERROR(run(start_stopped_nodes()));
    return wait_and_check_redundancy(blocks);
  }

  Status restart_all_nodes() {
    for (const NodeId id : get_running_store_ids()) {
      // Any put or probe also saves the records that nothing awaits.
      VARVE_RETURN_IF_ERROR(run(get_store_node(id).call(find_store(id)->probe({}, epoch))));
      get_store_host(id).kill();
      VARVE_RETURN_IF_ERROR(restart_node(id));
      run_for(1s);
      VARVE_RETURN_IF_ERROR(wait_until_repaired());
    }
    return {};
  }

  Status collect_stripe() { return run(start_collection(epoch, {}).wait_for_value()); }

  bool has_stripe() {
    return !find_records(encode_fragment_key(get_locator(blocks[0]).fragment_id)).empty();
  }

  Objects blocks = create_objects(9);
  GcEpoch epoch{};
};

TEST(StripeTransferTest, HandoffDoesNotPreventCollection) {
  TransferCluster cluster;
  ASSERT_OK(cluster.replace_all_nodes());
  ASSERT_OK(cluster.collect_stripe());
  EXPECT_FALSE(cluster.has_stripe());
}

TEST(StripeTransferTest, RepairDoesNotPreventCollection) {
  TransferCluster cluster;
  ASSERT_OK(cluster.wipe_and_restart_node(cluster.get_members(cluster.blocks[0])[0]));
  ASSERT_OK(cluster.wait_and_check_redundancy(cluster.blocks));
  ASSERT_OK(cluster.collect_stripe());
  EXPECT_FALSE(cluster.has_stripe());
}

TEST(StripeTransferTest, RestartAfterATransferDoesNotPreventCollection) {
  for (const bool is_repair : {false, true}) {
    TransferCluster cluster;
    ASSERT_OK(is_repair ? cluster.wipe_and_restart_node(cluster.get_members(cluster.blocks[0])[0])
                        : cluster.replace_all_nodes());
    ASSERT_OK(cluster.wait_and_check_redundancy(cluster.blocks));
    ASSERT_OK(cluster.restart_all_nodes());
    ASSERT_OK(cluster.collect_stripe());
    EXPECT_FALSE(cluster.has_stripe()) << "is_repair=" << is_repair;
  }
}

TEST(StripeTransferTest, RollbackKeepsOnlyTheUsedStripes) {
  TransferCluster cluster;
  const auto used_blocks = cluster.create_objects(9);
  ASSERT_OK(cluster.put(used_blocks, cluster.epoch));
  const NodeId id = cluster.get_members(used_blocks[0])[0];
  simulator::Host& host = cluster.get_store_host(id);
  const auto snapshot = host.get_disk().take_snapshot();
  cluster.epoch = cluster.begin_epoch();
  ASSERT_OK(cluster.put(used_blocks, cluster.epoch));
  cluster.run_for(61s);
  host.kill();
  host.get_disk().roll_back(snapshot);
  ASSERT_OK(cluster.restart_node(id));
  ASSERT_OK(cluster.wait_and_check_redundancy(used_blocks));
  ASSERT_OK(cluster.collect_stripe());
  EXPECT_FALSE(cluster.has_stripe());
  EXPECT_OK(cluster.check_redundancy(used_blocks));
}

// The successor reaches only the former holder, so it merges no mark from the other members.
TEST(StripeTransferTest, HandoffPassesOnTheMark) {
  expect_rule_is_necessary("stripe.transfer_passes_on_mark", "lacks the mark", [] {
    StripeCluster cluster({.store_node_count = 6});
    const auto blocks = cluster.create_objects(9);
    const GcEpoch epoch = cluster.begin_epoch();
    VARVE_RETURN_IF_ERROR(cluster.put(blocks, epoch));
    const FragmentId id = cluster.get_locator(blocks[0]).fragment_id;
    const std::vector<NodeId> members = cluster.get_members(blocks[0]);
    const NodeId successor_id = std::ranges::max(cluster.get_store_ids(), {}, [&](NodeId node_id) {
      return std::ranges::count(members, node_id) == 0;
    });
    for (const NodeId member_id : members) {
      if (member_id == members[id.index]) continue;
      cluster.get_network().partition(cluster.get_store_host(successor_id),
                                      cluster.get_store_host(member_id));
    }
    cluster.get_store_node(members[id.index]).update_record([](meta::NodeRecord& record) {
      record.set_is_draining(true);
    });
    cluster.run_for(5s);
    const auto is_used = cluster.run(
        cluster.get_store_node(successor_id)
            .call(cluster.find_store(successor_id)->find_used({encode_fragment_key(id)}, epoch)));
    return is_used.value().front() ? Status() : absl::DataLossError("the successor lacks the mark");
  });
}

TEST(StripeTransferTest, RepairRestoresTheMark) {
  expect_rule_is_necessary("stripe.transfer_passes_on_mark", "lacks redundancy", [] {
    TransferCluster cluster;
    VARVE_RETURN_IF_ERROR(cluster.put(cluster.blocks, cluster.epoch));
    for (const NodeId id : cluster.get_members(cluster.blocks[0])) {
      VARVE_RETURN_IF_ERROR(cluster.wipe_and_restart_node(id));
      VARVE_RETURN_IF_ERROR(cluster.wait_and_check_redundancy(cluster.blocks));
    }
    VARVE_RETURN_IF_ERROR(cluster.collect_stripe());
    return cluster.check_redundancy(cluster.blocks);
  });
}

TEST(StripeTransferTest, DuplicateKeepsAStripeWhoseFragmentsHaveAllMoved) {
  expect_rule_is_necessary("store.probe_makes_key_used", "lacks redundancy", [] {
    TransferCluster cluster;
    VARVE_RETURN_IF_ERROR(cluster.replace_all_nodes());
    VARVE_RETURN_IF_ERROR(cluster.put(cluster.blocks, cluster.epoch));
    VARVE_RETURN_IF_ERROR(cluster.collect_stripe());
    return cluster.check_redundancy(cluster.blocks);
  });
}

TEST(StripeTransferTest, DuplicateKeepsAMovedStripeThroughRestarts) {
  expect_rule_is_necessary("store.use_of_key_is_saved", "lacks redundancy", [] {
    TransferCluster cluster;
    VARVE_RETURN_IF_ERROR(cluster.replace_all_nodes());
    VARVE_RETURN_IF_ERROR(cluster.put(cluster.blocks, cluster.epoch));
    for (const NodeId id : cluster.get_running_store_ids()) cluster.get_store_host(id).kill();
    VARVE_RETURN_IF_ERROR(cluster.run(cluster.start_stopped_nodes()));
    VARVE_RETURN_IF_ERROR(cluster.wait_and_check_redundancy(cluster.blocks));
    VARVE_RETURN_IF_ERROR(cluster.collect_stripe());
    return cluster.check_redundancy(cluster.blocks);
  });
}

// The rate limit delays most restorations from a listing in one epoch into the next.
TEST(StripeTransferTest, RepairPassesOnNoMarkOfAnEndedEpoch) {
  StoreClusterOptions options;
  options.node.stripe_repair_rate.min_target_bytes_per_second = 50'000;
  options.node.local_store.scheduler.get_last_append_time = [] {
    return Scheduler::get_current().get_monotonic_time();
  };
  StripeCluster cluster(options);
  const GcEpoch old_epoch = cluster.begin_epoch();
  std::vector<Hash> keys;
  while (keys.size() < 20) {
    const auto blocks = cluster.create_objects(9);
    ASSERT_OK(cluster.put(blocks, old_epoch));
    keys.push_back(encode_fragment_key(cluster.get_locator(blocks[0]).fragment_id));
  }
  ASSERT_OK(cluster.wipe_and_restart_node(cluster.get_store_ids()[0]));
  cluster.run_for(300ms);
  ASSERT_GT(cluster.read_status().degraded_group_count, 0);
  const GcEpoch epoch = cluster.begin_epoch();
  ASSERT_OK(cluster.wait_until_repaired());
  ASSERT_OK(cluster.run(cluster.start_collection(epoch, {}).wait_for_value()));
  for (const Hash& key : keys) ASSERT_TRUE(cluster.find_records(key).empty());
}

TEST(StripeTransferTest, OnlyAnUnusedVictimIsRetried) {
  TransferCluster cluster;
  const StripeId id = cluster.get_locator(cluster.blocks[0]).fragment_id.stripe_id;
  cluster.get_store_host(cluster.get_members(cluster.blocks[0])[0]).kill();
  const auto count_failures = [&](bool is_used) -> Task<int> {
    int failure_count = 0;
    StripeCompactor::Victim victim{cluster.get_placement().get_table(), id, {}, 1};
    victim.inventory.is_used = is_used;
    const meta::NodeContext context = cluster.get_client_node().get_context();
    const FragmentClient::Request request{.priority = Priority::compaction};
    ManifestReader manifests(context, cluster.get_placement(), cluster.get_peers(), request);
    StripeCompactor compactor(
        context, cluster.get_placement(), cluster.get_peers(), cluster.get_client(), manifests,
        cluster.epoch, {},
        [&](StripeId, const Status& status) { failure_count += status.ok() ? 0 : 1; });
    co_await compactor.add_victims(std::vector(1, victim));
    co_await compactor.finish_victims();
    co_return failure_count;
  };
  EXPECT_EQ(cluster.call(count_failures(/*is_used=*/false)), 1);
  EXPECT_EQ(cluster.call(count_failures(/*is_used=*/true)), 0);
}

// Two holders of a 2+2 stripe are draining, and their successors are full. They are rolled back,
// and once the stripe is complete again, so are the other two.
TEST(StripeTransferTest, DuplicateSurvivesRollbacksDuringAStalledHandoff) {
  expect_rule_is_necessary("stripe.former_holder_merges_marks", "lacks redundancy", [] {
    StripeCluster cluster({.store_node_count = 4});
    const auto blocks = cluster.create_objects(1);
    VARVE_RETURN_IF_ERROR(cluster.put(blocks));
    for (int count = 0; count < 2; ++count) cluster.add_node();
    VARVE_RETURN_IF_ERROR(cluster.run(cluster.start_stopped_nodes()));
    VARVE_RETURN_IF_ERROR(cluster.wait_and_check_redundancy(blocks));
    const std::vector<NodeId> members = cluster.get_members(blocks[0]);
    // The locator needs no handoff, which would keep the cluster degraded.
    std::vector<NodeId> successor_ids = cluster.get_store_ids();
    for (const NodeId id : members) std::erase(successor_ids, id);
    cluster.set_owners(blocks[0], {successor_ids[0], successor_ids[1], members.back()});
    VARVE_RETURN_IF_ERROR(cluster.wait_and_check_redundancy(blocks));
    std::map<NodeId, simulator::SimulatedDisk::Snapshot> snapshots;
    for (const NodeId id : members)
      snapshots.emplace(id, cluster.get_store_host(id).get_disk().take_snapshot());
    const GcEpoch epoch = cluster.begin_epoch();
    VARVE_RETURN_IF_ERROR(cluster.put(blocks, epoch));
    for (const NodeId id : successor_ids) {
      cluster.get_store_host(id).get_disk().get_options().capacity_bytes = 0;
    }
    cluster.run_for(61s);
    for (const NodeId id : std::span(members).first(2)) {
      cluster.get_store_node(id).update_record(
          [](meta::NodeRecord& record) { record.set_is_draining(true); });
    }
    cluster.run_for(5s);
    EXPECT_NE(cluster.get_members(blocks[0]), members);
    for (const auto ids : {std::span(members).first(2), std::span(members).last(2)}) {
      for (const NodeId id : ids) {
        cluster.get_store_host(id).kill();
        cluster.get_store_host(id).get_disk().roll_back(snapshots.at(id));
      }
      VARVE_RETURN_IF_ERROR(cluster.run(cluster.start_stopped_nodes()));
      cluster.run_for(20s);
      // The group keeps the debts of the rolled-back nodes until the handoff ends.
      EXPECT_TRUE(cluster.read_status().under_replicated_partitions.none());
      EXPECT_OK(cluster.check_redundancy(blocks));
    }
    VARVE_RETURN_IF_ERROR(cluster.run(cluster.start_collection(epoch, {}).wait_for_value()));
    return cluster.check_redundancy(blocks);
  });
}

}  // namespace
}  // namespace varve::store
