// A node is rolled back to before it received blocks or fragments whose source has been dropped.

#include "meta/transactions.h"
#include "store/placement/partition_inventory.h"
#include "store_cluster/stripe_cluster.h"
#include "support/status_matchers.h"

namespace varve::store {
namespace {

struct StripeRollbackCluster : StripeCluster {
  StripeRollbackCluster()
      : StripeCluster({.store_node_count = 6, .node = {.write_mark_interval = 1h}}) {
    EXPECT_OK(put(blocks));
  }

  Status roll_back_node(NodeId id, const simulator::SimulatedDisk::Snapshot& snapshot) {
    get_store_host(id).kill();
    get_store_host(id).get_disk().roll_back(snapshot);
    return restart_node(id);
  }

  const Objects blocks = create_objects(30);
};

TEST(StripeRollbackTest, IntactMemberIsNotDegradedAndComparesNothingAfterARestart) {
  StripeRollbackCluster cluster;
  const NodeId id = cluster.get_members(cluster.blocks[0])[0];
  for (const NodeId peer_id : cluster.get_store_ids()) {
    if (peer_id == id) continue;
    cluster.get_network().partition(cluster.get_store_host(id), cluster.get_store_host(peer_id));
  }
  cluster.get_store_host(id).cut_power();
  ASSERT_OK(cluster.restart_node(id));
  cluster.read_status();  // It finds the connection to the former process broken.
  EXPECT_EQ(cluster.read_status().under_replicated_partition_count, 0);
  EXPECT_OK(cluster.wait_and_check_redundancy(cluster.blocks));
}

TEST(StripeRollbackTest, RollbackOfCompactedBlocksIsRepaired) {
  expect_rule_is_necessary("stripe.drop_follows_recorded_offsets", "lacks redundancy", [] {
    StripeRollbackCluster cluster;
    const StoreCluster::Objects survivors(cluster.blocks.begin(), cluster.blocks.begin() + 3);
    const FragmentRange old_locator = cluster.get_locator(survivors[0]);
    const NodeId id = cluster.get_owners(survivors[0])[0];
    const GcEpoch epoch = cluster.begin_epoch();
    cluster.collect_garbage(epoch, survivors);
    const auto snapshot = cluster.get_store_host(id).get_disk().take_snapshot();
    VARVE_RETURN_IF_ERROR(cluster.run(cluster.start_collection(epoch, survivors).wait_for_value()));
    if (cluster.get_locator(survivors[0]) == old_locator) return absl::InternalError("no copy");
    VARVE_RETURN_IF_ERROR(cluster.roll_back_node(id, snapshot));
    return cluster.wait_and_check_redundancy(survivors);
  });
}

TEST(StripeRollbackTest, RollbackOfAHandoffIsReported) {
  expect_rule_is_necessary("stripe.drop_follows_published_offset", "reports no loss", [] {
    StripeRollbackCluster cluster;
    const FragmentId fragment_id = cluster.get_locator(cluster.blocks[0]).fragment_id;
    const std::vector<NodeId> members = cluster.get_members(cluster.blocks[0]);
    const NodeId holder_id = members[fragment_id.index];
    const NodeId successor_id = std::ranges::min(
        cluster.get_store_ids(), {}, [&](NodeId id) { return std::ranges::count(members, id); });
    simulator::Host& host = cluster.get_store_host(successor_id);
    const auto snapshot = host.get_disk().take_snapshot();
    PartitionTable table = cluster.read_table();
    table.version = get_next(table.version);
    StripeGroup& group = table.groups[fragment_id.stripe_id.group_index];
    group.members[fragment_id.index] = successor_id;
    group.change_version = table.version;
    cluster.get_etcd().put(partition_table_key, table.serialize());
    const Hash key = encode_fragment_key(fragment_id);
    for (const Duration deadline = cluster.get_time() + 10s;
         cluster.find_records(key)[key].contains(holder_id); cluster.run_for(1ms)) {
      if (cluster.get_time() > deadline) return absl::InternalError("the fragment is not dropped");
    }
    VARVE_RETURN_IF_ERROR(cluster.roll_back_node(successor_id, snapshot));
    const auto inventory = meta::parse_versioned<InventoryRecord>(
        cluster.get_etcd().get_store().get(get_inventory_key(successor_id)));
    if (std::ranges::max(inventory->value.loss_versions()) == 0) {
      return absl::DataLossError("the successor reports no loss");
    }
    return cluster.wait_and_check_redundancy(cluster.blocks);
  });
}

}  // namespace
}  // namespace varve::store
