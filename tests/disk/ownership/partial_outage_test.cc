// Faults that leave an owner with its log, but without etcd or without one other server.

#include "disk/disk_cluster.h"
#include "disk/protocol/owner_protocol.h"

namespace varve::disk {
namespace {

// Node 0 owns disk "a", and node 4 acts as the controller.
class PartialOutageTest : public testing::Test, public DiskCluster {
 protected:
  PartialOutageTest() {
    EXPECT_OK(create_disk("a"));
    client_ = attach(0, {.export_name = "a", .is_resumable = true}).value();
    EXPECT_OK(write_text(client_, "text"));
  }

  void recover_orphans_for(Duration duration) {
    for (const Duration end_time = get_time() + duration; get_time() < end_time; run_for(1s)) {
      run_admin(get_admin().recover_orphans()).IgnoreError();
    }
  }

  // Sends the balancer's request, and then reads through the attachment.
  Status read_after_move_request() {
    OwnerRequest request = make_owner_request(client_.get_attachment().get_info().disk_id);
    request.mutable_release()->set_next_node_id(2);
    request.mutable_release()->set_condition(OwnerRequest::Release::ONLY_GATEWAYS_ATTACHED);
    run_admin(call_server_node<OwnerResponse>(get_node(node_count - 1).get_context(), NodeId{1},
                                              owner_request_method, request, 3s))
        .IgnoreError();
    return read_text(client_, 0, 4).status();
  }

  TestClient client_;
};

TEST_F(PartialOutageTest, OwnerThatAloneLacksEtcdLosesItsDisks) {
  get_network().partition(get_host(0), get_etcd().get_host());
  recover_orphans_for(14s);
  EXPECT_OK(check_contents(1, "a", "text"));
  EXPECT_FALSE(write_text(client_, "late").ok());
}

TEST_F(PartialOutageTest, OwnerKeepsItsDisksIfEtcdReturnsToItLast) {
  recover_orphans_for(2s);
  const auto block = get_network().partition(get_host(0), get_etcd().get_host());
  recover_orphans_for(5s);
  get_etcd().get_options().is_available = false;
  recover_orphans_for(30s);
  get_etcd().get_options().is_available = true;
  recover_orphans_for(4s);
  get_network().unblock(block);
  recover_orphans_for(20s);
  EXPECT_OK(write_text(client_, "late"));
}

TEST_F(PartialOutageTest, NoMoveBeginsWithoutEtcd) {
  ASSERT_OK(fold_disk("a"));
  get_etcd().get_options().is_available = false;
  EXPECT_OK(read_after_move_request());
  EXPECT_OK(write_text(client_, "late"));
  EXPECT_OK(read_after_move_request());
  EXPECT_OK(write_text(client_, "last"));
}

TEST_F(PartialOutageTest, DiskWaitsForAnOutageThatBeginsAtTheCommitOfItsMove) {
  ASSERT_OK(fold_disk("a"));
  get_etcd().set_commit_hook([](const simulator::Host& /*client*/, const meta::Transaction& sent) {
    return sent.mutations.front().key.starts_with(disk_key_prefix)
               ? simulator::CommitFault::lose_request
               : simulator::CommitFault::none;
  });
  EXPECT_THAT(read_after_move_request().ToString(), testing::ContainsRegex("leaving|left"));

  get_etcd().set_commit_hook({});
  run_for(5s);
  EXPECT_OK(check_contents(1, "a", "text"));
}

TEST_F(PartialOutageTest, LargeWritesTakeTheLogWithoutEtcdAndOneStoreNode) {
  exports::Attachment& attachment = client_.get_attachment();
  get_etcd().get_options().is_available = false;
  get_host(1).kill();
  run_for(5s);
  ASSERT_TRUE(attachment.should_store_payload(0, mebibyte));
  std::string text;
  for (char byte = 'a'; byte <= 'z'; ++byte) text.append(block_size, byte);
  const Duration start_time = get_time();
  EXPECT_TRUE(store_text(client_, text).empty());
  EXPECT_LT(get_time() - start_time, 1500ms);
  EXPECT_FALSE(attachment.should_store_payload(0, mebibyte));
  run_for(11s);
  EXPECT_TRUE(attachment.should_store_payload(0, mebibyte));
}

TEST_F(PartialOutageTest, ConnectingOverACutLinkFencesNoOwner) {
  get_network().partition(get_host(0), get_host(1));
  EXPECT_EQ(attach(1, "a").status().code(), StatusCode::kAlreadyExists);
  EXPECT_OK(write_text(client_, "late"));
}

TEST_F(PartialOutageTest, CommandsReachTheOwnerOverACutLinkAndApplyOnce) {
  const SequenceNumber sequence = get_last_sequence("a").value();
  get_network().partition(get_host(0), get_host(node_count - 1));
  ASSERT_OK(run_admin(get_admin().resize_disk("a", 2 * test_disk_size, {})).status());
  EXPECT_OK(fold_disk("a"));
  get_network().unblock_all();
  run_for(10s);
  EXPECT_EQ(get_value(get_last_sequence("a").value()), get_value(sequence) + 1);
  EXPECT_OK(write_text(client_, "late"));
}

TEST_F(PartialOutageTest, ControllerBehindACutLinkFencesNoOwner) {
  get_network().partition(get_host(0), get_host(node_count - 1));
  recover_orphans_for(30s);
  EXPECT_OK(write_text(client_, "late"));
}

}  // namespace
}  // namespace varve::disk
