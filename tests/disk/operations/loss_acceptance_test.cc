#include <gmock/gmock.h>

#include "disk/catalog/catalog.h"
#include "disk/disk_cluster.h"

namespace varve::disk {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

const std::string folded_text(block_size, 'f');
const std::string unfolded_text(block_size, 'u');
const std::string later_text(block_size, 'l');

// Node 0 has folded one write to disk "a", and has acknowledged a second one.
class LossAcceptanceTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(cluster_.create_disk("a"));
    const TestClient client = cluster_.attach(0, "a").value();
    info_ = client.get_attachment().get_info();
    ASSERT_OK(cluster_.write_text(client, folded_text));
    ASSERT_OK(cluster_.fold_disk("a"));
    ASSERT_OK(cluster_.write_text(client, unfolded_text));
  }

  // The members of node 0's segment. The first three have the writes.
  std::vector<size_t> list_member_indexes() {
    const CatalogSnapshot catalog =
        cluster_.run_admin(read_catalog(cluster_.get_node(4).get_context().meta)).value();
    const log::StreamRecord& stream =
        catalog.streams.at(StreamId{catalog.disks.at(0).value.owner_stream_id()}).value;
    std::vector<size_t> indexes;
    for (const log::SegmentMember& member : stream.segments().rbegin()->members())
      indexes.push_back(member.node_id() - 1);
    return indexes;
  }
  // The store keeps its data, as it does on dedicated nodes.
  void wipe_logs(const std::vector<size_t>& node_indexes) {
    for (const size_t index : node_indexes) cluster_.get_host(index).kill();
    cluster_.get_network().unblock_all();
    for (const size_t index : node_indexes) {
      FileSystem& files = cluster_.get_host(index).get_disk();
      const auto names = cluster_.run(files.list_directory("/data/log")).value();
      for (const std::string& name : names) {
        ASSERT_OK(cluster_.run(files.remove_file("/data/log/" + name)));
      }
    }
    ASSERT_OK(cluster_.run(cluster_.start_stopped_nodes()));
  }
  void recover_orphans() {
    for (int pass_count = 0; pass_count < 4; ++pass_count) {
      cluster_.run_admin(cluster_.get_admin().recover_orphans()).IgnoreError();
      cluster_.run_for(3s);
    }
  }
  Result<std::vector<LostStream>> list_lost_streams() {
    return cluster_.run_admin(cluster_.get_admin().list_lost_streams());
  }
  // Returns the names of the affected disks. Their clones take the same names.
  std::vector<std::string> accept_losses() {
    std::vector<std::string> names;
    std::vector<StreamId> ids;
    const std::vector<LostStream> streams = list_lost_streams().value();
    for (const LostStream& stream : streams) {
      ids.push_back(stream.id);
      names.insert(names.end(), stream.disk_names.begin(), stream.disk_names.end());
    }
    EXPECT_OK(cluster_.run_admin(cluster_.get_admin().accept_losses(ids, /*are_hosts_off=*/true)));
    meta::MetaStore& meta = cluster_.get_node(4).get_context().meta;
    const std::vector<RecoveryClone> clones =
        cluster_.run_admin(list_recovery_clones(meta)).value();
    for (const RecoveryClone& clone : clones) {
      if (!cluster_
               .run_admin(
                   cluster_.get_admin().create_recovery_clone(clone, clone.sealed_disk_name()))
               .ok())
        continue;
      meta::Transaction removal;
      removal.mutations.push_back(
          {get_recovery_clone_key(DiskId{clone.sealed_disk_id()}), std::nullopt});
      cluster_.get_etcd().apply(removal);
    }
    return names;
  }
  std::string get_sealed_name() const {
    return format_qualified_name("a", get_value(info_.disk_id));
  }
  // A node that does not own the disk only names the owner.
  void expect_resumption_to_be_refused() {
    size_t refusal_count = 0;
    for (size_t index = 0; index < DiskCluster::node_count; ++index) {
      if (!cluster_.get_host(index).is_running()) continue;
      const Status status = cluster_
                                .attach(index, {.resumed_disk_id = info_.disk_id,
                                                .resumed_session_id = info_.session_id,
                                                .resumption_secret = info_.resumption_secret})
                                .status();
      if (absl::IsAlreadyExists(status)) continue;
      EXPECT_TRUE(absl::IsPermissionDenied(status) || absl::IsNotFound(status)) << status;
      ++refusal_count;
    }
    EXPECT_GT(refusal_count, 0);
  }
  void expect_cluster_to_work_again() {
    recover_orphans();
    EXPECT_THAT(list_lost_streams().value(), IsEmpty());
    EXPECT_OK(cluster_.collect_garbage());
  }

  DiskCluster cluster_{1, {.max_fold_delay = 1h, .operation_timeout = 15s}};
  exports::ExportInfo info_;
};

