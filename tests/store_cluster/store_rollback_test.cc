// Any restart of a store node may be a rollback that its write mark in etcd does not reveal.
#include "store_cluster/store_cluster.h"
#include "support/status_matchers.h"

namespace varve::store {
namespace {

class RollbackScenario {
 public:
  explicit RollbackScenario(StoreClusterOptions options = {}) : cluster(std::move(options)) {}

  // Keeps every node writing until the earlier puts are no longer recent.
  Status age_earlier_puts() {
    for (int count = 0; count < 12; ++count) {
      VARVE_RETURN_IF_ERROR(cluster.put(cluster.create_objects(10)));
      cluster.run_for(5s);
    }
    return {};
  }

  void take_snapshot(NodeId id) {
    snapshots_[id] = cluster.get_store_host(id).get_disk().take_snapshot();
  }

  // Restarts every node, so that only their disks remember the recent puts.
  Status roll_back() {
    for (const NodeId id : cluster.get_store_ids()) cluster.get_store_host(id).cut_power();
    for (const auto& [id, snapshot] : snapshots_) {
      cluster.get_store_host(id).get_disk().roll_back(snapshot);
    }
    return cluster.run(cluster.start_stopped_nodes());
  }

  Status drop_copies(NodeId id, const StoreCluster::Objects& objects) {
    return cluster.run(
        cluster.get_store_node(id).call(cluster.find_store(id)->drop(collect_hashes(objects), {})));
  }

  uint64_t count_probed_objects() {
    uint64_t count = 0;
    for (const auto& [id, node] : cluster.read_status().nodes) {
      count += node.report.probed_object_count();
    }
    return count;
  }

  StoreCluster cluster;

