#include <absl/cleanup/cleanup.h>

#include "control/control_methods.h"
#include "control/controller_election.h"
#include "control/failure_detector.h"
#include "control/node_lifecycle.h"
#include "runtime/combinators.h"
#include "support/simulated_cluster.h"
#include "support/status_matchers.h"

namespace varve::control {
namespace {

constexpr Duration lost_after = 30s;

// Five nodes that run the election, with failure detection as the only task.
class ElectionCluster : public SimulatedCluster {
 public:
  ElectionCluster()
      : SimulatedCluster(1, 5, [this](SimulatedNode& node) { return start_candidate(node); }) {
    VARVE_CHECK(run(start_stopped_nodes()).ok(), "the nodes did not start");
    run_for(5s);
  }
  ~ElectionCluster() {
    for (size_t index = 0; index < get_node_count(); ++index) get_host(index).kill();
  }

  size_t get_controller_index() const {
    VARVE_CHECK(controller_indexes.size() == 1, "controller_count={}", controller_indexes.size());
    return *controller_indexes.begin();
  }
  meta::NodeState get_state(size_t node_index) {
    const std::string key = meta::get_node_key(get_node(node_index).get_id());
    return run(meta::get_versioned<meta::NodeRecord>(*meta_, key))->value.state();
  }

  std::set<size_t> controller_indexes;

 private:
  Task<> run_leader_tasks(size_t node_index, FailureDetector& detector) {
    controller_indexes.insert(node_index);
    const absl::Cleanup end_term = [&] { controller_indexes.erase(node_index); };
    co_await detector.detect_failures();
  }

  Task<Status> start_candidate(SimulatedNode& node) {
    auto& detector = node.create_object<FailureDetector>(
        node.get_context(), FailureDetectorOptions{.lost_after = lost_after});
    auto& election = node.create_object<ControllerElection>(
        node.get_context(), ElectionOptions(),
        ControllerElection::Callbacks{
            .is_eligible = [&detector] { return detector.can_reach_majority(); },
            .run_leader_tasks =
                [this, &node, &detector] {
                  return run_leader_tasks(get_value(node.get_id()) - 1, detector);
                }});
    node.get_rpc_server().register_message_handler<admin::Empty>(
        controller_activity_method, [&election](admin::Empty) -> Task<Result<admin::Activity>> {
          admin::Activity activity;
          activity.set_is_running(election.is_controller());
          co_return activity;
        });
    node.create_object<TaskGroup>().spawn(election.run_for_election());
    co_return Status();
  }

