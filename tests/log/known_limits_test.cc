#include "log/log_cluster.h"
#include "support/status_matchers.h"

// Waits that safety requires, and a loss beyond two nodes. docs/guarantees.md states each.

namespace varve::log {
namespace {

using testing::ContainsRegex;

TEST(LogLimitTest, RecoveryWaitsForOneOfThreeCrashedMembers) {
  TestStream stream;
  ASSERT_OK(stream.write_entries(2));
  stream.kill_writer();
  stream.get_member_host(0).kill();
  for (const size_t index : {1, 2}) stream.get_cluster().restart_node(stream.get_member(index));
  EXPECT_THAT(stream.recover_and_check().ToString(), ContainsRegex("waits for log nodes"));

  stream.get_cluster().restart_node(stream.get_member(0));
  EXPECT_OK(stream.recover_and_check());
}

TEST(LogLimitTest, FirstWriteOfAnIdleStreamWaitsForEtcdWhileAMemberIsDown) {
  TestStream stream;
  ASSERT_OK(stream.write_entries(2));
  ASSERT_OK(stream.commit_fold().status());
  stream.get_cluster().run_for(5s);
  stream.block_writer_from_etcd();
  stream.get_member_host(4).kill();
  stream.append_entry();
  EXPECT_FALSE(stream.wait_until_acknowledged(1min));

  stream.get_cluster().get_network().unblock_all();
  EXPECT_TRUE(stream.wait_until_acknowledged(1min));
}

TEST(LogLimitTest, RecoveryWaitsForPausedMembersBesideALostOne) {
  TestStream stream;
  ASSERT_OK(stream.write_entries(2));
  stream.kill_writer();
  stream.get_cluster().wipe_node(stream.get_member(2));
  for (const size_t index : {0, 1}) stream.get_member_host(index).pause();
  EXPECT_THAT(stream.recover_and_check().ToString(),
              ContainsRegex("waits for log nodes .* have lost their data"));

  for (const size_t index : {0, 1}) stream.get_member_host(index).resume();
  EXPECT_OK(stream.recover_and_check());
}

// Returns how many of three acknowledged entries remain after rollback_count holders forget them.
Result<uint64_t> recover_after_short_rollbacks(size_t rollback_count) {
  TestStream stream;
  std::vector<simulator::SimulatedDisk::Snapshot> snapshots;
  snapshots.reserve(rollback_count);
  for (size_t index = 0; index < rollback_count; ++index) {
    snapshots.push_back(stream.get_member_host(index).get_disk().take_snapshot());
  }
  VARVE_RETURN_IF_ERROR(stream.write_entries(3));
  stream.kill_writer();
  for (size_t index = 0; index < rollback_count; ++index) {
    stream.get_member_host(index).kill();
    stream.get_member_host(index).get_disk().roll_back(snapshots[index]);
  }
  stream.get_cluster().restart_log_nodes();
  VARVE_ASSIGN_OR_RETURN(const RecoveredRange range, stream.recover());
  return range.entry_count;
}

// After the third rollback, every device is as it would be if the entries had never been written.
TEST(LogLimitTest, TwoShortRollbacksLoseNothingButAThirdShortensTheLog) {
  EXPECT_EQ(recover_after_short_rollbacks(write_quorum - 1), Result<uint64_t>(3));
  EXPECT_EQ(recover_after_short_rollbacks(write_quorum), Result<uint64_t>(0));
}

}  // namespace
}  // namespace varve::log
