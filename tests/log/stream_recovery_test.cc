// Durations in this file are simulated time.

#include <gmock/gmock.h>

#include "log/log_cluster.h"
#include "log/stream_redundancy.h"
#include "support/status_matchers.h"

namespace varve::log {
namespace {

Status delete_test_stream(TestStream& stream) {
  SimulatedNode& node = stream.get_cluster().get_client(1);
  return stream.get_cluster().run(node.call(delete_stream(node.get_context(), stream.get_id())));
}

bool is_redundant(TestStream& stream) {
  SimulatedNode& node = stream.get_cluster().get_client(1);
  const auto log_nodes =
      stream.get_cluster().run(node.call(list_log_node_records(node.get_context().meta)));
  stream.get_cluster().run_for(200ms);
  return find_impaired_holders(stream.get_record(), node.get_context().membership.get_nodes(),
                               log_nodes.value())
      .empty();
}

void set_member_state(TestStream& stream, size_t member_index, meta::NodeState state) {
  stream.get_cluster().get_node(stream.get_member(member_index)).update_record([&](auto& record) {
    record.set_state(state);
  });
}

TEST(StreamRecoveryTest, ReturnsRootAndUnfoldedEntries) {
  TestStream stream;
  ASSERT_OK(stream.write_entries(4));
  ASSERT_OK(stream.commit_fold());
  ASSERT_OK(stream.write_entries(3));
  EXPECT_EQ(stream.recover(1).value(), (RecoveredRange{4, 7}));
  EXPECT_EQ(stream.recover(2).value(), (RecoveredRange{4, 7}));
  stream.get_cluster().run_for(StreamOptions().lease_period);
  EXPECT_TRUE(stream.get_writer().is_fenced());
}

TEST(StreamRecoveryTest, DoesNotWaitForTwoPausedMembers) {
  for (const auto& [first, second] : {std::pair(0, 1), std::pair(1, 2), std::pair(3, 4)}) {
    TestStream stream;
    ASSERT_OK(stream.write_entries(100));
    stream.kill_writer();
    stream.get_member_host(first).pause();
    stream.get_member_host(second).pause();
    stream.get_cluster().run_for(510ms);
    const Duration start_time = stream.get_cluster().get_time();
    EXPECT_OK(stream.recover_and_check());
    EXPECT_LT(stream.get_cluster().get_time() - start_time, 50ms);
  }
}

TEST(StreamRecoveryTest, PagesThroughManyEntries) {
  TestStream stream;
  for (size_t index = 0; index < 30000; ++index) stream.append_entry(16);
  ASSERT_TRUE(stream.wait_until_acknowledged());
  EXPECT_EQ(stream.recover().value().entry_count, 30000);
}

TEST(StreamRecoveryTest, SurvivesPowerLossWithTwoEmptyDisks) {
  TestStream stream;
  ASSERT_OK(stream.write_entries(20));
  stream.kill_writer();
  for (size_t index = 0; index < 5; ++index) stream.get_member_host(index).cut_power();
  stream.get_member_host(0).get_disk().wipe();
  stream.get_member_host(2).get_disk().wipe();
  stream.get_cluster().restart_log_nodes();
  EXPECT_EQ(stream.recover().value().entry_count, 20);
}

TEST(StreamRecoveryTest, AfterRestartsWaitsForUnresponsiveMemberUntilItIsLost) {
  TestStream stream;
  ASSERT_OK(stream.write_entries(2));
  stream.kill_writer();
  stream.get_cluster().restart_log_nodes();
  stream.get_member_host(1).kill();
  const Status status = stream.recover().status();
  EXPECT_EQ(status.code(), StatusCode::kUnavailable);
  EXPECT_THAT(status.ToString(), testing::HasSubstr(fmt::format("waits for log nodes [{}]",
                                                                stream.get_member(1) + 1)));
  set_member_state(stream, 1, meta::NODE_STATE_LOST);
  EXPECT_OK(stream.recover_and_check());
}

TEST(StreamRecoveryTest, CopiesTailToExtraHolders) {
  TestStream stream(7);
  ASSERT_OK(stream.write_entries(1));
  stream.kill_writer();
  // Members 3 and 4 respond to seals, but cannot store copies.
  for (const size_t index : {3, 4}) {
    stream.get_member_host(index).get_disk().get_options().latency = {1min, 1min};
  }
  stream.get_member_host(0).kill();
  stream.get_member_host(1).kill();
  ASSERT_OK(stream.recover_and_check());
  EXPECT_EQ(stream.get_record().extra_holders_size(), 2);
  stream.get_member_host(2).kill();
  EXPECT_EQ(stream.recover(2).value().entry_count, 1);
}

TEST(StreamRecoveryTest, ReadsAroundDamageInRunningNodes) {
  TestStream stream;
  LogCluster& cluster = stream.get_cluster();
  ASSERT_OK(stream.write_entries(4));
  for (size_t index = 0; index < 3; ++index) {
    cluster.damage_entry(stream.get_member(index), 1 + index);
  }
  EXPECT_EQ(stream.recover().value().entry_count, 4);
}

TEST(StreamRecoveryTest, EndsBeforeUnacknowledgedBatchWhoseOnlyCopyIsDamaged) {
  TestStream stream;
  stream.block_members(stream.get_writer_host(), {1, 2, 3, 4});
  stream.append_entry();
  stream.get_cluster().run_for(5ms);
  stream.kill_writer();
  stream.get_cluster().damage_entry(stream.get_member(0), 1);
  EXPECT_EQ(stream.recover().status().code(), StatusCode::kUnavailable);
  stream.get_cluster().run_for(100ms);
  EXPECT_EQ(stream.recover().value().entry_count, 0);
  EXPECT_EQ(stream.get_cluster().get_log_status(stream.get_member(0)).lost_through_start_count, 1);
}

TEST(StreamRecoveryTest, DeletesOnlyRecoveredStream) {
  TestStream stream;
  ASSERT_OK(stream.write_entries(1));
  EXPECT_EQ(delete_test_stream(stream).code(), StatusCode::kFailedPrecondition);
  SimulatedNode& node = stream.get_cluster().get_client(1);
  const auto recovered =
      stream.get_cluster()
          .run(node.call(RecoveredStream::recover(node.get_context(), stream.get_id(), {})))
          .value();
  EXPECT_OK(delete_test_stream(stream));
  EXPECT_OK(delete_test_stream(stream));
  EXPECT_EQ(stream.recover().status().code(), StatusCode::kNotFound);
  stream.get_cluster().run_for(10s);
  EXPECT_EQ(stream.get_cluster().run(node.call(recovered->read_entries(DiskId{2}))).status().code(),
            StatusCode::kUnavailable);
}

TEST(StreamRedundancyTest, IsRestoredByRollAndFold) {
  TestStream stream(6);
  ASSERT_OK(stream.write_entries(1));
  EXPECT_TRUE(is_redundant(stream));
  set_member_state(stream, 0, meta::NODE_STATE_DOWN);
  EXPECT_FALSE(is_redundant(stream));
  set_member_state(stream, 0, meta::NODE_STATE_UP);
  EXPECT_TRUE(is_redundant(stream));
  // The node may have been rolled back by less than its high-water mark can show.
  stream.get_cluster().restart_node(stream.get_member(1));
  EXPECT_FALSE(is_redundant(stream));
  stream.get_cluster().wipe_node(stream.get_member(2));
  stream.get_cluster().run_for(2s);
  EXPECT_FALSE(is_redundant(stream));
  ASSERT_OK(stream.commit_fold());
  EXPECT_TRUE(is_redundant(stream));
}

TEST(StreamKeyTest, ParsesOnlyItsOwnKeys) {
  EXPECT_EQ(parse_stream_key(get_stream_key(StreamId{UINT64_MAX})).value(), StreamId{UINT64_MAX});
  for (const char* key : {"", "streams/", "streams/x", "streams/01", "disks/1"}) {
    EXPECT_FALSE(parse_stream_key(key).ok()) << key;
  }
}

}  // namespace
}  // namespace varve::log
