#include "disk/balance/balance_plan.h"

#include <gmock/gmock.h>

#include "disk/ownership/thread_loads.h"

namespace varve::disk {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST(BalancePlanTest, LeavesLightAndEvenLoadAlone) {
  for (const double utilization : {0.0, 0.55}) {
    std::map<NodeId, LoadResponse> loads;
    add_thread(loads[NodeId{1}], utilization == 0 ? 0.5 : 0.65, {1, 1, 1, 1});
    add_thread(loads[NodeId{2}], utilization);
    EXPECT_THAT(plan_disk_moves(loads, 10), IsEmpty());
  }
}

TEST(BalancePlanTest, SpreadsABusyThreadOverTheLeastLoadedNodes) {
  std::map<NodeId, LoadResponse> loads;
  add_thread(loads[NodeId{1}], 0.9, {1, 1, 1, 1, 1});
  add_thread(loads[NodeId{2}], 0.1);
  add_thread(loads[NodeId{3}], 0.0);
  EXPECT_THAT(plan_disk_moves(loads, 10),
              ElementsAre(DiskMove{DiskId{1}, NodeId{3}}, DiskMove{DiskId{2}, NodeId{2}}));
}

TEST(BalancePlanTest, MovesTheNeighboursOfAHotDiskToAnotherThreadOfTheNode) {
  std::map<NodeId, LoadResponse> loads;
  add_thread(loads[NodeId{1}], 1.0, {90, 10});
  add_thread(loads[NodeId{1}], 0.0);
  EXPECT_THAT(plan_disk_moves(loads, 10), ElementsAre(DiskMove{DiskId{2}, NodeId{1}}));
}

TEST(BalancePlanTest, EvensOutLoadedNodesButNotIdleOnes) {
  for (const double utilization : {0.1, 0.5}) {
    std::map<NodeId, LoadResponse> loads;
    add_thread(loads[NodeId{1}], utilization, {1, 1, 1, 1, 1, 1});
    add_thread(loads[NodeId{2}], 0.1, {1, 1, 1, 1});
    add_thread(loads[NodeId{3}], 0.1, {1, 1});
    const std::vector<DiskMove> expected{{DiskId{1}, NodeId{3}}, {DiskId{2}, NodeId{3}}};
    EXPECT_EQ(plan_node_moves(loads, 10), utilization < 0.3 ? std::vector<DiskMove>() : expected);
  }
}

TEST(BalancePlanTest, MovesLoadOffACongestedNodeAndNeverOntoOne) {
  std::map<NodeId, LoadResponse> loads;
  add_thread(loads[NodeId{1}], 0.1, std::vector<double>(10, 1));
  add_thread(loads[NodeId{2}], 0.1, {9});
  add_thread(loads[NodeId{3}], 0.1, {5});
  for (const NodeId node_id : {NodeId{1}, NodeId{3}})
    loads[node_id].mutable_threads(0)->set_is_congested(true);
  EXPECT_THAT(plan_node_moves(loads, 10),
              ElementsAre(DiskMove{DiskId{1}, NodeId{2}}, DiskMove{DiskId{2}, NodeId{2}}));
}

TEST(BalancePlanTest, MovesNothingOntoAThreadWhoseFoldLagsOrWhoseWritesQueue) {
  for (const auto set_flag : {&ThreadLoad::set_is_lagging, &ThreadLoad::set_is_congested}) {
    for (const bool is_set : {false, true}) {
      std::map<NodeId, LoadResponse> loads;
      add_thread(loads[NodeId{1}], 0.9, std::vector<double>(10, 1));
      loads[NodeId{1}].mutable_threads(0)->set_is_congested(true);
      add_thread(loads[NodeId{2}], 0.1, {1});
      (loads[NodeId{2}].mutable_threads(0)->*set_flag)(is_set);
      EXPECT_EQ(plan_node_moves(loads, 10).empty(), is_set);
      EXPECT_EQ(plan_disk_moves(loads, 10).empty(), is_set);
    }
  }
}

TEST(BalancePlanTest, RelievesASlowNodeBelowTheMeanAndAvoidsAnotherSlowOne) {
  std::map<NodeId, LoadResponse> loads;
  add_thread(loads[NodeId{1}], 0.5, std::vector<double>(7, 1));
  loads[NodeId{1}].mutable_threads(0)->set_is_congested(true);
  add_thread(loads[NodeId{2}], 0.55, {5});
  for (const NodeId node_id : {NodeId{3}, NodeId{4}, NodeId{5}, NodeId{6}})
    add_thread(loads[node_id], 0.3, {10});
  EXPECT_THAT(plan_node_moves(loads, 10),
              ElementsAre(DiskMove{DiskId{1}, NodeId{3}}, DiskMove{DiskId{2}, NodeId{4}}));
}

TEST(BalancePlanTest, AvoidsAnIdleNodeThatWasRecentlySlow) {
  for (const bool was_recently_slow : {false, true}) {
    std::map<NodeId, LoadResponse> loads;
    add_thread(loads[NodeId{1}], 0.9, std::vector<double>(10, 1));
    add_thread(loads[NodeId{2}], 0.0);
    add_thread(loads[NodeId{3}], 0.3, {4});
    loads[NodeId{2}].mutable_threads(0)->set_was_recently_slow(was_recently_slow);
    const DiskMove expected{DiskId{1}, was_recently_slow ? NodeId{3} : NodeId{2}};
    EXPECT_THAT(plan_node_moves(loads, 1), ElementsAre(expected));
    EXPECT_THAT(plan_disk_moves(loads, 1), ElementsAre(expected));
  }
}

TEST(BalancePlanTest, MovesNothingWhileManyNodesAreCongested) {
  std::map<NodeId, LoadResponse> loads;
  for (const NodeId node_id : {NodeId{1}, NodeId{2}, NodeId{3}}) {
    add_thread(loads[node_id], 0.5, {1, 1, 1, 1});
    loads[node_id].mutable_threads(0)->set_is_congested(true);
  }
  add_thread(loads[NodeId{4}], 0.0);
  EXPECT_THAT(plan_node_moves(loads, 10), IsEmpty());
}

TEST(BalancePlanTest, PrefersAFreeThreadOfTheSameNode) {
  std::map<NodeId, LoadResponse> loads;
  add_thread(loads[NodeId{1}], 0.0);
  add_thread(loads[NodeId{2}], 0.7, {1, 1, 1, 1});
  add_thread(loads[NodeId{2}], 0.1);
  EXPECT_THAT(plan_disk_moves(loads, 10), ElementsAre(DiskMove{DiskId{1}, NodeId{2}}));
}

TEST(BalancePlanTest, PrefersANodeThatServesTheSameGateway) {
  std::map<NodeId, LoadResponse> loads;
  add_thread(loads[NodeId{1}], 0.5, {10, 10, 10, 10, 10, 10});
  add_thread(loads[NodeId{2}], 0);
  add_thread(loads[NodeId{3}], 0.1, {5});
  loads[NodeId{1}].mutable_threads(0)->mutable_movable_disks(0)->set_gateway_id(7);
  loads[NodeId{3}].mutable_threads(0)->add_gateway_ids(7);
  EXPECT_THAT(plan_node_moves(loads, 2),
              ElementsAre(DiskMove{DiskId{1}, NodeId{3}}, DiskMove{DiskId{2}, NodeId{2}}));
}

}  // namespace
}  // namespace varve::disk
