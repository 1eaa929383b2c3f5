#include "nbd/nbd_cluster.h"
#include "rpc/certificate_authority.h"
#include "support/temporary_directory.h"

namespace varve::nbd {
namespace {

std::unique_ptr<rpc::TlsContext> issue_credential(const rpc::CertificateAuthority& authority,
                                                  const rpc::PeerIdentity& identity) {
  const TemporaryDirectory directory;
  const rpc::TlsFiles files{directory.get_path("ca"), directory.get_path("certificate"),
                            directory.get_path("key")};
  EXPECT_OK(authority.issue_credential(identity, {}, files));
  return rpc::TlsContext::load(files).value();
}

// Node 0 owns both disks. The parameter is the node that the client connects to.
class ExportAccessTest : public testing::TestWithParam<size_t> {
 protected:
  ExportAccessTest() { cluster_.get_disk().owner = other_disk_.owner = MemoryOwner{0, 1}; }

  Result<OpenResult> resume_attachment(std::string export_name, DiskId disk_id) {
    const NbdAttachOption extension{.flags = nbd_attach_flag_relay,
                                    .resumed_disk_id = get_value(disk_id),
                                    .resumed_session_id = 1};
    return cluster_.open_export(
        address_, {.export_name = std::move(export_name), .extension = extension}, client_.get());
  }

