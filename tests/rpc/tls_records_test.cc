#include "rpc/tls_records.h"

#include <gmock/gmock.h>

#include "rpc/tls_socket.h"
#include "runtime/combinators.h"
#include "support/reference_tls_records.h"
#include "support/uring_test.h"

namespace varve::rpc {
namespace {

using namespace std::string_literals;
using testing::HasSubstr;

constexpr TrafficSecret secret{std::byte{7}};
constexpr std::string_view key_update{"\x18\0\0\1\0\x16", 6};

struct DecodedStream {
  std::string data;
  Status status;
  std::optional<int> alert;
};

DecodedStream decode_stream(std::string ciphertext, size_t destination_size = 100) {
  TlsRecordDecoder decoder(TrafficKey(AesGcm::create(), secret));
  DecodedStream result;
  std::vector<std::byte> destination(destination_size);
  const auto decode_records = [&](MutableByteSpan input) -> Status {
    while (input.size() >= tls_header_size && !decoder.is_closed()) {
      VARVE_ASSIGN_OR_RETURN(const size_t size, decoder.parse_header(input));
      if (size > input.size()) return absl::OutOfRangeError("the record is truncated");
      VARVE_ASSIGN_OR_RETURN(const auto content,
                             decoder.decode_record(input.first(size), destination));
      result.data += to_string_view(ByteSpan(destination).first(content.written_size));
      result.data +=
          to_string_view(input.subspan(content.remainder_offset, content.remainder_size));
      input = input.subspan(size);
    }
    return {};
  };
  result.status = decode_records(std::as_writable_bytes(std::span(ciphertext)));
  result.alert = decoder.get_alert_to_send();
  return result;
}

std::string encode_stream(const std::vector<std::string>& plaintexts) {
  ReferenceRecordEncoder encoder(secret);
  std::string ciphertext;
  for (const std::string& plaintext : plaintexts) ciphertext += encoder.encode_record(plaintext);
  return ciphertext;
}

// These tests need the cipher. Without it, OpenSSL processes all records.
class TlsRecordsTest : public testing::Test {
  void SetUp() override {
    if (AesGcm::create() == nullptr) GTEST_SKIP() << "the processor lacks x86's AES instructions";
  }
};

TEST_F(TlsRecordsTest, EncodesPiecesOfAnyAlignmentAsTheReferenceDoes) {
  std::mt19937 random(1);
  TlsRecordEncoder encoder(TrafficKey(AesGcm::create(), secret), 7);
  ReferenceRecordEncoder reference(secret);
  std::vector<std::byte> output(max_tls_content_size + TlsRecordEncoder::max_overhead);
  for (int record_count = 1; record_count < 500; ++record_count) {
    BufferChain chain;
    for (size_t count = random() % 8; count > 0; --count)
      chain.push_back(Buffer::allocate(random() % (random() % 2 == 0 ? 40 : 2000)));
    chain.push_back(Buffer::allocate(1));
    for (const Buffer& piece : chain)
      for (std::byte& value : piece) value = static_cast<std::byte>(random());
    std::string expected;
    if (record_count % 7 == 0) {
      expected = reference.encode_record(std::string(key_update));
      reference.update_secret();
    }
    expected +=
        reference.encode_record(std::string(to_string_view(concatenate_buffers(chain))) + "\x17");
    std::span<const Buffer> pieces = chain;
    size_t offset = 0;
    std::byte* end = encoder.encode_data(pieces, offset, get_total_size(chain), output.data());
    ASSERT_TRUE(to_string_view({output.data(), end}) == expected) << record_count;
    ASSERT_TRUE(pieces.empty());
  }
}

TEST_F(TlsRecordsTest, RemovesPaddingWhereverTheDestinationEnds) {
  const std::string data = "data\0\0"s;
  const std::string ciphertext =
      encode_stream({data + "\x17\0\0\0"s, "\x17\0"s, data + "\x17", "\1\0\x15\0"s, "ignored\x17"});
  for (size_t destination_size = 1; destination_size < 12; ++destination_size) {
    const DecodedStream stream = decode_stream(ciphertext, destination_size);
    EXPECT_OK(stream.status);
    EXPECT_EQ(stream.data, data + data) << destination_size;
  }
}

TEST_F(TlsRecordsTest, FollowsAKeyUpdateThatIsSplitAtAnyByte) {
  for (size_t offset = 1; offset < 5; ++offset) {
    ReferenceRecordEncoder encoder(secret);
    std::string ciphertext =
        encoder.encode_record(std::string(key_update.substr(0, offset)) + "\x16");
    ciphertext += encoder.encode_record(std::string(key_update.substr(offset)));
    encoder.update_secret();
    EXPECT_EQ(decode_stream(ciphertext + encoder.encode_record("new\x17"), 2).data, "new");
  }
}

TEST_F(TlsRecordsTest, DeliversNothingOfARecordWithAnyFlippedBit) {
  const std::string ciphertext = encode_stream({"first\x17", std::string(200, 's') + "\x17"});
  for (size_t bit = 8 * encode_stream({"first\x17"}).size(); bit < 8 * ciphertext.size(); ++bit) {
    std::string damaged = ciphertext;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ (1 << (bit % 8)));
    const DecodedStream stream = decode_stream(damaged);
    ASSERT_FALSE(stream.status.ok()) << bit;
    ASSERT_EQ(stream.data, "first") << bit;
  }
}

TEST_F(TlsRecordsTest, RefusesRepeatedAndOmittedRecords) {
  ReferenceRecordEncoder encoder(secret);
  const std::string first = encoder.encode_record("1\x17");
  encoder.encode_record("2\x17");
  for (const std::string& next : {first, encoder.encode_record("3\x17")}) {
    const DecodedStream stream = decode_stream(first + next);
    EXPECT_EQ(stream.data, "1");
    EXPECT_EQ(stream.alert, SSL_AD_BAD_RECORD_MAC);
  }
}

TEST_F(TlsRecordsTest, AnswersEachInvalidRecordWithItsAlert) {
  const std::pair<std::vector<std::string>, int> cases[] = {
      {{""}, SSL_AD_UNEXPECTED_MESSAGE},
      {{"\0\0\0"s}, SSL_AD_UNEXPECTED_MESSAGE},
      {{"\1\x14"}, SSL_AD_UNEXPECTED_MESSAGE},
      {{"\x15"}, SSL_AD_UNEXPECTED_MESSAGE},
      {{"\x16"}, SSL_AD_UNEXPECTED_MESSAGE},
      {{"\1\0\0\x15"s}, SSL_AD_DECODE_ERROR},
      {{"\4\0\0\1\0\x16"s}, SSL_AD_UNEXPECTED_MESSAGE},
      {{"\x18\0\0\1\2\x16"s}, SSL_AD_ILLEGAL_PARAMETER},
      {{"\x18\0\0\1\0\x18\x16"s}, SSL_AD_UNEXPECTED_MESSAGE},
      {{"\x18\0\x16"s, "x\x17"}, SSL_AD_UNEXPECTED_MESSAGE},
      {std::vector<std::string>(33, "\x17"), SSL_AD_UNEXPECTED_MESSAGE},
      {{std::string(max_tls_content_size + 1, 'x') + "\x17"}, SSL_AD_RECORD_OVERFLOW}};
  for (const auto& [plaintexts, expected_alert] : cases) {
    const DecodedStream stream = decode_stream(encode_stream(plaintexts));
    EXPECT_EQ(stream.status.code(), StatusCode::kUnavailable);
    EXPECT_EQ(stream.alert, expected_alert) << stream.status;
    EXPECT_EQ(stream.data, "");
  }
}

TEST_F(TlsRecordsTest, EveryAlertButUserCanceledEndsTheInput) {
  EXPECT_EQ(decode_stream(encode_stream({"\1\x5a\x15", "x\x17"})).data, "x");
  const DecodedStream warning = decode_stream(encode_stream({"\1\x50\x15", "x\x17"}));
  EXPECT_EQ(warning.status.code(), StatusCode::kUnavailable);
  EXPECT_EQ(warning.alert, std::nullopt);
  EXPECT_EQ(decode_stream(encode_stream({"\2\x2d\x15"})).status.code(),
            StatusCode::kUnauthenticated);
}

// One side has Varve's records, and the other OpenSSL's. The parameter is the side of OpenSSL.
class OpenSslPeerTest : public UringTest, public testing::WithParamInterface<TlsSocket::Side> {
 protected:
  void SetUp() override {
    const auto authority = CertificateAuthority::create("cluster").value();
    const TlsFiles files = issue_credential(authority, {PeerRole::node, "node"});
    tls_ = TlsContext::load(files).value();
    tls_->set_records_per_key(5);
    SSL_CTX* const context = peer_context_.get();
    SSL_CTX_use_certificate_chain_file(context, files.certificate_path.c_str());
    SSL_CTX_use_PrivateKey_file(context, files.private_key_path.c_str(), SSL_FILETYPE_PEM);
    SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256");
    SSL_CTX_set_block_padding(context, 100);
    disable_session_resumption(context);
    SSL_CTX_set_info_callback(
        context, [](const SSL* session, int, int) { peer_session = const_cast<SSL*>(session); });
    connect_peers();
  }

