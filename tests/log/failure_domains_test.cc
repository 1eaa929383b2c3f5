#include "health/second_domain_timeout.h"
#include "log/log_cluster.h"
#include "log/stream_loss.h"
#include "support/status_matchers.h"

namespace varve::log {
namespace {

constexpr uint32_t coded_payload_size = 200'000;

// domains has one character for each member of the first segment.
void assign_domains(TestStream& stream, std::string_view domains) {
  for (size_t index = 0; index < domains.size(); ++index) {
    stream.get_cluster().get_node(stream.get_member(index)).update_record([&](auto& record) {
      record.set_failure_domain(std::string(1, domains[index]));
    });
  }
  stream.get_cluster().run_for(1s);
}

void set_member_state(TestStream& stream, size_t member_index, meta::NodeState state) {
  stream.get_cluster().get_node(stream.get_member(member_index)).update_record([&](auto& record) {
    record.set_state(state);
  });
}

// Destroys members 0 to 2 and the writer, and recovers what the other nodes have.
Status recover_without_first_domain(TestStream& stream) {
  LogCluster& cluster = stream.get_cluster();
  stream.kill_writer();
  for (const size_t index : {0, 1, 2}) cluster.wipe_node(stream.get_member(index));
  SimulatedNode& client = cluster.get_client(2);
  VARVE_ASSIGN_OR_RETURN(
      const std::optional<StreamLoss> loss,
      cluster.run(client.call(find_stream_loss(client.get_context(), stream.get_id(), {}))));
  if (loss) {
    VARVE_RETURN_IF_ERROR(cluster.run(
        client.call(accept_stream_loss(client.get_context(), stream.get_id(), *loss, {}))));
  }
  return stream.recover_and_check();
}

TEST(FailureDomainsTest, WriteIsAcknowledgedOnlyInTwoFailureDomains) {
  TestStream stream;
  LogCluster& cluster = stream.get_cluster();
  assign_domains(stream, "ababa");
  stream.block_members(stream.get_writer_host(), {1, 3});
  stream.append_entry();
  EXPECT_FALSE(stream.wait_until_acknowledged(health::second_domain_timeout - 500ms));
  EXPECT_TRUE(stream.get_writer().awaits_second_domain());
  cluster.get_network().unblock_all();
  ASSERT_TRUE(stream.wait_until_acknowledged());
  EXPECT_FALSE(stream.get_writer().has_single_domain_batches());
  EXPECT_GT(cluster.get_log_status(stream.get_member(1)).batch_bytes +
                cluster.get_log_status(stream.get_member(3)).batch_bytes,
            0);
}

TEST(FailureDomainsTest, CopiesAndFragmentsSurviveTheLossOfTheLargestDomain) {
  expect_rule_is_necessary("log.two_failure_domains", "is below acknowledged_count", [] {
    for (const uint32_t payload_size : {TestStream::default_payload_size, coded_payload_size}) {
      for (const std::vector<size_t>& late_members : {std::vector<size_t>{}, {3}, {4}, {3, 4}}) {
        TestStream stream;
        assign_domains(stream, "aaabb");
        VARVE_RETURN_IF_ERROR(stream.write_entries(1, payload_size));
        for (const size_t index : late_members)
          stream.block_members(stream.get_writer_host(), {index});
        stream.append_entry(payload_size);
        if (!stream.wait_until_acknowledged(100ms) && late_members.size() < 2)
          return absl::DeadlineExceededError("one late member delays the write");
        VARVE_RETURN_IF_ERROR(recover_without_first_domain(stream));
      }
    }
    return Status();
  });
}

TEST(FailureDomainsTest, RecoveredTailSurvivesTheLossOfTheLargestDomain) {
  expect_rule_is_necessary("log.tail_in_two_failure_domains", "lost its tail", []() -> Status {
    TestStream stream;
    assign_domains(stream, "aaabb");
    stream.block_members(stream.get_writer_host(), {3, 4});
    stream.append_entry();
    stream.get_cluster().run_for(100ms);
    stream.kill_writer();
    VARVE_ASSIGN_OR_RETURN(const RecoveredRange range, stream.recover());
    EXPECT_EQ(range.entry_count, 1);
    VARVE_RETURN_IF_ERROR(recover_without_first_domain(stream));
    VARVE_ASSIGN_OR_RETURN(const RecoveredRange later_range, stream.recover(3));
    return later_range == range ? Status() : absl::DataLossError("the stream lost its tail");
  });
}

TEST(FailureDomainsTest, WritesContinueWithoutEtcdAndOneOfThreeDomains) {
  for (const std::string_view domains : {"bbaac", "bcaaa"}) {
    TestStream stream;
    assign_domains(stream, domains);
    ASSERT_OK(stream.write_entries(1));
    stream.get_cluster().run_for(1s);  // The idle mark is cleared.
    stream.block_writer_from_etcd();
    for (size_t index = 0; domains[index] == 'b'; ++index) stream.get_member_host(index).kill();
    EXPECT_OK(stream.write_entries(2));
    EXPECT_OK(stream.write_entries(2, coded_payload_size));
  }
}

TEST(FailureDomainsTest, WritesContinueOnceTheOnlyOtherDomainIsMarkedDown) {
  TestStream stream;
  assign_domains(stream, "aaabb");
  for (const size_t index : {3, 4}) stream.get_member_host(index).kill();
  stream.append_entry();
  EXPECT_FALSE(stream.wait_until_acknowledged(health::second_domain_timeout - 300ms));
  for (const size_t index : {3, 4}) set_member_state(stream, index, meta::NODE_STATE_DOWN);
  EXPECT_TRUE(stream.wait_until_acknowledged(200ms));
  EXPECT_OK(stream.write_entries(2, coded_payload_size));
  ASSERT_OK(stream.commit_fold());
  EXPECT_OK(stream.write_entries(1));
  EXPECT_FALSE(stream.get_writer().is_fold_high_priority());

  stream.get_cluster().restart_node(stream.get_member(3));
  set_member_state(stream, 3, meta::NODE_STATE_UP);
  stream.get_cluster().run_for(200ms);
  EXPECT_TRUE(stream.get_writer().is_fold_high_priority());
  EXPECT_OK(stream.write_entries(1));
  EXPECT_GT(stream.get_cluster().get_log_status(stream.get_member(3)).batch_bytes, 0);
}

// No node is marked down, as when etcd is away or only the writer's links are cut.
TEST(FailureDomainsTest, WritesWaitForAnUnresponsiveDomainOnlyUntilTheTimeout) {
  for (const bool has_etcd : {true, false}) {
    SCOPED_TRACE(testing::Message() << "has_etcd=" << has_etcd);
    TestStream stream;
    LogCluster& cluster = stream.get_cluster();
    assign_domains(stream, "aaabb");
    ASSERT_OK(stream.write_entries(1));
    cluster.run_for(1s);  // The idle mark is cleared.
    if (!has_etcd) stream.block_writer_from_etcd();
    // The second outage gets the whole timeout again.
    for (int outage_index = 0; outage_index < 2; ++outage_index) {
      stream.block_members(stream.get_writer_host(), {3, 4});
      stream.append_entry();
      EXPECT_FALSE(stream.wait_until_acknowledged(health::second_domain_timeout));
      EXPECT_TRUE(stream.wait_until_acknowledged(500ms));
      stream.append_entry(coded_payload_size);
      EXPECT_TRUE(stream.wait_until_acknowledged(100ms));
      cluster.run_for(1s);
      EXPECT_TRUE(stream.get_writer().has_single_domain_batches());
      EXPECT_TRUE(stream.get_writer().is_fold_high_priority());

      cluster.get_network().unblock_all();
      cluster.run_for(15s);
      ASSERT_OK(stream.commit_fold());
      EXPECT_OK(stream.write_entries(2));
      EXPECT_FALSE(stream.get_writer().has_single_domain_batches());
    }
  }
}

TEST(FailureDomainsTest, RecoveryWaitsForAnUnresponsiveDomainOnlyUntilTheTimeout) {
  for (const bool is_paused : {true, false}) {
    TestStream stream;
    assign_domains(stream, "aaabb");
    for (const size_t index : {3, 4}) {
      simulator::Host& host = stream.get_member_host(index);
      is_paused ? host.pause() : host.kill();
    }
    stream.append_entry();
    stream.get_cluster().run_for(100ms);
    stream.kill_writer();
    const Duration start_time = stream.get_cluster().get_time();
    const Result<RecoveredRange> range = stream.recover();
    const Duration duration = stream.get_cluster().get_time() - start_time;
    ASSERT_OK(range);
    EXPECT_EQ(range->entry_count, 1);
    EXPECT_GE(duration, health::second_domain_timeout) << "is_paused=" << is_paused;
    EXPECT_LT(duration, health::second_domain_timeout + 1s) << "is_paused=" << is_paused;
  }
}

TEST(FailureDomainsTest, OneDomainNeedsNoSecond) {
  TestStream stream;
  assign_domains(stream, "aaaaa");
  stream.block_members(stream.get_writer_host(), {0, 1});
  EXPECT_OK(stream.write_entries(2));
}

// The sixth node has a domain of its own.
TEST(FailureDomainsTest, SegmentSpreadsSoThatRecoveryNeedsNoOneDomain) {
  TestStream stream(6);
  assign_domains(stream, "aaabb");
  stream.get_cluster().run_for(1s);
  ASSERT_OK(stream.write_entries(2));
  stream.kill_writer();
  for (const size_t index : {0, 1, 2}) stream.get_member_host(index).kill();
  EXPECT_OK(stream.recover_and_check());
}

}  // namespace
}  // namespace varve::log
