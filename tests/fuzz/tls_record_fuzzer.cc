// Sends the same records, most of them authentic, to Varve's record layer and to OpenSSL's.

#include <fuzzer/FuzzedDataProvider.h>
#include <openssl/ssl.h>

#include "fuzz/input_socket.h"
#include "rpc/tls_record_stream.h"
#include "runtime/task_group.h"
#include "support/reference_tls_records.h"

namespace varve {
namespace {

using Session = rpc::OpenSslPointer<SSL, SSL_free>;

rpc::TrafficSecret client_secret;

unsigned write_shared_key(unsigned char* key) {
  std::memset(key, 1, 32);
  return 32;
}

SSL_CTX* create_context() {
  SSL_CTX* context = SSL_CTX_new(TLS_method());
  SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256");
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_psk_client_callback(
      context, [](SSL*, const char*, char* identity, unsigned, unsigned char* key, unsigned) {
        std::memcpy(identity, "id", 3);
        return write_shared_key(key);
      });
  SSL_CTX_set_psk_server_callback(context, [](SSL*, const char*, unsigned char* key, unsigned) {
    return write_shared_key(key);
  });
  SSL_CTX_set_keylog_callback(context, [](const SSL*, const char* line) {
    if (!std::string_view(line).starts_with("CLIENT_TRAFFIC_SECRET_0 ")) return;
    OPENSSL_hexstr2buf_ex(reinterpret_cast<uint8_t*>(client_secret.data()), client_secret.size(),
                          nullptr, std::strrchr(line, ' ') + 1, '\0');
  });
  return context;
}

// Returns a server that has finished a handshake, and sets client_secret.
Session create_server() {
  static SSL_CTX* const context = create_context();
  const Session client(SSL_new(context));
  Session server(SSL_new(context));
  BIO* const client_output = BIO_new(BIO_s_mem());
  BIO* const server_output = BIO_new(BIO_s_mem());
  BIO_up_ref(client_output);
  BIO_up_ref(server_output);
  SSL_set_bio(client.get(), server_output, client_output);
  SSL_set_bio(server.get(), client_output, server_output);
  for (int flight = 0; flight < 2; ++flight) {
    SSL_connect(client.get());
    SSL_accept(server.get());
  }
  VARVE_CHECK(SSL_is_init_finished(server.get()) == 1, "{}", rpc::take_openssl_error());
  return server;
}

std::string decode_with_openssl(SSL* server, const std::string& ciphertext) {
  BIO_write(SSL_get_rbio(server), ciphertext.data(), static_cast<int>(ciphertext.size()));
  std::string data;
  std::array<char, 4096> buffer{};
  for (size_t size = 0; SSL_read_ex(server, buffer.data(), buffer.size(), &size) == 1;)
    data.append(buffer.data(), size);
  ERR_clear_error();
  return data;
}

Task<> decode_with_varve(ByteSpan ciphertext, size_t piece_size, size_t destination_size,
                         std::string& data) {
  InputSocket socket(ciphertext, piece_size);
  SocketReader reader(socket);
  rpc::CiphertextSender sender(socket);
  rpc::TlsRecordStream stream(reader, sender, {rpc::AesGcm::create(), client_secret},
                              {rpc::AesGcm::create(), {}}, 100);
  for (const Buffer destination = Buffer::allocate(destination_size);;) {
    const size_t size = (co_await stream.receive(destination)).value_or(0);
    if (size == 0) co_return;
    data += to_string_view(destination.slice(0, size));
  }
}

// OpenSSL's limits on consecutive records without data differ, and start at this count.
constexpr int max_record_count = 5;

std::string encode_records(FuzzedDataProvider& input, bool& has_fragment) {
  ReferenceRecordEncoder encoder(client_secret);
  std::string ciphertext;
  for (int count = 1; count < max_record_count && input.remaining_bytes() > 0; ++count) {
    const char type = input.PickValueInArray<char>({23, 23, 23, 22, 21, 20, 0});
    std::string content = input.ConsumeRandomLengthString(100);
    const bool is_key_update = type == 22 && input.ConsumeBool();
    if (is_key_update) content = {24, 0, 0, 1, input.ConsumeIntegralInRange<char>(0, 2)};
    has_fragment |= type == 22 && !is_key_update;
    if (type == 23 && input.ConsumeBool())
      content.resize(input.ConsumeIntegralInRange<size_t>(0, rpc::max_tls_content_size + 1), 'x');
    const size_t padding_size = input.ConsumeIntegralInRange<size_t>(0, 40);
    const std::string plaintext = content + type + std::string(padding_size, 0);
    has_fragment |= type == 0 && content.find(22) != std::string::npos;
    // OpenSSL tolerates padding beyond the limit of RFC 8446, 5.4.
    if (plaintext.size() > rpc::max_tls_content_size + 1 && padding_size > 0) continue;
    std::string record = encoder.encode_record(plaintext);
    if (input.ConsumeIntegral<uint8_t>() >= 240)
      record[input.ConsumeIntegralInRange<size_t>(0, record.size() - 1)] ^= 4;
    ciphertext += record;
    if (is_key_update) encoder.update_secret();
  }
  return ciphertext + input.ConsumeRemainingBytesAsString();
}

}  // namespace
}  // namespace varve

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (varve::rpc::AesGcm::create() == nullptr) return 0;
  FuzzedDataProvider input(data, size);
  const auto piece_size = input.ConsumeIntegralInRange<size_t>(1, 40'000);
  const auto destination_size = input.ConsumeIntegralInRange<size_t>(1, 20'000);
  const varve::Session server = varve::create_server();
  bool has_fragment = false;
  const std::string ciphertext = varve::encode_records(input, has_fragment);
  const std::string expected = varve::decode_with_openssl(server.get(), ciphertext);
  std::string actual;
  varve::TaskGroup().spawn(
      varve::decode_with_varve(varve::to_bytes(ciphertext), piece_size, destination_size, actual));
  // OpenSSL tolerates some records between the fragments of a handshake message.
  VARVE_CHECK(actual == expected || (has_fragment && expected.starts_with(actual)),
              "decoded size={} differs from OpenSSL's size={}", actual.size(), expected.size());
  return 0;
}
