#include <gmock/gmock.h>

#include "disk/disk_cluster.h"

namespace varve::disk {
namespace {

// Disk "a" has the writes "first" and "later", and then a restore of the first one.
class RevertRestoreTest : public testing::Test {
 protected:
  static constexpr SequenceNumber restore_sequence{3};

  void SetUp() override {
    ASSERT_OK(cluster_.create_disk("a"));
    const TestClient client = cluster_.attach(0, "a").value();
    ASSERT_OK(cluster_.write_text(client, "first"));
    ASSERT_OK(cluster_.write_text(client, "later"));
    cluster_.detach(client);
    ASSERT_EQ(cluster_.run_admin(admin_.restore_in_place({"a", SequenceNumber{1}}, false)).value(),
              restore_sequence);
  }

  DiskRecord read_disk_record(const std::string& name) {
    return cluster_.run_admin(find_live_disk(cluster_.get_node(4).get_context().meta, name))->value;
  }
  Status revert_restore(const std::string& name, SequenceNumber sequence) {
    return cluster_.run_admin(
        admin_.revert_restore(format_qualified_name(name, read_disk_record(name).id()), sequence));
  }
  void wait_for_release() {
    cluster_.run_for(1min);
    ASSERT_EQ(read_disk_record("a").owner_stream_id(), 0);
  }
  void expect_refusal() {
    const SequenceNumber last_sequence = cluster_.get_last_sequence("a").value();
    EXPECT_TRUE(absl::IsFailedPrecondition(revert_restore("a", restore_sequence)));
    EXPECT_EQ(cluster_.get_last_sequence("a").value(), last_sequence);
  }

  DiskCluster cluster_;
  DiskAdmin& admin_ = cluster_.get_admin();
};

TEST_F(RevertRestoreTest, RevertsOnce) {
  ASSERT_OK(revert_restore("a", restore_sequence));
  expect_refusal();
  EXPECT_OK(cluster_.check_contents(0, "a", "later"));
}

TEST_F(RevertRestoreTest, RevertsAfterIdleReleases) {
  wait_for_release();
  ASSERT_OK(cluster_.run_admin(admin_.check_no_writer("a")));
  wait_for_release();
  ASSERT_OK(revert_restore("a", restore_sequence));
  EXPECT_OK(cluster_.check_contents(1, "a@now", "later"));
}

TEST_F(RevertRestoreTest, RefusesAfterAWrite) {
  const TestClient client = cluster_.attach(0, "a").value();
  ASSERT_OK(cluster_.write_text(client, "guest"));
  cluster_.detach(client);
  expect_refusal();
  wait_for_release();
  expect_refusal();
}

TEST_F(RevertRestoreTest, RefusesUnderAReaderThatThenWrites) {
  const TestClient client = cluster_.attach(0, "a").value();
  expect_refusal();
  EXPECT_OK(cluster_.write_text(client, "guest"));
}

TEST_F(RevertRestoreTest, RefusesForAReaderWhoseGatewayIsAway) {
  cluster_.detach(cluster_.attach(0, {.export_name = "a", .is_resumable = true}).value());
  wait_for_release();
  expect_refusal();
  wait_for_release();
  expect_refusal();
}

TEST_F(RevertRestoreTest, RefusesForAReaderWhoseOwnerHasFailed) {
  wait_for_release();
  ASSERT_OK(cluster_.attach(0, {.export_name = "a", .is_resumable = true}));
  cluster_.get_host(0).kill();
  expect_refusal();
}

TEST_F(RevertRestoreTest, RefusesIfTheRestoreHasFencedAClient) {
  for (const bool is_resumable : {false, true}) {
    wait_for_release();
    const TestClient client =
        cluster_.attach(0, {.export_name = "a", .is_resumable = is_resumable}).value();
    const SequenceNumber sequence =
        cluster_.run_admin(admin_.restore_in_place({"a", SequenceNumber{2}}, false)).value();
    EXPECT_TRUE(absl::IsFailedPrecondition(revert_restore("a", sequence)));
    cluster_.detach(client);
    wait_for_release();
    EXPECT_TRUE(absl::IsFailedPrecondition(revert_restore("a", sequence)));
  }
}

TEST_F(RevertRestoreTest, RefusesIfTheRestoreHasFencedAWriterWhoseGatewayIsAway) {
  const TestClient client = cluster_.attach(0, {.export_name = "a", .is_resumable = true}).value();
  ASSERT_OK(cluster_.write_text(client, "guest", 1));
  cluster_.detach(client);
  const SequenceNumber sequence =
      cluster_.run_admin(admin_.restore_in_place({"a", SequenceNumber{2}}, true)).value();
  EXPECT_TRUE(absl::IsFailedPrecondition(revert_restore("a", sequence)));
}

TEST_F(RevertRestoreTest, DeletesOnlyACloneThatWasNeverOpened) {
  for (const char* name : {"unused", "opened"})
    ASSERT_OK(cluster_.create_disk(name, DiskVersion{"a", {}}));
  ASSERT_OK(cluster_.check_contents(0, "opened", "first"));
  cluster_.run_for(1min);
  EXPECT_TRUE(absl::IsFailedPrecondition(revert_restore("opened", {})));
  EXPECT_TRUE(absl::IsInvalidArgument(cluster_.run_admin(admin_.revert_restore("unused", {}))));
  ASSERT_OK(revert_restore("unused", {}));
  EXPECT_TRUE(absl::IsNotFound(cluster_.attach(0, "unused").status()));
  ASSERT_OK(cluster_.run_admin(admin_.undelete_disk("unused")));
  EXPECT_OK(cluster_.check_contents(0, "unused", "first"));
}

}  // namespace
}  // namespace varve::disk
