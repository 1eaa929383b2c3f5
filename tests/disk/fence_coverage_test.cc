// A fence covers every attachment that saw the former state, and lasts.

#include "disk/nbd_disk_cluster.h"
#include "disk/state/attachment_rules.h"
#include "runtime/combinators.h"

namespace varve::disk {
namespace {

constexpr const char* gateway_address = NbdDiskCluster::gateway_address;

// Resumes, as another client, the attachment that was opened last. make_secret gets the disk's
// record and that session's rank.
template <typename Function>
Result<TestClient> resume_newest_attachment(DiskCluster& cluster, Function make_secret) {
  VARVE_ASSIGN_OR_RETURN(const TestClient own, cluster.attach(0, "a"));
  const exports::ExportInfo& info = own.get_attachment().get_info();
  const SessionId id{get_value(info.session_id) - 2};
  meta::MetaStore& meta = cluster.get_node(DiskCluster::node_count - 1).get_context().meta;
  VARVE_ASSIGN_OR_RETURN(const VersionedDisk disk, cluster.run_admin(find_live_disk(meta, "a")));
  return cluster.attach(0, {.is_resumable = true,
                            .resumed_disk_id = info.disk_id,
                            .resumed_session_id = id,
                            .resumption_secret = make_secret(disk.value, make_first_rank(id))});
}

// The other client has learnt the secret.
Result<TestClient> resume_newest_attachment(DiskCluster& cluster) {
  return resume_newest_attachment(cluster, derive_resumption_secret);
}

TEST(FenceCoverageTest, GatewayFailsIfAnotherClientRaisedItsRequestNumber) {
  for (const bool uses_relay : {false, true}) {
    expect_rule_is_necessary(
        "nbd.check_last_request_number", "the write was acknowledged", [&]() -> Status {
          NbdDiskCluster cluster(true);
          const auto client = cluster.connect(gateway_address);
          VARVE_RETURN_IF_ERROR(cluster.write(*client, "old"));
          cluster.get_gateway_host().pause();
          VARVE_ASSIGN_OR_RETURN(const TestClient other, resume_newest_attachment(cluster));
          VARVE_RETURN_IF_ERROR(cluster.write_text(other, "old", uint64_t{1} << 62));
          if (uses_relay) {
            cluster.get_network().block_one_way(cluster.get_gateway_host(), cluster.get_host(0));
          }
          cluster.get_gateway_host().resume();
          const Status status = cluster.write(*client, "new");
          if (status.ok()) return absl::DataLossError("the write was acknowledged");
          return status.message().find("last_request_number=") != std::string::npos ? Status()
                                                                                    : status;
        });
  }
}

TEST(FenceCoverageTest, ForeignResumptionDropsNoWriteThatIsInFlight) {
  for (const uint64_t secret : {0, 1}) {
    expect_rule_is_necessary(
        "disk.resumption_needs_secret", "acknowledged, but not applied", [&]() -> Status {
          NbdDiskCluster cluster(true);
          const auto client = cluster.connect(gateway_address);
          VARVE_RETURN_IF_ERROR(cluster.write(*client, "old"));
          cluster.get_network().block_one_way(cluster.get_gateway_host(), cluster.get_host(0));
          std::optional<Status> status;
          client->submit({nbd::NbdCommand::write, 0, 0, 3, Buffer::copy_from(to_bytes("new"))},
                         [&](const Result<nbd::NbdReply>& reply) { status = reply.status(); });
          cluster.run_for(10ms);
          const Result<TestClient> other = resume_newest_attachment(
              cluster, [&](const DiskRecord&, SessionRank) { return secret; });
          if (other.ok()) {
            VARVE_RETURN_IF_ERROR(
                cluster.run(cluster.submit_and_wait(*other, {.offset = block_size,
                                                             .length = 1,
                                                             .payload = to_bytes("x"),
                                                             .request_number = 2})));
          }
          cluster.get_network().unblock_all();
          cluster.run_for(5s);
          VARVE_RETURN_IF_ERROR(status.value_or(absl::InternalError("the write has no reply")));
          if (!cluster.check_contents(0, "a", "new").ok())
            return absl::DataLossError("the write was acknowledged, but not applied");
          EXPECT_EQ(other.status().code(), StatusCode::kPermissionDenied);
          return {};
        });
  }
}

TEST(FenceCoverageTest, GatewayFailsIfTheOwnerLacksItsLastAcknowledgedWrite) {
  expect_rule_is_necessary("nbd.check_last_request_number", "the read succeeded", []() -> Status {
    NbdDiskCluster cluster(true);
    const auto client = cluster.connect(gateway_address);
    VARVE_RETURN_IF_ERROR(cluster.write(*client, "one"));
    VARVE_RETURN_IF_ERROR(cluster.write(*client, "two"));
    // This leaves the owner in the state of a log that ends after the first write.
    cluster.get_gateway_host().pause();
    VARVE_ASSIGN_OR_RETURN(const TestClient other, resume_newest_attachment(cluster));
    cluster.get_node(0).get_runtime().run_in_scope([&] { other.get_attachment().detach(); });
    VARVE_RETURN_IF_ERROR(cluster.write_text(other, "one", 1));
    cluster.get_gateway_host().resume();
    return cluster.read(*client, 3).ok() ? absl::DataLossError("the read succeeded") : Status();
  });
}

TEST(FenceCoverageTest, RestoreFencesAnAttachmentThatOpensWhileItCommits) {
  expect_rule_is_necessary(
      "disk.attachment_waits_for_operation", "overwrote the restored state", []() -> Status {
        DiskCluster cluster;
        VARVE_RETURN_IF_ERROR(cluster.create_disk("a"));
        VARVE_ASSIGN_OR_RETURN(const TestClient writer, cluster.attach(0, "a"));
        VARVE_RETURN_IF_ERROR(cluster.write_text(writer, "one"));
        VARVE_RETURN_IF_ERROR(cluster.write_text(writer, "two"));
        // Storing the head then takes longer than opening an attachment and reading.
        VARVE_RETURN_IF_ERROR(cluster.fold_disk("a"));
        VARVE_RETURN_IF_ERROR(cluster.read_text(writer, 0, 3));
        for (size_t index = 0; index < DiskCluster::node_count; ++index)
          cluster.get_host(index).get_disk().get_options().latency = {20ms, 20ms};
        std::optional<Result<SequenceNumber>> restore_result;
        Condition is_done;
        TaskGroup tasks;
        tasks.spawn(store_result(
            cluster.get_node(DiskCluster::node_count - 1)
                .call(cluster.get_admin().restore_in_place({"a", SequenceNumber{1}}, true)),
            restore_result, is_done));
        std::vector<TestClient> stale_clients;
        for (; !restore_result; cluster.run_for(100us)) {
          VARVE_ASSIGN_OR_RETURN(const TestClient client, cluster.attach(0, "a"));
          VARVE_ASSIGN_OR_RETURN(const std::string text, cluster.read_text(client, 0, 3));
          if (text == "two") stale_clients.push_back(client);
        }
        VARVE_RETURN_IF_ERROR(restore_result->status());
        if (stale_clients.empty()) return absl::InternalError("no client read the former state");
        return absl::IsPermissionDenied(cluster.write_text(stale_clients.back(), "two"))
                   ? Status()
                   : absl::DataLossError("a client overwrote the restored state");
      });
}

TEST(FenceCoverageTest, DeletionFencesAfterAnUndeletion) {
  // After the longer pause the disk is unowned.
  for (const Duration pause_duration : {0s, 120s}) {
    expect_rule_is_necessary(
        "disk.deletion_fences_attachments", "the attachment was resumed", [&]() -> Status {
          DiskCluster cluster;
          VARVE_RETURN_IF_ERROR(cluster.create_disk("a"));
          VARVE_ASSIGN_OR_RETURN(const TestClient writer,
                                 cluster.attach(0, {.export_name = "a", .is_resumable = true}));
          VARVE_RETURN_IF_ERROR(cluster.write_text(writer, "one", 1));
          const exports::ExportInfo info = writer.get_attachment().get_info();
          cluster.detach(writer);
          cluster.run_for(pause_duration);
          VARVE_RETURN_IF_ERROR(cluster.run_admin(cluster.get_admin().delete_disk("a", true)));
          VARVE_RETURN_IF_ERROR(cluster.run_admin(cluster.get_admin().undelete_disk("a")));
          const Result<TestClient> resumed =
              cluster.attach(1, {.is_resumable = true,
                                 .resumed_disk_id = info.disk_id,
                                 .resumed_session_id = info.session_id,
                                 .resumption_secret = info.resumption_secret});
          if (resumed.ok()) return absl::DataLossError("the attachment was resumed");
          if (!absl::IsPermissionDenied(resumed.status())) return resumed.status();
          VARVE_ASSIGN_OR_RETURN(const TestClient newer, cluster.attach(1, "a"));
          return cluster.write_text(newer, "two");
        });
  }
}

}  // namespace
}  // namespace varve::disk
