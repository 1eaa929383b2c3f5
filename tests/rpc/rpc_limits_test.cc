#include <gmock/gmock.h>
#include <openssl/kdf.h>

#include "base/checksum.h"
#include "base/encoding.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "rpc/tls_socket.h"
#include "simulator/simulator.h"
#include "support/uring_test.h"

namespace varve::rpc {
namespace {

using testing::HasSubstr;

constexpr const char* address = "server:1";

// Writes a ping of max_rpc_body_size without its last byte.
void write_unfinished_frame(SocketWriter& writer) {
  static const Buffer body = Buffer::allocate_zeroed(max_rpc_body_size - 1);
  FrameHeader header{.body_size = max_rpc_body_size, .method = ping_method};
  header.checksum = compute_crc32c(get_object_bytes(header).first(offsetof(FrameHeader, checksum)));
  write_preamble(writer);
  writer.write_bytes(get_object_bytes(header));
  writer.write_buffer(body);
}

TEST(RpcLimitTest, UnfinishedBodiesCountAgainstTheLimitUntilTheirTimeout) {
  simulator::Simulator simulator;
  simulator::Host& host = simulator.add_host("server");
  simulator::SimulatedRuntime& runtime = host.get_runtime();
  auto& server = host.create_object<RpcServer>(
      runtime, runtime, nullptr, RpcServerOptions{.max_total_request_bytes = max_rpc_body_size});
  ASSERT_OK(runtime.run_in_scope([&] { return server.listen(address); }));
  std::vector<std::unique_ptr<Socket>> sockets;
  std::array<SocketWriter, 3> writers;
  for (SocketWriter& writer : writers) {
    sockets.push_back(simulator.run(simulator.get_driver().connect(address)).value());
    writer.start(*sockets.back());
    write_unfinished_frame(writer);
  }
  simulator.run_for(5s);
  EXPECT_EQ(std::ranges::count(writers, 0, &SocketWriter::get_queued_size), 1);
  simulator.run_for(1min);
  RpcClient client(simulator.get_driver(), nullptr);
  EXPECT_OK(simulator.run(client.call(address, ping_method, {}, 1s)));
}

class TlsLimitTest : public UringTest {
 protected:
  CertificateAuthority authority_ = CertificateAuthority::create("cluster").value();
  const TlsFiles node_files_ = issue_credential(authority_, {PeerRole::node, "node"});
  const TlsFiles client_files_ = issue_credential(authority_, {PeerRole::client, "client"});
  const std::unique_ptr<TlsContext> node_tls_ = TlsContext::load(node_files_).value();
};

TEST_F(TlsLimitTest, ClientRoleCannotSendALargeBodyOrQueueManyResponses) {
  RpcServer server(*runtime_, node_tls_.get(), {.handshake_timeout = 1min});
  ASSERT_OK(server.listen("127.0.0.1:0"));
  const auto client_tls = TlsContext::load(client_files_).value();
  for (const auto& [body_size, call_count] : {std::pair(mebibyte, 1), {0, 1000}}) {
    RpcClient client(*runtime_, client_tls.get());
    Status status;
    for (int count = 0; count < call_count && status.ok(); ++count) {
      status = run(client.call(server.get_address(), ping_method,
                               {Buffer::allocate_zeroed(body_size)}, 1min))
                   .status();
    }
    EXPECT_EQ(status.code(), StatusCode::kUnavailable);
  }
}

TEST_F(TlsLimitTest, ConnectionsWithoutACredentialLockOutNoPeer) {
  RpcServer server(*runtime_, node_tls_.get(),
                   {.max_connection_count = 4, .handshake_timeout = 1h});
  ASSERT_OK(server.listen("127.0.0.1:0"));
  std::vector<std::unique_ptr<Socket>> sockets;
  sockets.reserve(20);
  for (int index = 0; index < 20; ++index)
    sockets.push_back(run(runtime_->connect(server.get_address())).value());
  RpcClient client(*runtime_, node_tls_.get());
  EXPECT_OK(run(client.call(server.get_address(), ping_method, {}, 1min)));
}

TEST(HandshakeTableTest, EvictsTheOldestHandshakeOfTheHostWithMost) {
  simulator::Simulator simulator;
  const auto run_evictions = []() -> Task<std::vector<std::string>> {
    HandshakeTable table;
    std::vector<std::string> evicted_addresses;
    const Future<Status> never;
    const auto run_handshake = [&](std::string peer_address) -> Task<> {
      EXPECT_FALSE((co_await table.run_handshake(peer_address, never.wait_for_value())).ok());
      evicted_addresses.push_back(peer_address);
    };
    TaskGroup tasks;
    for (const char* peer_address : {"a:1", "b:1", "b:2", "b:3"})
      tasks.spawn(run_handshake(peer_address));
    do {
      co_await sleep_for(1ms);
    } while (table.evict_handshake());
    co_return evicted_addresses;
  };
  EXPECT_THAT(simulator.run(run_evictions()),
              testing::ElementsAre("b:1", "b:2", testing::_, testing::_));
}

// OpenSSL's client cannot send repeated renegotiation requests, so the test encrypts the records.
TEST_F(TlsLimitTest, RenegotiationRequestsEndTheSession) {
  const OpenSslPointer<SSL_CTX, SSL_CTX_free> context(SSL_CTX_new(TLS_client_method()));
  SSL_CTX_set_max_proto_version(context.get(), TLS1_2_VERSION);
  SSL_CTX_set_cipher_list(context.get(), "ECDHE-ECDSA-AES256-GCM-SHA384");
  SSL_CTX_use_certificate_chain_file(context.get(), client_files_.certificate_path.c_str());
  SSL_CTX_use_PrivateKey_file(context.get(), client_files_.private_key_path.c_str(),
                              SSL_FILETYPE_PEM);
  static const SSL* session = nullptr;
  SSL_CTX_set_info_callback(context.get(), [](const SSL* ssl, int, int) { session = ssl; });
  SocketPair pair = create_socket_pair();
  Socket& transport = *pair.client;
  TlsSocket client(context.get(), TlsSocket::Side::client, std::move(pair.client), UINT64_MAX);
  std::optional<Result<SecuredSocket>> server;
  Condition has_accepted;
  TaskGroup tasks;
  tasks.spawn(store_result(node_tls_->accept(std::move(pair.server)), server, has_accepted));
  ASSERT_OK(run(client.perform_handshake()));
  run(tasks.wait_until_empty());

  // RFC 5246, 6.3, and RFC 5288, 3.
  std::array<unsigned char, 48> secret{};
  std::array<unsigned char, 64> seed{};
  SSL_SESSION_get_master_key(SSL_get_session(session), secret.data(), secret.size());
  SSL_get_server_random(session, seed.data(), 32);
  SSL_get_client_random(session, seed.data() + 32, 32);
  const OpenSslPointer<EVP_PKEY_CTX, EVP_PKEY_CTX_free> derivation(
      EVP_PKEY_CTX_new_id(EVP_PKEY_TLS1_PRF, nullptr));
  const std::vector<unsigned char> label(std::begin("key expansion"),
                                         std::end("key expansion") - 1);
  std::array<unsigned char, 72> keys{};
  size_t keys_size = keys.size();
  EVP_PKEY_derive_init(derivation.get());
  EVP_PKEY_CTX_set_tls1_prf_md(derivation.get(), EVP_sha384());
  EVP_PKEY_CTX_set1_tls1_prf_secret(derivation.get(), secret.data(), secret.size());
  EVP_PKEY_CTX_add1_tls1_prf_seed(derivation.get(), label.data(), 13);
  EVP_PKEY_CTX_add1_tls1_prf_seed(derivation.get(), seed.data(), seed.size());
  ASSERT_EQ(EVP_PKEY_derive(derivation.get(), keys.data(), &keys_size), 1);

  // One handshake record, with the sequence number 1, of 1,024 empty ClientHello messages.
  constexpr int plaintext_size = 4096;
  std::array<unsigned char, 13 + plaintext_size + 16> record{22, 3, 3, 0x10, 24};
  record[12] = 1;
  unsigned char* const text = record.data() + 13;
  for (int offset = 0; offset < plaintext_size; offset += 4) text[offset] = 1;
  const std::array<unsigned char, 12> nonce{keys[64], keys[65], keys[66], keys[67], 0, 0,
                                            0,        0,        0,        0,        0, 1};
  const std::array<unsigned char, 13> associated_data{0, 0, 0, 0, 0, 0, 0, 1, 22, 3, 3, 0x10, 0};
  const OpenSslPointer<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> cipher(EVP_CIPHER_CTX_new());
  int size = 0;
  EVP_EncryptInit_ex(cipher.get(), EVP_aes_256_gcm(), nullptr, keys.data(), nonce.data());
  EVP_EncryptUpdate(cipher.get(), nullptr, &size, associated_data.data(), associated_data.size());
  EVP_EncryptUpdate(cipher.get(), text, &size, text, plaintext_size);
  EVP_EncryptFinal_ex(cipher.get(), text + plaintext_size, &size);
  EVP_CIPHER_CTX_ctrl(cipher.get(), EVP_CTRL_GCM_GET_TAG, 16, text + plaintext_size);
  ASSERT_OK(run(transport.send({Buffer::copy_from(get_object_bytes(record))})));
  run(transport.shutdown_output());

  ASSERT_TRUE(server.has_value());
  EXPECT_THAT(run(server->value().socket->receive(Buffer::allocate(1))).status().ToString(),
              HasSubstr("TLS alerts"));
}

}  // namespace
}  // namespace varve::rpc
