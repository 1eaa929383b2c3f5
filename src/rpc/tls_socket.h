#pragma once

#include <openssl/ssl.h>

#include "rpc/openssl.h"
#include "rpc/revocation_list.h"
#include "runtime/nonblocking_sender.h"
#include "runtime/socket_reader.h"

namespace varve::rpc {

// A TLS session over any Socket. OpenSSL performs no I/O: its BIO reads from reader_ and appends to
// a buffer of the thread, which is empty at each suspension, so the session has no affinity to an
// event loop.
class TlsSocket final : public Socket {
 public:
  enum class Side { client, server };

  TlsSocket(SSL_CTX* context, Side side, std::unique_ptr<Socket> transport,
            uint64_t records_per_key);

  // A failed negotiation or verification is kUnauthenticated.
  Task<Status> perform_handshake();
  // Precondition: the handshake succeeded.
  X509* get_peer_certificate() const { return SSL_get0_peer_certificate(session_.get()); }
  // Precondition: the handshake has succeeded.
  WallTime get_peer_expiry_time() const;
  int get_version() const { return SSL_version(session_.get()); }
  // What the server has sent in rpc/revocation_extension.h.
  std::string take_revocation_report() { return std::exchange(revocation_report_, {}); }
  // Makes sends and receives fail once revocations has peer_name.
  void fail_once_revoked(std::shared_ptr<const RevocationList> revocations, std::string peer_name) {
    revocations_ = std::move(revocations);
    peer_name_ = std::move(peer_name);
  }

  Task<Result<size_t>> receive(Buffer destination) override;
  void allow_deferred_input() override { transport_->allow_deferred_input(); }
  Task<Status> send(BufferChain chain) override;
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

  bool has_too_many_alerts() const;
  Status check_peer_is_not_revoked();
  Status limit_key_usage(size_t record_size);
  Status encrypt_record(ByteSpan plaintext);
  // Empties the thread's buffer into the transport, or else into unsent_ciphertext_.
  void flush_staged_ciphertext();
  Task<Status> send_ciphertext();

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
  NonblockingSender* nonblocking_sender_ = dynamic_cast<NonblockingSender*>(transport_.get());
  SocketReader reader_;
  BufferChain unsent_ciphertext_;
  OpenSslPointer<SSL, SSL_free> session_;
};

}  // namespace varve::rpc
