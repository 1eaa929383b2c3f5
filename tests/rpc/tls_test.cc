#include "rpc/tls.h"

#include <gmock/gmock.h>

#include "rpc/revocation_list.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "rpc/tls_socket.h"
#include "runtime/combinators.h"
#include "runtime/loop_thread.h"
#include "support/uring_test.h"

namespace varve::rpc {
namespace {

using testing::HasSubstr;

constexpr Method node_method{0x0010};
constexpr Method admin_method{0x0011};
constexpr Method client_method{0x0012};

Task<Result<BufferChain>> echo_with_peer_name(RpcRequest request) {
  co_return BufferChain{Buffer::copy_from(to_bytes(request.peer.name)), request.body};
}

class TlsTest : public UringTest {
 protected:
  std::unique_ptr<TlsContext> create_context(const PeerIdentity& identity) {
    return TlsContext::load(issue_credential(authority_, identity)).value();
  }

  Result<Buffer> call(const TlsContext* client_tls, const TlsContext* server_tls, Method method,
                      BufferChain body = {}) {
    RpcServer server(*runtime_, server_tls, {.handshake_timeout = 1min});
    server.register_handler(node_method, echo_with_peer_name);
    server.register_handler(admin_method, echo_with_peer_name, PeerRole::admin);
    server.register_handler(client_method, echo_with_peer_name, PeerRole::client);
    VARVE_RETURN_IF_ERROR(server.listen("127.0.0.1:0"));
    RpcClient client(*runtime_, client_tls, {.response_timeout = 1min});
    return run(client.call(server.get_address(), method, std::move(body), 1min));
  }

