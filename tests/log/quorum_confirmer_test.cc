#include "log/log_cluster.h"
#include "support/status_matchers.h"

namespace varve::log {
namespace {

bool wait_for_round(TestStream& stream, ConfirmationRound round, Duration timeout) {
  SimulatedNode& node = stream.get_cluster().get_client(0);
  const MonotonicTime deadline = node.get_context().runtime.get_monotonic_time() + timeout;
  return stream.get_cluster().run(
      node.call(stream.get_writer().wait_until_confirmed(round, deadline)));
}

bool confirm_stream(TestStream& stream, Duration timeout) {
  return wait_for_round(stream, stream.get_writer().request_confirmation(), timeout);
}

TEST(QuorumConfirmerTest, IdleStreamNeedsNeitherEtcdNorTwoOfItsMembers) {
  TestStream stream;
  ASSERT_OK(stream.write_entries(1));
  ASSERT_OK(stream.commit_fold());
  stream.get_cluster().run_for(5s);
  stream.block_writer_from_etcd();
  stream.get_member_host(0).kill();
  stream.get_member_host(1).pause();
  EXPECT_TRUE(confirm_stream(stream, 2 * StreamOptions().min_hedge_delay));
  for (int count = 0; count < 100; ++count) {
    ASSERT_TRUE(confirm_stream(stream, StreamOptions().min_hedge_delay / 2));
    stream.get_cluster().run_for(30ms);
  }
}

TEST(QuorumConfirmerTest, TwoMembersConfirmNothingDespiteTheLease) {
  TestStream stream;
  ASSERT_TRUE(confirm_stream(stream, 1s));
  stream.block_members(stream.get_writer_host(), {0, 1, 2});
  const ConfirmationRound round = stream.get_writer().request_confirmation();
  EXPECT_FALSE(wait_for_round(stream, round, 50ms));
  EXPECT_TRUE(stream.get_writer().has_lease());
  EXPECT_FALSE(wait_for_round(stream, round, 5s));
  stream.get_cluster().get_network().unblock_all();
  EXPECT_TRUE(wait_for_round(stream, round, 10s));
}

TEST(QuorumConfirmerTest, RepliesThatWaitedInAPausedWriterConfirmNoLaterRound) {
  TestStream stream;
  stream.get_cluster().get_network().get_options().latency = {2ms, 2ms};
  stream.block_writer_from_etcd();
  stream.get_writer().request_confirmation();
  stream.get_cluster().run_for(1ms);
  stream.get_writer_host().pause();
  ASSERT_OK(stream.recover_and_check());
  const ConfirmationRound round = stream.get_writer().request_confirmation();
  stream.get_writer_host().resume();
  EXPECT_FALSE(wait_for_round(stream, round, 1min));
  EXPECT_TRUE(stream.get_writer().is_fenced());
}

TEST(QuorumConfirmerTest, WriterConfirmsNothingAfterARecovery) {
  expect_rule_is_necessary("log.seal_quorum", "a read is confirmed", [] {
    TestStream stream;
    VARVE_RETURN_IF_ERROR(stream.write_entries(1));
    stream.block_writer_from_etcd();
    stream.block_members(stream.get_writer_host(), {3, 4});
    stream.block_members(stream.get_cluster().get_client(1).get_host(), {0, 1, 2});
    if (!stream.recover().ok()) {
      stream.get_cluster().get_network().unblock_all();
      stream.get_cluster().get_network().isolate(stream.get_writer_host());
      VARVE_RETURN_IF_ERROR(stream.recover_and_check());
      stream.get_cluster().get_network().unblock_all();
      stream.block_writer_from_etcd();
    }
    return confirm_stream(stream, 5s) ? absl::InternalError("a read is confirmed") : Status();
  });
}

TEST(QuorumConfirmerTest, RoundContinuesInTheNextSegment) {
  TestStream stream(8);
  for (const size_t index : {0, 1, 2}) stream.get_member_host(index).kill();
  EXPECT_TRUE(confirm_stream(stream, 5s));
}

}  // namespace
}  // namespace varve::log
