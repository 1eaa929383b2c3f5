#include "rpc/tls_socket.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "runtime/runtime.h"

namespace varve::rpc {
namespace {

constexpr size_t max_record_size = SSL3_RT_MAX_PLAIN_LENGTH;
// Bounds the time for which one send occupies the event loop.
constexpr size_t max_records_per_iteration = 32;
// A send queues far fewer pieces. But OpenSSL responds to each TLS 1.2 renegotiation request with
// an alert, which only the next send drains.
constexpr size_t max_unsent_piece_count = 256;

// The connections of a thread share these buffers, which therefore stay in the processor's cache.
struct SendBuffers {
  // Gathers short pieces, so that every record but the last is full.
  Buffer record = Buffer::allocate(max_record_size);
  Buffer ciphertext = Buffer::allocate(16 * size_t{SSL3_RT_MAX_PACKET_SIZE});
  size_t ciphertext_size = 0;
};
thread_local SendBuffers send_buffers;

// Under TLS 1.3 a client learns only at its first receive that its certificate was refused.
bool is_certificate_alert(unsigned long error) {
  constexpr std::array reasons{
      SSL_R_SSLV3_ALERT_BAD_CERTIFICATE,     SSL_R_SSLV3_ALERT_UNSUPPORTED_CERTIFICATE,
      SSL_R_SSLV3_ALERT_CERTIFICATE_REVOKED, SSL_R_SSLV3_ALERT_CERTIFICATE_EXPIRED,
      SSL_R_SSLV3_ALERT_CERTIFICATE_UNKNOWN, SSL_R_TLSV1_ALERT_UNKNOWN_CA,
      SSL_R_TLSV1_ALERT_DECRYPT_ERROR};
  return std::ranges::count(reasons, ERR_GET_REASON(error)) > 0;
}

long control_bio(BIO* /*bio*/, int command, long /*number*/, void* /*pointer*/) {
  return command == BIO_CTRL_FLUSH ? 1 : 0;
}

}  // namespace

TlsSocket::TlsSocket(SSL_CTX* context, Side side, std::unique_ptr<Socket> transport,
                     uint64_t records_per_key)
    : records_per_key_(records_per_key),
      transport_(std::move(transport)),
      reader_(*transport_),
      session_(SSL_new(context)) {
  static const BIO_METHOD* const bio_method = create_bio_method();
  BIO* bio = BIO_new(bio_method);
  VARVE_CHECK(session_ != nullptr && bio != nullptr, "{}", take_openssl_error());
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_app_data(session_.get(), &revocation_report_);
  SSL_set_bio(session_.get(), bio, bio);
  (side == Side::client ? SSL_set_connect_state : SSL_set_accept_state)(session_.get());
}

BIO_METHOD* TlsSocket::create_bio_method() {
  BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "varve socket");
  BIO_meth_set_read(method, read_ciphertext);
  BIO_meth_set_write(method, write_ciphertext);
  BIO_meth_set_ctrl(method, control_bio);
  return method;
}

int TlsSocket::read_ciphertext(BIO* bio, char* data, int size) {
  auto* socket = static_cast<TlsSocket*>(BIO_get_data(bio));
  SocketReader& reader = socket->reader_;
  if (socket->has_too_many_alerts()) size = 0;
  const size_t copied_size = to_string_view(reader.get_buffered_bytes()).copy(data, size);
  reader.skip(copied_size);
  BIO_clear_retry_flags(bio);
  if (copied_size > 0) return static_cast<int>(copied_size);
  BIO_set_retry_read(bio);
  return -1;
}

int TlsSocket::write_ciphertext(BIO* bio, const char* data, int size) {
  auto* socket = static_cast<TlsSocket*>(BIO_get_data(bio));
  const ByteSpan bytes = std::as_bytes(std::span(data, size));
  // A receive can produce an alert while a send is pending.
  if (!socket->is_encrypting_) {
    socket->unsent_ciphertext_.push_back(Buffer::copy_from(bytes));
    return size;
  }
  SendBuffers& buffers = send_buffers;
  if (buffers.ciphertext_size + bytes.size() > buffers.ciphertext.size())
    socket->flush_staged_ciphertext();
  copy_bytes(bytes, buffers.ciphertext.data() + buffers.ciphertext_size);
  buffers.ciphertext_size += bytes.size();
  return size;
}