  const rpc::CertificateAuthority authority_ = rpc::CertificateAuthority::create("cluster").value();
  const std::unique_ptr<rpc::TlsContext> node_ =
      issue_credential(authority_, {rpc::PeerRole::node, "node"});
  const std::unique_ptr<rpc::TlsContext> client_ =
      issue_credential(authority_, {rpc::PeerRole::client, "disk"});
  const std::string address_ = NbdCluster::get_address(GetParam());
  NbdCluster cluster_{1, {}, node_.get()};
  MemoryDisk& other_disk_ = cluster_.get_exports().add_disk("other", block_size);
};

INSTANTIATE_TEST_SUITE_P(OwnerAndRelay, ExportAccessTest, testing::Values(0, 1));

TEST_P(ExportAccessTest, ConnectionsWithoutACredentialLockOutNoClient) {
  NbdCluster cluster(1, {.max_connections = 16}, node_.get());
  std::vector<std::unique_ptr<Socket>> sockets;
  sockets.reserve(100);
  for (int index = 0; index < 100; ++index)
    sockets.push_back(cluster.run(cluster.get_driver().connect(address_)).value());
  const std::unique_ptr<NbdClient> client = cluster.connect(address_, "disk", client_.get());
  cluster.add_gateway(
      "gateway",
      {.seed_addresses = {address_}, .preferred_address = address_, .tls = client_.get()});
  EXPECT_OK(cluster.try_connect(NbdCluster::gateway_address, "disk"));
  EXPECT_LT(cluster.get_elapsed_time(), NbdServerOptions().handshake_timeout / 2);
}

// The client's three messages up to the end of the TLS handshake take 9 s.
TEST_P(ExportAccessTest, TimeoutOfTheHandshakeStartsAgainAfterTls) {
  cluster_.get_network().set_send_delay(cluster_.get_driver().get_host(), {3s, 3s});
  ClientHandshake handshake = cluster_.start_handshake(address_, client_.get());
  for (int count = 0; count < 3; ++count) ASSERT_OK(cluster_.run(handshake.ping_server()));
  cluster_.run_for(5s);
  EXPECT_FALSE(cluster_.run(handshake.ping_server()).ok());
}

TEST_P(ExportAccessTest, RequiresTls) {
  constexpr StatusCode code = StatusCode::kUnauthenticated;
  EXPECT_THAT(cluster_.try_connect(address_, "disk"), HasError(code, "requires TLS"));
  ClientHandshake handshake = cluster_.start_handshake(address_);
  EXPECT_THAT(cluster_.run(handshake.list_exports()), HasError(code, ""));
  EXPECT_THAT(cluster_.run(handshake.list_servers()), HasError(code, ""));
  EXPECT_THAT(cluster_.run(handshake.exchange_option(NbdOption::export_name,
                                                     Buffer::copy_from(to_bytes("disk")))),
              HasError(StatusCode::kUnavailable, "closed"));
}

TEST_P(ExportAccessTest, RefusesCredentialOfAnotherAuthority) {
  const auto foreign_node = issue_credential(rpc::CertificateAuthority::create("foreign").value(),
                                             {rpc::PeerRole::node, "disk"});
  EXPECT_FALSE(cluster_.try_connect(address_, "disk", foreign_node.get()).ok());
  EXPECT_EQ(cluster_.get_exports().attach_call_count, 0);
}

TEST_P(ExportAccessTest, ClosesWhenPlaintextFollowsStartTls) {
  cluster_.get_network().get_options().short_read_probability = 0;
  NbdConnection connection(*cluster_.run(cluster_.get_driver().connect(address_)));
  ByteWriter bytes;
  bytes.write(Big32(nbd_flag_fixed_newstyle));
  bytes.write(NbdOptionHeader{.option = get_value(NbdOption::start_tls)});
  bytes.write(NbdOptionHeader{.option = get_value(NbdOption::list)});
  cluster_.send_bytes(connection, bytes.get_bytes());
  EXPECT_EQ(cluster_.receive_until_closed(connection, 1s).value().size(),
            sizeof(NbdGreeting) + sizeof(NbdOptionReplyHeader));
}

TEST_P(ExportAccessTest, ClientOpensOnlyGrantedDisk) {
  const auto client = cluster_.connect(address_, "disk", client_.get());
  EXPECT_OK(cluster_.run(client->write(0, make_filled_buffer(NbdCluster::disk_size, 1))));
  EXPECT_OK(cluster_.try_connect(address_, "disk@0", client_.get()));
  ClientHandshake handshake = cluster_.start_handshake(address_, client_.get());
  for (const char* name : {"other", "other@0", "missing"}) {
    const auto is_refused = HasError(StatusCode::kPermissionDenied, "not granted");
    EXPECT_THAT(cluster_.try_connect(address_, name, client_.get()), is_refused);
    EXPECT_THAT(cluster_.run(handshake.describe_export(name)), is_refused);
  }
  EXPECT_THAT(*cluster_.run(handshake.list_exports()), testing::ElementsAre("disk"));
  EXPECT_THAT(cluster_.run(handshake.exchange_option(NbdOption::export_name,
                                                     Buffer::copy_from(to_bytes("other")))),
              HasError(StatusCode::kUnavailable, "closed"));
  EXPECT_EQ(other_disk_.attachment_count, 0);
}

// Two reads of etcd for each of several hundred grants would outlast a gateway's attempt_timeout.
TEST_P(ExportAccessTest, ListingLooksUpNoSingleGrant) {
  ClientHandshake handshake = cluster_.start_handshake(address_, client_.get());
  EXPECT_THAT(*cluster_.run(handshake.list_exports()), testing::ElementsAre("disk"));
  EXPECT_EQ(cluster_.get_exports().grant_lookup_count, 0);
}

TEST_P(ExportAccessTest, ResumesOnlyAGrantedDiskId) {
  EXPECT_THAT(resume_attachment("disk", other_disk_.info.disk_id),
              HasError(StatusCode::kPermissionDenied, "not granted"));
  EXPECT_THAT(resume_attachment("other", other_disk_.info.disk_id),
              HasError(StatusCode::kPermissionDenied, "not granted"));
  EXPECT_EQ(cluster_.get_exports().attach_call_count, 0);
  EXPECT_OK(resume_attachment("disk", cluster_.get_disk().info.disk_id));
}

// The name passes to a disk without a grant just before the owner resolves it.
TEST_P(ExportAccessTest, AttachesOnlyTheDiskIdThatWasAuthorized) {
  expect_rule_is_necessary(
      "nbd.attach_authorized_disk_id", "the client attached a disk without a grant",
      [this]() -> Status {
        MemoryExports& exports = cluster_.get_exports();
        MemoryDisk& disk = cluster_.get_disk();
        disk.is_granted = true;
        exports.before_attach = [&, owner_call_count = exports.attach_call_count + 1 + GetParam()] {
          if (exports.attach_call_count != owner_call_count) return;
          disk.info.disk_id = DiskId{get_value(disk.info.disk_id) + 100};
          disk.is_granted = false;
        };
        const Status status = cluster_.try_connect(address_, "disk", client_.get()).status();
        if (status.ok()) return absl::InternalError("the client attached a disk without a grant");
        return absl::IsPermissionDenied(status) ? Status() : status;
      });
}

TEST_P(ExportAccessTest, RevocationClosesConnectionsAndFailsClientsOfTheGateway) {
  cluster_.start_gateway(client_.get());
  const auto client = cluster_.connect(address_, "disk", client_.get());
  const auto gateway_client = cluster_.connect(NbdCluster::gateway_address);
  cluster_.get_disk().is_granted = false;
  cluster_.get_exports().has_changed.notify_all();
  EXPECT_EQ(cluster_.run(client->wait_until_closed(), 1s).code(), StatusCode::kUnavailable);
  EXPECT_THAT(cluster_.run(gateway_client->read(0, 1)),
              HasError(StatusCode::kPermissionDenied, "not granted"));
}

TEST_P(ExportAccessTest, RevocationDetachesAPastStateButNoWriter) {
  cluster_.get_exports().serves_past_states_anywhere = true;
  cluster_.start_gateway(client_.get());
  const auto writer = cluster_.connect(NbdCluster::gateway_address);
  const auto reader = cluster_.connect(NbdCluster::gateway_address, "disk@0");
  cluster_.get_disk().is_granted = false;
  cluster_.get_exports().has_changed.notify_all();
  cluster_.run_for(1s);
  EXPECT_EQ(cluster_.get_disk().detachment_count, 1);
}

TEST_P(ExportAccessTest, AdminUsesEveryDisk) {
  const auto admin = issue_credential(authority_, {rpc::PeerRole::admin, "admin"});
  EXPECT_OK(cluster_.try_connect(address_, "other", admin.get()));
}

TEST_P(ExportAccessTest, GatewayFailsOverWithClientCredential) {
  cluster_.get_disk().owner = MemoryOwner{GetParam(), 0};
  cluster_.start_gateway(client_.get());
  const auto client = cluster_.connect(NbdCluster::gateway_address);
  cluster_.get_owner_host().pause();
  EXPECT_OK(cluster_.run(client->write(0, make_filled_buffer(8, 1)), 1s));
  EXPECT_THAT(cluster_.try_connect(NbdCluster::gateway_address, "other"),
              HasError(StatusCode::kPermissionDenied, "not granted"));
}

TEST_P(ExportAccessTest, GatewayWithoutCredentialTellsItsClient) {
  cluster_.start_gateway();
  EXPECT_THAT(cluster_.try_connect(NbdCluster::gateway_address, "disk"),
              HasError(StatusCode::kPermissionDenied, "requires TLS"));
}

}  // namespace
}  // namespace varve::nbd
