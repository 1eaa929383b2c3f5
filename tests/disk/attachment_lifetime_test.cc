#include "disk/catalog/head_pins.h"
#include "disk/compat/recorded_detachments.h"
#include "disk/delayed_store_client.h"
#include "disk/disk_cluster.h"
#include "disk/nbd_disk_cluster.h"
#include "disk/state/attachment_rules.h"
#include "disk/state/attachment_table.h"
#include "runtime/combinators.h"

namespace varve::disk {
namespace {

const std::string text(block_size, 't');

Result<TestClient> attach_gateway(DiskCluster& cluster, size_t node_index, std::string name) {
  return cluster.attach(node_index, {.export_name = std::move(name), .is_resumable = true});
}

exports::AttachRequest make_resumption(TestClient client) {
  const exports::ExportInfo& info = client.get_attachment().get_info();
  return {.export_name = info.canonical_name,
          .is_resumable = true,
          .resumed_disk_id = info.disk_id,
          .resumed_session_id = info.session_id,
          .resumption_secret = info.resumption_secret};
}

void disconnect(DiskCluster& cluster, TestClient client) {
  cluster.get_node(client.node_index).get_runtime().run_in_scope([&] {
    client.get_attachment().detach();
  });
  cluster.detach(client);
}

// Returns an attachment of "a@1" on node 1.
Result<TestClient> open_past_state(DiskCluster& cluster) {
  VARVE_RETURN_IF_ERROR(cluster.create_disk("a"));
  VARVE_ASSIGN_OR_RETURN(const TestClient writer, cluster.attach(0, "a"));
  VARVE_RETURN_IF_ERROR(cluster.write_text(writer, text));
  cluster.detach(writer);
  return attach_gateway(cluster, 1, "a@1");
}

// Runs the controller's removal of pins as if elapsed_time had passed.
size_t count_remaining_pins(DiskCluster& cluster, Duration elapsed_time) {
  cluster.run_for(1s);
  meta::NodeContext& context = cluster.get_node(DiskCluster::node_count - 1).get_context();
  meta::ClusterTime time = context.get_cluster_time();
  time.uptime += elapsed_time;
  EXPECT_OK(cluster.run_admin(remove_abandoned_pins(context.meta, time)));
  return cluster.run_admin(context.meta.list(pin_key_prefix))->entries.size();
}

meta::MetaStore& get_meta(DiskCluster& cluster) {
  return cluster.get_node(DiskCluster::node_count - 1).get_context().meta;
}

Status create_shared_disk(DiskCluster& cluster) {
  NewDisk disk = DiskCluster::make_new_disk("a", test_disk_size);
  disk.settings.set_is_shared(true);
  return get_status(cluster.run_admin(cluster.get_admin().create_disk(disk)));
}

TEST(AttachmentLifetimeTest, PastStateIsResumedAfterItsPurgeAndTheFailureOfItsServer) {
  expect_rule_is_necessary(
      "disk.attachment_pin_outlasts_holder", "the state is gone", []() -> Status {
        DiskCluster cluster;
        VARVE_ASSIGN_OR_RETURN(const TestClient snapshot, open_past_state(cluster));
        const exports::AttachRequest resumption = make_resumption(snapshot);
        VARVE_RETURN_IF_ERROR(cluster.run_admin(cluster.get_admin().delete_disk("a")));
        VARVE_RETURN_IF_ERROR(cluster.run_admin(cluster.get_admin().purge_disk("a")));
        VARVE_RETURN_IF_ERROR(cluster.create_disk("a"));
        cluster.get_host(1).kill();
        for (int pass = 0; pass < 20; ++pass) {
          cluster.run_admin(cluster.get_admin().recover_orphans()).IgnoreError();
          cluster.run_for(1s);
        }
        VARVE_RETURN_IF_ERROR(cluster.run(cluster.start_stopped_nodes()));
        VARVE_RETURN_IF_ERROR(cluster.collect_garbage());
        const Result<TestClient> resumed = cluster.attach(2, resumption);
        if (!resumed.ok())
          return make_error(StatusCode::kDataLoss, "the state is gone: {}", resumed.status());
        VARVE_ASSIGN_OR_RETURN(const std::string read_text,
                               cluster.read_text(*resumed, 0, block_size));
        return read_text == text ? Status() : absl::DataLossError("the state has changed");
      });
}

TEST(AttachmentLifetimeTest, DisconnectRemovesEveryPinOfTheAttachment) {
  DiskCluster cluster;
  const TestClient snapshot = open_past_state(cluster).value();
  const exports::AttachRequest resumption = make_resumption(snapshot);
  cluster.detach(snapshot);
  const TestClient resumed = cluster.attach(2, resumption).value();
  EXPECT_EQ(count_remaining_pins(cluster, 0s), 2);
  disconnect(cluster, resumed);
  EXPECT_EQ(count_remaining_pins(cluster, 0s), 0);
}

TEST(AttachmentLifetimeTest, AbandonedPinStaysUntilItsDiskIsPurged) {
  DiskCluster cluster;
  const TestClient snapshot = open_past_state(cluster).value();
  const exports::AttachRequest resumption = make_resumption(snapshot);
  cluster.detach(snapshot);
  cluster.detach(cluster.attach(2, resumption).value());
  EXPECT_EQ(count_remaining_pins(cluster, 0s), 1);
  EXPECT_EQ(count_remaining_pins(cluster, 100 * abandoned_pin_lifetime), 1);
  ASSERT_OK(cluster.run_admin(cluster.get_admin().delete_disk("a")));
  EXPECT_EQ(count_remaining_pins(cluster, 100 * abandoned_pin_lifetime), 1);
  ASSERT_OK(cluster.run_admin(cluster.get_admin().purge_disk("a")));
  EXPECT_EQ(count_remaining_pins(cluster, abandoned_pin_lifetime / 2), 1);
  EXPECT_EQ(count_remaining_pins(cluster, abandoned_pin_lifetime), 0);
}

TEST(AttachmentLifetimeTest, PinOfAGatewayThatNeverReturnsIsRemovedByItsName) {
  NbdDiskCluster cluster(false);
  ASSERT_OK(cluster.write(*cluster.connect(NbdDiskCluster::gateway_address), text));
  auto client = cluster.run(
      nbd::NbdClient::connect(cluster.get_driver(), NbdDiskCluster::gateway_address, "a@1"));
  ASSERT_OK(client.status());
  ASSERT_EQ(count_remaining_pins(cluster, 0s), 1);
  const auto forget_gateway = [&](std::string name) {
    return cluster.run_admin(remove_pins_of_gateway(get_meta(cluster), std::move(name), {}))
        .value();
  };
  EXPECT_EQ(forget_gateway("gateway"), 0);
  cluster.get_gateway_host().kill();
  client->reset();
  cluster.run_for(1min);
  EXPECT_EQ(forget_gateway("other"), 0);
  EXPECT_EQ(count_remaining_pins(cluster, 1000 * abandoned_pin_lifetime), 1);
  EXPECT_EQ(forget_gateway("gateway"), 1);
  EXPECT_EQ(count_remaining_pins(cluster, 0s), 0);
}

TEST(AttachmentLifetimeTest, ResumedPastStateIsClosedIfItsPinIsRemovedBeforeTheCopy) {
  DiskCluster cluster;
  const TestClient snapshot = open_past_state(cluster).value();
  const exports::AttachRequest resumption = make_resumption(snapshot);
  cluster.detach(snapshot);
  ASSERT_EQ(count_remaining_pins(cluster, 0s), 1);
  const simulator::Host* const server = &cluster.get_host(0);
  cluster.get_etcd().set_commit_hook([server](const simulator::Host& host,
                                              const meta::Transaction& transaction) {
    const bool has_pin = std::ranges::any_of(transaction.mutations, [](const auto& mutation) {
      return mutation.key.starts_with(pin_key_prefix);
    });
    return has_pin && &host == server ? simulator::CommitFault::hold : simulator::CommitFault::none;
  });
  const TestClient resumed = cluster.attach(0, resumption).value();
  EXPECT_EQ(cluster.read_text(resumed, 0, block_size).value(), text);
  ASSERT_EQ(cluster.run_admin(remove_pins_of_gateway(get_meta(cluster), "", {})).value(), 1);
  cluster.get_etcd().set_commit_hook({});
  cluster.run_for(1min);
  EXPECT_EQ(cluster.read_text(resumed, 0, block_size).status().code(), StatusCode::kUnavailable);
  EXPECT_EQ(cluster.read_text(cluster.attach(0, resumption).value(), 0, block_size).value(), text);
}

TEST(AttachmentLifetimeTest, PastStateWithoutAPinIsResumedByName) {
  DiskCluster cluster;
  const TestClient snapshot = open_past_state(cluster).value();
  exports::AttachRequest resumption = make_resumption(snapshot);
  disconnect(cluster, snapshot);
  EXPECT_EQ(count_remaining_pins(cluster, 0s), 0);
  EXPECT_EQ(cluster.read_text(cluster.attach(2, resumption).value(), 0, block_size).value(), text);
  resumption.resumed_disk_id = get_next(resumption.resumed_disk_id);
  EXPECT_TRUE(absl::IsNotFound(cluster.attach(2, resumption).status()));
}

// A resumption is authorized by resumed_disk_id alone, so its export_name may be another tenant's.
TEST(AttachmentLifetimeTest, ResumptionDoesNotRevealWhetherAnotherDiskExists) {
  DiskCluster cluster;
  exports::AttachRequest resumption = make_resumption(open_past_state(cluster).value());
  resumption.resumed_session_id = get_next(resumption.resumed_session_id);
  resumption.export_name = "other@0";
  const Status expected = cluster.attach(2, resumption).status();
  ASSERT_TRUE(absl::IsNotFound(expected)) << expected;
  ASSERT_OK(cluster.create_disk("other"));
  EXPECT_EQ(cluster.attach(2, resumption).status(), expected);
}

TEST(AttachmentLifetimeTest, RestoreNeedsForceUnderAnIdleWriterWhoseOwnerIsPaused) {
  expect_rule_is_necessary(
      "disk.writer_outlasts_connection", "the writer was fenced", []() -> Status {
        DiskCluster cluster;
        VARVE_RETURN_IF_ERROR(cluster.create_disk("a"));
        VARVE_ASSIGN_OR_RETURN(const TestClient writer, attach_gateway(cluster, 0, "a"));
        VARVE_RETURN_IF_ERROR(cluster.write_text(writer, text, 1));
        cluster.get_host(0).pause();
        std::optional<Result<SequenceNumber>> restore_result;
        Condition is_done;
        TaskGroup tasks;
        tasks.spawn(store_result(
            cluster.get_node(DiskCluster::node_count - 1)
                .call(cluster.get_admin().restore_in_place({"a", SequenceNumber{}}, false)),
            restore_result, is_done));
        cluster.run_for(2500ms);
        const Status status =
            cluster.attach(DiskCluster::node_count - 1, make_resumption(writer)).status();
        cluster.run_for(10s);
        if (!status.ok())
          return make_error(StatusCode::kInternal, "the writer was fenced: {}", status);
        return restore_result && absl::IsFailedPrecondition(restore_result->status())
                   ? Status()
                   : absl::InternalError("the restore was not refused");
      });
}

TEST(AttachmentLifetimeTest, DisconnectedWritersOfASharedDiskFenceNobody) {
  DiskCluster cluster;
  ASSERT_OK(create_shared_disk(cluster));
  const TestClient oldest = attach_gateway(cluster, 0, "a").value();
  ASSERT_OK(cluster.write_text(oldest, "first", 1));
  for (size_t index = 0; index < 2 * max_numbered_attachment_count; ++index) {
    const TestClient client = attach_gateway(cluster, 0, "a").value();
    ASSERT_OK(cluster.write_text(client, "other", 1));
    disconnect(cluster, client);
  }
  EXPECT_OK(cluster.write_text(oldest, "second", 2));

  const exports::AttachRequest resumption = make_resumption(oldest);
  ASSERT_OK(cluster.fold_disk("a"));
  cluster.get_host(0).kill();
  const TestClient resumed = cluster.attach(1, resumption).value();
  EXPECT_OK(cluster.write_text(resumed, "resent", 2));
  EXPECT_EQ(cluster.read_text(resumed, 0, 6).value(), "second");
}

Status delete_without_force(DiskCluster& cluster) {
  return cluster.run_admin(cluster.get_admin().delete_disk("a"));
}

// Each takes the disk from node 0.
const std::vector<std::function<Status(DiskCluster&)>> owner_changes{
    [](DiskCluster& cluster) {
      return cluster.run_admin(cluster.get_admin().move_disk("a", NodeId{2}));
    },
    [](DiskCluster& cluster) {
      cluster.get_host(0).pause();
      return Status();
    },
    [](DiskCluster& cluster) {
      cluster.run_for(2min);  // The idle disk is folded and released.
      return Status();
    }};

TEST(AttachmentLifetimeTest, DeletionNeedsForceUnderAWriterWhoseGatewayIsDown) {
  for (const auto& change_owner : owner_changes) {
    DiskCluster cluster;
    ASSERT_OK(cluster.create_disk("a"));
    const TestClient writer = attach_gateway(cluster, 0, "a").value();
    ASSERT_OK(cluster.write_text(writer, text, 1));
    const exports::AttachRequest resumption = make_resumption(writer);
    cluster.detach(writer);
    ASSERT_OK(change_owner(cluster));
    EXPECT_EQ(delete_without_force(cluster).code(), StatusCode::kFailedPrecondition);
    cluster.run_for(2min);
    EXPECT_EQ(delete_without_force(cluster).code(), StatusCode::kFailedPrecondition);
    disconnect(cluster, cluster.attach(3, resumption).value());
    EXPECT_OK(delete_without_force(cluster));
  }
}

TEST(AttachmentLifetimeTest, DeletionNeedsForceUnderADirectWriterWhoseOwnerIsPaused) {
  for (const bool is_folded : {false, true}) {
    DiskCluster cluster;
    ASSERT_OK(cluster.create_disk("a"));
    ASSERT_OK(cluster.write_text(cluster.attach(0, "a").value(), text));
    if (is_folded) {
      ASSERT_OK(cluster.fold_disk("a"));
    }
    cluster.get_host(0).pause();
    EXPECT_EQ(delete_without_force(cluster).code(), StatusCode::kFailedPrecondition);
    // A newer writer fences it.
    const TestClient newer = cluster.attach(DiskCluster::node_count - 1, "a").value();
    ASSERT_OK(cluster.write_text(newer, text));
    cluster.detach(newer);
    EXPECT_OK(delete_without_force(cluster));
  }
}

Status delete_after_disconnect(uint64_t request_number, bool is_folded,
                               const std::function<Status(DiskCluster&)>& change_owner) {
  DiskCluster cluster;
  VARVE_RETURN_IF_ERROR(cluster.create_disk("a"));
  VARVE_ASSIGN_OR_RETURN(const TestClient writer, cluster.attach(0, "a"));
  VARVE_RETURN_IF_ERROR(cluster.write_text(writer, text, request_number));
  if (is_folded) VARVE_RETURN_IF_ERROR(cluster.fold_disk("a"));
  request_number == 0 ? cluster.detach(writer) : disconnect(cluster, writer);
  cluster.run_for(100ms);
  VARVE_RETURN_IF_ERROR(change_owner(cluster));
  return delete_without_force(cluster);
}

TEST(AttachmentLifetimeTest, DeletionNeedsNoForceAfterADisconnectAndAChangeOfOwner) {
  for (const auto& change_owner : owner_changes) {
    for (const uint64_t request_number : {0, 1}) {
      EXPECT_OK(delete_after_disconnect(request_number, false, change_owner));
      EXPECT_OK(delete_after_disconnect(request_number, true, change_owner));
    }
  }
}

TEST(AttachmentLifetimeTest, DisconnectedWritersOfASharedDiskFenceNobodyAfterChangesOfOwner) {
  expect_rule_is_necessary("disk.record_detachments", "is fenced", []() -> Status {
    DiskCluster cluster;
    VARVE_RETURN_IF_ERROR(create_shared_disk(cluster));
    VARVE_ASSIGN_OR_RETURN(TestClient oldest, attach_gateway(cluster, 0, "a"));
    const exports::AttachRequest resumption = make_resumption(oldest);
    constexpr size_t client_count = 12;  // Too few to cause a fold.
    for (size_t round = 0; round * client_count < max_numbered_attachment_count + 100; ++round) {
      VARVE_RETURN_IF_ERROR(cluster.write_text(oldest, "first", round + 1));
      for (size_t index = 0; index < client_count; ++index) {
        VARVE_ASSIGN_OR_RETURN(const TestClient client, attach_gateway(cluster, round % 2, "a"));
        VARVE_RETURN_IF_ERROR(cluster.write_text(client, "other", 1));
        disconnect(cluster, client);
      }
      const uint32_t next_index = (round + 1) % 2;
      VARVE_RETURN_IF_ERROR(
          cluster.run_admin(cluster.get_admin().move_disk("a", NodeId{next_index + 1})));
      VARVE_ASSIGN_OR_RETURN(oldest, cluster.attach(next_index, resumption));
      cluster.run_for(100ms);
    }
    return Status();
  });
}

// client_count writers disconnect at once, and change_owner takes the disk from node 0. Then the
// disk gets as many writers as it takes, so that one stale writer fences the oldest.
Status write_after_disconnects(size_t client_count, bool is_folded,
                               const std::function<Status(DiskCluster&)>& change_owner,
                               meta::ClusterVersion version = meta::supported_cluster_version) {
  DiskCluster cluster;
  if (version != meta::supported_cluster_version) {
    for (size_t index = 0; index < DiskCluster::node_count; ++index) cluster.get_host(index).kill();
    cluster.set_cluster_version(version);
    VARVE_RETURN_IF_ERROR(cluster.run(cluster.start_stopped_nodes()));
  }
  VARVE_RETURN_IF_ERROR(create_shared_disk(cluster));
  VARVE_ASSIGN_OR_RETURN(TestClient oldest, attach_gateway(cluster, 0, "a"));
  VARVE_RETURN_IF_ERROR(cluster.write_text(oldest, "first", 1));
  const exports::AttachRequest resumption = make_resumption(oldest);
  const auto add_writers = [&](size_t node_index, size_t count) -> Result<std::vector<TestClient>> {
    std::vector<TestClient> clients;
    while (clients.size() < count) {
      VARVE_ASSIGN_OR_RETURN(const TestClient client, attach_gateway(cluster, node_index, "a"));
      VARVE_RETURN_IF_ERROR(cluster.write_text(client, "other", 1));
      clients.push_back(client);
    }
    return clients;
  };
  VARVE_ASSIGN_OR_RETURN(const std::vector<TestClient> clients, add_writers(0, client_count));
  if (is_folded) VARVE_RETURN_IF_ERROR(cluster.fold_disk("a"));
  cluster.get_node(0).get_runtime().run_in_scope([&] {
    for (const TestClient& client : clients) client.get_attachment().detach();
  });
  VARVE_RETURN_IF_ERROR(change_owner(cluster));
  VARVE_ASSIGN_OR_RETURN(oldest, cluster.attach(1, resumption));
  VARVE_RETURN_IF_ERROR(add_writers(1, max_numbered_attachment_count - 1));
  return cluster.write_text(oldest, "second", 2);
}

TEST(AttachmentLifetimeTest, MoreDisconnectsThanTheRecordCarriesLeaveNoWriterAfterAMove) {
  for (const bool is_folded : {false, true}) {
    EXPECT_OK(write_after_disconnects(1000, is_folded, [](DiskCluster& cluster) {
      return cluster.run_admin(cluster.get_admin().move_disk("a", NodeId{2}));
    }));
  }
}

TEST(AttachmentLifetimeTest, ManyDisconnectsLeaveNoWriterAfterAMoveBeforeTheUpgrade) {
  const auto move_disk = [](DiskCluster& cluster) {
    return cluster.run_admin(cluster.get_admin().move_disk("a", NodeId{2}));
  };
  for (const bool is_folded : {false, true})
    EXPECT_OK(write_after_disconnects(1000, is_folded, move_disk, meta::ClusterVersion::v2));
}

TEST(AttachmentLifetimeTest, MoreDisconnectsThanTheRecordCarriesLeaveNoWriterAfterATakeover) {
  for (const bool is_folded : {false, true}) {
    EXPECT_OK(write_after_disconnects(1000, is_folded, [](DiskCluster& cluster) {
      cluster.run_for(500ms);
      cluster.get_host(0).kill();
      return Status();
    }));
  }
}

// Only the owner's puts stall, so the destination could fold.
Status move_during_stalled_fold(size_t client_count) {
  return write_after_disconnects(client_count, false, [](DiskCluster& cluster) {
    static_cast<DelayedStoreClient&>(cluster.get_store(0))
        .delay_next_put(store::ObjectClass::block, 1h);
    return cluster.run_admin(cluster.get_admin().move_disk("a", NodeId{2}));
  });
}

TEST(AttachmentLifetimeTest, MoveAfterManyDisconnectsDoesNotWaitForAStalledFold) {
  EXPECT_OK(move_during_stalled_fold(max_recorded_detachment_count + 1));
  EXPECT_OK(move_during_stalled_fold(1000));
}

// The owner cannot commit the detachment before it fails.
Status delete_after_unrecorded_disconnect(
    const char* address, Duration outage_duration,
    meta::ClusterVersion version = meta::supported_cluster_version) {
  NbdDiskCluster cluster(/*is_shared=*/false, version);
  const auto client = cluster.connect(address);
  VARVE_RETURN_IF_ERROR(cluster.write(*client, text));
  const simulator::Host* const owner = &cluster.get_host(0);
  cluster.get_etcd().set_commit_hook(
      [owner](const simulator::Host& host, const meta::Transaction&) {
        return &host == owner ? simulator::CommitFault::hold : simulator::CommitFault::none;
      });
  cluster.run(client->disconnect());
  cluster.run_for(outage_duration);
  cluster.get_host(0).kill();
  cluster.run_for(10s);
  return delete_without_force(cluster);
}

TEST(AttachmentLifetimeTest, DisconnectJustBeforeTheOwnerFailsLeavesNoWriter) {
  expect_rule_is_necessary("nbd.detachment_is_durable_before_reply", "is attached", [] {
    return delete_after_unrecorded_disconnect(NbdDiskCluster::gateway_address, 100ms,
                                              meta::ClusterVersion::v2);
  });
  EXPECT_OK(delete_after_unrecorded_disconnect(NbdDiskCluster::gateway_address, 2min));
  EXPECT_OK(delete_after_unrecorded_disconnect(NbdDiskCluster::gateway_address, 100ms));
}

TEST(AttachmentLifetimeTest, DirectDisconnectJustBeforeTheOwnerFailsLeavesNoWriter) {
  expect_rule_is_necessary("disk.takeover_adopts_detachments", "is attached", [] {
    return delete_after_unrecorded_disconnect(NbdDiskCluster::owner_address, 100ms);
  });
}

TEST(AttachmentLifetimeTest, DetachmentThatWasRecordedBeforeTheUpgradeOutlastsLaterOwners) {
  NbdDiskCluster cluster(/*is_shared=*/false, meta::ClusterVersion::v2);
  const auto client = cluster.connect(NbdDiskCluster::owner_address);
  ASSERT_OK(cluster.write(*client, text));
  cluster.run(client->disconnect());
  cluster.run_for(100ms);
  ASSERT_EQ(cluster.run_admin(find_live_disk(get_meta(cluster), "a"))->value.detachments_size(), 1);
  cluster.set_cluster_version(meta::ClusterVersion::v3);
  cluster.get_host(0).kill();
  ASSERT_OK(cluster.attach(1, "a"));
  cluster.get_host(1).kill();
  EXPECT_OK(delete_without_force(cluster));
}

// No owner can fold, and the writer's entries were folded before it disconnected.
TEST(AttachmentLifetimeTest, DetachmentAloneOutlastsMovesAndATakeover) {
  DiskCluster cluster;
  ASSERT_OK(cluster.create_disk("a"));
  const TestClient writer = attach_gateway(cluster, 0, "a").value();
  ASSERT_OK(cluster.write_text(writer, text, 1));
  ASSERT_OK(cluster.fold_disk("a"));
  for (const size_t index : {0, 1, 2}) {
    static_cast<DelayedStoreClient&>(cluster.get_store(index))
        .delay_next_put(store::ObjectClass::metadata, 1h);
  }
  disconnect(cluster, writer);
  for (const uint32_t node_id : {2, 3})
    ASSERT_OK(cluster.run_admin(cluster.get_admin().move_disk("a", NodeId{node_id})));
  cluster.run_for(5s);
  const DiskRecord record = cluster.run_admin(find_live_disk(get_meta(cluster), "a"))->value;
  EXPECT_EQ(record.detachments_size() + record.fenced_streams_size(), 0);
  cluster.get_host(2).kill();
  EXPECT_OK(delete_without_force(cluster));
}

TEST(AttachmentLifetimeTest, RecordKeepsItsDetachmentsWhenOlderSessionsDetach) {
  DiskRecord record;
  record.set_epoch(1);
  Condition disk_changed;
  AttachmentTable table(record, {}, disk_changed);
  std::vector<SessionId> ids;
  while (ids.size() <= max_recorded_detachment_count) {
    ids.push_back(table.allocate_id());
    table.record_entry({.session_id = ids.back(), .request_number = 1}, /*is_disk_shared=*/true);
  }
  table.detach(ids.back());
  update_recorded_detachments(record, table.get_detachments(), /*adds_detachments=*/true);
  for (const SessionId id : ids) table.detach(id);
  update_recorded_detachments(record, table.get_detachments(), /*adds_detachments=*/true);
  EXPECT_EQ(record.detachments_size(), max_recorded_detachment_count);
  EXPECT_TRUE(is_detachment_recorded(record, ids.back()));
}

}  // namespace
}  // namespace varve::disk