TEST_F(LossAcceptanceTest, TwoLostNodesLeaveNothingToAccept) {
  wipe_logs({0, 1});
  recover_orphans();
  EXPECT_THAT(list_lost_streams().value(), IsEmpty());
  EXPECT_OK(cluster_.check_contents(4, "a", unfolded_text));
}

TEST_F(LossAcceptanceTest, KeepsTheWritesThatARemainingNodeHas) {
  const std::vector<size_t> members = list_member_indexes();
  cluster_.get_host(0).kill();
  wipe_logs({members[0], members[1], members[3]});
  recover_orphans();
  EXPECT_THAT(accept_losses(), ElementsAre("a"));
  EXPECT_OK(cluster_.check_contents(4, "a", unfolded_text));
  expect_cluster_to_work_again();
}

TEST_F(LossAcceptanceTest, RewindsToTheLastIntactWriteAndFencesItsClients) {
  wipe_logs({0, 1, 2, 3, 4});
  recover_orphans();
  EXPECT_FALSE(cluster_.attach(1, "a").ok());
  EXPECT_FALSE(cluster_.collect_garbage().ok());

  EXPECT_THAT(accept_losses(), ElementsAre("a"));
  expect_resumption_to_be_refused();
  EXPECT_OK(cluster_.check_contents(1, "a", folded_text));
  ASSERT_OK(cluster_.write_text(cluster_.attach(2, "a").value(), later_text));
  EXPECT_OK(cluster_.check_contents(3, "a@1000000000002", later_text));
  EXPECT_TRUE(absl::IsOutOfRange(cluster_.check_contents(3, "a@1", later_text)));
  EXPECT_OK(cluster_.check_contents(3, get_sealed_name() + "@1", folded_text));
  EXPECT_EQ(cluster_.get_last_sequence(get_sealed_name()).value(), SequenceNumber{1});
  ASSERT_OK(cluster_.run(cluster_.start_stopped_nodes()));
  expect_cluster_to_work_again();
}

TEST_F(LossAcceptanceTest, WaitsForAnUnresponsiveNodeUnlessItIsRemoved) {
  wipe_logs({0, 1, 2, 3, 4});
  recover_orphans();
  cluster_.get_node(0).update_record(
      [](meta::NodeRecord& node) { node.set_state(meta::NODE_STATE_LOST); });
  cluster_.get_host(0).kill();
  EXPECT_THAT(std::string(list_lost_streams().status().message()),
              testing::HasSubstr("start it or remove it"));
  cluster_.get_node(0).update_record([](meta::NodeRecord& node) { node.set_is_removed(true); });
  EXPECT_THAT(accept_losses(), ElementsAre("a"));
  EXPECT_OK(cluster_.check_contents(1, "a", folded_text));
}

TEST_F(LossAcceptanceTest, ListsTheStreamOfARemovedServerThatNobodyHasFenced) {
  cluster_.get_host(0).pause();
  wipe_logs({1, 2, 3, 4});
  cluster_.get_host(0).kill();
  cluster_.get_node(0).update_record([](meta::NodeRecord& node) { node.set_is_removed(true); });
  EXPECT_THAT(accept_losses(), ElementsAre("a"));
  EXPECT_OK(cluster_.check_contents(1, "a", folded_text));
}

TEST_F(LossAcceptanceTest, ListsTheStreamsOfRestartedServersThatNobodyHasFenced) {
  wipe_logs({0, 1, 2, 3, 4});
  cluster_.run_for(2s);  // The servers respond again.
  EXPECT_THAT(accept_losses(), ElementsAre("a"));
  EXPECT_OK(cluster_.check_contents(1, "a", folded_text));
  expect_cluster_to_work_again();
}

