#include "control/removal_guard.h"

#include <gmock/gmock.h>

namespace varve::control {
namespace {

using testing::HasSubstr;

// Seven running nodes, and one open segment on nodes 1 to 5.
class RemovalGuardTest : public testing::Test {
 protected:
  RemovalGuardTest() {
    observation_.store = store::StoreStatus();
    observation_.log = LogRecords();
    ObservedStream& stream = observation_.log->streams.emplace_back();
    stream.record.set_node_id(7);
    stream.creation_revision = meta::Revision{10};
    log::SegmentRecord& segment = *stream.record.add_segments();
    for (uint32_t number = 1; number <= 7; ++number) {
      observation_.nodes[NodeId{number}].set_log_address("log");
      observation_.reports[NodeId{number}].set_is_ready(true);
      observation_.log->log_nodes[NodeId{number}].set_start_count(1);
      if (number > log::max_member_count) continue;
      log::SegmentMember& member = *segment.add_members();
      member.set_node_id(number);
      member.set_start_count(1);
    }
  }

  std::string get_refusal(uint32_t node_id, bool is_forced = false) const {
    return std::string(check_removal(observation_, NodeId{node_id}, is_forced).message());
  }
  void stop_node(uint32_t node_id) { observation_.reports.erase(NodeId{node_id}); }
  void restart_node(uint32_t node_id, bool has_loss) {
    log::LogNodeRecord& record = observation_.log->log_nodes[NodeId{node_id}];
    record.set_start_count(2);
    record.set_lost_through_start_count(has_loss ? 1 : 0);
  }

  ClusterObservation observation_;
};

TEST_F(RemovalGuardTest, RefusesTheThirdLossOfASegmentUntilItsFold) {
  stop_node(1);
  EXPECT_EQ(get_refusal(3), "");
  observation_.reports[NodeId{2}].set_has_failed_log_device(true);
  EXPECT_THAT(get_refusal(3), HasSubstr("last copy of some unfolded writes"));
  EXPECT_THAT(get_refusal(3, /*is_forced=*/true), HasSubstr("is running"));
  EXPECT_EQ(get_refusal(1), "");
  EXPECT_EQ(get_refusal(6), "");
  observation_.log->streams.front().record.mutable_segments(0)->set_is_closed(true);
  EXPECT_EQ(get_refusal(3), "");
}

TEST_F(RemovalGuardTest, CountsExtraHolders) {
  stop_node(1);
  stop_node(2);
  log::SegmentMember& holder = *observation_.log->streams.front().record.add_extra_holders();
  holder.set_node_id(6);
  holder.set_start_count(1);
  EXPECT_THAT(get_refusal(6), HasSubstr("last copy"));
}

TEST_F(RemovalGuardTest, RestartsCountAgainstAnUnresponsiveNodeOnlyWithLossMarks) {
  for (const uint32_t node_id : {1, 2}) restart_node(node_id, /*has_loss=*/false);
  EXPECT_THAT(get_refusal(3), HasSubstr("last copy"));
  stop_node(3);
  EXPECT_EQ(get_refusal(3), "");
  for (const uint32_t node_id : {1, 2}) restart_node(node_id, /*has_loss=*/true);
  EXPECT_THAT(get_refusal(3), HasSubstr("--force"));
  EXPECT_EQ(get_refusal(3, /*is_forced=*/true), "");
}

TEST_F(RemovalGuardTest, RestartCountsWhileNoServerHasVerifiedTheUnfoldedWrites) {
  stop_node(3);
  stop_node(6);
  ObservedStream& stream = observation_.log->streams.front();
  stream.lacks_writer = true;
  observation_.log->start_revisions = {{NodeId{1}, meta::Revision{9}},
                                       {NodeId{3}, meta::Revision{11}}};
  EXPECT_EQ(get_refusal(3), "");
  observation_.log->start_revisions[NodeId{1}] = meta::Revision{12};
  EXPECT_THAT(get_refusal(3), HasSubstr("node 1 has restarted"));
  EXPECT_EQ(get_refusal(3, /*is_forced=*/true), "");
  EXPECT_EQ(get_refusal(6), "");
  observation_.nodes[NodeId{6}].set_store_address("store");
  EXPECT_THAT(get_refusal(6), HasSubstr("--force"));

  stream.lacks_writer = false;
  EXPECT_EQ(get_refusal(6), "");
  observation_.reports[NodeId{2}].set_has_degraded_entries(true);
  EXPECT_THAT(get_refusal(6), HasSubstr("--force"));
  observation_.reports[NodeId{2}].set_has_degraded_entries(false);
  stop_node(7);
  EXPECT_THAT(get_refusal(6), HasSubstr("--force"));
}

TEST_F(RemovalGuardTest, RefusesWithoutTheStateOfTheStoreOrTheLog) {
  observation_.log = absl::UnavailableError("timeout");
  EXPECT_THAT(get_refusal(7), HasSubstr("cannot determine"));
  observation_.log = LogRecords();
  observation_.store = absl::UnavailableError("timeout");
  EXPECT_THAT(get_refusal(7), HasSubstr("cannot determine"));
}

}  // namespace
}  // namespace varve::control