bool TlsSocket::has_too_many_alerts() const {
  return unsent_ciphertext_.size() > max_unsent_piece_count;
}

Task<Status> TlsSocket::perform_handshake() {
  while (true) {
    // A step takes about a millisecond, and hundreds of connections can open in one loop iteration.
    co_await yield_if_due(Priority::client);
    ERR_clear_error();
    const int error = SSL_get_error(session_.get(), SSL_do_handshake(session_.get()));
    if (error != SSL_ERROR_NONE && error != SSL_ERROR_WANT_READ) break;
    VARVE_CO_RETURN_IF_ERROR(co_await send_ciphertext());
    if (error == SSL_ERROR_NONE) co_return Status();
    VARVE_CO_RETURN_IF_ERROR(co_await reader_.fill(1));
  }
  std::string reason = take_openssl_error();
  if (const long result = SSL_get_verify_result(session_.get()); result != X509_V_OK) {
    reason += fmt::format(" ({})", X509_verify_cert_error_string(result));
  }
  (co_await send_ciphertext()).IgnoreError();  // The alert tells the peer why it was refused.
  co_return make_error(StatusCode::kUnauthenticated, "TLS handshake failed: {}", reason);
}

Task<Result<size_t>> TlsSocket::receive(Buffer destination) {
  size_t total_size = 0;
  while (total_size < destination.size()) {
    if (has_too_many_alerts()) {
      transport_->shutdown();
      co_return make_error(StatusCode::kUnavailable, "the peer provoked more than {} TLS alerts",
                           max_unsent_piece_count);
    }
    if (!has_input_ended_ && reader_.get_buffered_bytes().empty() &&
        SSL_pending(session_.get()) == 0) {
      if (total_size > 0) break;
      VARVE_CO_RETURN_IF_ERROR(co_await reader_.fill(1));
    }
    size_t size = 0;
    if (ERR_peek_error() != 0) ERR_clear_error();  // Clearing visits every slot of the queue.
    const int result = SSL_read_ex(session_.get(), destination.data() + total_size,
                                   destination.size() - total_size, &size);
    total_size += size;
    if (result == 1) continue;
    const int error = SSL_get_error(session_.get(), result);
    if (error == SSL_ERROR_WANT_READ) continue;
    has_input_ended_ = true;
    if (total_size > 0 || error == SSL_ERROR_ZERO_RETURN) break;
    if (is_certificate_alert(ERR_peek_error())) {
      co_return make_error(StatusCode::kUnauthenticated, "the peer refused this credential: {}",
                           take_openssl_error());
    }
    co_return make_error(StatusCode::kUnavailable, "TLS receive failed: {}", take_openssl_error());
  }
  VARVE_CO_RETURN_IF_ERROR(check_peer_is_not_revoked());
  co_return total_size;
}

Task<Status> TlsSocket::send(BufferChain chain) {
  VARVE_CO_RETURN_IF_ERROR(check_peer_is_not_revoked());
  const MutableByteSpan record =
      send_buffers.record.get_span().first(std::min(get_total_size(chain), max_record_size));
  size_t record_count = 0;
  size_t record_size = 0;
  for (ByteSpan piece : chain) {
    while (!piece.empty()) {
      const ByteSpan part = piece.first(std::min(piece.size(), record.size() - record_size));
      piece = piece.subspan(part.size());
      const bool is_whole_record = part.size() == record.size();
      if (!is_whole_record) copy_bytes(part, record.data() + record_size);
      record_size = (record_size + part.size()) % record.size();
      if (record_size > 0) continue;
      VARVE_CO_RETURN_IF_ERROR(encrypt_record(is_whole_record ? part : ByteSpan(record)));
      if (++record_count % max_records_per_iteration != 0) continue;
      flush_staged_ciphertext();
      if (unsent_ciphertext_.empty()) co_await Scheduler::get_current().wait_for_next_iteration();
      VARVE_CO_RETURN_IF_ERROR(co_await send_ciphertext());
    }
  }
  if (record_size > 0) VARVE_CO_RETURN_IF_ERROR(encrypt_record(record.first(record_size)));
  flush_staged_ciphertext();
  if (unsent_ciphertext_.empty()) co_return Status();
  co_return co_await send_ciphertext();
}

