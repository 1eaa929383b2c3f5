#include "disk/catalog/catalog.h"
#include "disk/disk_cluster.h"
#include "support/discard_result.h"

namespace varve::disk {
namespace {

const std::string text(block_size, 't');

// Node 0 owns the disks "a" and "b", each with a client.
class HandoverCluster : public DiskCluster {
 public:
  HandoverCluster() {
    EXPECT_OK(create_disk("a"));
    EXPECT_OK(create_disk("b"));
    client = attach(0, "a").value();
    other_client = attach(0, "b").value();
  }

  // Has node 0 give up "a", which no other node acquires yet.
  Task<Status> release_disk() {
    OwnerRequest request;
    request.set_disk_id(get_value(client.get_attachment().get_info().disk_id));
    request.mutable_release()->set_next_node_id(2);
    SimulatedNode& node = get_node(4);
    co_return get_status(co_await node.call(call_server_node<OwnerResponse>(
        node.get_context(), NodeId{1}, owner_request_method, request, 1min)));
  }

  log::StreamRecord get_former_stream() {
    const auto streams = run_admin(meta::list_messages<log::StreamRecord>(
        get_node(4).get_context().meta, log::stream_key_prefix));
    return *std::ranges::find(*streams, 1, &log::StreamRecord::node_id);
  }

