// A store node is rolled back to a point after the durable offset that it has published itself.

#include "runtime/combinators.h"
#include "store/client/object_writer.h"
#include "store/placement/partition_inventory.h"
#include "store_cluster/store_cluster.h"
#include "support/status_matchers.h"

namespace varve::store {
namespace {

constexpr NodeId victim_id{2};

StoreClusterOptions without_periodic_publications(StoreClusterOptions options) {
  options.node.write_mark_interval = 1h;
  return options;
}

class RollbackScenario {
 public:
  explicit RollbackScenario(StoreClusterOptions options = {})
      : cluster(without_periodic_publications(std::move(options))) {
    // The client has then checked the offsets of every node once.
    EXPECT_OK(cluster.put(cluster.create_objects(50)));
  }

  void take_snapshot(NodeId id) {
    snapshots_[id] = cluster.get_store_host(id).get_disk().take_snapshot();
  }

  void stop_and_roll_back() {
    for (const NodeId id : cluster.get_store_ids()) cluster.get_store_host(id).cut_power();
    for (const auto& [id, snapshot] : snapshots_) {
      cluster.get_store_host(id).get_disk().roll_back(snapshot);
    }
  }

  // Restarts every node, so that only their disks remember the recent puts.
  Status roll_back() {
    stop_and_roll_back();
    return cluster.run(cluster.start_stopped_nodes());
  }

  // Puts new objects through writer, and records no offsets.
  Result<StoreCluster::Objects> flush_objects() {
    StoreCluster::Objects objects = cluster.create_objects(20);
    VARVE_RETURN_IF_ERROR(cluster.put_without_recording(objects));
    writer.add_stored_objects(collect_hashes(objects));
    return objects;
  }
  Status prepare_publication() { return cluster.call(writer.prepare_publication()); }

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
  ObjectWriter writer{cluster.get_client(), GcEpoch{}};

