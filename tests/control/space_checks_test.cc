#include "control/space_checks.h"

#include <gmock/gmock.h>

#include "support/status_matchers.h"

namespace varve::control {
namespace {

using testing::HasSubstr;
using testing::Optional;

// Each node has 1,000 MiB, of which background work may fill 750.
ClusterObservation observe_cluster(uint32_t node_count, uint64_t unique_mebibytes,
                                   double expansion) {
  ClusterObservation observation;
  store::StoreStatus status;
  status.unique_bytes = unique_mebibytes * mebibyte;
  status.live_bytes = static_cast<uint64_t>(static_cast<double>(status.unique_bytes) * expansion);
  for (uint32_t number = 1; number <= node_count; ++number) {
    observation.nodes[NodeId{number}].set_id(number);
    store::StoreNodeStatus& node = status.nodes[NodeId{number}];
    node.is_responsive = true;
    node.report.set_capacity_bytes(1000 * mebibyte);
    node.report.set_stored_bytes(status.live_bytes / node_count);
    node.report.set_available_bytes(1000 * mebibyte - node.report.stored_bytes());
  }
  observation.store = std::move(status);
  return observation;
}

TEST(SpaceChecksTest, DrainNeedsSpaceForTheCopiesOrTheNarrowerCode) {
  EXPECT_OK(check_space_for_drain(observe_cluster(5, 990, 3), NodeId{1}));
  EXPECT_FALSE(check_space_for_drain(observe_cluster(5, 1010, 3), NodeId{1}).ok());
  EXPECT_OK(check_space_for_drain(observe_cluster(5, 1490, 5.0 / 3), NodeId{1}));
  const Status status = check_space_for_drain(observe_cluster(5, 2048, 5.0 / 3), NodeId{1});
  EXPECT_EQ(status.code(), StatusCode::kFailedPrecondition);
  EXPECT_THAT(std::string(status.message()), testing::ContainsRegex("needs 4.*GiB on 4 nodes"));
}

TEST(SpaceChecksTest, DrainCountsEarlierDrainsAndMayBeRepeated) {
  ClusterObservation observation = observe_cluster(5, 990, 3);
  observation.nodes[NodeId{1}].set_is_draining(true);
  EXPECT_FALSE(check_space_for_drain(observation, NodeId{2}).ok());
  observation.store->live_bytes *= 2;
  EXPECT_OK(check_space_for_drain(observation, NodeId{1}));
}

TEST(SpaceChecksTest, OneLargeNodeDoesNotMakeADrainFit) {
  ClusterObservation observation = observe_cluster(5, 1200, 3);
  store::StoreReport& report = observation.store->nodes[NodeId{5}].report;
  report.set_capacity_bytes(100 * gibibyte);
  report.set_available_bytes(99 * gibibyte);
  EXPECT_FALSE(check_space_for_drain(observation, NodeId{1}).ok());
}

TEST(SpaceChecksTest, StatusWarnsWhileLossesWouldNotFit) {
  EXPECT_EQ(find_space_warning(observe_cluster(5, 740, 5.0 / 3)), std::nullopt);
  EXPECT_THAT(summarize_cluster(observe_cluster(5, 760, 5.0 / 3)).warnings(),
              testing::Contains(HasSubstr("repair of two lost nodes would not fit")));
  EXPECT_THAT(find_space_warning(observe_cluster(4, 760, 2)),
              Optional(HasSubstr("one more lost node")));
  EXPECT_EQ(find_space_warning(observe_cluster(3, 700, 3)), std::nullopt);
  ClusterObservation observation = observe_cluster(3, 800, 3);
  observation.nodes[NodeId{4}].set_state(meta::NODE_STATE_LOST);
  EXPECT_THAT(find_space_warning(observation), Optional(HasSubstr("repair and drains stop early")));
}

}  // namespace
}  // namespace varve::control
