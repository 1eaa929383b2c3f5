#include <gmock/gmock.h>

#include "log/log_cluster.h"
#include "log/log_node_client.h"
#include "support/status_matchers.h"

namespace varve::log {
namespace {

LogNodeOptions create_bounded_options() {
  LogNodeOptions options = create_small_log_options();
  options.capacity_bytes = 2 * mebibyte;
  return options;
}

// Observes the first member of a stream.
class LogNodeTest : public testing::Test {
 protected:
  LogNodeStatus get_node_status() { return cluster_.get_log_status(node_index_); }
  bool has_loss_after_restart() {
    const uint64_t start_count = get_node_status().start_count;
    cluster_.restart_node(node_index_);
    return get_node_status().lost_through_start_count == start_count;
  }
  Result<Buffer> send_request(rpc::Method method, Buffer body) {
    SimulatedNode& client = cluster_.get_client(1);
    return cluster_.run(
        client.call(call_log_node(client.get_context(), node_id_, method, {std::move(body)}, 1s)));
  }
  Buffer create_append(Buffer batch) {
    const AppendHeader header{.node_id = node_id_, .start_count = 1, .stream_id = StreamId{5}};
    return concatenate_buffers({Buffer::copy_from(get_object_bytes(header)), std::move(batch)});
  }