Task<> TlsSocket::shutdown_output() {
  SSL_shutdown(session_.get());  // Encodes close_notify.
  (co_await send_ciphertext()).IgnoreError();
  co_await transport_->shutdown_output();
}

Status TlsSocket::check_peer_is_not_revoked() {
  const size_t name_count = revocations_ == nullptr ? 0 : revocations_->get_name_count();
  if (name_count == checked_name_count_) return {};
  if (revocations_->contains(peer_name_)) {
    return make_error(StatusCode::kUnavailable, "the credential of server name={} is revoked",
                      peer_name_);
  }
  checked_name_count_ = name_count;
  return {};
}

// The limit of AES-GCM follows from the bytes under one key. TLS 1.2 could replace its key only by
// renegotiation, which is disabled.
Status TlsSocket::limit_key_usage(size_t record_size) {
  if (get_version() == TLS1_3_VERSION) {
    if (++sent_record_count_ % records_per_key_ == 0)
      SSL_key_update(session_.get(), SSL_KEY_UPDATE_NOT_REQUESTED);
    return {};
  }
  sent_byte_count_ += record_size;
  if (sent_byte_count_ / max_record_size < records_per_key_ ||
      SSL_CIPHER_get_cipher_nid(SSL_get_current_cipher(session_.get())) == NID_chacha20_poly1305) {
    return {};
  }
  spdlog::warn(
      "closing a TLS 1.2 connection at the limit of its AES-GCM key; use TLS 1.3 or ChaCha20 "
      "peer={} sent_bytes={}",
      get_peer_address(), sent_byte_count_);
  transport_->shutdown();
  return absl::UnavailableError("the AES-GCM key of this TLS 1.2 session has reached its limit");
}

Status TlsSocket::encrypt_record(ByteSpan plaintext) {
  if (Status status = limit_key_usage(plaintext.size()); !status.ok()) {
    send_buffers.ciphertext_size = 0;
    return status;
  }
  size_t size = 0;
  is_encrypting_ = true;
  const int result = SSL_write_ex(session_.get(), plaintext.data(), plaintext.size(), &size);
  is_encrypting_ = false;
  if (result == 1) return {};
  send_buffers.ciphertext_size = 0;
  return make_error(StatusCode::kUnavailable, "TLS send failed: {}", take_openssl_error());
}

void TlsSocket::flush_staged_ciphertext() {
  SendBuffers& buffers = send_buffers;
  ByteSpan bytes(buffers.ciphertext.data(), std::exchange(buffers.ciphertext_size, 0));
  if (!bytes.empty() && unsent_ciphertext_.empty() && nonblocking_sender_ != nullptr)
    bytes = bytes.subspan(nonblocking_sender_->send_without_blocking(bytes));
  if (!bytes.empty()) unsent_ciphertext_.push_back(Buffer::copy_from(bytes));
}

Task<Status> TlsSocket::send_ciphertext() {
  if (unsent_ciphertext_.empty()) co_return Status();
  co_return co_await transport_->send(std::exchange(unsent_ciphertext_, {}));
}

WallTime TlsSocket::get_peer_expiry_time() const {
  std::tm fields{};
  ASN1_TIME_to_tm(X509_get0_notAfter(get_peer_certificate()), &fields);
  // A certificate can last until the year 9999, which exceeds the range of WallTime.
  return WallTime(std::min<time_t>(timegm(&fields), Duration::max() / 1s) * 1s);
}

}  // namespace varve::rpc
