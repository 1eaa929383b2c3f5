#include "log/log_cluster.h"
#include "support/status_matchers.h"

namespace varve::log {
namespace {

bool wait_for_confirmation(TestStream& stream, PendingConfirmation confirmation, Duration timeout) {
  SimulatedNode& node = stream.get_cluster().get_client(0);
  const MonotonicTime deadline = node.get_context().runtime.get_monotonic_time() + timeout;
  return stream.get_cluster().run(
      node.call(stream.get_writer().wait_until_confirmed(confirmation, deadline)));
}

bool confirm_stream(TestStream& stream, Duration timeout) {
  return wait_for_confirmation(stream, stream.get_writer().request_confirmation(), timeout);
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
  const PendingConfirmation confirmation = stream.get_writer().request_confirmation();
  EXPECT_FALSE(wait_for_confirmation(stream, confirmation, 50ms));
  EXPECT_TRUE(stream.get_writer().has_lease());
  EXPECT_FALSE(wait_for_confirmation(stream, confirmation, 5s));
  stream.get_cluster().get_network().unblock_all();
  EXPECT_TRUE(wait_for_confirmation(stream, confirmation, 10s));
}

TEST(QuorumConfirmerTest, RepliesThatWaitedInAPausedWriterConfirmNoLaterRound) {
  TestStream stream;
  stream.get_cluster().get_network().get_options().latency = {2ms, 2ms};
  stream.block_writer_from_etcd();
  stream.get_writer().request_confirmation();
  stream.get_cluster().run_for(1ms);
  stream.get_writer_host().pause();
  ASSERT_OK(stream.recover_and_check());
  const PendingConfirmation confirmation = stream.get_writer().request_confirmation();
  stream.get_writer_host().resume();
  EXPECT_FALSE(wait_for_confirmation(stream, confirmation, 1min));
  EXPECT_TRUE(stream.get_writer().is_fenced());
}

TEST(QuorumConfirmerTest, AcceptedBatchConfirmsNoLaterRead) {
  expect_rule_is_necessary("log.confirmation_needs_later_request", "a read is confirmed", [] {
    TestStream stream;
    stream.get_cluster().get_network().get_options().latency = {2ms, 2ms};
    VARVE_RETURN_IF_ERROR(stream.write_entries(1));
    stream.block_writer_from_etcd();
    stream.append_entry();
    stream.get_cluster().run_for(1ms);
    stream.get_writer_host().pause();
    VARVE_RETURN_IF_ERROR(stream.recover_and_check());
    const PendingConfirmation confirmation = stream.get_writer().request_confirmation();
    stream.get_writer_host().resume();
    return wait_for_confirmation(stream, confirmation, 1min)
               ? absl::InternalError("a read is confirmed")
               : Status();
  });
}

// Runs read_count reads, one per interval, whose data is ready after read_duration. Returns the
// number of those that were not confirmed by then.
size_t run_reads(TestStream& stream, int read_count, Duration interval, Duration read_duration,
                 bool has_writes) {
  size_t delayed_count = 0;
  const auto run_read = [&]() -> Task<> {
    const PendingConfirmation confirmation = stream.get_writer().request_confirmation();
    co_await sleep_for(read_duration);
    if (stream.get_writer().try_confirm(confirmation)) co_return;
    ++delayed_count;
    EXPECT_TRUE(co_await stream.get_writer().wait_until_confirmed(confirmation));
  };
  for (int index = 0; index < read_count; ++index) {
    if (has_writes) stream.append_entry(100, WriteClass::asynchronous);
    stream.get_cluster().get_client(0).get_runtime().spawn(run_read());
    stream.get_cluster().run_for(interval);
  }
  stream.get_cluster().run_for(read_duration + 10ms);
  return delayed_count;
}

double get_round_count() {
  return get_counter("varve_log_read_heartbeats_total", "").Value() / write_quorum;
}

TEST(QuorumConfirmerTest, BatchesConfirmSlowReadsWithoutHeartbeats) {
  TestStream stream;
  run_reads(stream, 400, 500us, 8ms, /*has_writes=*/true);
  const double initial_round_count = get_round_count();
  EXPECT_EQ(run_reads(stream, 400, 500us, 8ms, /*has_writes=*/true), 0);
  EXPECT_LE(get_round_count() - initial_round_count, 4);
}

TEST(QuorumConfirmerTest, OverlappingReadsShareRoundsWithoutWaiting) {
  TestStream stream;
  run_reads(stream, 100, 500us, 5ms, /*has_writes=*/false);
  const double initial_round_count = get_round_count();
  EXPECT_LE(run_reads(stream, 400, 500us, 5ms, /*has_writes=*/false), 20);
  EXPECT_LE(get_round_count() - initial_round_count, 80);
}

TEST(QuorumConfirmerTest, LoneReadIsConfirmedWhileItRuns) {
  TestStream stream;
  EXPECT_EQ(run_reads(stream, 100, 3ms, 2ms, /*has_writes=*/false), 0);
}

TEST(QuorumConfirmerTest, RepliesAreSilentOnlyWhileTheyAreUselessAndNotLate) {
  TestStream stream;
  run_reads(stream, 40, 3ms, 2ms, /*has_writes=*/false);
  const Runtime& runtime = stream.get_cluster().get_client(0).get_context().runtime;
  EXPECT_EQ(runtime.get_silent_completion_count(), 0);

  for (size_t index = 0; index < write_quorum; ++index) stream.get_member_host(index).pause();
  const PendingConfirmation confirmation = stream.get_writer().request_confirmation();
  stream.get_cluster().run_for(1ms);
  EXPECT_EQ(runtime.get_silent_completion_count(), 3);
  EXPECT_FALSE(wait_for_confirmation(stream, confirmation, 1ms));
  EXPECT_EQ(runtime.get_silent_completion_count(), 2);
  stream.get_cluster().run_for(StreamOptions().min_hedge_delay);
  EXPECT_EQ(runtime.get_silent_completion_count(), 0);
}

TEST(QuorumConfirmerTest, NoReplyIsSilentOnASlowNetwork) {
  TestStream stream;
  stream.get_cluster().get_network().get_options().latency = {2ms, 2ms};
  run_reads(stream, 40, 6ms, 5ms, /*has_writes=*/false);
  stream.get_writer().request_confirmation();
  stream.get_cluster().run_for(1ms);
  EXPECT_EQ(stream.get_cluster().get_client(0).get_context().runtime.get_silent_completion_count(),
            0);
}

TEST(QuorumConfirmerTest, ReadDoesNotWaitForTheDeviceOfABatch) {
  TestStream stream;
  run_reads(stream, 400, 500us, 8ms, /*has_writes=*/true);
  for (size_t index = 0; index < max_member_count; ++index) {
    simulator::SimulatedDiskOptions& options =
        stream.get_member_host(index).get_disk().get_options();
    options.stall_probability = 1;
    options.stall_duration = {500ms, 500ms};
  }
  const PendingConfirmation confirmation = stream.get_writer().request_confirmation();
  stream.append_entry();
  stream.get_cluster().run_for(5ms);
  EXPECT_TRUE(wait_for_confirmation(stream, confirmation, 5ms));
}

// Confirms a read as if the stores of the members 0 to store_count - 1 had answered its requests.
bool confirm_through_stores(TestStream& stream, size_t store_count) {
  meta::SealTokens& tokens = stream.get_cluster().get_client(0).get_context().seal_tokens;
  const PendingConfirmation confirmation = stream.get_writer().request_confirmation();
  for (size_t index = 0; index < store_count; ++index) {
    SimulatedNode& node = stream.get_cluster().get_node(stream.get_member(index));
    tokens.record_response(node.get_id(), tokens.record_request(node.get_id()),
                           node.get_context().seal_tokens.get_own_token());
  }
  return stream.get_writer().try_confirm(confirmation);
}

TEST(QuorumConfirmerTest, StoreResponsesOfThreeMembersConfirmOnlyEarlierReads) {
  TestStream stream;
  ASSERT_OK(stream.write_entries(1));
  EXPECT_FALSE(confirm_through_stores(stream, 2));
  EXPECT_TRUE(confirm_through_stores(stream, 3));
  EXPECT_FALSE(confirm_through_stores(stream, 0));
}

TEST(QuorumConfirmerTest, StoreResponsesConfirmNothingAfterARecovery) {
  expect_rule_is_necessary("log.seal_replaces_token", "a read is confirmed", [] {
    TestStream stream;
    VARVE_RETURN_IF_ERROR(stream.write_entries(1));
    stream.get_cluster().get_network().isolate(stream.get_writer_host());
    VARVE_RETURN_IF_ERROR(stream.recover_and_check());
    return confirm_through_stores(stream, max_member_count)
               ? absl::InternalError("a read is confirmed")
               : Status();
  });
}

TEST(QuorumConfirmerTest, MemberInTheSameProcessCountsWhileItsTokenIsUnchanged) {
  TestStream stream;
  SimulatedNode& node = stream.get_cluster().get_node(stream.get_member(0));
  meta::SealTokens& tokens = node.get_context().seal_tokens;
  const SegmentMembers& members =
      node.create_object<SegmentMembers>(stream.get_record().segments(0), StreamOptions());
  const auto reject_heartbeat = [](size_t /*member_index*/) -> Task<bool> { co_return false; };
  QuorumConfirmer& confirmer = node.create_object<QuorumConfirmer>(
      node.get_context().runtime, node.get_id(), tokens, members, /*hedge_delay=*/1s,
      reject_heartbeat, [] { return true; });
  const auto confirm_with_two_others = [&] {
    const PendingConfirmation read = confirmer.request_confirmation(MonotonicTime::max());
    for (const size_t index : {1, 2}) confirmer.record_acceptance(index, read.read_number, {});
    return confirmer.try_confirm(read);
  };
  EXPECT_FALSE(confirm_with_two_others());
  confirmer.record_acceptance(0, {}, tokens.get_own_token());
  EXPECT_TRUE(confirm_with_two_others());
  ASSERT_OK(stream.write_entries(1));
  stream.block_members(stream.get_cluster().get_client(1).get_host(), {3, 4});
  ASSERT_OK(stream.recover_and_check());
  EXPECT_FALSE(confirm_with_two_others());
}

TEST(QuorumConfirmerTest, StoreResponseOfARestartedMemberConfirmsNothing) {
  TestStream stream;
  ASSERT_OK(stream.write_entries(1));
  stream.get_cluster().get_network().isolate(stream.get_writer_host());
  stream.get_cluster().restart_node(stream.get_member(2));
  EXPECT_FALSE(confirm_through_stores(stream, 3));
}

TEST(QuorumConfirmerTest, ReadDoesNotWaitForUnansweredStoreRequests) {
  TestStream stream;
  ASSERT_OK(stream.write_entries(1));
  ASSERT_TRUE(confirm_through_stores(stream, 3));
  meta::SealTokens& tokens = stream.get_cluster().get_client(0).get_context().seal_tokens;
  const PendingConfirmation confirmation = stream.get_writer().request_confirmation();
  for (size_t index = 0; index < write_quorum; ++index) {
    tokens.record_request(stream.get_cluster().get_node(stream.get_member(index)).get_id());
  }
  const double initial_round_count = get_round_count();
  stream.get_cluster().run_for(5ms);
  EXPECT_EQ(get_round_count(), initial_round_count);
  EXPECT_TRUE(wait_for_confirmation(stream, confirmation, 5ms));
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
