// Stripes that lack more fragments than their code tolerates, until a holder returns.

#include <absl/strings/match.h>

#include "store_cluster/stripe_cluster.h"
#include "support/status_matchers.h"

namespace varve::store {
namespace {

TEST(StripeReturnTest, StripeIsRepairedOnceARestartBringsBackAFragment) {
  StripeCluster cluster;
  cluster.get_cluster_options().confirms_empty_directories = true;
  const auto blocks = cluster.create_objects(40);
  ASSERT_OK(cluster.put(blocks));
  const std::vector<NodeId> members = cluster.get_members(blocks.front());
  simulator::Host& returning_host = cluster.get_store_host(members[0]);
  const simulator::SimulatedDisk::Snapshot snapshot = returning_host.get_disk().take_snapshot();
  for (size_t index = 0; index < 3; ++index) {
    simulator::Host& host = cluster.get_store_host(members[index]);
    host.kill();
    host.get_disk().wipe();
  }
  ASSERT_OK(cluster.run(cluster.start_stopped_nodes()));
  ASSERT_OK(cluster.wait_until_repaired());
  returning_host.kill();
  returning_host.get_disk().roll_back(snapshot);
  ASSERT_OK(cluster.restart_node(members[0]));
  EXPECT_OK(cluster.wait_and_check_redundancy(blocks));
}

Status read_after_the_loss_and_return_of_all_fragments() {
  StripeCluster cluster;
  cluster.get_cluster_options().confirms_empty_directories = true;
  const auto blocks = cluster.create_objects(40);
  VARVE_RETURN_IF_ERROR(cluster.put(blocks));
  const std::vector<NodeId> members = cluster.get_members(blocks.front());
  std::vector<simulator::SimulatedDisk::Snapshot> snapshots;
  for (const NodeId id : members) {
    simulator::Host& host = cluster.get_store_host(id);
    host.kill();
    snapshots.push_back(host.get_disk().take_snapshot());
    host.get_disk().wipe();
  }
  VARVE_RETURN_IF_ERROR(cluster.run(cluster.start_stopped_nodes()));
  VARVE_RETURN_IF_ERROR(cluster.wait_until_repaired());
  // Any three of the five nodes have a locator of each block, and enough fragments.
  for (const size_t index : {4, 3, 0}) {
    cluster.get_store_host(members[index]).kill();
    cluster.get_store_host(members[index]).get_disk().roll_back(snapshots[index]);
    VARVE_RETURN_IF_ERROR(cluster.restart_node(members[index]));
    cluster.run_for(70s);
    VARVE_RETURN_IF_ERROR(cluster.run_cycle(blocks));
  }
  return cluster.read_and_compare(blocks);
}

TEST(StripeReturnTest, FirstFragmentThatReturnsAfterTheLossOfAllIsKept) {
  expect_rule_is_necessary("stripe.collector_reads_ledger", "no store node has",
                           read_after_the_loss_and_return_of_all_fragments);
}

// Three nodes are started on empty directories without a confirmation, and then on their own again.
// Each live block is in a stripe that stays decodable, and has an owner among the other nodes.
Status read_after_use_of_empty_directories(bool runs_cycle) {
  StripeCluster cluster({.store_node_count = 8});
  std::vector<NodeId> empty_ids = cluster.get_store_ids();
  empty_ids.resize(3);
  const auto count_empty_nodes = [&](const auto& ids) {
    return std::ranges::count_if(ids, [&](NodeId id) { return std::ranges::count(empty_ids, id); });
  };
  StoreCluster::Objects live_blocks;
  for (int count = 0; count < 20; ++count) {
    const auto blocks = cluster.create_objects(40);
    VARVE_RETURN_IF_ERROR(cluster.put(blocks));
    for (const EncodedObject& block : std::span(blocks).first(8)) {
      if (count_empty_nodes(cluster.get_members(block)) < 3 &&
          count_empty_nodes(cluster.get_owners(block)) < 3) {
        live_blocks.push_back(block);
      }
    }
  }
  std::map<NodeId, simulator::SimulatedDisk::Snapshot> snapshots;
  for (const NodeId id : empty_ids) {
    simulator::Host& host = cluster.get_store_host(id);
    host.kill();
    snapshots.emplace(id, host.get_disk().take_snapshot());
    host.get_disk().wipe();
  }
  VARVE_RETURN_IF_ERROR(cluster.restart_node(empty_ids[0]));
  VARVE_RETURN_IF_ERROR(cluster.restart_node(empty_ids[1]));
  const Status refusal = cluster.restart_node(empty_ids[2]);
  EXPECT_EQ(refusal.code(), StatusCode::kFailedPrecondition);
  EXPECT_TRUE(absl::StrContains(refusal.message(), "is the third with an empty")) << refusal;
  cluster.get_store_host(empty_ids[2]).kill();
  cluster.set_node_state(empty_ids[2], meta::NODE_STATE_LOST);
  cluster.run_for(70s);
  // Each cycle halves the live blocks, so the next copies the rest to another group.
  while (runs_cycle && live_blocks.size() > 8) {
    VARVE_RETURN_IF_ERROR(cluster.run_cycle(live_blocks));
    const auto has_three_empty_members = [&](const EncodedObject& block) {
      return count_empty_nodes(cluster.get_members(block)) == 3;
    };
    if (std::ranges::any_of(live_blocks, has_three_empty_members)) break;
    live_blocks.resize(live_blocks.size() / 2);
    cluster.run_for(70s);
  }
  for (const auto& [id, snapshot] : snapshots) {
    cluster.get_store_host(id).kill();
    cluster.get_store_host(id).get_disk().roll_back(snapshot);
    cluster.set_node_state(id, meta::NODE_STATE_UP);
  }
  VARVE_RETURN_IF_ERROR(cluster.run(cluster.start_stopped_nodes()));
  cluster.run_for(30s);
  return cluster.read_and_compare(live_blocks);
}

TEST(StripeReturnTest, BlocksThatAreCompactedBesideThreeEmptyDirectoriesOutlastThem) {
  EXPECT_OK(read_after_use_of_empty_directories(/*runs_cycle=*/false));
  EXPECT_OK(read_after_use_of_empty_directories(/*runs_cycle=*/true));
}

}  // namespace
}  // namespace varve::store
