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

}  // namespace
}  // namespace varve::store