 private:
  std::map<NodeId, simulator::SimulatedDisk::Snapshot> snapshots_;
};

TEST(StoreRollbackTest, ShortRollbackOfTwoNodesIsRepaired) {
  expect_rule_is_necessary("store.restart_is_compared", "copy_count=[0-2]", []() -> Status {
    RollbackScenario scenario;
    VARVE_RETURN_IF_ERROR(scenario.age_earlier_puts());
    scenario.cluster.run_for(2s);  // A publication after the snapshots would reveal the rollback.
    for (const NodeId id : {NodeId{2}, NodeId{3}}) scenario.take_snapshot(id);
    const auto objects = scenario.cluster.create_objects(50);
    VARVE_RETURN_IF_ERROR(scenario.cluster.put(objects));
    VARVE_RETURN_IF_ERROR(scenario.roll_back());
    return scenario.cluster.check_repair(objects);
  });
}

TEST(StoreRollbackTest, RollbackOfTheFirstPutAfterAnIdlePeriodIsRepaired) {
  RollbackScenario scenario({.node = {.publish_interval = 1h}});
  scenario.take_snapshot(NodeId{2});
  scenario.cluster.run_for(1min);
  const auto objects = scenario.cluster.create_objects(10);
  ASSERT_OK(scenario.cluster.put(objects));
  ASSERT_OK(scenario.roll_back());
  EXPECT_OK(scenario.cluster.check_repair(objects));
}

TEST(StoreRollbackTest, ComparisonProbesOnlyRecentObjectsAndSendsNoneAfterAnIntactRestart) {
  RollbackScenario scenario;
  const auto old_objects = scenario.cluster.create_objects(2000);
  ASSERT_OK(scenario.cluster.put(old_objects));
  ASSERT_OK(scenario.age_earlier_puts());
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    ASSERT_OK(scenario.roll_back());
    EXPECT_GT(scenario.cluster.read_status().under_replicated_partition_count, 0);
    ASSERT_OK(scenario.cluster.check_repair(old_objects));
    // Each of three holders asks the two others about the 120 newer objects at most.
    EXPECT_LE(scenario.count_probed_objects(), 6 * 120);
    for (const auto& [id, node] : scenario.cluster.read_status().nodes) {
      EXPECT_EQ(node.report.repaired_bytes(), 0);
    }
  }
}

TEST(StoreRollbackTest, ComparisonDoesNotGrowWhenRestartsAreFrequent) {
  RollbackScenario scenario;
  for (int restart_count = 0; restart_count < 8; ++restart_count) {
    const auto objects = scenario.cluster.create_objects(50);
    ASSERT_OK(scenario.cluster.put(objects));
    ASSERT_OK(scenario.roll_back());
    ASSERT_OK(scenario.cluster.check_repair(objects));
  }
  EXPECT_LE(scenario.count_probed_objects(), 6 * 3 * 50);
}

TEST(StoreRollbackTest, RestartedNodeServesAndStaysUnderReplicatedUntilItsPeersHaveCompared) {
  StoreCluster cluster({.store_node_count = 3});
  const auto objects = cluster.create_objects(10);
  ASSERT_OK(cluster.put(objects));
  cluster.get_network().partition(cluster.get_store_host(NodeId{2}),
                                  cluster.get_store_host(NodeId{3}));
  ASSERT_OK(cluster.restart_node(NodeId{2}));
  cluster.run_for(20s);
  EXPECT_GT(cluster.read_status().under_replicated_partition_count, 0);
  EXPECT_OK(cluster.put(cluster.create_objects(10)));
  for (const NodeId id : {NodeId{3}, NodeId{4}}) cluster.get_store_host(id).kill();
  EXPECT_OK(cluster.read_and_compare(objects));
}

TEST(StoreRollbackTest, RollbackOfAFallbackNodeIsRepairedAlsoAfterAnotherRestart) {
  for (const int restart_count : {1, 2}) {
    StoreCluster cluster({.store_node_count = 4, .node = {.publish_interval = 1h}});
    const auto objects = cluster.create_objects(1);
    const NodeId owner = cluster.get_owners(objects[0])[0];
    const NodeId fallback = cluster.get_non_owners(objects[0])[0];
    simulator::Host& host = cluster.get_store_host(fallback);
    const simulator::SimulatedDisk::Snapshot snapshot = host.get_disk().take_snapshot();
    cluster.get_store_host(owner).kill();
    ASSERT_OK(cluster.put(objects));
    host.kill();
    host.get_disk().roll_back(snapshot);
    for (int count = 0; count < restart_count; ++count) {
      ASSERT_OK(cluster.restart_node(fallback));
      cluster.run_for(2s);
    }
    ASSERT_OK(cluster.restart_node(owner));
    EXPECT_OK(cluster.check_repair(objects));
  }
}

// One owner has swept the objects and the others have not, when a client writes them again.
Status roll_back_put_of_duplicates(bool are_peers_full) {
  RollbackScenario scenario({.store_node_count = 3});
  StoreCluster& cluster = scenario.cluster;
  const auto objects = cluster.create_objects(20);
  VARVE_RETURN_IF_ERROR(cluster.put(objects));
  VARVE_RETURN_IF_ERROR(scenario.drop_copies(NodeId{2}, objects));
  VARVE_RETURN_IF_ERROR(scenario.age_earlier_puts());
  scenario.take_snapshot(NodeId{2});
  for (const NodeId id : {NodeId{3}, NodeId{4}}) {
    simulator::SimulatedDisk& disk = cluster.get_store_host(id).get_disk();
    if (are_peers_full) disk.get_options().capacity_bytes = disk.get_used_bytes();
  }
  VARVE_RETURN_IF_ERROR(cluster.put(objects));
  for (const NodeId id : cluster.get_store_ids()) {
    cluster.get_store_host(id).get_disk().get_options() = {};
  }
  VARVE_RETURN_IF_ERROR(scenario.roll_back());
  return cluster.check_repair(objects);
}

TEST(StoreRollbackTest, RollbackOfObjectsThatWereOldOnThePeersIsRepaired) {
  expect_rule_is_necessary("store.journal_duplicates", "copy_count=[0-2]",
                           [] { return roll_back_put_of_duplicates(false); });
}

TEST(StoreRollbackTest, PeersWithoutSpaceForTheirJournalCompareEverything) {
  EXPECT_OK(roll_back_put_of_duplicates(true));
}

TEST(StoreRollbackTest, RollbackOfThePutsLastCopyIsRepairedHoweverLateItArrived) {
  expect_rule_is_necessary(
      "store.old_put_awaits_published_mark", "copy_count=[0-2]", []() -> Status {
        RollbackScenario scenario({.store_node_count = 3});
        StoreCluster& cluster = scenario.cluster;
        SimulatedNode& client_node = cluster.get_client_node();
        auto& placement = client_node.create_object<PlacementView>(client_node.get_context().meta);
        auto& peers = client_node.create_object<StorePeers>(client_node.get_context(), placement,
                                                            StoreClientOptions());
        const auto objects = cluster.create_objects(5);
        StorePeers::Request request{
            .table_version = cluster.read_table().version,
            .timestamp = cluster.find_store(NodeId{2})->get_newest_timestamp()};
        for (const NodeId id : {NodeId{4}, NodeId{3}, NodeId{2}}) {
          if (id == NodeId{2}) {
            VARVE_RETURN_IF_ERROR(scenario.age_earlier_puts());
            scenario.take_snapshot(id);
          }
          request.node_id = id;
          VARVE_RETURN_IF_ERROR(cluster.call(peers.put(request, objects)));
        }
        VARVE_RETURN_IF_ERROR(scenario.roll_back());
        return cluster.check_repair(objects);
      });
}

TEST(StoreRollbackTest, RollbackOfARepairIsRepaired) {
  expect_rule_is_necessary(
      "store.repair_awaits_published_mark", "copy_count=[0-2]", []() -> Status {
        RollbackScenario scenario({.store_node_count = 4});
        StoreCluster& cluster = scenario.cluster;
        const auto objects = cluster.create_objects(1);
        VARVE_RETURN_IF_ERROR(cluster.put(objects));
        VARVE_RETURN_IF_ERROR(scenario.age_earlier_puts());
        const StoreCluster::Owners owners = cluster.get_owners(objects[0]);
        const NodeId new_owner = cluster.get_non_owners(objects[0])[0];
        for (const NodeId id : owners) cluster.get_store_host(id).pause();
        cluster.set_owners(objects[0], {new_owner, owners[1], owners[2]});
        cluster.run_for(1s);
        simulator::Host& host = cluster.get_store_host(new_owner);
        const simulator::SimulatedDisk::Snapshot snapshot = host.get_disk().take_snapshot();
        for (const NodeId id : owners) cluster.get_store_host(id).resume();
        VARVE_RETURN_IF_ERROR(cluster.check_repair(objects));
        cluster.run_for(2s);  // The senders publish that they are done.
        host.kill();
        host.get_disk().roll_back(snapshot);
        VARVE_RETURN_IF_ERROR(cluster.restart_node(new_owner));
        return cluster.check_repair(objects);
      });
}

}  // namespace
}  // namespace varve::store
