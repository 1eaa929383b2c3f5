// A log node discards a batch only if its bytes are lost, not if its device is unreadable for now.

#include "log/log_cluster.h"
#include "support/status_matchers.h"

namespace varve::log {
namespace {

class LogReadErrorTest : public testing::Test {
 protected:
  static constexpr size_t entry_count = 20;
  static constexpr size_t holder_count = 3;

  LogReadErrorTest() {
    EXPECT_OK(stream_.write_entries(entry_count));
    stream_.kill_writer();
  }

  void set_read_error_probability(double probability) {
    for (size_t index = 0; index < holder_count; ++index) {
      stream_.get_member_host(index).get_disk().get_options().read_error_probability = probability;
    }
  }
  bool has_loss(size_t member_index) {
    return cluster_.get_log_status(stream_.get_member(member_index)).lost_through_start_count > 0;
  }
  void expect_no_loss() {
    EXPECT_OK(stream_.recover_and_check());
    for (size_t index = 0; index < holder_count; ++index) EXPECT_FALSE(has_loss(index));
  }

  TestStream stream_;
  LogCluster& cluster_ = stream_.get_cluster();
};

TEST_F(LogReadErrorTest, OutageOfAllHoldersDevicesLosesNoBatch) {
  set_read_error_probability(1);
  EXPECT_FALSE(stream_.recover().ok());
  cluster_.run_for(1s);
  set_read_error_probability(0);
  expect_no_loss();
}

TEST_F(LogReadErrorTest, IntermittentErrorsOfAnyRateLoseNoBatch) {
  for (const double probability : {0.2, 0.4, 0.6, 0.85, 0.95}) {
    set_read_error_probability(probability);
    for (int count = 0; count < 5; ++count) stream_.recover().IgnoreError();
  }
  set_read_error_probability(0);
  cluster_.run_for(1s);
  expect_no_loss();
}

TEST_F(LogReadErrorTest, UnreadableSectorCostsOnlyItsBatchAtAStart) {
  for (size_t index = 0; index < holder_count; ++index) {
    cluster_.make_entry_unreadable(stream_.get_member(index), 3 + index);
  }
  for (size_t index = 0; index < holder_count; ++index) {
    cluster_.restart_node(stream_.get_member(index));
    EXPECT_GT(cluster_.get_log_status(stream_.get_member(index)).batch_bytes,
              (entry_count - 1) * TestStream::default_payload_size);
  }
}

TEST_F(LogReadErrorTest, StartDuringAnOutageOfTheDeviceFailsAndLosesNoBatch) {
  set_read_error_probability(1);
  for (size_t index = 0; index < holder_count; ++index) {
    EXPECT_EQ(cluster_.run(cluster_.start_node(stream_.get_member(index))).code(),
              StatusCode::kUnavailable);
  }
  set_read_error_probability(0);
  cluster_.restart_log_nodes();
  expect_no_loss();
}

TEST_F(LogReadErrorTest, UnreadableSectorIsALossInAReadAndAtAStart) {
  cluster_.make_entry_unreadable(stream_.get_member(0), 5);
  cluster_.make_entry_unreadable(stream_.get_member(1), 5);
  cluster_.restart_node(stream_.get_member(1));
  EXPECT_TRUE(has_loss(1));
  stream_.get_member_host(2).kill();
  EXPECT_FALSE(stream_.recover().ok());
  cluster_.run_for(1s);
  EXPECT_TRUE(has_loss(0));
  cluster_.restart_node(stream_.get_member(2));
  EXPECT_OK(stream_.recover_and_check());
}

}  // namespace
}  // namespace varve::log