TEST_F(LossAcceptanceTest, ListingDoesNotFenceALiveWriterThatCanStillFold) {
  const TestClient client = cluster_.attach(0, "a").value();
  wipe_logs({1, 2, 3, 4});
  EXPECT_THAT(accept_losses(), IsEmpty());
  EXPECT_OK(cluster_.check_contents(0, "a", unfolded_text));
  EXPECT_OK(cluster_.write_text(client, later_text));
}

TEST_F(LossAcceptanceTest, DropsTheWritesThatASuccessorAddedAfterTheLostOnes) {
  std::vector<size_t> other_indexes = list_member_indexes();
  const size_t spare_index = other_indexes.back();
  other_indexes.pop_back();
  cluster_.run_for(1s);  // The members learn of the acknowledgement, so recovery makes no copy.
  cluster_.get_host(0).kill();
  // The spare member takes the disk over, but is cut off before it can fetch the second write.
  cluster_.get_etcd().set_commit_hook(
      [&](const simulator::Host&, const meta::Transaction& transaction) {
        if (transaction.mutations.front().key.starts_with(disk_key_prefix)) {
          for (const size_t index : other_indexes)
            cluster_.get_network().isolate(cluster_.get_host(index));
        }
        return simulator::CommitFault::none;
      });
  const TestClient successor = cluster_.attach(spare_index, "a").value();
  cluster_.get_etcd().set_commit_hook({});
  wipe_logs(other_indexes);
  ASSERT_OK(cluster_.write_text(successor, later_text));
  ASSERT_FALSE(cluster_.fold_disk("a").ok());
  recover_orphans();

  EXPECT_THAT(accept_losses(), ElementsAre("a"));
  EXPECT_OK(cluster_.check_contents(1, "a", folded_text));
  EXPECT_EQ(cluster_.get_last_sequence(get_sealed_name()).value(), SequenceNumber{1});
  expect_cluster_to_work_again();
}

TEST_F(LossAcceptanceTest, ListsADiskWhoseHandedOverEntriesAreLostWhileTheirStreamLives) {
  ASSERT_OK(cluster_.create_disk("b"));
  const TestClient neighbor = cluster_.attach(0, "b").value();
  // Node 0 gets no copy of the third write.
  const simulator::LinkFilter own_log{&cluster_.get_host(0), &cluster_.get_host(0)};
  const auto block_id = cluster_.get_network().block({own_log});
  ASSERT_OK(cluster_.write_text(cluster_.attach(0, "a").value(), later_text));
  cluster_.get_network().reset_connections(own_log);
  cluster_.get_network().unblock(block_id);
  OwnerRequest request;
  request.set_disk_id(get_value(info_.disk_id));
  request.mutable_release()->set_next_node_id(2);
  SimulatedNode& node = cluster_.get_node(4);
  ASSERT_OK(cluster_.run(node.call(call_server_node<OwnerResponse>(
      node.get_context(), NodeId{1}, owner_request_method, request, 1min))));
  wipe_logs({1, 2, 3, 4});
  recover_orphans();
  ASSERT_OK(cluster_.write_text(neighbor, later_text));

  EXPECT_THAT(accept_losses(), ElementsAre("a"));
  EXPECT_OK(cluster_.write_text(neighbor, later_text));
  cluster_.run_for(20s);
  expect_resumption_to_be_refused();
  EXPECT_OK(cluster_.check_contents(1, "a", unfolded_text));
  expect_cluster_to_work_again();
}

TEST_F(LossAcceptanceTest, DiscardingADiskWithALostHeadLetsCollectionRun) {
  const simulator::SimulatedDisk::Snapshot confirmed_empty_disk{
      .directories = {"/data", "/data/store"}, .files = {{"/data/store/confirm_empty", {}}}};
  for (size_t index = 0; index < DiskCluster::node_count; ++index) {
    cluster_.get_host(index).kill();
    cluster_.get_host(index).get_disk().roll_back(confirmed_empty_disk);
  }
  ASSERT_OK(cluster_.run(cluster_.start_stopped_nodes()));
  recover_orphans();
  EXPECT_THAT(accept_losses(), SizeIs(1));
  EXPECT_FALSE(cluster_.collect_garbage().ok());

  ASSERT_OK(cluster_.run_admin(cluster_.get_admin().discard_disk("a")));
  EXPECT_THAT(accept_losses(), ElementsAre("a"));  // Its clone was still pending.
  expect_cluster_to_work_again();
  EXPECT_OK(cluster_.create_disk("a"));
}

}  // namespace
}  // namespace varve::disk