  std::unique_ptr<meta::MetaStore> meta_ = get_etcd().create_client(get_driver().get_host());
};

TEST(ControllerTest, WritesNothingToEtcdWhileTheClusterIsStable) {
  ElectionCluster cluster;
  const meta::Revision revision = cluster.get_etcd().get_store().get_revision();
  cluster.run_for(1min);
  EXPECT_EQ(cluster.controller_indexes.size(), 1);
  EXPECT_EQ(cluster.get_etcd().get_store().get_revision(), revision);
}

TEST(ControllerTest, ReplacesAKilledControllerAndMarksItDownThenLostThenUp) {
  ElectionCluster cluster;
  const size_t index = cluster.get_controller_index();
  cluster.get_host(index).kill();
  cluster.run_for(10s);
  EXPECT_NE(cluster.get_controller_index(), index);
  EXPECT_EQ(cluster.get_state(index), meta::NODE_STATE_DOWN);
  cluster.run_for(lost_after);
  EXPECT_EQ(cluster.get_state(index), meta::NODE_STATE_LOST);
  ASSERT_OK(cluster.run(cluster.start_node(index)));
  cluster.run_for(5s);
  EXPECT_EQ(cluster.get_state(index), meta::NODE_STATE_UP);
}

TEST(ControllerTest, ResignsAfterAPauseWithoutMarkingOthers) {
  ElectionCluster cluster;
  const size_t index = cluster.get_controller_index();
  cluster.get_host(index).pause();
  cluster.run_for(2 * lost_after);
  cluster.get_host(index).resume();
  for (int round = 0; round < 50; ++round) {
    cluster.run_for(100ms);
    ASSERT_EQ(cluster.get_state((index + 1) % 5), meta::NODE_STATE_UP);
  }
  EXPECT_NE(cluster.get_controller_index(), index);
}

TEST(ControllerTest, ResignsWhenCutOffFromEtcd) {
  ElectionCluster cluster;
  const size_t index = cluster.get_controller_index();
  cluster.get_network().partition(cluster.get_host(index), cluster.get_etcd().get_host());
  cluster.run_for(15s);
  EXPECT_NE(cluster.get_controller_index(), index);
}

TEST(ControllerTest, DeclaresNoNodeLostFromAMinority) {
  expect_rule_is_necessary(
      "control.count_unresponsiveness_with_majority", "three nodes were declared lost", [] {
        ElectionCluster cluster;
        const size_t index = cluster.get_controller_index();
        for (const size_t distance : {1, 2, 3}) {
          cluster.get_network().isolate(cluster.get_host((index + distance) % 5));
        }
        cluster.run_for(2 * lost_after);
        if (cluster.get_state((index + 1) % 5) != meta::NODE_STATE_LOST) return Status();
        return absl::InternalError("three nodes were declared lost");
      });
}

TEST(NodeLifecycleTest, KeepsThreeNodesAndNeverReadmitsARemovedOne) {
  ElectionCluster cluster;
  SimulatedNode& node = cluster.get_node(0);
  const auto run = [&](Task<Status> task) {
    return cluster.run(node.call(std::move(task))).code();
  };
  const meta::NodeContext context = node.get_context();
  EXPECT_EQ(run(remove_node(context, NodeId{9})), StatusCode::kNotFound);
  EXPECT_EQ(run(remove_node(context, NodeId{5})), StatusCode::kOk);
  EXPECT_EQ(run(set_node_draining(context, NodeId{4}, true)), StatusCode::kOk);
  // A restart keeps the drain, so node 3 is one of the last three.
  EXPECT_EQ(run(register_node(context.meta, cluster.get_node(3).get_record())), StatusCode::kOk);
  EXPECT_EQ(run(remove_node(context, NodeId{3})), StatusCode::kFailedPrecondition);
  EXPECT_EQ(run(set_node_draining(context, NodeId{3}, true)), StatusCode::kFailedPrecondition);
  EXPECT_EQ(run(register_node(context.meta, cluster.get_node(4).get_record())),
            StatusCode::kFailedPrecondition);
  cluster.run_for(5s);
  EXPECT_EQ(cluster.get_state(4), meta::NODE_STATE_LOST);
  for (const auto& [node_index, expected] :
       {std::pair(3, StatusCode::kFailedPrecondition), {4, StatusCode::kOk}}) {
    meta::NodeRecord replacement = cluster.get_node(node_index).get_record();
    replacement.set_id(9);
    EXPECT_EQ(run(register_node(context.meta, replacement)), expected);
  }
}

TEST(NodeLifecycleTest, RemovalOfARunningNodeLeavesThreeThatAreNotLost) {
  ElectionCluster cluster;
  SimulatedNode& node = cluster.get_node(0);
  const auto remove = [&](uint32_t id) {
    return cluster.run(node.call(remove_node(node.get_context(), NodeId{id}))).code();
  };
  for (const size_t index : {3, 4}) {
    cluster.get_host(index).kill();
    cluster.get_node(index).update_record(
        [](meta::NodeRecord& record) { record.set_state(meta::NODE_STATE_LOST); });
  }
  cluster.run_for(5s);
  EXPECT_EQ(remove(3), StatusCode::kFailedPrecondition);
  EXPECT_EQ(remove(4), StatusCode::kOk);
}

TEST(NodeLifecycleTest, ConcurrentRemovalsSeeEachOther) {
  expect_rule_is_necessary("control.departures_are_serial", "removed_count=[345]", [] {
    ElectionCluster cluster;
    const auto remove_own_node = [&](size_t index) {
      SimulatedNode& node = cluster.get_node(index);
      return node.call(remove_node(node.get_context(), node.get_id()));
    };
    cluster.run(attempt_each_concurrently(5, 5, remove_own_node)).IgnoreError();
    size_t removed_count = 0;
    for (size_t index = 0; index < 5; ++index)
      removed_count += cluster.get_state(index) == meta::NODE_STATE_LOST ? 1 : 0;
    if (removed_count == 2) return Status();
    return make_error(StatusCode::kInternal, "removed_count={}", removed_count);
  });
}

}  // namespace
}  // namespace varve::control
