#include "log/log_cluster.h"
#include "log/log_node_client.h"
#include "support/status_matchers.h"

namespace varve::log {
namespace {

// Observes the first member of a stream.
class FullLogDeviceTest : public testing::Test {
 protected:
  LogNodeStatus get_node_status() { return cluster_.get_log_status(node_index_); }
  void fill_device() { disk_.get_options().capacity_bytes = disk_.get_used_bytes(); }
  Status restart_node() {
    cluster_.get_host(node_index_).kill();
    return cluster_.run(cluster_.start_node(node_index_));
  }
  Status copy_batch(uint64_t batch_number, uint32_t payload_size) {
    constexpr StreamId stream_id{5};
    const NodeId node_id = cluster_.get_node(node_index_).get_id();
    const Buffer batch = create_test_batch(stream_id, batch_number, payload_size);
    CopyBatchRequest request;
    request.set_batch(batch.data(), batch.size());
    SimulatedNode& client = cluster_.get_client(1);
    return cluster_
        .run(client.call(send_recovery_request(client.get_context(), node_id, stream_id,
                                               copy_batch_method, request, 1s)))
        .status();
  }

  TestStream stream_;
  LogCluster& cluster_ = stream_.get_cluster();
  const size_t node_index_ = stream_.get_member(0);
  simulator::SimulatedDisk& disk_ = cluster_.get_host(node_index_).get_disk();
};

TEST_F(FullLogDeviceTest, RestartsKeepNoFileOfFoldedBatches) {
  for (int restart_count = 0; restart_count < 20; ++restart_count) {
    ASSERT_OK(stream_.write_entries(1));
    ASSERT_GT(get_node_status().batch_bytes, 0);
    ASSERT_OK(stream_.commit_fold());
    ASSERT_OK(restart_node());
    cluster_.run_for(3s);
  }
  EXPECT_LE(disk_.list_files().size(), 3);
}

TEST_F(FullLogDeviceTest, NodeStartsAndServesRecoveryWhileEveryFileHasUnfoldedBatches) {
  fill_device();
  ASSERT_OK(stream_.write_entries(20, 16000));
  stream_.kill_writer();
  const uint64_t batch_bytes = get_node_status().batch_bytes;
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    ASSERT_OK(restart_node());
    cluster_.run_for(5s);
    EXPECT_TRUE(get_node_status().is_full);
    EXPECT_EQ(get_node_status().batch_bytes, batch_bytes);
    EXPECT_EQ(get_node_status().lost_through_start_count, 0);
  }
  stream_.get_member_host(1).kill();
  stream_.get_member_host(2).kill();
  disk_.get_options() = {};
  cluster_.run_for(5s);
  EXPECT_FALSE(get_node_status().is_full);
  for (const size_t index : {1, 2}) cluster_.wipe_node(stream_.get_member(index));
  EXPECT_OK(stream_.recover_and_check());
}

TEST_F(FullLogDeviceTest, LargeCopyTakesTheSpaceOfFoldedBatches) {
  ASSERT_OK(stream_.write_entries(100, 16000));
  ASSERT_OK(stream_.commit_fold());
  cluster_.run_for(1s);
  fill_device();
  EXPECT_OK(copy_batch(1, mebibyte));
  const uint64_t start_count = get_node_status().start_count;
  ASSERT_OK(restart_node());
  EXPECT_LT(get_node_status().lost_through_start_count, start_count);
}

}  // namespace
}  // namespace varve::log
