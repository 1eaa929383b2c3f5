#include "disk/catalog/catalog.h"
#include "disk/disk_cluster.h"
#include "log/stream_recovery.h"
#include "support/discard_result.h"

namespace varve::disk {
namespace {

const std::string old_text(block_size, 'o');
const std::string new_text(block_size, 'n');

bool mutates_prefix(const meta::Transaction& transaction, std::string_view prefix) {
  return std::ranges::any_of(transaction.mutations,
                             [&](const meta::Transaction::Mutation& mutation) {
                               return mutation.key.starts_with(prefix);
                             });
}

// Holds the transactions of host that write a key with prefix.
void hold_commits(DiskCluster& cluster, const simulator::Host& host, std::string_view prefix) {
  cluster.get_etcd().set_commit_hook(
      [&host, prefix](const simulator::Host& client, const meta::Transaction& sent) {
        return &client == &host && mutates_prefix(sent, prefix) ? simulator::CommitFault::hold
                                                                : simulator::CommitFault::none;
      });
}

Status wait_for_held_commit(DiskCluster& cluster) {
  const bool is_held =
      cluster.run_until([&] { return cluster.get_etcd().get_held_commit_count() > 0; });
  return is_held ? Status() : absl::InternalError("no transaction was held");
}

void release_commits(DiskCluster& cluster) {
  cluster.get_etcd().set_commit_hook({});
  cluster.get_etcd().release_held_commits();
  cluster.run_for(10s);
}

// Creates disk "a", and writes old_text to it through node 0.
Result<TestClient> create_written_disk(DiskCluster& cluster, uint64_t request_number = 0) {
  VARVE_RETURN_IF_ERROR(cluster.create_disk("a"));
  VARVE_ASSIGN_OR_RETURN(const TestClient client, cluster.attach(0, "a"));
  VARVE_RETURN_IF_ERROR(cluster.write_text(client, old_text, request_number));
  return client;
}

Status write_through_new_owner(DiskCluster& cluster, size_t node_index) {
  VARVE_ASSIGN_OR_RETURN(const TestClient client, cluster.attach(node_index, "a"));
  return cluster.write_text(client, new_text);
}

Status check_no_stale_read(DiskCluster& cluster, TestClient client) {
  const Result<std::string> text = cluster.read_text(client, 0, block_size);
  return text.ok() && *text == old_text ? absl::DataLossError("stale read") : Status();
}

TEST(DiskSafetyRulesTest, TableHeadCountsOnlyUnderTheCurrentEpoch) {
  expect_rule_is_necessary(
      "disk.table_head_needs_current_epoch", "differs from the expected", []() -> Status {
        DiskCluster cluster;
        VARVE_RETURN_IF_ERROR(create_written_disk(cluster).status());
        VARVE_RETURN_IF_ERROR(cluster.fold_disk("a"));
        VARVE_RETURN_IF_ERROR(cluster.run_admin(cluster.get_admin().move_disk("a", NodeId{2})));
        VARVE_RETURN_IF_ERROR(write_through_new_owner(cluster, 1));
        VARVE_RETURN_IF_ERROR(cluster.fold_disk("a"));
        VARVE_RETURN_IF_ERROR(cluster.run_admin(cluster.get_admin().move_disk("a", NodeId{1})));
        cluster.get_host(0).kill();
        return cluster.check_contents(2, "a", new_text);
      });
}

TEST(DiskSafetyRulesTest, ResentRequestIsAppliedOnce) {
  expect_rule_is_necessary(
      "disk.skip_applied_requests", "a request was applied twice", []() -> Status {
        for (const bool is_folded : {false, true}) {
          DiskCluster cluster;
          VARVE_ASSIGN_OR_RETURN(const TestClient client, create_written_disk(cluster, 7));
          if (is_folded) VARVE_RETURN_IF_ERROR(cluster.fold_disk("a"));
          const exports::ExportInfo info = client.get_attachment().get_info();
          cluster.get_host(0).kill();
          VARVE_ASSIGN_OR_RETURN(const TestClient resumed,
                                 cluster.attach(1, {.resumed_disk_id = info.disk_id,
                                                    .resumed_session_id = info.session_id,
                                                    .resumption_secret = info.resumption_secret}));
          VARVE_RETURN_IF_ERROR(cluster.write_text(resumed, old_text, 7));
          VARVE_RETURN_IF_ERROR(cluster.write_text(resumed, new_text, 8));
          VARVE_ASSIGN_OR_RETURN(const SequenceNumber sequence, cluster.get_last_sequence("a"));
          if (sequence != SequenceNumber{2})
            return absl::DataLossError("a request was applied twice");
        }
        return {};
      });
}

TEST(DiskSafetyRulesTest, NewerWriterFencesOlderAttachments) {
  expect_rule_is_necessary(
      "disk.write_fences_older_attachments", "differs from the expected contents", []() -> Status {
        DiskCluster cluster;
        VARVE_ASSIGN_OR_RETURN(const TestClient older, create_written_disk(cluster));
        VARVE_RETURN_IF_ERROR(write_through_new_owner(cluster, 0));
        cluster.write_text(older, old_text).IgnoreError();
        return cluster.check_contents(0, "a", new_text);
      });
}

TEST(DiskSafetyRulesTest, RestoreFencesAttachmentsAcrossFailover) {
  expect_rule_is_necessary("disk.restore_fences_attachments", "not fenced", []() -> Status {
    DiskCluster cluster;
    VARVE_ASSIGN_OR_RETURN(const TestClient client, create_written_disk(cluster));
    const exports::ExportInfo info = client.get_attachment().get_info();
    VARVE_RETURN_IF_ERROR(cluster.write_text(client, new_text));
    VARVE_RETURN_IF_ERROR(
        cluster.run_admin(cluster.get_admin().restore_in_place({"a", SequenceNumber{1}}, true))
            .status());
    cluster.write_text(client, new_text).IgnoreError();
    cluster.get_host(0).kill();
    const Result<TestClient> resumed =
        cluster.attach(1, {.resumed_disk_id = info.disk_id,
                           .resumed_session_id = info.session_id,
                           .resumption_secret = info.resumption_secret});
    if (!absl::IsPermissionDenied(resumed.status())) return absl::DataLossError("not fenced");
    return cluster.check_contents(1, "a", old_text);
  });
}

TEST(DiskSafetyRulesTest, IsolatedOwnerServesNoStaleRead) {
  expect_rule_is_necessary("disk.read_needs_confirmation", "stale read", []() -> Status {
    DiskCluster cluster;
    VARVE_ASSIGN_OR_RETURN(const TestClient client, create_written_disk(cluster));
    cluster.get_network().isolate(cluster.get_host(0));
    VARVE_RETURN_IF_ERROR(write_through_new_owner(cluster, 1));
    return check_no_stale_read(cluster, client);
  });
}

TEST(DiskSafetyRulesTest, IsolatedOwnerServesNoStaleReadFromItsCache) {
  expect_rule_is_necessary("disk.read_needs_confirmation", "stale read", []() -> Status {
    DiskCluster cluster;
    VARVE_RETURN_IF_ERROR(create_written_disk(cluster).status());
    // The first read after the fold caches the block.
    VARVE_RETURN_IF_ERROR(cluster.fold_disk("a"));
    VARVE_RETURN_IF_ERROR(cluster.run_admin(cluster.get_admin().move_disk("a", NodeId{2})));
    VARVE_ASSIGN_OR_RETURN(const TestClient client, cluster.attach(1, "a"));
    VARVE_RETURN_IF_ERROR(cluster.read_text(client, 0, block_size).status());
    EXPECT_TRUE(cluster.get_store(1).find_cached(compute_hash(to_bytes(old_text))).has_value());
    EXPECT_FALSE(client.get_attachment().try_read_cached(0, block_size).has_value());
    cluster.get_network().isolate(cluster.get_host(1));
    VARVE_RETURN_IF_ERROR(write_through_new_owner(cluster, 2));
    return check_no_stale_read(cluster, client);
  });
}

TEST(DiskSafetyRulesTest, PastStateIsServedFromTheCacheWithoutConfirmation) {
  DiskCluster cluster;
  const TestClient writer = create_written_disk(cluster).value();
  ASSERT_OK(cluster.write_text(writer, new_text));
  const TestClient client = cluster.attach(1, "a@1").value();
  ASSERT_EQ(cluster.read_text(client, 0, block_size).value(), old_text);
  cluster.get_network().isolate(cluster.get_host(1));
  const std::optional<Buffer> bytes = client.get_attachment().try_read_cached(512, 1024);
  ASSERT_TRUE(bytes.has_value());
  EXPECT_TRUE(std::ranges::equal(*bytes, to_bytes(old_text).subspan(512, 1024)));
}

TEST(DiskSafetyRulesTest, OwnerStopsServingBeforeItReleases) {
  expect_rule_is_necessary("disk.release_stops_serving_first", "stale read", []() -> Status {
    DiskCluster cluster;
    VARVE_ASSIGN_OR_RETURN(const TestClient client, create_written_disk(cluster));
    // The release is applied, and the owner never learns so.
    hold_commits(cluster, cluster.get_host(0), disk_key_prefix);
    TaskGroup tasks;
    tasks.spawn(
        discard_result(cluster.get_node(4).call(cluster.get_admin().move_disk("a", NodeId{2}))));
    VARVE_RETURN_IF_ERROR(wait_for_held_commit(cluster));
    cluster.get_network().partition(cluster.get_host(0), cluster.get_etcd().get_host());
    release_commits(cluster);
    VARVE_RETURN_IF_ERROR(write_through_new_owner(cluster, 1));
    return check_no_stale_read(cluster, client);
  });
}

TEST(DiskSafetyRulesTest, FoldThatLosesTheRaceWithCollectionPutsItsBlocksAgain) {
  expect_rule_is_necessary("disk.fold_requires_gc_epoch", "store node has hash", []() -> Status {
    DiskCluster cluster;
    VARVE_RETURN_IF_ERROR(create_written_disk(cluster).status());
    hold_commits(cluster, cluster.get_host(0), log::stream_key_prefix);
    VARVE_RETURN_IF_ERROR(wait_for_held_commit(cluster));
    // The commit arrives after the epoch has begun, and before the stream is asked to mark.
    cluster.set_before_marking([&]() -> Task<> {
      cluster.get_etcd().set_commit_hook({});
      cluster.get_etcd().release_held_commits();
      co_await sleep_for(10s);
    });
    VARVE_RETURN_IF_ERROR(cluster.collect_garbage());
    release_commits(cluster);
    cluster.get_host(0).kill();
    return cluster.check_contents(1, "a", old_text);
  });
}

TEST(DiskSafetyRulesTest, CloneHasTheWritesThatAreOnlyInTheLog) {
  expect_rule_is_necessary(
      "disk.restore_folds_first", "differs from the expected contents", []() -> Status {
        DiskCluster cluster;
        VARVE_RETURN_IF_ERROR(create_written_disk(cluster).status());
        VARVE_RETURN_IF_ERROR(cluster.create_disk("b", DiskVersion{"a", LatestPoint{}}));
        return cluster.check_contents(1, "b", old_text);
      });
}

TEST(DiskSafetyRulesTest, PinnedExportSurvivesThePurgeOfItsDisk) {
  expect_rule_is_necessary("disk.pins_are_roots", "store node has hash", []() -> Status {
    DiskCluster cluster;
    VARVE_RETURN_IF_ERROR(create_written_disk(cluster).status());
    VARVE_ASSIGN_OR_RETURN(const TestClient snapshot, cluster.attach(1, "a@1"));
    VARVE_RETURN_IF_ERROR(cluster.run_admin(cluster.get_admin().delete_disk("a", true)));
    VARVE_RETURN_IF_ERROR(cluster.run_admin(cluster.get_admin().purge_disk("a")));
    VARVE_RETURN_IF_ERROR(cluster.collect_garbage());
    VARVE_ASSIGN_OR_RETURN(const std::string text, cluster.read_text(snapshot, 0, block_size));
    return text == old_text ? Status() : absl::DataLossError("the export has changed");
  });
}

TEST(DiskSafetyRulesTest, CloneThatLosesTheRaceWithCollectionStartsOver) {
  expect_rule_is_necessary("disk.create_requires_gc_epoch", "store node has hash", []() -> Status {
    DiskCluster cluster;
    VARVE_RETURN_IF_ERROR(create_written_disk(cluster).status());
    hold_commits(cluster, cluster.get_host(3), name_key_prefix);
    TaskGroup tasks;
    tasks.spawn(discard_result(cluster.get_node(3).call(
        cluster.get_admin(3).create_disk(DiskCluster::make_new_disk("b", DiskVersion{"a", {}})))));
    VARVE_RETURN_IF_ERROR(wait_for_held_commit(cluster));
    VARVE_RETURN_IF_ERROR(cluster.collect_garbage());
    release_commits(cluster);
    return cluster.check_contents(1, "b", old_text);
  });
}

TEST(DiskSafetyRulesTest, DelayedCreationDoesNotRecreateAPurgedDisk) {
  expect_rule_is_necessary(
      "disk.create_precedes_removals", "a disk or image named 'a' already exists", []() -> Status {
        DiskCluster cluster;
        // Only the first copy of the transaction is held; the second creates the disk.
        cluster.get_etcd().set_commit_hook(
            [&](const simulator::Host& /*client*/, const meta::Transaction& sent) {
              return mutates_prefix(sent, name_key_prefix) &&
                             cluster.get_etcd().get_held_commit_count() == 0
                         ? simulator::CommitFault::hold
                         : simulator::CommitFault::none;
            });
        VARVE_RETURN_IF_ERROR(cluster.create_disk("a"));
        VARVE_RETURN_IF_ERROR(cluster.run_admin(cluster.get_admin().delete_disk("a", true)));
        VARVE_RETURN_IF_ERROR(cluster.run_admin(cluster.get_admin().purge_disk("a")));
        release_commits(cluster);
        return cluster.create_disk("a");
      });
}

TEST(DiskSafetyRulesTest, ResizeWithoutResponseIsReportedAsUnknownAndNotRepeated) {
  DiskCluster cluster;
  ASSERT_OK(create_written_disk(cluster));
  hold_commits(cluster, cluster.get_host(0), disk_key_prefix);
  Status status;
  const auto resize = [&]() -> Task<> {
    status = get_status(co_await cluster.get_node(4).call(
        cluster.get_admin().resize_disk("a", 2 * test_disk_size)));
  };
  TaskGroup tasks;
  tasks.spawn(resize());
  ASSERT_OK(wait_for_held_commit(cluster));
  cluster.get_host(0).kill();
  release_commits(cluster);
  EXPECT_TRUE(absl::IsUnknown(status)) << status;
}

TEST(DiskSafetyRulesTest, TakeoverDoesNotNeedAStreamWhoseEntriesAreFolded) {
  expect_rule_is_necessary(
      "disk.takeover_skips_folded_streams", "stream_id=[0-9]+ does not exist", []() -> Status {
        DiskCluster cluster;
        VARVE_ASSIGN_OR_RETURN(const TestClient client, create_written_disk(cluster));
        const std::string disk_key = get_disk_key(client.get_attachment().get_info().disk_id);
        cluster.get_host(0).kill();
        VARVE_RETURN_IF_ERROR(cluster.attach(1, "a").status());
        // The new owner folds, and crashes before it has removed the first stream from the record.
        hold_commits(cluster, cluster.get_host(1), disk_key_prefix);
        VARVE_RETURN_IF_ERROR(wait_for_held_commit(cluster));
        cluster.get_host(1).kill();

        const simulator::RevisionedStore& etcd = cluster.get_etcd().get_store();
        VARVE_ASSIGN_OR_RETURN(const auto disk,
                               meta::parse_versioned<DiskRecord>(etcd.get(disk_key)));
        const std::string stream_key =
            log::get_stream_key(StreamId{disk.value.fenced_streams(0).stream_id()});
        meta::Transaction lose_stream;
        lose_stream.remove(stream_key, etcd.get(stream_key).revision);
        cluster.get_etcd().apply(lose_stream);
        return cluster.check_contents(2, "a", old_text);
      });
}

TEST(DiskSafetyRulesTest, ReplayWhosePinIsDroppedRefersToNoCollectedBlock) {
  expect_rule_is_necessary("disk.replay_marks_blocks", "store node has hash", []() -> Status {
    DiskCluster cluster;
    VARVE_RETURN_IF_ERROR(create_written_disk(cluster).status());
    // A held fold of another disk delays the replay on the target's owner, node 1.
    for (const char* name : {"target", "other"}) VARVE_RETURN_IF_ERROR(cluster.create_disk(name));
    VARVE_RETURN_IF_ERROR(cluster.attach(1, "target").status());
    VARVE_ASSIGN_OR_RETURN(const TestClient other, cluster.attach(1, "other"));
    VARVE_RETURN_IF_ERROR(cluster.write_text(other, new_text));
    hold_commits(cluster, cluster.get_host(1), log::stream_key_prefix);
    VARVE_RETURN_IF_ERROR(wait_for_held_commit(cluster));
    TaskGroup tasks;
    tasks.spawn(discard_result(
        cluster.get_node(3).call(cluster.get_admin(3).replay_entries("a", {}, "target"))));
    cluster.run_for(2s);
    tasks.cancel_all();

    VARVE_RETURN_IF_ERROR(cluster.run_admin(cluster.get_admin().delete_disk("a", true)));
    VARVE_RETURN_IF_ERROR(cluster.run_admin(cluster.get_admin().purge_disk("a")));
    VARVE_RETURN_IF_ERROR(cluster.collect_garbage());
    release_commits(cluster);
    VARVE_ASSIGN_OR_RETURN(const SequenceNumber sequence, cluster.get_last_sequence("target"));
    return cluster.check_contents(
        1, "target", sequence == SequenceNumber{} ? std::string(block_size, '\0') : old_text);
  });
}

}  // namespace
}  // namespace varve::disk
