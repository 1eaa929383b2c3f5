#include "log/log_cluster.h"
#include "log/log_node_client.h"
#include "support/status_matchers.h"

namespace varve::log {
namespace {

constexpr StreamOptions coded_options{.min_coded_batch_size = 0};

uint64_t sum_batch_bytes(LogCluster& cluster) {
  uint64_t batch_bytes = 0;
  for (size_t index = 0; index < cluster.get_log_node_count(); ++index) {
    batch_bytes += cluster.get_log_status(index).batch_bytes;
  }
  return batch_bytes;
}

Status recover_without(TestStream& stream, size_t first_member, size_t second_member) {
  stream.kill_writer();
  stream.get_member_host(first_member).kill();
  stream.get_member_host(second_member).kill();
  return stream.recover_and_check();
}

TEST(CodedBatchTest, OnlyLargeBatchesAreStoredTwiceInsteadOfThreeTimes) {
  for (const auto [size, expected_factor] : {std::pair(20'000U, 3.0), std::pair(200'000U, 2.0)}) {
    TestStream stream;
    ASSERT_OK(stream.write_entries(1, size));
    EXPECT_NEAR(double(sum_batch_bytes(stream.get_cluster())) / size, expected_factor, 0.05);
  }
}

TEST(CodedBatchTest, SurvivesTheLossOfAnyTwoMembers) {
  expect_rule_is_necessary("log.four_fragments", "is below acknowledged_count", [] {
    for (size_t first_member = 0; first_member < max_member_count; ++first_member) {
      for (size_t second_member = 0; second_member < first_member; ++second_member) {
        TestStream stream(5, coded_options);
        for (const uint32_t size : {1001, 0, 8192}) stream.append_entry(size);
        VARVE_RETURN_IF_ERROR(stream.write_entries(1));
        VARVE_RETURN_IF_ERROR(recover_without(stream, first_member, second_member));
      }
    }
    return Status();
  });
}

TEST(CodedBatchTest, FallsBackToThreeCopiesWithoutTwoMembers) {
  expect_rule_is_necessary("log.fragment_is_no_copy",
                           "is below acknowledged_count|not acknowledged", [] {
                             TestStream stream(5, coded_options);
                             stream.block_members(stream.get_writer_host(), {3, 4});
                             stream.append_entry();
                             if (!stream.wait_until_acknowledged(30ms))
                               return absl::InternalError("not acknowledged");
                             return recover_without(stream, 0, 1);
                           });
}

TEST(CodedBatchTest, RecoveryDropsABatchWithOneFragment) {
  expect_rule_is_necessary("log.one_fragment_is_no_batch", "needs a second fragment", [] {
    TestStream stream(5, coded_options);
    VARVE_RETURN_IF_ERROR(stream.write_entries(2));
    stream.block_members(stream.get_writer_host(), {1, 2, 3, 4});
    stream.append_entry();
    stream.get_cluster().run_for(5ms);
    return recover_without(stream, 3, 4);
  });
}

TEST(CodedBatchTest, ARecoveredBatchWithTwoFragmentsSurvivesTheirLoss) {
  TestStream stream(5, coded_options);
  ASSERT_OK(stream.write_entries(1));
  stream.block_members(stream.get_writer_host(), {0, 1, 4});
  stream.append_entry();
  stream.get_cluster().run_for(5ms);
  stream.kill_writer();
  ASSERT_EQ(stream.recover().value().entry_count, 2);
  stream.get_member_host(2).kill();
  stream.get_member_host(3).kill();
  EXPECT_EQ(stream.recover(2).value().entry_count, 2);
}

TEST(CodedBatchTest, ADelayedFragmentDoesNotReplaceACopy) {
  expect_rule_is_necessary("log.fragment_replaces_no_copy", "was replaced", [] {
    LogCluster cluster;
    const Buffer batch = create_test_batch(StreamId{5}, 1, 1000);
    const size_t prefix_size = batch.size() - 1000;
    const Buffer fragment =
        encode_fragment({batch.slice(0, prefix_size), batch.slice(prefix_size)}, 0);
    const AppendHeader header{.node_id = cluster.get_node(0).get_context().node_id,
                              .start_count = cluster.get_log_status(0).start_count,
                              .stream_id = StreamId{5}};
    SimulatedNode& client = cluster.get_client(0);
    for (const Buffer& bytes : {batch, fragment}) {
      VARVE_RETURN_IF_ERROR(cluster
                                .run(client.call(call_log_node(
                                    client.get_context(), header.node_id, append_method,
                                    {Buffer::copy_from(get_object_bytes(header)), bytes}, 1s)))
                                .status());
    }
    return sum_batch_bytes(cluster) == batch.size() ? Status()
                                                    : absl::DataLossError("the copy was replaced");
  });
}

}  // namespace
}  // namespace varve::log
