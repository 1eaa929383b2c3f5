// A connection that has not ended with NBD_CMD_DISC may return. It then joins its attachment, or is
// refused in the handshake.

#include "disk/nbd_disk_cluster.h"
#include "runtime/combinators.h"

namespace varve::disk {
namespace {

using testing::HasSubstr;
using Client = std::unique_ptr<nbd::NbdClient>;

constexpr const char* owner_address = NbdDiskCluster::owner_address;
constexpr const char* relay_address = NbdDiskCluster::relay_address;
constexpr const char* gateway_address = NbdDiskCluster::gateway_address;

Status expect_refusal(const Result<Client>& client) {
  if (client.ok()) return absl::DataLossError("the client was admitted");
  const bool is_refusal = absl::IsPermissionDenied(client.status()) &&
                          client.status().message().find("disk unblock") != std::string::npos;
  return is_refusal ? Status() : client.status();
}

std::string get_route_name(const testing::TestParamInfo<const char*>& info) {
  return std::array{"Owner", "Relay", "Gateway"}[info.index];
}

// The parameter is the address of the client. Other clients have another origin.
class ReturningClientTest : public testing::TestWithParam<const char*> {
 protected:
  static bool uses_gateway() { return GetParam() == gateway_address; }
  static std::string get_rule_name(std::string_view name) {
    return fmt::format("{}.{}", uses_gateway() ? "gateway" : "disk", name);
  }
  static const char* get_other_address() {
    return uses_gateway() ? owner_address : gateway_address;
  }

