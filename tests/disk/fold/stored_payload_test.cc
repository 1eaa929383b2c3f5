#include "disk/nbd_disk_cluster.h"
#include "support/known_failure.h"

namespace varve::disk {
namespace {

const std::string text =
    std::string(block_size, 'a') + std::string(block_size, '\0') + std::string(block_size, 'c');

// Disk "a" on node 0, which folds only on request.
class StoredPayloadScenario : public DiskCluster {
 public:
  StoredPayloadScenario() : DiskCluster(1, {.max_fold_delay = 1h}) {
    EXPECT_OK(create_disk("a"));
    client = attach(0, "a").value();
  }

  Status write_stored_text() { return write_reference(client, text, store_text(client, text)); }
  Status collect_and_check(size_t node_index) {
    VARVE_RETURN_IF_ERROR(collect_garbage());
    return check_contents(node_index, "a", text);
  }

  TestClient client;
};

TEST(StoredPayloadTest, LogsOnlyHashesAndMergesWithLaterPartialWrites) {
  StoredPayloadScenario cluster;
  ASSERT_OK(cluster.write_stored_text());
  EXPECT_LT(
      cluster.run(cluster.get_node(0).call(cluster.get_service(0).get_status())).unfolded_bytes,
      block_size);
  ASSERT_OK(cluster.write_text(cluster.client, "patch"));
  const std::string expected = "patch" + text.substr(5);
  EXPECT_EQ(cluster.read_text(cluster.client, 5000, 5000).value(), expected.substr(5000, 5000));
  EXPECT_OK(cluster.check_contents(0, "a", expected));
  cluster.get_host(0).kill();
  EXPECT_OK(cluster.check_contents(1, "a", expected));
  EXPECT_OK(cluster.check_contents(2, "a@1", text));
  EXPECT_OK(cluster.check_contents(2, "a@2", expected));
}

TEST(StoredPayloadTest, LargeUnalignedWriteBypassesTheLog) {
  NbdDiskCluster cluster(/*is_shared=*/false);
  ASSERT_OK(cluster.create_disk("large", 2 * mebibyte));
  const auto client = cluster.connect_stock(NbdDiskCluster::owner_address, "large").value();
  std::string expected(mebibyte + 2 * block_size, 'a');
  ASSERT_OK(cluster.write(*client, expected));
  ASSERT_OK(cluster.fold_disk("large"));
  std::string bytes;
  for (int number = 0; bytes.size() < mebibyte; ++number) bytes += std::to_string(number);
  bytes.resize(mebibyte + 1024);
  ASSERT_OK(cluster.run(client->write(3584, Buffer::copy_from(to_bytes(bytes)))));
  expected.replace(3584, bytes.size(), bytes);
  EXPECT_LT(
      cluster.run(cluster.get_node(0).call(cluster.get_service(0).get_status())).unfolded_bytes,
      mebibyte / 8);
  EXPECT_TRUE(cluster.read(*client, expected.size()).value() == expected);
  cluster.get_host(0).kill();
  EXPECT_OK(cluster.check_contents(1, "large", expected));
  EXPECT_OK(cluster.check_contents(1, "large@2", expected));
}

// The stripes' counterpart is StripedPayloadTest.DuplicateIsWrittenInFullAndItsFoldDiscardsIt.
TEST(StoredPayloadTest, DurationOfAReplicatedWriteDoesNotRevealADuplicate) {
  NbdDiskCluster cluster(/*is_shared=*/false);
  constexpr Duration device_latency = 10ms;
  for (size_t index = 0; index < DiskCluster::node_count; ++index)
    cluster.get_host(index).get_disk().get_options().latency = {device_latency, device_latency};
  // Returns the shortest of several writes, of which each may also wait for background work.
  const auto measure_writes = [&](const std::string& name) {
    EXPECT_OK(cluster.create_disk(name, mebibyte));
    const auto client = cluster.connect_stock(NbdDiskCluster::owner_address, name).value();
    Duration min_duration = Duration::max();
    for (int write_index = 0; write_index < 8; ++write_index) {
      std::string bytes;
      while (bytes.size() < mebibyte) bytes += fmt::format("{} {} ", write_index, bytes.size());
      bytes.resize(mebibyte);
      const Duration start_time = cluster.get_time();
      EXPECT_OK(cluster.write(*client, bytes));
      min_duration = std::min(min_duration, cluster.get_time() - start_time);
      cluster.run_for(1s);
    }
    return min_duration;
  };
  const Duration new_duration = measure_writes("first");
  const Duration duplicate_duration = measure_writes("second");
  expect_known_failure("the duplicate is faster", [&] {
    if (duplicate_duration > new_duration - device_latency / 2) return Status();
    return make_error(StatusCode::kInternal, "the duplicate is faster: {} ms against {} ms",
                      duplicate_duration / 1ms, new_duration / 1ms);
  });
}

// A successor of the former release would take the reference for one of fewer blocks.
TEST(StoredPayloadTest, UnalignedWriteTakesTheLogBeforeVersion3) {
  NbdDiskCluster cluster(/*is_shared=*/false, meta::ClusterVersion::v2);
  exports::Attachment& attachment = cluster.attach(0, "a").value().get_attachment();
  cluster.run_for(1s);
  EXPECT_TRUE(attachment.should_store_payload(0, mebibyte));
  EXPECT_FALSE(attachment.should_store_payload(512, mebibyte));
}

// The rate limit precedes the buffering of a payload, so it need not force one into the log.
TEST(StoredPayloadTest, OversizedWriteBypassesTheLogEvenOnARateLimitedDisk) {
  StoredPayloadScenario cluster;
  exports::Attachment& attachment = cluster.client.get_attachment();
  ASSERT_OK(cluster.run_admin(cluster.get_admin().change_settings("a", {.max_iops = 1})));
  EXPECT_FALSE(attachment.should_store_payload(0, mebibyte / 2));
  EXPECT_TRUE(attachment.should_store_payload(0, mebibyte));
}

TEST(StoredPayloadTest, OnlyARareOversizedWriteAmongSmallOnesTakesTheLog) {
  StoredPayloadScenario cluster;
  exports::Attachment& attachment = cluster.client.get_attachment();
  // The number of small writes, the length of the next write, and whether it bypasses the log.
  const std::tuple<int, uint32_t, bool> steps[] = {
      {3, mebibyte, true},  {1, mebibyte, false}, {1, mebibyte, true}, {1000, 3 * mebibyte, true},
      {0, mebibyte, false}, {0, mebibyte, false}, {0, mebibyte, true}};
  for (size_t step_index = 0; step_index < std::size(steps); ++step_index) {
    const auto& [small_count, length, expected_is_stored] = steps[step_index];
    for (int index = 0; index < small_count; ++index)
      ASSERT_FALSE(attachment.should_store_payload(0, block_size));
    EXPECT_EQ(attachment.should_store_payload(0, length), expected_is_stored)
        << "step_index=" << step_index;
  }
}

TEST(StoredPayloadTest, CycleHasLiveStreamsMarkTheirReferences) {
  expect_rule_is_necessary("disk.mark_references_of_live_streams", "store node has hash",
                           []() -> Status {
                             StoredPayloadScenario cluster;
                             VARVE_RETURN_IF_ERROR(cluster.write_stored_text());
                             return cluster.collect_and_check(0);
                           });
}

TEST(StoredPayloadTest, CycleMarksTheReferencesOfFencedStreams) {
  expect_rule_is_necessary("disk.mark_references_of_fenced_streams", "store node has hash",
                           []() -> Status {
                             StoredPayloadScenario cluster;
                             VARVE_RETURN_IF_ERROR(cluster.write_stored_text());
                             // The takeover of another disk fences the stream, and leaves "a" in
                             // it.
                             VARVE_RETURN_IF_ERROR(cluster.create_disk("b"));
                             VARVE_RETURN_IF_ERROR(cluster.attach(0, "b").status());
                             VARVE_RETURN_IF_ERROR(cluster.run(cluster.start_node(0)));
                             VARVE_RETURN_IF_ERROR(cluster.attach(1, "b").status());
                             return cluster.collect_and_check(1);
                           });
}

TEST(StoredPayloadTest, PutThatOverlapsTheStartOfACycleIsLoggedInFull) {
  expect_rule_is_necessary(
      "disk.reference_needs_current_epoch", "store node has hash", []() -> Status {
        StoredPayloadScenario cluster;
        const Buffer reference = cluster.store_text(cluster.client, text);
        VARVE_RETURN_IF_ERROR(cluster.collect_garbage());
        VARVE_RETURN_IF_ERROR(cluster.write_reference(cluster.client, text, reference));
        return cluster.check_contents(0, "a", text);
      });
}

TEST(StoredPayloadTest, FoldThatPrecedesTheMarkingMarksItsReferences) {
  expect_rule_is_necessary("disk.fold_marks_references", "store node has hash", []() -> Status {
    StoredPayloadScenario cluster;
    VARVE_RETURN_IF_ERROR(cluster.write_stored_text());
    cluster.set_before_marking(
        [&]() -> Task<> { EXPECT_OK(co_await cluster.get_admin().resolve_range("a", {})); });
    return cluster.collect_and_check(0);
  });
}

}  // namespace
}  // namespace varve::disk