  TestClient client;
  TestClient other_client;
};

TEST(DiskHandoverTest, MoveNeedsNoFoldAndDisturbsNoOtherDisk) {
  HandoverCluster cluster;
  ASSERT_OK(cluster.write_text(cluster.client, text));
  ASSERT_OK(cluster.write_text(cluster.other_client, text));
  for (size_t index = 0; index < DiskCluster::node_count; ++index) {
    cluster.get_host(index).get_disk().get_options().latency = {200ms, 200ms};
  }
  const Duration start_time = cluster.get_time();
  ASSERT_OK(cluster.run(cluster.release_disk()));
  EXPECT_LT(cluster.get_time() - start_time, 50ms);
  EXPECT_OK(cluster.check_contents(1, "a", text));
  for (size_t index = 0; index < DiskCluster::node_count; ++index) {
    cluster.get_host(index).get_disk().get_options() = {};
  }
  EXPECT_OK(cluster.write_text(cluster.other_client, text));
}

TEST(DiskHandoverTest, OnlyATakeoverMakesEntriesDegraded) {
  for (const bool is_takeover : {false, true}) {
    HandoverCluster cluster;
    ASSERT_OK(cluster.write_text(cluster.client, text));
    // The new owner cannot fold the entries at once.
    for (size_t index = 0; index < DiskCluster::node_count; ++index)
      cluster.get_host(index).get_disk().get_options().latency = {200ms, 200ms};
    if (is_takeover) cluster.get_host(0).kill();
    if (!is_takeover) ASSERT_OK(cluster.run(cluster.release_disk()));
    const Result<TestClient> client = cluster.attach(1, "a");
    ASSERT_OK(client);
    const DiskServerStatus status =
        cluster.run(cluster.get_node(client->node_index)
                        .call(cluster.get_service(client->node_index).get_status()));
    EXPECT_GT(status.unfolded_bytes, 0);
    EXPECT_EQ(status.has_degraded_entries, is_takeover);
  }
}

TEST(DiskHandoverTest, FormerOwnerTakesBackADiskThatNobodyAcquiresAndFreesItsLog) {
  HandoverCluster cluster;
  ASSERT_OK(cluster.write_text(cluster.client, text));
  cluster.get_host(1).kill();
  ASSERT_OK(cluster.run(cluster.release_disk()));
  cluster.run_for(8s);
  EXPECT_EQ(cluster.get_former_stream().folded_through(), 1);
  EXPECT_OK(cluster.check_contents(0, "a", text));
}

TEST(DiskHandoverTest, EntriesSurviveTheLossOfBothOwners) {
  HandoverCluster cluster;
  ASSERT_OK(cluster.write_text(cluster.client, text));
  ASSERT_OK(cluster.run_admin(cluster.get_admin().move_disk("a", NodeId{2})));
  cluster.get_host(0).cut_power();
  cluster.get_host(1).cut_power();
  EXPECT_OK(cluster.check_contents(2, "a", text));
}

TEST(DiskHandoverTest, LogKeepsTheEntriesThroughLaterFolds) {
  expect_rule_is_necessary(
      "log.hold_handed_over_batches", "of stream_id=[0-9]+ are missing", []() -> Status {
        HandoverCluster cluster;
        VARVE_RETURN_IF_ERROR(cluster.write_text(cluster.client, text));
        VARVE_RETURN_IF_ERROR(cluster.run(cluster.release_disk()));
        VARVE_RETURN_IF_ERROR(cluster.write_text(cluster.other_client, text));
        VARVE_RETURN_IF_ERROR(cluster.fold_disk("b"));
        VARVE_RETURN_IF_ERROR(cluster.write_text(cluster.other_client, text));
        // The spare members learn of a fold later.
        cluster.get_host(1).pause();
        const auto block =
            cluster.get_network().partition(cluster.get_host(0), cluster.get_etcd().get_host());
        cluster.run_for(3s);
        cluster.get_host(1).resume();
        cluster.get_network().unblock(block);
        return cluster.check_contents(1, "a", text);
      });
}

TEST(DiskHandoverTest, CloneWhoseFoldAHandoverOvertakesHasEveryWrite) {
  expect_rule_is_necessary(
      "disk.fold_request_follows_handover", "differs from the expected", []() -> Status {
        HandoverCluster cluster;
        VARVE_RETURN_IF_ERROR(cluster.write_text(cluster.client, text));
        // The release closes the disk only after the reply to its first commit.
        cluster.get_etcd().set_commit_hook(
            [&](const simulator::Host& client, const meta::Transaction&) {
              return &client == &cluster.get_host(0) ? simulator::CommitFault::hold
                                                     : simulator::CommitFault::none;
            });
        TaskGroup tasks;
        tasks.spawn(discard_result(cluster.release_disk()));
        cluster.run_for(100ms);
        cluster.get_etcd().set_commit_hook({});
        // The fold waits for etcd before it selects its disks.
        const auto block =
            cluster.get_network().block_one_way(cluster.get_host(0), cluster.get_etcd().get_host());
        tasks.spawn(discard_result(cluster.get_node(4).call(cluster.get_admin().create_disk(
            DiskCluster::make_new_disk("clone", DiskVersion{.name = "a"})))));
        cluster.run_for(100ms);
        cluster.get_etcd().release_held_commits();
        cluster.run_for(100ms);
        cluster.get_network().unblock(block);
        cluster.run_for(10s);
        return cluster.check_contents(2, "clone", text);
      });
}

TEST(DiskHandoverTest, DiskWithReferencesIsFoldedInstead) {
  expect_rule_is_necessary("disk.handover_excludes_references", "store node has hash",
                           []() -> Status {
                             HandoverCluster cluster;
                             VARVE_RETURN_IF_ERROR(cluster.write_reference(
                                 cluster.client, text, cluster.store_text(cluster.client, text)));
                             VARVE_RETURN_IF_ERROR(cluster.run(cluster.release_disk()));
                             VARVE_RETURN_IF_ERROR(cluster.collect_garbage());
                             return cluster.check_contents(1, "a", text);
                           });
}

TEST(DiskHandoverTest, RecordsTheHeadOfAFoldThatIsBeingCommitted) {
  expect_rule_is_necessary(
      "disk.handover_records_current_head", "store node has hash", []() -> Status {
        HandoverCluster cluster;
        VARVE_RETURN_IF_ERROR(cluster.write_text(cluster.client, "first"));
        VARVE_RETURN_IF_ERROR(cluster.fold_disk("a"));
        VARVE_RETURN_IF_ERROR(cluster.write_text(cluster.client, text));
        // The next fold is applied, and its owner learns so only after a collection cycle.
        cluster.run_for(100ms);
        cluster.get_etcd().set_commit_hook(
            [&](const simulator::Host& client, const meta::Transaction& sent) {
              return &client == &cluster.get_host(0) &&
                             sent.mutations.back().key.starts_with(log::stream_key_prefix)
                         ? simulator::CommitFault::lose_reply
                         : simulator::CommitFault::none;
            });
        cluster.run_for(DiskServerOptions().max_fold_delay + 3s);
        TaskGroup tasks;
        tasks.spawn(discard_result(cluster.release_disk()));
        cluster.run_for(100ms);
        VARVE_RETURN_IF_ERROR(cluster.collect_garbage());
        cluster.get_etcd().set_commit_hook({});
        cluster.run_for(10s);
        return cluster.check_contents(1, "a", text);
      });
}

}  // namespace
}  // namespace varve::disk
