// What `accept-loss` guarantees about the disks and the former owner of a lost stream.

#include "disk/catalog/snapshots.h"
#include "disk/lost_reference_cluster.h"
#include "log/stream_loss.h"

namespace varve::disk {
namespace {

Status accept_losses(DiskCluster& cluster, bool are_hosts_off) {
  for (int pass_count = 0; pass_count < 4; ++pass_count) {
    cluster.run_admin(cluster.get_admin().recover_orphans()).IgnoreError();
    cluster.run_for(3s);
  }
  VARVE_ASSIGN_OR_RETURN(const auto streams,
                         cluster.run_admin(cluster.get_admin().list_lost_streams()));
  if (streams.empty()) return absl::InternalError("no stream is lost");
  std::vector<StreamId> ids(streams.size());
  std::ranges::transform(streams, ids.begin(), &LostStream::id);
  return cluster.run_admin(cluster.get_admin().accept_losses(ids, are_hosts_off));
}

Status lose_logs(DiskCluster& cluster) {
  for (size_t index = 0; index < DiskCluster::node_count; ++index) cluster.get_host(index).kill();
  for (size_t index = 0; index < DiskCluster::node_count; ++index) {
    FileSystem& files = cluster.get_host(index).get_disk();
    VARVE_ASSIGN_OR_RETURN(const auto names, cluster.run(files.list_directory("/data/log")));
    for (const std::string& name : names)
      VARVE_RETURN_IF_ERROR(cluster.run(files.remove_file("/data/log/" + name)));
  }
  VARVE_RETURN_IF_ERROR(cluster.run(cluster.start_stopped_nodes()));
  return accept_losses(cluster, /*are_hosts_off=*/true);
}

// Disk "a" keeps sequence 1, which is "old", and loses sequence 2.
Status lose_second_write(DiskCluster& cluster, Duration retention = 72h,
                         bool has_snapshot = false) {
  NewDisk disk = DiskCluster::make_new_disk("a", test_disk_size);
  disk.settings.set_retention_ns(retention / 1ns);
  VARVE_RETURN_IF_ERROR(cluster.run_admin(cluster.get_admin().create_disk(disk)));
  VARVE_ASSIGN_OR_RETURN(const TestClient writer, cluster.attach(0, "a"));
  VARVE_RETURN_IF_ERROR(cluster.write_text(writer, "old"));
  VARVE_RETURN_IF_ERROR(cluster.fold_disk("a"));
  if (has_snapshot)
    VARVE_RETURN_IF_ERROR(
        cluster.run_admin(cluster.get_admin().create_snapshot({"a", {}}, "first")));
  VARVE_RETURN_IF_ERROR(cluster.write_text(writer, "lost"));
  return lose_logs(cluster);
}

Result<DiskRecord> create_clone(DiskCluster& cluster, std::string name) {
  meta::MetaStore& meta = cluster.get_node(4).get_context().meta;
  VARVE_ASSIGN_OR_RETURN(const auto clones, cluster.run_admin(list_recovery_clones(meta)));
  if (clones.size() != 1) return absl::InternalError("there is not one pending clone");
  VARVE_ASSIGN_OR_RETURN(
      const std::optional<DiskRecord> record,
      cluster.run_admin(cluster.get_admin().create_recovery_clone(clones[0], std::move(name))));
  if (!record) return absl::DataLossError("the sealed disk is gone");
  return *record;
}

Status check_sequence_is_not_reused() {
  DiskCluster cluster(1, {.max_fold_delay = 1h});
  VARVE_RETURN_IF_ERROR(lose_second_write(cluster));
  cluster.run_admin(cluster.get_admin().undelete_disk("a")).IgnoreError();
  if (const Result<TestClient> writer = cluster.attach(1, "a"); writer.ok())
    VARVE_RETURN_IF_ERROR(cluster.write_text(*writer, "new"));
  if (cluster.check_contents(1, "a@2", "new").ok())
    return absl::DataLossError("sequence=2 was reused");
  VARVE_RETURN_IF_ERROR(create_clone(cluster, "b"));
  VARVE_RETURN_IF_ERROR(cluster.check_contents(1, "b", "old"));
  return cluster.check_contents(1, "a@1", "old");
}

TEST(DiskSealingTest, AcceptedLossReusesNoSequenceNumber) {
  for (const char* rule : {"disk.accepted_loss_seals_disks", "disk.sealed_disk_stays_deleted"})
    expect_rule_is_necessary(rule, "sequence=2 was reused", check_sequence_is_not_reused);
}

TEST(DiskSealingTest, CloneIsCreatedOnceAndSurvivesANameConflict) {
  DiskCluster cluster(1, {.max_fold_delay = 1h});
  ASSERT_OK(cluster.create_disk("taken"));
  ASSERT_OK(lose_second_write(cluster, 5h));
  EXPECT_EQ(create_clone(cluster, "taken").status().code(), StatusCode::kAlreadyExists);
  const DiskRecord clone = create_clone(cluster, "b").value();
  EXPECT_EQ(Duration(clone.settings().retention_ns()), 5h);
  ASSERT_OK(cluster.write_text(cluster.attach(1, "b").value(), "new"));
  EXPECT_EQ(create_clone(cluster, "c").value().id(), clone.id());
  EXPECT_OK(cluster.check_contents(1, "b", "new"));
}

TEST(DiskSealingTest, CloneHasTheWritesThatFollowAPartialWriteToALostBlock) {
  UnfoldableDiskCluster cluster;
  ASSERT_OK(cluster.write_text(cluster.attach(0, "intact").value(), "lost"));
  ASSERT_OK(lose_logs(cluster));
  const auto clones =
      cluster.run_admin(list_recovery_clones(cluster.get_node(4).get_context().meta)).value();
  const auto clone = std::ranges::find(clones, "damaged", &RecoveryClone::sealed_disk_name);
  ASSERT_NE(clone, clones.end());
  ASSERT_OK(cluster.run_admin(cluster.get_admin().create_recovery_clone(*clone, "recovered")));
  // The former contents of the lost block lack the partial write, so they must not reappear.
  ASSERT_OK(cluster.create_disk("other"));
  ASSERT_OK(cluster.write_text(cluster.attach(1, "other").value(), lost_text));
  ASSERT_OK(cluster.fold_disk("other"));
  ASSERT_OK(cluster.collect_garbage());
  const TestClient client = cluster.attach(1, "recovered").value();
  EXPECT_EQ(cluster.read_text(client, 0, block_size).status().code(), StatusCode::kDataLoss);
  EXPECT_EQ(cluster.read_text(client, block_size, 2 * block_size).value_or(""),
            cluster.plain_text + cluster.referenced_text);
  ASSERT_OK(cluster.write_text(client, cluster.plain_text));
  ASSERT_OK(cluster.fold_disk("recovered"));
  EXPECT_OK(cluster.check_contents(1, "recovered", cluster.plain_text + cluster.plain_text));
}

Status expire_for_a_minute(DiskCluster& cluster) {
  for (int pass_count = 0; pass_count < 4; ++pass_count) {
    cluster.run_admin(cluster.get_admin().recover_orphans()).IgnoreError();
    cluster.run_for(15s);
    VARVE_RETURN_IF_ERROR(cluster.run_admin(cluster.get_admin().expire_history()));
  }
  return cluster.collect_garbage();
}

TEST(DiskSealingTest, SealedDiskExpiresOnlyAfterItsSnapshots) {
  DiskCluster cluster(1, {.max_fold_delay = 1h});
  ASSERT_OK(lose_second_write(cluster, 5s, /*has_snapshot=*/true));
  ASSERT_OK(create_clone(cluster, "b"));
  meta::NodeContext& context = cluster.get_node(4).get_context();
  const DiskId id{cluster.run_admin(find_deleted_disk(context.meta, "a"))->value.id()};
  meta::Transaction removal;
  removal.mutations.push_back({get_recovery_clone_key(id), std::nullopt});
  cluster.get_etcd().apply(removal);
  ASSERT_OK(expire_for_a_minute(cluster));
  EXPECT_OK(cluster.check_contents(1, "a@snapshot:first", "old"));

  ASSERT_OK(cluster.run_admin(
      delete_snapshot(context.meta, id, "first", context.get_cluster_time(), {})));
  cluster.run_for(10s);
  ASSERT_OK(cluster.run_admin(remove_expired_snapshots(context.meta, context.get_cluster_time())));
  ASSERT_OK(expire_for_a_minute(cluster));
  EXPECT_TRUE(absl::IsNotFound(cluster.run_admin(find_deleted_disk(context.meta, "a")).status()));
  EXPECT_OK(cluster.check_contents(1, "b", "old"));
}

TEST(DiskSealingTest, SealedDiskDoesNotExpireBeforeItsCloneExists) {
  expect_rule_is_necessary("disk.needed_sealed_disk_is_kept", "is gone", [] {
    DiskCluster cluster(1, {.max_fold_delay = 1h});
    VARVE_RETURN_IF_ERROR(lose_second_write(cluster, 5s));
    VARVE_RETURN_IF_ERROR(expire_for_a_minute(cluster));
    VARVE_RETURN_IF_ERROR(create_clone(cluster, "b"));
    return cluster.check_contents(1, "b", "old");
  });
}

Status check_removed_owner_is_silent() {
  DiskCluster cluster(1, {.stream = {.max_time_without_etcd = 1min}});
  VARVE_RETURN_IF_ERROR(cluster.create_disk("a"));
  VARVE_ASSIGN_OR_RETURN(const TestClient writer, cluster.attach(0, "a"));
  VARVE_RETURN_IF_ERROR(cluster.write_text(writer, "old"));
  for (const size_t index : {0, 1, 2}) {
    for (const simulator::Host* other :
         {&cluster.get_host(3), &cluster.get_host(4), &cluster.get_etcd().get_host()}) {
      cluster.get_network().partition(cluster.get_host(index), *other);
    }
  }
  for (const size_t index : {0, 1, 2}) {
    cluster.get_node(index).update_record([](meta::NodeRecord& node) {
      node.set_state(meta::NODE_STATE_LOST);
      node.set_is_removed(true);
    });
  }
  // The controller would fence the stream, if three log nodes remained.
  meta::NodeContext& context = cluster.get_node(4).get_context();
  VARVE_ASSIGN_OR_RETURN(const VersionedDisk disk,
                         cluster.run_admin(find_live_disk(context.meta, "a")));
  VARVE_RETURN_IF_ERROR(cluster.run_admin(
      log::find_stream_loss(context, StreamId{disk.value.owner_stream_id()}, {})));
  VARVE_RETURN_IF_ERROR(accept_losses(cluster, /*are_hosts_off=*/false));
  return cluster.write_text(writer, "new").ok() ? absl::DataLossError("the write was acknowledged")
                                                : Status();
}

TEST(DiskSealingTest, RemovedOwnerAcknowledgesNoWriteAfterAnAcceptedLoss) {
  for (const char* rule : {"disk.accepted_loss_waits_for_writer", "log.acknowledgement_needs_etcd"})
    expect_rule_is_necessary(rule, "the write was acknowledged", check_removed_owner_is_silent);
}

}  // namespace
}  // namespace varve::disk