  void connect_peers() {
    SocketPair pair = create_socket_pair();
    peer_transport_ = pair.client.get();
    peer_.emplace(peer_context_.get(), GetParam(), std::move(pair.client), 3);
    std::optional<Result<SecuredSocket>> secured;
    Condition has_finished;
    TaskGroup tasks;
    tasks.spawn(store_result(GetParam() == TlsSocket::Side::client
                                 ? tls_->accept(std::move(pair.server))
                                 : tls_->connect(std::move(pair.server)),
                             secured, has_finished));
    ASSERT_OK(run(peer_->perform_handshake()));
    run(tasks.wait_until_empty());
    socket_ = std::move(secured.value().value().socket);
  }

  Task<Status> receive_and_compare(Socket& socket, Buffer expected) {
    for (size_t offset = 0; offset < expected.size();) {
      const Buffer destination = Buffer::allocate(1 + random_() % (1 << (random_() % 18)));
      socket.expect_input(random_() % (expected.size() - offset));
      VARVE_CO_ASSIGN_OR_RETURN(const size_t size, co_await socket.receive(destination));
      if (size == 0 ||
          !std::ranges::equal(destination.slice(0, size), expected.slice(offset, size)))
        co_return make_error(StatusCode::kDataLoss, "the data differs after offset={}", offset);
      offset += size;
    }
    co_return Status();
  }