  CertificateAuthority authority_ = CertificateAuthority::create("cluster").value();
  std::unique_ptr<TlsContext> node_tls_ = create_context({PeerRole::node, "node1"});
};

TEST_F(TlsTest, CarriesPiecesOfEverySizeAndReportsThePeerName) {
  BufferChain body;
  for (const size_t size : {1, 600, 16383, 16384, 16385, 32768, 0, 3000000, 5})
    body.push_back(create_random_buffer(size));
  const std::string expected = "node1" + std::string(to_string_view(concatenate_buffers(body)));
  EXPECT_TRUE(to_string_view(call(node_tls_.get(), node_tls_.get(), node_method, body).value()) ==
              expected);
}

TEST_F(TlsTest, RoleLimitsTheMethodsThatAPeerMayCall) {
  const auto admin_tls = create_context({PeerRole::admin, "operator"});
  const auto client_tls = create_context({PeerRole::client, "hypervisor"});
  const std::tuple<const TlsContext*, Method, StatusCode> cases[] = {
      {node_tls_.get(), admin_method, StatusCode::kOk},
      {admin_tls.get(), node_method, StatusCode::kPermissionDenied},
      {admin_tls.get(), admin_method, StatusCode::kOk},
      {client_tls.get(), node_method, StatusCode::kPermissionDenied},
      {client_tls.get(), admin_method, StatusCode::kPermissionDenied},
      {client_tls.get(), client_method, StatusCode::kOk}};
  for (const auto& [tls, method, expected_code] : cases) {
    EXPECT_EQ(call(tls, node_tls_.get(), method).status().code(), expected_code);
  }
}

TEST_F(TlsTest, RefusesPlaintextAndForeignCredentialsOnEitherSide) {
  TlsFiles files =
      issue_credential(CertificateAuthority::create("other").value(), {PeerRole::node, "foreign"});
  files.ca_certificate_path = directory_.get_path("node1-ca.pem");
  const auto foreign_tls = TlsContext::load(files).value();
  for (const TlsContext* tls : std::vector<const TlsContext*>{foreign_tls.get(), nullptr}) {
    EXPECT_EQ(call(tls, node_tls_.get(), ping_method).status().code(), StatusCode::kUnavailable);
    EXPECT_EQ(call(node_tls_.get(), tls, ping_method).status().code(), StatusCode::kUnavailable);
  }
  EXPECT_THAT(call(node_tls_.get(), foreign_tls.get(), ping_method).status().ToString(),
              HasSubstr("certificate verify failed"));
}

TEST_F(TlsTest, ClientCredentialCannotActAsAServer) {
  const auto client_tls = create_context({PeerRole::client, "hypervisor"});
  EXPECT_THAT(call(node_tls_.get(), client_tls.get(), ping_method).status().ToString(),
              HasSubstr("purpose"));
}

// Counts the bytes that it forwards from source to destination.
Task<Status> forward_bytes(Socket& source, Socket& destination, size_t& forwarded_size) {
  for (SocketReader reader(source);;) {
    VARVE_CO_RETURN_IF_ERROR(co_await reader.fill(1));
    const Buffer bytes = reader.take(reader.get_buffered_bytes().size());
    forwarded_size += bytes.size();
    VARVE_CO_RETURN_IF_ERROR(co_await destination.send(BufferChain(1, bytes)));
  }
}

Task<> ignore_status(Task<Status> task) { (co_await std::move(task)).IgnoreError(); }

TEST_F(TlsTest, ClientRefusesANodeOnceTwoOthersHaveReportedIt) {
  const auto create_node = [&](const std::string& name, std::vector<std::string> revoked_names) {
    return TlsContext::load(issue_credential(authority_, {PeerRole::node, name}),
                            std::move(revoked_names))
        .value();
  };
  const auto first_tls = create_node("node-1", {"node-5", "leaked"});
  const auto second_tls = create_node("node-2", {"node-5", "leaked"});
  const auto revoked_tls = create_node("node-5", {"node-1", "node-2"});
  const auto client_tls = create_context({PeerRole::client, "hypervisor"});
  std::vector<std::string> learned_names;
  client_tls->get_revocations().learn_from_reports(
      [&](const auto& names) { learned_names = names; });

  RpcServer revoked_server(*runtime_, revoked_tls.get());
  ASSERT_OK(revoked_server.listen("127.0.0.1:0"));
  RpcClient client(*runtime_, client_tls.get());
  const auto ping_over_open_connection = [&] {
    return run(client.call(revoked_server.get_address(), ping_method, {}, 1min)).status();
  };
  for (int count = 0; count < 2; ++count) {
    ASSERT_OK(call(client_tls.get(), first_tls.get(), ping_method));
    ASSERT_OK(call(client_tls.get(), revoked_tls.get(), ping_method));
    ASSERT_OK(ping_over_open_connection());
  }
  EXPECT_THAT(learned_names, testing::IsEmpty());

  ASSERT_OK(call(client_tls.get(), second_tls.get(), ping_method));
  EXPECT_THAT(learned_names, testing::ElementsAre("node-5"));
  EXPECT_FALSE(ping_over_open_connection().ok());
  EXPECT_FALSE(call(client_tls.get(), revoked_tls.get(), ping_method).ok());
  EXPECT_OK(call(client_tls.get(), first_tls.get(), ping_method));

  // A node takes revocations only from etcd.
  for (const auto* tls : {first_tls.get(), second_tls.get()})
    ASSERT_OK(call(node_tls_.get(), tls, ping_method));
  EXPECT_FALSE(node_tls_->get_revocations().contains("node-5"));
}

TEST_F(TlsTest, HandshakeSucceedsWithMoreRevokedNodesThanAReportHolds) {
  for (int id = 2; id < 10'000; ++id)
    node_tls_->get_revocations().add_names(std::vector{fmt::format("node-{}", id)});
  const auto client_tls = create_context({PeerRole::client, "hypervisor"});
  client_tls->get_revocations().learn_from_reports([](const auto& /*names*/) {});
  EXPECT_OK(call(client_tls.get(), node_tls_.get(), ping_method));
}

TEST_F(TlsTest, OnlyAesGcmEndsATls12SessionAtTheLimitOfItsKey) {
  node_tls_->set_records_per_key(2);
  const TlsFiles files = issue_credential(authority_, {PeerRole::client, "hypervisor"});
  for (const auto& [ciphers, is_limited] :
       {std::pair{"AESGCM", true}, {"AESGCM:CHACHA20", false}}) {
    const OpenSslPointer<SSL_CTX, SSL_CTX_free> context(SSL_CTX_new(TLS_client_method()));
    SSL_CTX_set_max_proto_version(context.get(), TLS1_2_VERSION);
    SSL_CTX_set_cipher_list(context.get(), ciphers);
    SSL_CTX_use_certificate_chain_file(context.get(), files.certificate_path.c_str());
    SSL_CTX_use_PrivateKey_file(context.get(), files.private_key_path.c_str(), SSL_FILETYPE_PEM);
    SocketPair pair = create_socket_pair();
    TlsSocket client(context.get(), TlsSocket::Side::client, std::move(pair.client), UINT64_MAX);
    std::optional<Result<SecuredSocket>> server;
    Condition has_accepted;
    TaskGroup tasks;
    tasks.spawn(store_result(node_tls_->accept(std::move(pair.server)), server, has_accepted));
    ASSERT_OK(run(client.perform_handshake()));
    run(tasks.wait_until_empty());
    Socket& socket = *server->value().socket;
    EXPECT_OK(run(socket.send({Buffer::allocate_zeroed(20'000)})));
    EXPECT_EQ(run(socket.send({Buffer::allocate_zeroed(20'000)})).ok(), !is_limited) << ciphers;
  }
}

TEST_F(TlsTest, UpdatesItsKeyPeriodically) {
  constexpr size_t data_record_size = 23;
  constexpr size_t key_update_record_size = 27;
  node_tls_->set_records_per_key(10);
  SocketPair client_pair = create_socket_pair();
  SocketPair server_pair = create_socket_pair();
  size_t sent_size = 0;
  size_t received_size = 0;
  TaskGroup relays;
  relays.spawn(ignore_status(forward_bytes(*client_pair.server, *server_pair.client, sent_size)));
  relays.spawn(
      ignore_status(forward_bytes(*server_pair.client, *client_pair.server, received_size)));
  std::vector<Task<Result<SecuredSocket>>> handshakes;
  handshakes.push_back(node_tls_->connect(std::move(client_pair.client)));
  handshakes.push_back(node_tls_->accept(std::move(server_pair.server)));
  const auto sessions = run(wait_for_all(std::move(handshakes)));
  sent_size = 0;
  SocketReader reader(*sessions[1].value().socket);
  for (int index = 0; index < 100; ++index) {
    ASSERT_OK(run(sessions[0].value().socket->send({Buffer::copy_from(to_bytes("x"))})));
    ASSERT_EQ(to_string_view(run(reader.read(1)).value()), "x");
  }
  EXPECT_EQ(sent_size, 100 * data_record_size + 10 * key_update_record_size);
}

TEST_F(TlsTest, SessionMovesToAnotherLoop) {
  SocketPair pair = create_socket_pair();
  std::vector<Task<Result<SecuredSocket>>> handshakes;
  handshakes.push_back(node_tls_->connect(std::move(pair.client)));
  handshakes.push_back(node_tls_->accept(std::move(pair.server)));
  const auto sessions = run(wait_for_all(std::move(handshakes)));
  Socket& client = *sessions[0].value().socket;
  Socket& server = *sessions[1].value().socket;
  const auto loop = LoopThread::start("test").value();
  server.move_to(loop->get_runtime());
  EXPECT_OK(loop->spawn([&] { return server.send({Buffer::copy_from(to_bytes("moved"))}); }).get());
  SocketReader reader(client);
  EXPECT_EQ(to_string_view(run(reader.read(5)).value()), "moved");
}

TEST_F(TlsTest, SavedAuthorityIssuesAcceptedCredentials) {
  const std::string certificate_path = directory_.get_path("ca.pem");
  const std::string key_path = directory_.get_path("ca.key");
  ASSERT_OK(authority_.save(certificate_path, key_path));
  using std::filesystem::perms;
  EXPECT_EQ(std::filesystem::status(key_path).permissions(),
            perms::owner_read | perms::owner_write);
  authority_ = CertificateAuthority::load(certificate_path, key_path).value();
  EXPECT_OK(call(create_context({PeerRole::node, "node2"}).get(), node_tls_.get(), node_method));
  EXPECT_FALSE(
      CertificateAuthority::load(certificate_path, directory_.get_path("node1-key.pem")).ok());
}

TEST_F(TlsTest, NamesTheFileOrValueThatIsInvalid) {
  TlsFiles files = issue_credential(authority_, {PeerRole::node, "node2"});
  EXPECT_THAT(
      authority_.issue_credential({PeerRole::node, std::string(65, 'n')}, {}, files).ToString(),
      HasSubstr("CN="));
  EXPECT_THAT(authority_.issue_credential({PeerRole::node, "n"}, {"a,DNS:b"}, files).ToString(),
              HasSubstr("host="));
  for (const char* key_name : {"node1-key.pem", "missing.pem"}) {
    files.private_key_path = directory_.get_path(key_name);
    EXPECT_THAT(TlsContext::load(files).status().ToString(), HasSubstr(key_name));
  }
}

}  // namespace
}  // namespace varve::rpc
