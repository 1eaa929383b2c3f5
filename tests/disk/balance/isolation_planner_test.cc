#include "disk/balance/isolation_planner.h"

#include <gmock/gmock.h>

#include "disk/ownership/thread_loads.h"

namespace varve::disk {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class IsolationPlannerTest : public testing::Test {
 protected:
  std::vector<DiskMove> plan_moves() { return planner_.plan_moves(loads_, now_); }

  std::map<NodeId, LoadResponse> loads_;
  MonotonicTime now_;
  IsolationPlanner planner_;
};

TEST_F(IsolationPlannerTest, MovesTheDominantDiskToTheNodeWithTheLowestCost) {
  add_thread(loads_[NodeId{1}], 0.5, {900, 100});
  add_thread(loads_[NodeId{2}], 0.1, {40});
  add_thread(loads_[NodeId{3}], 0.1, {10});
  EXPECT_THAT(plan_moves(), ElementsAre(DiskMove{DiskId{1}, NodeId{3}}));
}

TEST_F(IsolationPlannerTest, MovesTheDominantDiskToAnIdleThreadOfItsNode) {
  add_thread(loads_[NodeId{1}], 0.9, {900, 100});
  add_thread(loads_[NodeId{1}], 0);
  add_thread(loads_[NodeId{2}], 0.1, {100});
  EXPECT_THAT(plan_moves(), ElementsAre(DiskMove{DiskId{1}, NodeId{1}}));
}

TEST_F(IsolationPlannerTest, KeepsADiskThatItsOwnThreadWouldAcquireAgain) {
  add_thread(loads_[NodeId{1}], 0.5, {900, 100});
  add_thread(loads_[NodeId{1}], 0);
  EXPECT_THAT(plan_moves(), IsEmpty());
}

TEST_F(IsolationPlannerTest, KeepsDisksWithoutLoadDominanceOrActiveNeighbors) {
  add_thread(loads_[NodeId{1}], 0.05, {900, 100});
  add_thread(loads_[NodeId{2}], 0.9, {500, 500});
  add_thread(loads_[NodeId{3}], 0.9, {900, 0.01});
  add_thread(loads_[NodeId{4}], 0);
  EXPECT_THAT(plan_moves(), IsEmpty());
}

TEST_F(IsolationPlannerTest, RejectsSimilarBusyCongestedAndUnreportedDestinations) {
  add_thread(loads_[NodeId{1}], 0.9, {900, 100});
  add_thread(loads_[NodeId{2}], 0.1, {60});
  add_thread(loads_[NodeId{3}], 0.7);
  add_thread(loads_[NodeId{3}], 0);
  add_thread(loads_[NodeId{4}], 0);
  loads_[NodeId{4}].mutable_threads(0)->set_is_congested(true);
  loads_[NodeId{5}] = {};
  EXPECT_THAT(plan_moves(), IsEmpty());
}

TEST_F(IsolationPlannerTest, UsesADestinationOncePerPass) {
  add_thread(loads_[NodeId{1}], 0.9, {900, 100});
  add_thread(loads_[NodeId{2}], 0.9, {900, 100});
  loads_[NodeId{2}].mutable_threads(0)->mutable_movable_disks(0)->set_disk_id(7);
  add_thread(loads_[NodeId{3}], 0);
  EXPECT_THAT(plan_moves(), ElementsAre(DiskMove{DiskId{1}, NodeId{3}}));
}

TEST_F(IsolationPlannerTest, MovesADiskAgainOnlyAfterMinMoveInterval) {
  add_thread(loads_[NodeId{1}], 0.9, {900, 100});
  add_thread(loads_[NodeId{2}], 0);
  EXPECT_EQ(plan_moves().size(), 1);
  now_ += IsolationPlanner::min_move_interval - 1s;
  EXPECT_THAT(plan_moves(), IsEmpty());
  now_ += 1s;
  EXPECT_EQ(plan_moves().size(), 1);
}

}  // namespace
}  // namespace varve::disk
