#include "log/log_cluster.h"
#include "support/status_matchers.h"

namespace varve::log {
namespace {

Status wait_for_idle_mark(TestStream& stream) {
  VARVE_RETURN_IF_ERROR(stream.write_entries(2));
  VARVE_RETURN_IF_ERROR(stream.commit_fold());
  stream.get_cluster().run_for(5s);
  return stream.get_record().has_idle_after_batch() ? Status() : absl::InternalError("no mark");
}

TEST(IdleMarkTest, RecoveryOfAnIdleStreamNeedsOnlyThreeRestartedMembers) {
  TestStream stream;
  ASSERT_OK(wait_for_idle_mark(stream));
  stream.kill_writer();
  stream.get_cluster().restart_log_nodes();
  stream.get_member_host(0).kill();
  stream.get_member_host(1).kill();
  EXPECT_OK(stream.recover_and_check());
}

// The former process of a replaced member may still renew the lease, with the two silent members.
TEST(IdleMarkTest, ReplyOfAReplacedMemberIsNoSeal) {
  TestStream stream;
  ASSERT_OK(wait_for_idle_mark(stream));
  stream.kill_writer();
  stream.get_cluster().wipe_node(stream.get_member(2));
  for (const size_t index : {0, 1}) stream.get_member_host(index).pause();
  EXPECT_EQ(stream.recover().status().code(), StatusCode::kUnavailable);
  stream.get_member_host(0).resume();
  stream.get_cluster().run_for(1s);
  EXPECT_OK(stream.recover_and_check());
}

TEST(IdleMarkTest, NextWriteNeedsEitherEtcdOrAllMembers) {
  for (const bool lacks_etcd : {false, true}) {
    TestStream stream;
    ASSERT_OK(wait_for_idle_mark(stream));
    lacks_etcd ? stream.block_writer_from_etcd() : stream.get_member_host(4).pause();
    stream.append_entry();
    EXPECT_TRUE(stream.wait_until_acknowledged(50ms));
    stream.get_member_host(0).kill();
    EXPECT_OK(stream.write_entries(2));
  }
}

Status recover_after_two_rollbacks(const StreamOptions& options, size_t entry_count,
                                   std::initializer_list<size_t> paused_members) {
  TestStream stream(5, options);
  VARVE_RETURN_IF_ERROR(wait_for_idle_mark(stream));
  const std::array snapshots{stream.get_member_host(0).get_disk().take_snapshot(),
                             stream.get_member_host(1).get_disk().take_snapshot()};
  stream.block_writer_from_etcd();
  VARVE_RETURN_IF_ERROR(stream.write_entries(entry_count));
  stream.kill_writer();
  for (size_t index = 0; index < snapshots.size(); ++index) {
    stream.get_member_host(index).kill();
    stream.get_member_host(index).get_disk().roll_back(snapshots[index]);
  }
  stream.get_cluster().restart_log_nodes();
  for (const size_t index : paused_members) stream.get_member_host(index).pause();
  stream.recover().IgnoreError();
  for (const size_t index : paused_members) stream.get_member_host(index).resume();
  stream.get_cluster().run_for(1s);
  return stream.recover_and_check();
}

TEST(IdleMarkTest, WriteAfterTheMarkSurvivesTwoUndetectedRollbacks) {
  expect_rule_is_necessary("log.batch_after_idle_mark_needs_all_members",
                           "is below acknowledged_count",
                           [] { return recover_after_two_rollbacks({}, 3, {2}); });
}

TEST(IdleMarkTest, LargeWriteAfterTheMarkSurvivesTwoUndetectedRollbacks) {
  expect_rule_is_necessary("log.batch_after_idle_mark_is_whole", "is below acknowledged_count", [] {
    return recover_after_two_rollbacks({.min_coded_batch_size = 0}, 1, {2, 3});
  });
}

}  // namespace
}  // namespace varve::log