  void transfer_data(Socket& sender, Socket& receiver, size_t max_piece_size) {
    BufferChain chain{create_random_buffer(1)};
    for (int count = 0; count < 6; ++count)
      chain.push_back(create_random_buffer(random_() % max_piece_size));
    std::vector<Task<Status>> tasks;
    tasks.push_back(receive_and_compare(receiver, concatenate_buffers(chain)));
    tasks.push_back(sender.send(chain));
    for (const Status& status : run(wait_for_all(std::move(tasks)))) ASSERT_OK(status);
  }

  static inline SSL* peer_session = nullptr;
  std::unique_ptr<TlsContext> tls_;
  OpenSslPointer<SSL_CTX, SSL_CTX_free> peer_context_{SSL_CTX_new(TLS_method())};
  Socket* peer_transport_ = nullptr;
  std::optional<TlsSocket> peer_;
  std::unique_ptr<Socket> socket_;
};

TEST_P(OpenSslPeerTest, ExchangesDataAcrossKeyUpdatesOfBothSides) {
  for (const size_t max_piece_size : {1, 20, 20, 5000, 5000, 40'000, 2'000'000, 20}) {
    transfer_data(*peer_, *socket_, max_piece_size);
    transfer_data(*socket_, *peer_, max_piece_size);
  }
}

TEST_P(OpenSslPeerTest, KeepsToANegotiatedFragmentLength) {
  SSL_CTX_set_tlsext_max_fragment_length(peer_context_.get(), TLSEXT_max_fragment_length_512);
  connect_peers();
  transfer_data(*socket_, *peer_, 5000);
}

TEST_P(OpenSslPeerTest, UpdatesItsKeyOnceOnRequest) {
  static int update_count = 0;
  update_count = 0;
  SSL_set_msg_callback(
      peer_session, [](int is_sent, int, int type, const void* message, size_t, SSL*, void*) {
        if (is_sent == 0 && type == SSL3_RT_HANDSHAKE)
          update_count += *static_cast<const uint8_t*>(message) == SSL3_MT_KEY_UPDATE ? 1 : 0;
      });
  SSL_key_update(peer_session, SSL_KEY_UPDATE_REQUESTED);
  transfer_data(*peer_, *socket_, 10);
  for (int count = 0; count < 2; ++count) transfer_data(*socket_, *peer_, 10);
  EXPECT_EQ(update_count, 1);
}

TEST_P(OpenSslPeerTest, CloseNotifyEndsOneDirection) {
  run(peer_->shutdown_output());
  EXPECT_EQ(run(socket_->receive(Buffer::allocate(10))).value(), 0);
  transfer_data(*socket_, *peer_, 100);
  run(socket_->shutdown_output());
  EXPECT_EQ(run(peer_->receive(Buffer::allocate(10))).value(), 0);
}

TEST_P(OpenSslPeerTest, EndOfTheTransportWithoutCloseNotifyIsAnError) {
  run(peer_transport_->shutdown_output());
  EXPECT_EQ(run(socket_->receive(Buffer::allocate(10))).status().code(), StatusCode::kUnavailable);
}

TEST_P(OpenSslPeerTest, ForgedRecordEndsTheSessionAfterTheAuthenticData) {
  ASSERT_OK(run(peer_->send({Buffer::copy_from(to_bytes("valid"))})));
  ASSERT_OK(run(peer_transport_->send({Buffer::copy_from(to_bytes(encode_stream({"x\x17"})))})));
  EXPECT_EQ(run(socket_->receive(Buffer::allocate(100))).value(), 5);
  for (int count = 0; count < 2; ++count)
    EXPECT_FALSE(run(socket_->receive(Buffer::allocate(9))).ok());
  EXPECT_FALSE(run(socket_->send({Buffer::allocate_zeroed(1)})).ok());
  if (AesGcm::create() == nullptr) return;  // OpenSSL's alert waits for a send.
  EXPECT_THAT(run(peer_->receive(Buffer::allocate(10))).status().ToString(),
              HasSubstr("bad record mac"));
}

INSTANTIATE_TEST_SUITE_P(Sides, OpenSslPeerTest,
                         testing::Values(TlsSocket::Side::client, TlsSocket::Side::server),
                         [](const auto& test) {
                           return test.param == TlsSocket::Side::client ? "client" : "server";
                         });

}  // namespace
}  // namespace varve::rpc
