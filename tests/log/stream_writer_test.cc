// Durations in this file are simulated time.

#include "log/log_cluster.h"
#include "support/status_matchers.h"

namespace varve::log {
namespace {

// Returns the longest time to acknowledge one of entry_count entries, written 5 ms apart.
Duration measure_longest_stall(TestStream& stream, size_t entry_count) {
  Duration longest_stall{};
  for (size_t index = 0; index < entry_count; ++index) {
    const Duration start_time = stream.get_cluster().get_time();
    EXPECT_OK(stream.write_entries(1));
    longest_stall = std::max(longest_stall, stream.get_cluster().get_time() - start_time);
    stream.get_cluster().run_for(5ms);
  }
  return longest_stall;
}

size_t count_holders(TestStream& stream) {
  size_t holder_count = 0;
  for (size_t index = 0; index < stream.get_cluster().get_log_node_count(); ++index) {
    if (stream.get_cluster().get_log_status(index).batch_bytes > 0) ++holder_count;
  }
  return holder_count;
}

int get_member_count(TestStream& stream) {
  return stream.get_record().segments().rbegin()->members_size();
}

TEST(StreamWriterTest, BatchesOneTurnOnThreeNodesWithPackedPayloads) {
  TestStream stream;
  const AppendedEntry first = stream.append_entry(100);
  const AppendedEntry second = stream.append_entry(4096);
  EXPECT_EQ(first.batch_number, BatchNumber{1});
  EXPECT_EQ(second.batch_number, BatchNumber{1});
  EXPECT_EQ(second.payload.data(), first.payload.end());
  ASSERT_OK(stream.write_entries(50));
  EXPECT_EQ(count_holders(stream), write_quorum);
}

TEST(StreamWriterTest, GrowsBatchesWhilePipelineIsFull) {
  TestStream stream;
  for (size_t index = 0; index < 1000; ++index) {
    stream.append_entry();
    stream.get_cluster().run_for(10us);
  }
  ASSERT_TRUE(stream.wait_until_acknowledged());
  EXPECT_LT(stream.get_writer().get_durable_batch_number(), BatchNumber{50});
}

TEST(StreamWriterTest, StoresEveryEntrySize) {
  TestStream stream;
  for (const uint64_t size : {0UL, 1UL, 200 * kibibyte, max_payload_size, 0UL, 4096UL}) {
    stream.append_entry(size);
  }
  for (size_t index = 0; index < max_batch_entry_count + 1; ++index) stream.append_entry(0);
  ASSERT_TRUE(stream.wait_until_acknowledged());
  stream.kill_writer();
  stream.get_cluster().restart_log_nodes();
  EXPECT_OK(stream.recover_and_check());
}

TEST(StreamWriterTest, HedgesOnceAroundAnyTwoFailedMembers) {
  for (const auto fail :
       {&simulator::Host::pause, &simulator::Host::kill, &simulator::Host::cut_power}) {
    for (const auto& [first, second] : {std::pair(0, 1), std::pair(2, 3), std::pair(1, 4)}) {
      TestStream stream;
      ASSERT_OK(stream.write_entries(5));
      (stream.get_member_host(first).*fail)();
      (stream.get_member_host(second).*fail)();
      EXPECT_LT(measure_longest_stall(stream, 1), 30ms);
      // This spans the roll to three members.
      EXPECT_LT(measure_longest_stall(stream, 700), 5ms);
      EXPECT_EQ(get_member_count(stream), 3);
    }
  }
}

TEST(StreamWriterTest, DoesNotHedgeWhenAllMembersAreSlow) {
  TestStream stream;
  for (size_t index = 0; index < max_member_count; ++index) {
    stream.get_member_host(index).get_disk().get_options().latency = {40ms, 50ms};
  }
  ASSERT_OK(stream.write_entries(30));
  EXPECT_EQ(count_holders(stream), write_quorum);
}

TEST(StreamWriterTest, AvoidsMemberWithSlowDisk) {
  TestStream stream;
  stream.get_member_host(0).get_disk().get_options().latency = {30ms, 30ms};
  EXPECT_LT(measure_longest_stall(stream, 1), 15ms);
  EXPECT_LT(measure_longest_stall(stream, 200), 5ms);
}

TEST(StreamWriterTest, StallsWithoutQuorumAndResumes) {
  TestStream stream;
  for (size_t index = 0; index < 3; ++index) stream.get_member_host(index).pause();
  stream.append_entry();
  EXPECT_FALSE(stream.wait_until_acknowledged(20s));
  EXPECT_FALSE(stream.get_writer().has_lease());
  EXPECT_GE(stream.get_writer().get_stall_duration(), 19s);
  for (size_t index = 0; index < 3; ++index) stream.get_member_host(index).resume();
  EXPECT_TRUE(stream.wait_until_acknowledged(200ms));
  stream.get_cluster().run_for(200ms);
  EXPECT_TRUE(stream.get_writer().has_lease());
}

TEST(StreamWriterTest, RollsAwayFromThreePausedMembers) {
  TestStream stream(8);
  for (size_t index = 0; index < 3; ++index) stream.get_member_host(index).pause();
  stream.append_entry();
  EXPECT_TRUE(stream.wait_until_acknowledged(1s));
}

TEST(StreamWriterTest, KeepsLeaseWhileIdleThroughTwoFailures) {
  TestStream stream;
  const auto is_stalled = [&] { return stream.get_writer().get_stall_duration() > 250ms; };
  EXPECT_FALSE(stream.get_cluster().run_until(is_stalled, 3s));
  stream.get_member_host(0).pause();
  stream.get_member_host(1).cut_power();
  EXPECT_FALSE(stream.get_cluster().run_until(is_stalled, 3s));
  EXPECT_TRUE(stream.get_writer().has_lease());
}

TEST(StreamWriterTest, WritesNothingWhileIdle) {
  TestStream stream;
  ASSERT_OK(stream.write_entries(1));
  stream.get_cluster().run_for(5s);
  const meta::Revision revision = stream.get_cluster().get_etcd().get_store().get_revision();
  stream.get_cluster().run_for(1min);
  EXPECT_EQ(stream.get_cluster().get_etcd().get_store().get_revision(), revision);
}

TEST(StreamWriterTest, RollsOnRestartAndRequestsFold) {
  TestStream stream;
  ASSERT_OK(stream.write_entries(3));
  EXPECT_FALSE(stream.get_writer().is_fold_high_priority());
  stream.get_cluster().restart_node(stream.get_member(0));
  stream.get_cluster().run_for(1s);
  EXPECT_TRUE(stream.get_writer().is_fold_high_priority());
  EXPECT_GE(stream.get_record().segments_size(), 2);
  ASSERT_OK(stream.commit_fold());
  EXPECT_FALSE(stream.get_writer().is_fold_high_priority());
  EXPECT_EQ(stream.get_record().segments_size(), 1);
  EXPECT_EQ(get_member_count(stream), 5);
}

TEST(StreamWriterTest, ReturnsToFiveMembers) {
  TestStream stream;
  stream.get_member_host(4).kill();
  stream.get_cluster().run_for(4s);
  EXPECT_EQ(get_member_count(stream), 4);
  stream.get_cluster().restart_node(stream.get_member(4));
  stream.get_cluster().run_for(2s);
  EXPECT_EQ(get_member_count(stream), 5);
}

TEST(StreamWriterTest, WorksWithoutEtcdThroughTwoFailures) {
  TestStream stream;
  stream.get_cluster().get_etcd().get_options().is_available = false;
  stream.get_member_host(0).kill();
  stream.get_member_host(1).pause();
  EXPECT_LT(measure_longest_stall(stream, 1000), 30ms);
  EXPECT_TRUE(stream.get_writer().has_lease());
}

TEST(StreamWriterTest, ReportsAbortedAndFencedCommits) {
  TestStream stream;
  ASSERT_OK(stream.write_entries(1));
  meta::Transaction transaction;
  transaction.require_revision("other", meta::Revision{1});
  EXPECT_EQ(stream.commit_fold(transaction).status().code(), StatusCode::kAborted);
  EXPECT_EQ(stream.get_record().folded_through(), 0);

  StreamRecord record = stream.get_record();
  record.set_is_fenced(true);
  stream.get_cluster().get_etcd().put(get_stream_key(stream.get_id()), record.SerializeAsString());
  EXPECT_TRUE(
      stream.get_cluster().run_until([&] { return stream.get_writer().is_fenced(); }, 500ms));
  EXPECT_FALSE(stream.get_writer().has_lease());
  EXPECT_EQ(stream.commit_fold().status().code(), StatusCode::kFailedPrecondition);
}

TEST(StreamWriterTest, IdleStreamDoesNotPollEtcdAfterCompaction) {
  TestStream stream;
  simulator::SimulatedEtcd& etcd = stream.get_cluster().get_etcd();
  const auto count_watches = [&] {
    const uint64_t initial_count = etcd.get_watch_count();
    stream.get_cluster().run_for(1min);
    return etcd.get_watch_count() - initial_count;
  };
  const uint64_t smoothed_count = count_watches();
  for (int index = 0; index < 3; ++index) etcd.put("unrelated", "value");
  etcd.compact();
  EXPECT_LT(count_watches(), 2 * smoothed_count);
}

}  // namespace
}  // namespace varve::log