  // Leaves a lost connection, which has written "old".
  static Status write_and_lose_connection(NbdDiskCluster& cluster) {
    VARVE_ASSIGN_OR_RETURN(Client client, cluster.connect_stock(GetParam()));
    VARVE_RETURN_IF_ERROR(cluster.write(*client, "old"));
    client.reset();
    cluster.run_for(100ms);
    return {};
  }
  static Status crash_server(NbdDiskCluster& cluster) {
    if (!uses_gateway()) return cluster.restart_server(0);
    cluster.restart_gateway();
    return {};
  }
  static Result<std::vector<std::string>> unblock(NbdDiskCluster& cluster, std::string name = "a") {
    if (!uses_gateway()) return cluster.run_admin(cluster.get_admin().unblock_origins(name, ""));
    VARVE_ASSIGN_OR_RETURN(
        nbd::ClientHandshake handshake,
        cluster.run(nbd::ClientHandshake::connect(cluster.get_driver(), gateway_address, nullptr)));
    return cluster.run(handshake.unblock_origins(name, ""));
  }
  static size_t count_records(NbdDiskCluster& cluster) {
    meta::MetaStore& meta = cluster.get_node(DiskCluster::node_count - 1).get_context().meta;
    return cluster.run_admin(meta.list("origins/")).value().entries.size() +
           cluster.get_origin_store().list_records().size();
  }
};

INSTANTIATE_TEST_SUITE_P(Routes, ReturningClientTest,
                         testing::Values(owner_address, relay_address, gateway_address),
                         get_route_name);

TEST_P(ReturningClientTest, IsRefusedAfterARestore) {
  const auto scenario = []() -> Status {
    NbdDiskCluster cluster(false);
    VARVE_RETURN_IF_ERROR(write_and_lose_connection(cluster));
    VARVE_RETURN_IF_ERROR(cluster.restore_by_force());
    return expect_refusal(cluster.connect_stock(GetParam()));
  };
  expect_rule_is_necessary(get_rule_name("revoked_origin_is_refused"), "admitted", scenario);
  expect_rule_is_necessary("nbd.only_disconnect_closes_session", "admitted", scenario);
}

TEST_P(ReturningClientTest, IsRefusedAfterANewerWriterAndACrash) {
  NbdDiskCluster cluster(false);
  const Client client = cluster.connect_stock(GetParam()).value();
  const Client newer_client = cluster.connect_stock(get_other_address()).value();
  ASSERT_OK(cluster.write(*newer_client, "new"));
  ASSERT_OK(crash_server(cluster));
  EXPECT_OK(expect_refusal(cluster.connect_stock(GetParam())));
}

TEST_P(ReturningClientTest, IsRefusedAfterItsDiskIsCreatedAgainOrUndeleted) {
  for (const bool is_undeleted : {false, true}) {
    NbdDiskCluster cluster(false);
    ASSERT_OK(write_and_lose_connection(cluster));
    ASSERT_OK(cluster.run_admin(cluster.get_admin().delete_disk("a", true)));
    ASSERT_OK(is_undeleted ? cluster.run_admin(cluster.get_admin().undelete_disk("a"))
                           : cluster.create_disk("a"));
    EXPECT_OK(expect_refusal(cluster.connect_stock(GetParam())));
  }
}

TEST_P(ReturningClientTest, IsRefusedAfterARestoreOfASharedDisk) {
  NbdDiskCluster cluster(true);
  ASSERT_OK(write_and_lose_connection(cluster));
  const Client returned_client = cluster.connect_stock(GetParam()).value();
  ASSERT_OK(cluster.write(*returned_client, "two"));
  ASSERT_OK(cluster.restore_by_force());
  EXPECT_TRUE(absl::IsPermissionDenied(cluster.write(*returned_client, "old")));
  EXPECT_OK(expect_refusal(cluster.connect_stock(GetParam())));
}

TEST_P(ReturningClientTest, IsRefusedAfterACrashThatFollowsItsHandshakeAtOnce) {
  expect_rule_is_necessary(uses_gateway() ? "gateway.restart_loses_open_sessions"
                                          : "disk.origin_is_recorded_before_reply",
                           "admitted", []() -> Status {
                             NbdDiskCluster cluster(false);
                             cluster.get_etcd().get_options().latency = {20ms, 20ms};
                             VARVE_ASSIGN_OR_RETURN(const Client client,
                                                    cluster.connect_stock(GetParam()));
                             VARVE_RETURN_IF_ERROR(crash_server(cluster));
                             VARVE_RETURN_IF_ERROR(cluster.restore_by_force());
                             return expect_refusal(cluster.connect_stock(GetParam()));
                           });
}

TEST_P(ReturningClientTest, IsRefusedWhileItsFormerConnectionSeemsOpen) {
  expect_rule_is_necessary("nbd.open_session_needs_confirmation", "admitted", []() -> Status {
    NbdDiskCluster cluster(false);
    const char* former_address =
        uses_gateway() ? NbdDiskCluster::second_gateway_address : "node3:10809";
    VARVE_ASSIGN_OR_RETURN(Client client, cluster.connect_stock(former_address));
    VARVE_RETURN_IF_ERROR(cluster.restore_by_force());
    const simulator::Host& server =
        uses_gateway() ? cluster.get_gateway_host() : cluster.get_host(2);
    const simulator::Host& driver = cluster.get_driver().get_host();
    const int port = uses_gateway() ? 10810 : 10809;
    cluster.get_network().block({{&driver, &server, port}, {&server, &driver, port}});
    client.reset();
    return expect_refusal(cluster.connect_stock(GetParam()));
  });
}

// The destination of a migration connects while its source still writes.
TEST_P(ReturningClientTest, DoesNotFenceTheDestinationOfItsMigration) {
  const auto scenario = []() -> Status {
    NbdDiskCluster cluster(false);
    VARVE_RETURN_IF_ERROR(write_and_lose_connection(cluster));
    VARVE_ASSIGN_OR_RETURN(const Client destination, cluster.connect_stock(get_other_address()));
    VARVE_ASSIGN_OR_RETURN(const Client source, cluster.connect_stock(GetParam()));
    VARVE_RETURN_IF_ERROR(cluster.write(*source, "two"));
    VARVE_RETURN_IF_ERROR(cluster.write(*destination, "new"));
    if (cluster.write(*source, "old").ok()) return absl::DataLossError("the source wrote last");
    return cluster.read(*destination, 3) == Result<std::string>("new")
               ? Status()
               : absl::DataLossError("the destination's write is lost");
  };
  expect_rule_is_necessary(get_rule_name("returning_client_joins"), "is fenced", scenario);
  expect_rule_is_necessary("disk.fence_orders_attachments", "is fenced", scenario);
}

TEST_P(ReturningClientTest, ItsRankOutlastsATakeoverAndAFold) {
  for (const bool is_folded : {false, true}) {
    NbdDiskCluster cluster(false);
    ASSERT_OK(write_and_lose_connection(cluster));
    // A gateway's session outlasts the takeover. This one declares that it never returns.
    const Client destination = cluster.connect(gateway_address);
    const Client source = cluster.connect_stock(GetParam()).value();
    for (const char* text : {"one", "two"}) ASSERT_OK(cluster.write(*source, text));
    if (is_folded) ASSERT_OK(cluster.fold_disk("a"));
    ASSERT_OK(cluster.restart_server(0));
    EXPECT_EQ(cluster.read(*destination, 3), Result<std::string>("two"));
    if (uses_gateway()) ASSERT_OK(cluster.write(*source, "six"));
    EXPECT_OK(cluster.write(*destination, "new"));
    EXPECT_OK(expect_refusal(cluster.connect_stock(GetParam())));
  }
}

TEST_P(ReturningClientTest, SessionsOfOneAttachmentNeverAlternate) {
  const auto write_alternately = [](bool has_older_client_written) -> Status {
    NbdDiskCluster cluster(false);
    VARVE_RETURN_IF_ERROR(write_and_lose_connection(cluster));
    VARVE_ASSIGN_OR_RETURN(const Client older_client, cluster.connect_stock(GetParam()));
    VARVE_ASSIGN_OR_RETURN(const Client newer_client, cluster.connect_stock(GetParam()));
    if (has_older_client_written) VARVE_RETURN_IF_ERROR(cluster.write(*older_client, "one"));
    VARVE_RETURN_IF_ERROR(cluster.write(*newer_client, "new"));
    if (uses_gateway()) {
      VARVE_RETURN_IF_ERROR(cluster.fold_disk("a"));
      VARVE_RETURN_IF_ERROR(cluster.restart_server(0));
    }
    if (cluster.write(*older_client, "old").ok())
      return absl::DataLossError("the older wrote last");
    // Its attachment is valid, so it can still read.
    VARVE_ASSIGN_OR_RETURN(const std::string text, cluster.read(*older_client, 3));
    return text == "new" ? Status() : absl::DataLossError(text);
  };
  // Without the rule, nbd.check_last_request_number still stops a resumed session that has written.
  expect_rule_is_necessary("disk.fence_orders_sessions", "wrote last", [&]() -> Status {
    VARVE_RETURN_IF_ERROR(write_alternately(false));
    return write_alternately(true);
  });
}

TEST_P(ReturningClientTest, ConnectedClientsOfOneOriginFenceEachOther) {
  NbdDiskCluster cluster(false);
  Client older_client = cluster.connect_stock(GetParam()).value();
  const Client newer_client = cluster.connect_stock(GetParam()).value();
  ASSERT_OK(cluster.write(*older_client, "one"));
  ASSERT_OK(cluster.write(*newer_client, "new"));
  older_client.reset();
  EXPECT_OK(expect_refusal(cluster.connect_stock(GetParam())));
}

TEST_P(ReturningClientTest, ClosedSessionsLeaveNoRecordAndNoRefusal) {
  NbdDiskCluster cluster(false);
  for (int round = 0; round < 3; ++round) {
    const Client reader = cluster.connect_stock(GetParam()).value();
    const Client writer = cluster.connect_stock(GetParam()).value();
    ASSERT_OK(cluster.write(*writer, "one"));
    cluster.run(writer->disconnect());
    ASSERT_OK(cluster.restore_by_force());
    cluster.run(reader->disconnect());
    ASSERT_OK(crash_server(cluster));
  }
  cluster.run_for(5s);
  EXPECT_EQ(count_records(cluster), 0);
}

TEST_P(ReturningClientTest, IdleWriterOutlastsAnyNumberOfHandshakes) {
  NbdDiskCluster cluster(false);
  const Client writer = cluster.connect_stock(GetParam()).value();
  for (int round = 0; round < 3; ++round) {
    for (int count = 0; count < 6; ++count)
      cluster.run(cluster.connect_stock(GetParam()).value()->disconnect());
    ASSERT_OK(cluster.write(*writer, "one"));
  }
  cluster.run(writer->disconnect());
  cluster.run_for(1s);
  EXPECT_EQ(count_records(cluster), 0);
}

TEST_P(ReturningClientTest, UnblockingAdmitsNewClientsOnlyAfterARevocation) {
  NbdDiskCluster cluster(false);
  ASSERT_OK(write_and_lose_connection(cluster));
  EXPECT_THAT(unblock(cluster).value(), testing::IsEmpty());
  ASSERT_OK(cluster.restore_by_force());
  ASSERT_OK(expect_refusal(cluster.connect_stock(GetParam())));
  const AttachmentReport report =
      cluster.run_admin(cluster.get_admin().report_attachments("a")).value();
  EXPECT_THAT(report.last_refusal().reason(), HasSubstr("restore"));
  EXPECT_THAT(unblock(cluster).value(), testing::ElementsAre(uses_gateway() ? "any" : "plaintext"));
  EXPECT_OK(cluster.write(*cluster.connect_stock(GetParam()).value(), "new"));
}

TEST_P(ReturningClientTest, UnblockingKeepsTheRecordOfAConnectedClient) {
  NbdDiskCluster cluster(false);
  const Client client = cluster.connect_stock(GetParam()).value();
  ASSERT_OK(cluster.restore_by_force());
  EXPECT_THAT(unblock(cluster).value(), testing::IsEmpty());
  ASSERT_OK(crash_server(cluster));
  EXPECT_OK(expect_refusal(cluster.connect_stock(GetParam())));
}

TEST_P(ReturningClientTest, ReaderReturnsOnlyToItsOwnState) {
  for (const std::string export_name : {"a@0", "a@now"}) {
    NbdDiskCluster cluster(false);
    ASSERT_OK(cluster.connect_stock(GetParam(), export_name));
    cluster.run(cluster.connect_stock(GetParam(), export_name).value()->disconnect());
    if (export_name == "a@now") {
      ASSERT_OK(cluster.write(*cluster.connect(owner_address), "new"));
    } else {
      ASSERT_OK(cluster.run_admin(cluster.get_admin().delete_disk("a")));
      ASSERT_OK(cluster.create_disk("a"));
    }
    EXPECT_OK(expect_refusal(cluster.connect_stock(GetParam(), export_name)));
    EXPECT_THAT(unblock(cluster).value(), testing::SizeIs(1));
    EXPECT_OK(cluster.connect_stock(GetParam(), export_name));
  }
}

TEST_P(ReturningClientTest, ConnectedReaderOfAnEarlierStateBlocksNobody) {
  NbdDiskCluster cluster(false);
  const Client reader =
      cluster.connect_stock(uses_gateway() ? gateway_address : "node4:10809", "a@now").value();
  ASSERT_OK(cluster.write(*cluster.connect(owner_address), "new"));
  const Client later_reader = cluster.connect_stock(GetParam(), "a@now").value();
  EXPECT_EQ(cluster.read(*reader, 3), Result<std::string>(std::string(3, '\0')));
  EXPECT_EQ(cluster.read(*later_reader, 3), Result<std::string>("new"));
}

TEST(GatewayOriginTest, ClientReturnsWithoutEtcd) {
  NbdDiskCluster cluster(false);
  ASSERT_OK(cluster.write(*cluster.connect_stock(gateway_address).value(), "old"));
  cluster.get_etcd().get_options().is_available = false;
  const Client client = cluster.connect_stock(gateway_address).value();
  EXPECT_OK(cluster.write(*client, "new"));
}

TEST(GatewayOriginTest, HandshakeFailsUnlessItsRecordIsStored) {
  NbdDiskCluster cluster(false);
  cluster.get_origin_store().set_save_status(absl::FailedPreconditionError("read-only"));
  EXPECT_THAT(std::string(cluster.connect_stock(gateway_address).status().message()),
              HasSubstr("read-only"));
  cluster.get_origin_store().set_save_status({});
  ASSERT_OK(cluster.restore_by_force());
  EXPECT_OK(cluster.connect_stock(gateway_address));
}

// One at a time, each handshake would wait for a save of its own, which takes 2 ms.
TEST(GatewayOriginTest, HandshakesOfTheReadersOfOneStateOverlap) {
  constexpr size_t reader_count = 500;
  NbdDiskCluster cluster(false);
  std::vector<Task<Result<nbd::OpenResult>>> handshakes;
  handshakes.reserve(reader_count);
  for (size_t index = 0; index < reader_count; ++index) {
    handshakes.push_back(nbd::ClientHandshake::open_export(cluster.get_driver(), gateway_address,
                                                           nullptr, {.export_name = "a@0"}));
  }
  const MonotonicTime start_time = cluster.get_driver().get_monotonic_time();
  for (const auto& result : cluster.run(wait_for_all(std::move(handshakes)))) EXPECT_OK(result);
  EXPECT_LT(cluster.get_driver().get_monotonic_time() - start_time, reader_count * 2ms);
}

TEST(GatewayOriginTest, RestoreNeedsForceUnderAWriterThatTheRestartHasCutOff) {
  NbdDiskCluster cluster(false);
  const Client client = cluster.connect_stock(gateway_address).value();
  ASSERT_OK(cluster.write(*client, "old"));
  cluster.restart_gateway();
  cluster.run_for(1min);
  EXPECT_TRUE(absl::IsFailedPrecondition(cluster.run_admin(cluster.get_admin().delete_disk("a"))));
}

TEST(OriginUpgradeTest, SessionOfVersion2IsRecordedAtVersion3) {
  NbdDiskCluster cluster(false, meta::ClusterVersion::v2);
  // Until version 3, a client that returns is the newest writer, and leaves no record.
  for (int count = 0; count < 2; ++count)
    ASSERT_OK(cluster.write(*cluster.connect_stock(relay_address).value(), "one"));
  Client client = cluster.connect_stock(relay_address).value();
  ASSERT_OK(cluster.write(*client, "two"));
  cluster.set_cluster_version(meta::ClusterVersion::v3);
  cluster.run_for(3s);
  ASSERT_OK(cluster.restart_server(0));
  client = cluster.connect_stock(relay_address).value();
  ASSERT_OK(cluster.write(*client, "six"));
  cluster.run(client->disconnect());
  ASSERT_OK(cluster.restore_by_force());
  EXPECT_OK(expect_refusal(cluster.connect_stock(relay_address)));
}

TEST(OriginUpgradeTest, GatewayDelaysAJoinUntilVersion3) {
  NbdDiskCluster cluster(false, meta::ClusterVersion::v2);
  ASSERT_OK(cluster.write(*cluster.connect_stock(gateway_address).value(), "old"));
  EXPECT_TRUE(absl::IsUnavailable(cluster.connect_stock(gateway_address).status()));
  cluster.set_cluster_version(meta::ClusterVersion::v3);
  EXPECT_OK(cluster.write(*cluster.connect_stock(gateway_address).value(), "new"));
}

TEST(OriginUpgradeTest, FencedConnectionOfVersion2BlocksEveryDirectClient) {
  NbdDiskCluster cluster(false);
  ASSERT_OK(cluster.create_disk("b"));
  meta::MetaStore& meta = cluster.get_node(DiskCluster::node_count - 1).get_context().meta;
  DiskRecord record = cluster.run_admin(find_live_disk(meta, "b")).value().value;
  record.add_fenced_direct_writer_ids(1);
  cluster.get_etcd().put(get_disk_key(DiskId{record.id()}), record.SerializeAsString());
  ASSERT_OK(expect_refusal(cluster.connect_stock(relay_address, "b")));
  ASSERT_OK(cluster.run_admin(cluster.get_admin().resize_disk("b", 2 * test_disk_size)));
  ASSERT_OK(expect_refusal(cluster.connect_stock(relay_address, "b")));
  EXPECT_THAT(cluster.run_admin(cluster.get_admin().unblock_origins("b", "")).value(),
              testing::ElementsAre("any"));
  EXPECT_OK(cluster.connect_stock(relay_address, "b"));
}

TEST(OriginUpgradeTest, FenceOfVersion2OutlastsEveryKindOfRestore) {
  expect_rule_is_necessary("disk.restore_keeps_direct_client_fence", "was admitted", [] {
    NbdDiskCluster cluster(false);
    VARVE_RETURN_IF_ERROR(cluster.create_disk("b"));
    meta::MetaStore& meta = cluster.get_node(DiskCluster::node_count - 1).get_context().meta;
    DiskRecord record = cluster.run_admin(find_live_disk(meta, "b")).value().value;
    record.add_fenced_direct_writer_ids(1);
    cluster.get_etcd().put(get_disk_key(DiskId{record.id()}), record.SerializeAsString());
    OperationRequest request;
    RestoreMember& member = *request.mutable_restore_list()->add_members();
    member.set_source_name("b");
    member.set_sequence(0);
    for (const std::string id : {"unowned", "owned", ""}) {
      DiskAdmin& admin = cluster.get_admin();
      VARVE_RETURN_IF_ERROR(
          id.empty()
              ? cluster.run_admin(admin.restore_in_place({"b", SequenceNumber{0}}, false)).status()
              : get_abort_status(cluster.run_admin(admin.run_operation(id, request)).value()));
      if (!expect_refusal(cluster.connect_stock(relay_address, "b")).ok())
        return absl::DataLossError("the fenced client was admitted");
    }
    EXPECT_EQ(cluster.get_last_sequence("b").value(), SequenceNumber{3});
    return Status();
  });
}

}  // namespace
}  // namespace varve::disk