  TestStream stream_{5, {}, create_bounded_options()};
  LogCluster& cluster_ = stream_.get_cluster();
  const size_t node_index_ = stream_.get_member(0);
  const NodeId node_id_ = cluster_.get_node(node_index_).get_id();
  simulator::Host& host_ = cluster_.get_host(node_index_);
  simulator::SimulatedDisk& disk_ = host_.get_disk();
};

TEST_F(LogNodeTest, KeepsBatchesAcrossRestarts) {
  ASSERT_OK(stream_.write_entries(100));
  const uint64_t batch_bytes = get_node_status().batch_bytes;
  for (int restart_count = 0; restart_count < 10; ++restart_count) {
    EXPECT_FALSE(has_loss_after_restart());
    EXPECT_EQ(get_node_status().batch_bytes, batch_bytes);
  }
  EXPECT_EQ(get_node_status().start_count, 11);
}

TEST_F(LogNodeTest, ReplacesItsFilesOnceTheirBatchesAreFolded) {
  const auto has_payload = [&](uint64_t sequence) {
    const Buffer payload = create_test_entry(sequence, TestStream::default_payload_size).payload;
    return std::ranges::any_of(disk_.list_files(), [&](const std::string& path) {
      const simulator::FileContents& contents = disk_.get_contents(path);
      const Buffer bytes = contents.read(0, contents.get_size());
      return to_string_view(bytes).find(to_string_view(payload)) != std::string_view::npos;
    });
  };
  const auto count_old_files = [&] {
    ReplaceFilesRequest request;
    request.set_node_id(get_value(node_id_));
    request.set_erasure_id(7);
    const Result<Buffer> response = send_request(replace_files_method, serialize_message(request));
    cluster_.run_for(100ms);
    return parse_message<ReplaceFilesResponse>(response.value())->old_file_count();
  };
  ASSERT_OK(stream_.write_entries(3));
  for (int count = 0; count < 3; ++count) EXPECT_GT(count_old_files(), 0);
  EXPECT_TRUE(has_payload(3));
  ASSERT_OK(stream_.commit_fold());
  ASSERT_OK(stream_.write_entries(3));
  count_old_files();
  EXPECT_EQ(count_old_files(), 0);
  EXPECT_FALSE(has_payload(3));
  EXPECT_TRUE(has_payload(6));
  EXPECT_FALSE(has_loss_after_restart());
  EXPECT_OK(stream_.recover_and_check());
}

TEST_F(LogNodeTest, DetectsEmptyDisk) {
  cluster_.wipe_node(node_index_);
  EXPECT_EQ(get_node_status().lost_through_start_count, 1);
  EXPECT_FALSE(has_loss_after_restart());
  EXPECT_EQ(get_node_status().lost_through_start_count, 1);
}

TEST_F(LogNodeTest, DetectsRollbackBehindHighWaterMark) {
  const simulator::SimulatedDisk::Snapshot snapshot = disk_.take_snapshot();
  ASSERT_OK(stream_.write_entries(1));
  cluster_.run_for(3s);
  host_.kill();
  disk_.roll_back(snapshot);
  cluster_.restart_node(node_index_);
  EXPECT_EQ(get_node_status().lost_through_start_count, 1);
}

TEST_F(LogNodeTest, TreatsBadLastFrameAsTornWrite) {
  ASSERT_OK(stream_.write_entries(2));
  cluster_.damage_entry(node_index_, 2);
  EXPECT_FALSE(has_loss_after_restart());
  EXPECT_GT(get_node_status().batch_bytes, 0);
}

TEST_F(LogNodeTest, TreatsBadLastFrameBelowHighWaterMarkAsDamage) {
  ASSERT_OK(stream_.write_entries(2));
  cluster_.run_for(3s);
  cluster_.damage_entry(node_index_, 2);
  EXPECT_TRUE(has_loss_after_restart());
}

TEST_F(LogNodeTest, ReportsDamageInEarlierFileOnceAndKeepsOtherBatches) {
  ASSERT_OK(stream_.write_entries(40));
  const uint64_t batch_bytes = get_node_status().batch_bytes;
  cluster_.damage_entry(node_index_, 15);
  EXPECT_TRUE(has_loss_after_restart());
  EXPECT_EQ(get_node_status().batch_bytes, batch_bytes / 40 * 39);
  EXPECT_FALSE(has_loss_after_restart());
}

TEST_F(LogNodeTest, DetectsMissingFile) {
  ASSERT_OK(stream_.write_entries(40));
  ASSERT_OK(cluster_.run(disk_.remove_file(disk_.list_files().front())));
  EXPECT_TRUE(has_loss_after_restart());
}

TEST_F(LogNodeTest, SalvagesBatchesBehindDamagedManifest) {
  ASSERT_OK(stream_.write_entries(20));
  const uint64_t batch_bytes = get_node_status().batch_bytes;
  disk_.get_contents(disk_.list_files().at(1)).flip_bit(20, 0);
  EXPECT_TRUE(has_loss_after_restart());
  EXPECT_EQ(get_node_status().batch_bytes, batch_bytes);
}

TEST_F(LogNodeTest, RefusesDirectoryOfAnotherNode) {
  host_.kill();
  disk_.roll_back(stream_.get_member_host(1).get_disk().take_snapshot());
  EXPECT_EQ(cluster_.run(cluster_.start_node(node_index_)).code(), StatusCode::kFailedPrecondition);
}

TEST_F(LogNodeTest, RecyclesFilesAndShrinksWhenIdle) {
  std::vector<std::string> files;
  for (int round = 0; round < 30; ++round) {
    if (round == 20) files = disk_.list_files();
    ASSERT_OK(stream_.write_entries(25, 16000));
    ASSERT_OK(stream_.commit_fold());
  }
  EXPECT_EQ(disk_.list_files(), files);
  cluster_.run_for(2min);
  EXPECT_EQ(disk_.list_files().size(), 2);
  EXPECT_EQ(get_node_status().file_bytes, disk_.get_used_bytes());
  EXPECT_FALSE(has_loss_after_restart());
}

TEST_F(LogNodeTest, ReturnsTheSpaceOfAPastBacklogUnderLoad) {
  ASSERT_OK(stream_.write_entries(70, 16000));
  const uint64_t peak_bytes = get_node_status().file_bytes;
  for (int round = 0; round < 100; ++round) {
    ASSERT_OK(stream_.write_entries(1, 16000));
    ASSERT_OK(stream_.commit_fold());
    cluster_.run_for(1s);
  }
  EXPECT_LT(get_node_status().file_bytes, peak_bytes / 2);
  EXPECT_FALSE(has_loss_after_restart());
}

TEST(LogFilesTest, SteadyLoadCreatesNoFiles) {
  LogNodeOptions options = create_small_log_options();
  options.min_file_size = 32 * kibibyte;
  options.max_file_size = mebibyte;
  TestStream stream(5, {}, options);
  uint64_t previous_file_bytes = 0;
  for (int second = 0; second < 150; ++second) {
    ASSERT_OK(stream.write_entries(30, 16000));
    if (second % 6 == 5) ASSERT_OK(stream.commit_fold());
    stream.get_cluster().run_for(1s);
    const uint64_t file_bytes =
        stream.get_cluster().get_log_status(stream.get_member(0)).file_bytes;
    if (second >= 40) ASSERT_LE(file_bytes, previous_file_bytes) << "second=" << second;
    previous_file_bytes = file_bytes;
  }
}

TEST(LogFilesTest, GrowingLogOfLargeFramesWritesItsSpaceOnce) {
  LogNodeOptions options = create_small_log_options();
  options.max_file_size = 4 * mebibyte;
  TestStream stream(3, {}, options);
  LogCluster& cluster = stream.get_cluster();
  ASSERT_OK(stream.write_entries(40, 300 * kibibyte));
  stream.get_member_host(0).get_disk().get_options().bandwidth =
      std::make_shared<simulator::SimulatedBandwidth>(20 * mebibyte);
  const Duration start_time = cluster.get_time();
  ASSERT_OK(stream.write_entries(64, 300 * kibibyte));
  EXPECT_LT(cluster.get_time() - start_time, 1200ms);
}

TEST_F(LogNodeTest, RefusesAppendsWhenFullUntilFold) {
  EXPECT_EQ(stream_.write_entries(1000, 16000).code(), StatusCode::kDeadlineExceeded);
  EXPECT_TRUE(get_node_status().is_full);
  EXPECT_LE(disk_.get_used_bytes(), create_bounded_options().capacity_bytes);
  EXPECT_TRUE(stream_.get_writer().is_fold_high_priority());
  EXPECT_TRUE(stream_.get_writer().has_lease());
  ASSERT_OK(stream_.commit_fold());
  EXPECT_TRUE(stream_.wait_until_acknowledged());
}

TEST_F(LogNodeTest, GrantsLeaseToNewStreamWhenEveryLogIsFull) {
  EXPECT_FALSE(stream_.write_entries(1000, 16000).ok());
  stream_.kill_writer();
  SimulatedNode& client = cluster_.get_client(1);
  StreamWriter& successor = client.adopt_object(
      cluster_.run(client.call(StreamWriter::create(client.get_context(), 0, {})), 5s));
  EXPECT_TRUE(cluster_.run_until([&] { return successor.has_lease(); }, 5s));
}

TEST_F(LogNodeTest, StoresEachCopyForRecoveryOnceEvenBeyondCapacity) {
  CopyBatchRequest request;
  request.mutable_target()->set_node_id(get_value(node_id_));
  request.mutable_target()->set_stream_id(get_value(stream_.get_id()));
  for (const uint64_t batch_number : {1, 2, 2, 2}) {
    const Buffer batch = create_test_batch(stream_.get_id(), batch_number, 2 * mebibyte);
    request.set_batch(batch.data(), batch.size());
    EXPECT_OK(send_request(copy_batch_method, serialize_message(request)));
  }
  EXPECT_LT(disk_.get_used_bytes(), 5 * mebibyte);
}

TEST_F(LogNodeTest, RecyclesFilesAndRecoversWhenEveryDeviceIsFull) {
  for (size_t index = 0; index < max_member_count; ++index) {
    simulator::SimulatedDisk& disk = stream_.get_member_host(index).get_disk();
    disk.get_options().capacity_bytes = disk.get_used_bytes();
  }
  for (int round = 0; round < 5; ++round) {
    EXPECT_FALSE(stream_.write_entries(1000).ok());
    ASSERT_OK(stream_.commit_fold());
    ASSERT_TRUE(stream_.wait_until_acknowledged());
  }
  EXPECT_FALSE(stream_.write_entries(1000).ok());
  EXPECT_OK(stream_.recover_and_check());
}

TEST_F(LogNodeTest, SurvivesFullDevice) {
  disk_.get_options().capacity_bytes = disk_.get_used_bytes();
  ASSERT_OK(stream_.write_entries(20, 16000));
  EXPECT_TRUE(get_node_status().is_full);
  disk_.get_options() = {};
  cluster_.run_for(2s);
  EXPECT_OK(get_node_status().device_status);
  EXPECT_OK(send_request(append_method, create_append(create_test_batch(StreamId{5}, 1, 16000))));
}

TEST_F(LogNodeTest, DropsBatchesThatWereFoldedWhileItWasDown) {
  ASSERT_OK(stream_.write_entries(5));
  host_.kill();
  ASSERT_OK(stream_.commit_fold());
  stream_.kill_writer();
  cluster_.restart_node(node_index_);
  EXPECT_EQ(get_node_status().batch_bytes, 0);
}

TEST_F(LogNodeTest, DropsBatchesWhoseFoldNoWriterReports) {
  ASSERT_OK(stream_.write_entries(5));
  stream_.block_members(stream_.get_writer_host(), {0});
  ASSERT_OK(stream_.commit_fold());
  stream_.kill_writer();
  EXPECT_GT(get_node_status().batch_bytes, 0);
  cluster_.run_for(5s);
  EXPECT_EQ(get_node_status().batch_bytes, 0);
}

TEST_F(LogNodeTest, StopsAfterFailedWrite) {
  disk_.get_options().write_error_probability = 1;
  ASSERT_OK(stream_.write_entries(1));
  disk_.get_options() = {};
  cluster_.run_for(5s);
  EXPECT_FALSE(get_node_status().device_status.ok());
  EXPECT_FALSE(send_request(append_method, create_append({})).ok());
}

TEST_F(LogNodeTest, StopsWhenAnotherProcessRegistersItsId) {
  cluster_.get_etcd().put(get_log_node_key(node_id_), LogNodeRecord().SerializeAsString());
  ASSERT_OK(stream_.write_entries(1));
  cluster_.run_for(3s);
  EXPECT_THAT(get_node_status().device_status.ToString(), testing::HasSubstr("another process"));
}

TEST_F(LogNodeTest, RejectsBadRequestsWithoutHarm) {
  const Buffer batch = create_test_batch(StreamId{5}, 1, 100);
  const Buffer damaged_batch = Buffer::copy_from(batch);
  damaged_batch.data()[batch.size() - 1] ^= std::byte{1};
  ReadPayloadsRequest oversized_read;
  oversized_read.mutable_target()->set_node_id(get_value(node_id_));
  oversized_read.set_locations(
      std::string(to_string_view(get_object_bytes(PayloadLocation{.size = UINT32_MAX}))));
  const std::tuple<rpc::Method, Buffer, const char*> cases[] = {
      {append_method, Buffer::allocate_zeroed(3), "truncated"},
      {append_method, Buffer::allocate_zeroed(sizeof(AppendHeader)), "version=0"},
      {append_method, create_append(batch.slice(0, 50)), "size=50"},
      {append_method, create_append(damaged_batch), "checksum"},
      {append_method, create_append(create_test_batch(StreamId{6}, 1, 100)), "stream_id=6"},
      {seal_method, Buffer::copy_from(to_bytes("\xff")), "malformed"},
      {seal_method, serialize_message(SealRequest()), "node_id=0"},
      {read_payloads_method, serialize_message(oversized_read), "exceed a limit"},
  };
  for (const auto& [method, body, expected_cause] : cases) {
    EXPECT_THAT(send_request(method, body).status().ToString(), testing::HasSubstr(expected_cause));
  }
  EXPECT_EQ(get_node_status().batch_bytes, 0);
  EXPECT_OK(send_request(append_method, create_append(batch)));
  EXPECT_EQ(get_node_status().batch_bytes, batch.size());
}

TEST_F(LogNodeTest, DoesNotTakeWrongChecksumInRequestForDamage) {
  ASSERT_OK(send_request(append_method, create_append(create_test_batch(StreamId{5}, 1, 100))));
  ReadPayloadsRequest request;
  request.mutable_target()->set_node_id(get_value(node_id_));
  request.mutable_target()->set_stream_id(5);
  for (const uint32_t offset : {112U, UINT32_MAX}) {
    const PayloadLocation location{.batch_number = BatchNumber{1}, .offset = offset, .size = 100};
    request.mutable_locations()->append(to_string_view(get_object_bytes(location)));
  }
  const Buffer response = send_request(read_payloads_method, serialize_message(request)).value();
  EXPECT_EQ(to_string_view(response), std::string(2, '\0'));
  cluster_.run_for(1s);
  EXPECT_EQ(get_node_status().lost_through_start_count, 0);
}

}  // namespace
}  // namespace varve::log
