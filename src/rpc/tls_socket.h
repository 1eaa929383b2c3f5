#pragma once

#include <openssl/ssl.h>

#include "rpc/openssl.h"
#include "rpc/revocation_list.h"
#include "rpc/tls_record_stream.h"
#include "runtime/borrowing_sender.h"

namespace varve::rpc {

// A TLS session over any Socket. OpenSSL performs the handshake, but no I/O: its BIO reads from
// reader_ and writes to sender_. It also processes the records that a TlsRecordStream does not.
class TlsSocket final : public Socket, public BorrowingSender {
 public:
  enum class Side { client, server };

  TlsSocket(SSL_CTX* context, Side side, std::unique_ptr<Socket> transport,
            uint64_t records_per_key);

  // Hands the sessions of context to a TlsRecordStream after their handshakes, if they have TLS 1.3
  // with AES-128-GCM and a peer with a certificate. The servers of those sessions must send no
  // tickets.
  static void enable_record_stream(SSL_CTX* context);

  // A certificate that the client does present is still verified.
  void allow_anonymous_client() { SSL_set_verify(session_.get(), SSL_VERIFY_PEER, nullptr); }
  // A failed negotiation or verification is kUnauthenticated.
  Task<Status> perform_handshake();
  // Null for an anonymous client. Precondition: the handshake succeeded.
  X509* get_peer_certificate() const { return peer_certificate_.get(); }
  // Precondition: the handshake has succeeded.
  WallTime get_peer_expiry_time() const;
  int get_version() const { return version_; }
  // What the server has sent in rpc/revocation_extension.h.
  std::string take_revocation_report() { return std::exchange(revocation_report_, {}); }
  // Makes sends and receives fail once revocations has peer_name.
  void fail_once_revoked(std::shared_ptr<const RevocationList> revocations, std::string peer_name) {
    revocations_ = std::move(revocations);
    peer_name_ = std::move(peer_name);
  }

  Task<Result<size_t>> receive(Buffer destination) override;
  void expect_input(size_t size) override;
  void allow_deferred_input() override { transport_->allow_deferred_input(); }
  Task<Status> send(BufferChain chain) override;
  std::optional<Task<Status>> start_send(std::span<const ByteSpan> pieces) override;
  Task<Status> confirm_peer() override { return transport_->confirm_peer(); }
  Duration get_round_trip_time() const override { return transport_->get_round_trip_time(); }
  void shutdown() override { transport_->shutdown(); }
  Task<> shutdown_output() override;
  void move_to(Runtime& runtime) override { transport_->move_to(runtime); }
  std::string get_peer_address() const override { return transport_->get_peer_address(); }

 private:
  static BIO_METHOD* create_bio_method();
  static int read_ciphertext(BIO* bio, char* data, int size);
  static int write_ciphertext(BIO* bio, const char* data, int size);
  static void save_traffic_secret(const SSL* session, const char* line);

  void finish_handshake();
  Task<Result<size_t>> receive_with_openssl(Buffer destination);
  Task<Status> send_with_openssl(BufferChain chain);
  bool has_too_many_alerts() const;
  Status check_peer_is_not_revoked();
  Status limit_key_usage(size_t record_size);
  Status encrypt_record(ByteSpan plaintext);

  uint64_t records_per_key_;
  uint64_t sent_record_count_ = 0;
  uint64_t sent_byte_count_ = 0;
  std::string revocation_report_;
  std::shared_ptr<const RevocationList> revocations_;
  std::string peer_name_;
  size_t checked_name_count_ = 0;  // That many names of revocations_ differ from peer_name_.
  bool has_input_ended_ = false;   // By close_notify or an error.
  bool is_encrypting_ = false;
  std::unique_ptr<Socket> transport_;
  SocketReader reader_;
  CiphertextSender sender_;
  std::optional<TrafficSecret> client_secret_;  // Both exist only during the handshake.
  std::optional<TrafficSecret> server_secret_;
  int version_ = 0;
  OpenSslPointer<X509, X509_free> peer_certificate_;
  // Exactly one of these exists.
  OpenSslPointer<SSL, SSL_free> session_;
  std::optional<TlsRecordStream> record_stream_;
};

}  // namespace varve::rpc
