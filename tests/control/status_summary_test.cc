#include <gmock/gmock.h>

#include "control/status_collector.h"

namespace varve::control {
namespace {

using testing::Contains;
using testing::HasSubstr;

ClusterObservation observe_healthy_cluster(uint32_t node_count = 5) {
  ClusterObservation observation;
  observation.store = store::StoreStatus{.is_writable = true};
  observation.catalog = CatalogTotals();
  observation.log = LogRecords();
  for (uint32_t number = 1; number <= node_count; ++number) {
    const NodeId id{number};
    observation.nodes[id].set_id(number);
    observation.nodes[id].set_supported_version(get_value(meta::supported_cluster_version));
    observation.nodes[id].set_server_address("server");
    observation.nodes[id].set_store_address("store");
    observation.nodes[id].set_log_address("log");
    observation.log->log_nodes[id].set_start_count(1);
    observation.reports[id].set_is_ready(true);
    observation.reports[id].set_accepts_appends(true);
    observation.store->nodes[id].is_responsive = true;
    observation.is_etcd_member_up[fmt::format("etcd-{}", number)] = true;
  }
  return observation;
}

void add_segment_on_node(ClusterObservation& observation, NodeId id) {
  log::SegmentMember& member =
      *observation.log->streams.emplace_back().record.add_segments()->add_members();
  member.set_node_id(get_value(id));
  member.set_start_count(1);
}

TEST(StatusSummaryTest, ExplainsEveryDepartureFromOk) {
  EXPECT_EQ(summarize_cluster(observe_healthy_cluster()).health(), "ok");
  constexpr NodeId id{2};
  struct Case {
    std::function<void(ClusterObservation&)> change;
    const char* expected_health;
    const char* expected_reason;
  };
  const Case cases[] = {
      {[](auto& seen) { seen.reports.erase(NodeId{2}); }, "degraded", "node 2 is down"},
      {[&](auto& seen) { seen.reports[id].set_is_ready(false); }, "degraded", "node 2 is starting"},
      {[&](auto& seen) { seen.reports[id].set_accepts_appends(false); }, "degraded", "4 log nodes"},
      {[&](auto& seen) { seen.reports[id].set_has_degraded_entries(true); }, "degraded",
       "unfolded"},
      {[&](auto& seen) {
         add_segment_on_node(seen, id);
         seen.log->log_nodes[id].set_start_count(2);
       },
       "degraded", "on nodes 2"},
      {[&](auto& seen) {
         add_segment_on_node(seen, id);
         seen.nodes[id].clear_log_address();
       },
       "degraded", "on nodes 2"},
      {[&](auto& seen) { seen.reports[id].set_lacks_metadata_journal(true); }, "degraded",
       "4 metadata journals"},
      {[](auto& seen) {
         for (const uint32_t number : {1, 2, 3})
           seen.reports[NodeId{number}].set_lacks_metadata_journal(true);
       },
       "unavailable", "need 3 metadata journals"},
      {[](auto& seen) { seen.log->orphaned_stream_count = 1; }, "degraded", "former owners"},
      {[](auto& seen) { seen.lost_block_revision = meta::Revision{1}; }, "degraded",
       "await a check of references"},
      {[&](auto& seen) { seen.nodes[id].clear_store_address(); }, "degraded", "4 store nodes"},
      {[](auto& seen) {
         for (const uint32_t number : {1, 2, 3}) seen.nodes[NodeId{number}].clear_server_address();
       },
       "degraded", "2 servers"},
      {[](auto& seen) {
         for (const uint32_t number : {1, 2, 3})
           seen.store->nodes[NodeId{number}].report.set_is_full(true);
       },
       "unavailable", "3 of 5 store nodes are full"},
      {[](auto& seen) { seen.etcd_write_status = absl::UnavailableError(""); }, "unavailable",
       "etcd refuses writes"},
      {[](auto& seen) { seen.is_etcd_member_up["etcd-1"] = false; }, "degraded", "etcd-1"},
      {[](auto& seen) { seen.is_etcd_member_up.erase("etcd-1"); }, "degraded", "4 members"},
      {[](auto& seen) { seen.store->under_replicated_partition_count = 7; }, "degraded", "7 part"},
      {[](auto& seen) {
         gc::GcCycleRecord record;
         record.mutable_damage()->add_suspect_partitions(1);
         seen.collection = record;
       },
       "degraded", "1 partitions may be lost"},
      {[](auto& seen) {
         seen.store->ledger.partitions[7].suspect_version = store::TableVersion{3};
       },
       "degraded", "1 partitions may be lost"},
      {[](auto& seen) { seen.store->is_writable = false; }, "unavailable", "three store nodes"},
      {[](auto& seen) { seen.store->unreadable_partition_count = 3; }, "unavailable", "3 part"},
      {[&](auto& seen) {
         seen.reports[id].set_has_unavailable_disks(true);
         seen.reports[id].add_wait_reasons("cannot take over");
       },
       "unavailable", "node 2: cannot take over"},
      {[](auto& seen) { seen.store = absl::UnavailableError(""); }, "unavailable", "etcd"},
      {[](auto& seen) { seen.reports.erase(seen.reports.find(NodeId{3}), seen.reports.end()); },
       "unavailable", "2 are usable"},
  };
  for (const Case& test_case : cases) {
    ClusterObservation observation = observe_healthy_cluster();
    test_case.change(observation);
    const admin::ClusterStatus status = summarize_cluster(observation);
    EXPECT_EQ(status.health(), test_case.expected_health) << test_case.expected_reason;
    EXPECT_THAT(status.wait_reasons(), Contains(HasSubstr(test_case.expected_reason)));
  }
}

TEST(StatusSummaryTest, IsOkOnlyIfWritesFindSpaceWithoutAnyTwoNodes) {
  for (uint32_t node_count = 5; node_count <= 12; ++node_count) {
    for (uint32_t full_count = 0; full_count + 2 <= node_count; ++full_count) {
      ClusterObservation observation = observe_healthy_cluster(node_count);
      for (uint32_t number = 1; number <= full_count; ++number)
        observation.store->nodes[NodeId{number}].report.set_is_full(true);
      const bool is_ok = summarize_cluster(observation).health() == "ok";
      for (const uint32_t number : {node_count - 1, node_count})
        observation.reports.erase(NodeId{number});
      EXPECT_EQ(is_ok, summarize_cluster(observation).health() == "degraded")
          << "node_count=" << node_count << " full_count=" << full_count;
    }
  }
}

TEST(StatusSummaryTest, SuspectedLossDegradesTheHealthDuringAnUpgrade) {
  ClusterObservation observation = observe_healthy_cluster(6);
  observation.store->ledger.partitions[7].suspect_version = store::TableVersion{3};
  observation.nodes[NodeId{6}].set_supported_version(3);
  EXPECT_EQ(summarize_cluster(observation).health(), "degraded");

  observation.nodes[NodeId{6}].set_supported_version(2);
  observation.store->suspects_real_loss = true;
  EXPECT_EQ(summarize_cluster(observation).health(), "degraded");

  observation.store->suspects_real_loss = false;
  observation.lost_block_revision = meta::Revision{9};
  EXPECT_EQ(summarize_cluster(observation).health(), "degraded");
}

TEST(StatusSummaryTest, PendingReferenceCheckDoesNotBlockARollingUpgrade) {
  ClusterObservation observation = observe_healthy_cluster(6);
  observation.store->ledger.partitions[7].suspect_version = store::TableVersion{3};
  meta::NodeRecord& previous_release_node = observation.nodes[NodeId{6}];
  previous_release_node.set_supported_version(2);
  const admin::ClusterStatus status = summarize_cluster(observation);
  EXPECT_EQ(status.health(), "ok");
  EXPECT_THAT(status.wait_reasons(), Contains(HasSubstr("follows the upgrade")));

  observation.store->under_replicated_partition_count = 1;
  EXPECT_EQ(summarize_cluster(observation).health(), "degraded");

  observation.store->under_replicated_partition_count = 0;
  previous_release_node.set_is_removed(true);
  EXPECT_EQ(summarize_cluster(observation).health(), "degraded");
}

TEST(StatusSummaryTest, FullClusterWaitsForLostNodesOnlyIfItNeedsTheirDataOrRoles) {
  ClusterObservation full_cluster = observe_healthy_cluster(8);
  for (auto& [id, node] : full_cluster.store->nodes) node.report.set_is_full(true);
  for (auto& [id, report] : full_cluster.reports) report.set_accepts_appends(false);
  const NodeId lost_ids[] = {NodeId{6}, NodeId{7}, NodeId{8}};
  for (const NodeId id : lost_ids) {
    full_cluster.nodes[id].set_state(meta::NODE_STATE_LOST);
    full_cluster.reports.erase(id);
    full_cluster.store->nodes.erase(id);
  }
  EXPECT_EQ(summarize_cluster(full_cluster).health(), "unavailable");
  EXPECT_FALSE(summarize_cluster(full_cluster).is_waiting_for_nodes());

  const std::function<void(ClusterObservation&)> changes[] = {
      [](auto& observation) { observation.store->unreadable_partition_count = 1; },
      [](auto& observation) { observation.store->is_writable = false; },
      [&](auto& observation) {
        for (const NodeId id : lost_ids) add_segment_on_node(observation, id);
      },
      [](auto& observation) {
        for (auto& [id, node] : observation.nodes) node.clear_server_address();
      },
      [](auto& observation) {
        for (const uint32_t number : {1, 2, 3})
          observation.nodes[NodeId{number}].clear_log_address();
      }};
  for (size_t index = 0; index < std::size(changes); ++index) {
    ClusterObservation observation = full_cluster;
    changes[index](observation);
    EXPECT_TRUE(summarize_cluster(observation).is_waiting_for_nodes()) << "index=" << index;
  }
}

TEST(StatusSummaryTest, IsOkAgainOnceARemovedNodeIsReplaced) {
  ClusterObservation observation = observe_healthy_cluster(6);
  observation.nodes[NodeId{1}].set_is_removed(true);
  observation.nodes[NodeId{1}].set_state(meta::NODE_STATE_LOST);
  observation.reports.erase(NodeId{1});
  const admin::ClusterStatus status = summarize_cluster(observation);
  EXPECT_EQ(status.health(), "ok");
  EXPECT_EQ(status.nodes(0).state(), "lost");
}

TEST(StatusSummaryTest, NodeIsDrainedOnlyOnceNoUnfoldedSegmentNamesIt) {
  constexpr NodeId id{1};
  ClusterObservation observation = observe_healthy_cluster();
  observation.nodes[id].set_is_draining(true);
  observation.store->nodes[id].is_drained = true;
  add_segment_on_node(observation, id);
  EXPECT_FALSE(summarize_cluster(observation).nodes(0).is_drained());
  observation.log->streams.front().record.mutable_segments(0)->set_is_closed(true);
  EXPECT_TRUE(summarize_cluster(observation).nodes(0).is_drained());
  observation.log = absl::UnavailableError("");
  EXPECT_FALSE(summarize_cluster(observation).nodes(0).is_drained());
}

TEST(StatusSummaryTest, NodeOutsideThePartitionTableIsDrainedOnlyAfterRepair) {
  constexpr NodeId id{1};
  ClusterObservation observation = observe_healthy_cluster();
  observation.nodes[id].set_is_draining(true);
  observation.store->nodes.erase(id);
  observation.store->under_replicated_partition_count = 1;
  EXPECT_FALSE(summarize_cluster(observation).nodes(0).is_drained());
  observation.store->under_replicated_partition_count = 0;
  EXPECT_TRUE(summarize_cluster(observation).nodes(0).is_drained());
}

TEST(StatusSummaryTest, WarnsBeforeANodeIsFull) {
  ClusterObservation observation = observe_healthy_cluster();
  store::StoreReport& report = observation.store->nodes[NodeId{3}].report;
  report.set_capacity_bytes(100 * gibibyte);
  report.set_available_bytes(19 * gibibyte);
  EXPECT_THAT(summarize_cluster(observation).warnings(), Contains(HasSubstr("node 3 has only 19")));
}

}  // namespace
}  // namespace varve::control