 private:
  std::map<NodeId, simulator::SimulatedDisk::Snapshot> snapshots_;
};

TEST(StoreRollbackTest, ShortRollbackOfTwoNodesIsRepaired) {
  for (const char* rule_name :
       {"store.root_follows_recorded_offsets", "store.start_compares_recorded_offsets"}) {
    expect_rule_is_necessary(rule_name, "copy_count=[12]", []() -> Status {
      RollbackScenario scenario;
      for (const NodeId id : {NodeId{2}, NodeId{3}}) scenario.take_snapshot(id);
      VARVE_ASSIGN_OR_RETURN(const auto objects, scenario.flush_objects());
      VARVE_RETURN_IF_ERROR(scenario.prepare_publication());
      VARVE_RETURN_IF_ERROR(scenario.roll_back());
      return scenario.cluster.check_repair(objects);
    });
  }
}

TEST(StoreRollbackTest, IntactRestartOfAllNodesChangesNothing) {
  RollbackScenario scenario;
  const TableVersion version = scenario.cluster.read_table().version;
  const auto objects = scenario.flush_objects().value();
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    ASSERT_OK(scenario.cluster.put(scenario.cluster.create_objects(200)));
    ASSERT_OK(scenario.roll_back());
    scenario.cluster.read_status();  // It finds the connections to the former processes broken.
    EXPECT_EQ(scenario.cluster.read_status().under_replicated_partition_count, 0);
    scenario.cluster.run_for(10s);
    EXPECT_EQ(scenario.count_probed_objects(), 0);
  }
  EXPECT_EQ(scenario.cluster.read_table().version, version);
  EXPECT_OK(scenario.cluster.check_repair(objects));
}

TEST(StoreRollbackTest, RestartLoopOfAnIntactNodeRepeatsNoProbes) {
  RollbackScenario scenario;
  const PutSession session = scenario.cluster.get_client().get_put_session();
  StoreCluster::Objects objects;
  for (int restart_count = 0; restart_count < 8; ++restart_count) {
    objects = scenario.flush_objects().value();
    ASSERT_OK(scenario.cluster.restart_node(victim_id));
  }
  ASSERT_OK(scenario.prepare_publication());
  EXPECT_EQ(scenario.cluster.get_client().get_put_session(), session);
  EXPECT_OK(scenario.cluster.check_repair(objects));
}

TEST(StoreRollbackTest, RollbackBeforeTheRecordingRepeatsThePut) {
  for (const char* rule_name :
       {"store.recording_requires_last_start", "store.ended_session_repeats_probes"}) {
    expect_rule_is_necessary(rule_name, "copy_count=2", []() -> Status {
      RollbackScenario scenario({.store_node_count = 3});
      scenario.take_snapshot(victim_id);
      VARVE_ASSIGN_OR_RETURN(const auto objects, scenario.flush_objects());
      VARVE_RETURN_IF_ERROR(scenario.roll_back());
      VARVE_RETURN_IF_ERROR(scenario.prepare_publication());
      VARVE_RETURN_IF_ERROR(scenario.cluster.check_repair(objects));
      EXPECT_EQ(scenario.count_probed_objects(), 0);
      return {};
    });
  }
}

TEST(StoreRollbackTest, NoRootIsPublishedAfterARollbackOfAllCopies) {
  RollbackScenario scenario({.store_node_count = 3});
  for (const NodeId id : scenario.cluster.get_store_ids()) scenario.take_snapshot(id);
  ASSERT_OK(scenario.flush_objects());
  ASSERT_OK(scenario.roll_back());
  EXPECT_EQ(scenario.prepare_publication().code(), StatusCode::kNotFound);
}

TEST(StoreRollbackTest, LaterWritesAtTheSameOffsetsHideNoRollback) {
  expect_rule_is_necessary("store.offsets_are_per_process", "copy_count=2", []() -> Status {
    RollbackScenario scenario({.store_node_count = 3});
    StoreCluster& cluster = scenario.cluster;
    scenario.take_snapshot(victim_id);
    VARVE_ASSIGN_OR_RETURN(const auto objects, scenario.flush_objects());
    VARVE_RETURN_IF_ERROR(scenario.roll_back());
    VARVE_RETURN_IF_ERROR(cluster.call(cluster.create_client().put(
        cluster.create_objects(100), ObjectClass::block, GcEpoch{}, Priority::fold)));
    VARVE_RETURN_IF_ERROR(cluster.restart_node(victim_id));  // It publishes the higher offset.
    VARVE_RETURN_IF_ERROR(scenario.prepare_publication());
    return cluster.check_repair(objects);
  });
}

TEST(StoreRollbackTest, OffsetsAreNotRecordedBehindTheCheckOfAStartingNode) {
  expect_rule_is_necessary("store.start_supersedes_offsets", "copy_count=2", []() -> Status {
    RollbackScenario scenario({.store_node_count = 4});
    StoreCluster& cluster = scenario.cluster;
    simulator::Host& host = cluster.get_store_host(victim_id);
    const simulator::SimulatedDisk::Snapshot snapshot = host.get_disk().take_snapshot();
    VARVE_ASSIGN_OR_RETURN(const auto objects, scenario.flush_objects());
    host.kill();
    host.get_disk().roll_back(snapshot);
    // The first publication follows the check.
    cluster.get_etcd().set_commit_hook([&](const auto& client, const auto& transaction) {
      const bool is_publication =
          &client == &host &&
          std::ranges::count(transaction.mutations, get_inventory_key(victim_id),
                             &meta::Transaction::Mutation::key) > 0;
      return is_publication ? simulator::CommitFault::hold : simulator::CommitFault::none;
    });
    const Future<Status> start = cluster.start_call(cluster.start_node(get_value(victim_id) - 1));
    while (cluster.get_etcd().get_held_commit_count() == 0) cluster.run_for(10ms);
    VARVE_RETURN_IF_ERROR(scenario.prepare_publication());
    cluster.get_etcd().set_commit_hook({});
    cluster.get_etcd().release_held_commits();
    VARVE_RETURN_IF_ERROR(cluster.run(start.wait_for_value()));
    return cluster.check_repair(objects);
  });
}

TEST(StoreRollbackTest, SmallFoldOfTheNextProcessKeepsTheRecordedOffsets) {
  expect_rule_is_necessary("store.recorded_offsets_are_merged", "copy_count=2", []() -> Status {
    RollbackScenario scenario;
    StoreCluster& cluster = scenario.cluster;
    const auto later_objects = cluster.create_objects(1);
    scenario.take_snapshot(cluster.get_non_owners(later_objects[0])[0]);
    const auto objects = cluster.create_objects(50);
    VARVE_RETURN_IF_ERROR(cluster.put(objects));
    StoreClient& next_client = cluster.create_client();
    cluster.call(next_client.wait_for_table());
    VARVE_RETURN_IF_ERROR(
        cluster.call(next_client.put(later_objects, ObjectClass::block, {}, Priority::fold)));
    VARVE_RETURN_IF_ERROR(cluster.call(next_client.record_durable_offsets()));
    VARVE_RETURN_IF_ERROR(scenario.roll_back());
    return cluster.check_repair(objects);
  });
}

TEST(StoreRollbackTest, ConcurrentRootsShareTheRecording) {
  RollbackScenario scenario;
  StoreCluster& cluster = scenario.cluster;
  size_t commit_count = 0;
  cluster.get_etcd().set_commit_hook([&](const auto& client, const auto& /*transaction*/) {
    commit_count += &client == &cluster.get_client_host() ? 1 : 0;
    return simulator::CommitFault::none;
  });
  ASSERT_OK(scenario.flush_objects());
  std::vector<Task<Result<PutSession>>> recordings;
  std::generate_n(std::back_inserter(recordings), 20,
                  [&] { return cluster.get_client().record_durable_offsets(); });
  for (const auto& session : cluster.call(wait_for_all(std::move(recordings)))) EXPECT_OK(session);
  EXPECT_EQ(commit_count, 1);
}

TEST(StoreRollbackTest, RecordingWaitsThroughAnOutageOfEtcd) {
  RollbackScenario scenario;
  StoreCluster& cluster = scenario.cluster;
  scenario.take_snapshot(victim_id);
  cluster.get_etcd().get_options().is_available = false;
  const auto objects = scenario.flush_objects().value();
  const Future<Status> recording = cluster.start_call(scenario.writer.prepare_publication());
  cluster.run_for(20s);
  cluster.get_etcd().get_options().is_available = true;
  ASSERT_OK(cluster.run(recording.wait_for_value()));
  ASSERT_OK(scenario.roll_back());
  EXPECT_OK(cluster.check_repair(objects));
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
TEST(StoreRollbackTest, RollbackOfObjectsThatWereOldOnThePeersIsRepaired) {
  RollbackScenario scenario({.store_node_count = 3});
  const auto objects = scenario.cluster.create_objects(20);
  ASSERT_OK(scenario.cluster.put(objects));
  ASSERT_OK(scenario.drop_copies(victim_id, objects));
  scenario.cluster.run_for(1min);
  scenario.take_snapshot(victim_id);
  ASSERT_OK(scenario.cluster.put(objects));
  ASSERT_OK(scenario.roll_back());
  EXPECT_OK(scenario.cluster.check_repair(objects));
}

TEST(StoreRollbackTest, RollbackOfARepairIsRepaired) {
  expect_rule_is_necessary(
      "store.repair_awaits_published_mark", "copy_count=[0-2]", []() -> Status {
        RollbackScenario scenario({.store_node_count = 4});
        StoreCluster& cluster = scenario.cluster;
        const auto objects = cluster.create_objects(1);
        VARVE_RETURN_IF_ERROR(cluster.put(objects));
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
