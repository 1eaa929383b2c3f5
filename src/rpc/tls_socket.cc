#include "rpc/tls_socket.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "runtime/runtime.h"

namespace varve::rpc {
namespace {

constexpr size_t max_record_size = SSL3_RT_MAX_PLAIN_LENGTH;
// A send queues far fewer pieces. But OpenSSL responds to each TLS 1.2 renegotiation request with
// an alert, which only the next send drains.
constexpr size_t max_unsent_piece_count = 256;

// Gathers short pieces, so that every record but the last is full. It is empty at each suspension.
thread_local std::array<std::byte, max_record_size> record_buffer;

Task<Status> refuse_send(Status status) { co_return status; }

long control_bio(BIO* /*bio*/, int command, long /*number*/, void* /*pointer*/) {
  return command == BIO_CTRL_FLUSH ? 1 : 0;
}

}  // namespace

TlsSocket::TlsSocket(SSL_CTX* context, Side side, std::unique_ptr<Socket> transport,
                     uint64_t records_per_key)
    : records_per_key_(records_per_key),
      transport_(std::move(transport)),
      reader_(*transport_),
      sender_(*transport_),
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
  if (socket->is_encrypting_) {
    CiphertextSender::stage_until(copy_bytes(bytes, socket->sender_.reserve_space(bytes.size())));
  } else {
    socket->sender_.enqueue_bytes(bytes);
  }
  return size;
}

void TlsSocket::enable_record_stream(SSL_CTX* context) {
  SSL_CTX_set_keylog_callback(context, save_traffic_secret);
}

// OpenSSL 3.0 reveals the secrets only as lines of "LABEL CLIENT_RANDOM SECRET" (RFC 9850).
void TlsSocket::save_traffic_secret(const SSL* session, const char* line) {
  const std::string_view text = line;
  const bool is_server_secret = text.starts_with("SERVER_TRAFFIC_SECRET_0 ");
  if (!is_server_secret && !text.starts_with("CLIENT_TRAFFIC_SECRET_0 ")) return;
  auto* socket = static_cast<TlsSocket*>(BIO_get_data(SSL_get_rbio(session)));
  const char* const digits = line + text.rfind(' ') + 1;
  if (std::strlen(digits) != 2 * sizeof(TrafficSecret)) return;  // The suite has SHA-384.
  TrafficSecret& secret =
      (is_server_secret ? socket->server_secret_ : socket->client_secret_).emplace();
  const int result = OPENSSL_hexstr2buf_ex(reinterpret_cast<uint8_t*>(secret.data()), secret.size(),
                                           nullptr, digits, '\0');
  VARVE_CHECK(result == 1, "cannot parse a traffic secret: {}", take_openssl_error());
}

void TlsSocket::finish_handshake() {
  SSL* const session = session_.get();
  version_ = SSL_version(session);
  peer_certificate_.reset(SSL_get1_peer_certificate(session));
  if (!client_secret_ || !server_secret_) return;
  // TlsRecordEncoder has no lower limit, which RFC 6066, 4, lets a client request.
  const bool has_full_records = SSL_SESSION_get_max_fragment_length(SSL_get_session(session)) ==
                                TLSEXT_max_fragment_length_DISABLED;
  if (std::unique_ptr<AesGcm> input_cipher = AesGcm::create();
      input_cipher != nullptr && peer_certificate_ != nullptr && has_full_records &&
      SSL_CIPHER_get_id(SSL_get_current_cipher(session)) == TLS1_3_CK_AES_128_GCM_SHA256) {
    const bool is_server = SSL_is_server(session) == 1;
    // A ticket would have used the first nonce of the server's key.
    VARVE_CHECK(!is_server || SSL_get_num_tickets(session) == 0, "the server issues tickets");
    record_stream_.emplace(
        reader_, sender_,
        TrafficKey(std::move(input_cipher), is_server ? *client_secret_ : *server_secret_),
        TrafficKey(AesGcm::create(), is_server ? *server_secret_ : *client_secret_),
        records_per_key_, [this] { return check_peer_is_not_revoked(); });
    session_.reset();
  }
  for (std::optional<TrafficSecret>* secret : {&client_secret_, &server_secret_}) {
    OPENSSL_cleanse((*secret)->data(), sizeof(TrafficSecret));
    secret->reset();
  }
}

bool TlsSocket::has_too_many_alerts() const {
  return sender_.get_queued_piece_count() > max_unsent_piece_count;
}

Task<Status> TlsSocket::perform_handshake() {
  while (true) {
    // A step takes about a millisecond, and hundreds of connections can open in one loop iteration.
    co_await yield_if_due(Priority::client);
    ERR_clear_error();
    const int error = SSL_get_error(session_.get(), SSL_do_handshake(session_.get()));
    if (error != SSL_ERROR_NONE && error != SSL_ERROR_WANT_READ) break;
    VARVE_CO_RETURN_IF_ERROR(co_await sender_.send_queued_bytes());
    if (error == SSL_ERROR_NONE) {
      finish_handshake();
      co_return Status();
    }
    VARVE_CO_RETURN_IF_ERROR(co_await reader_.fill(1));
  }
  std::string reason = take_openssl_error();
  if (const long result = SSL_get_verify_result(session_.get()); result != X509_V_OK) {
    reason += fmt::format(" ({})", X509_verify_cert_error_string(result));
  }
  (co_await sender_.send_queued_bytes())
      .IgnoreError();  // The alert tells the peer why it was refused.
  co_return make_error(StatusCode::kUnauthenticated, "TLS handshake failed: {}", reason);
}

Task<Result<size_t>> TlsSocket::receive(Buffer destination) {
  return record_stream_ ? record_stream_->receive(std::move(destination))
                        : receive_with_openssl(std::move(destination));
}

void TlsSocket::expect_input(size_t size) {
  if (record_stream_) record_stream_->expect_input(size);
}

Task<Status> TlsSocket::send(BufferChain chain) {
  if (Status status = check_peer_is_not_revoked(); !status.ok())
    return refuse_send(std::move(status));
  return record_stream_ ? record_stream_->send(std::move(chain))
                        : send_with_openssl(std::move(chain));
}

std::optional<Task<Status>> TlsSocket::start_send(std::span<const ByteSpan> pieces) {
  if (!record_stream_ || !check_peer_is_not_revoked().ok()) return send({gather_pieces(pieces)});
  return record_stream_->start_send(pieces);
}

Task<Result<size_t>> TlsSocket::receive_with_openssl(Buffer destination) {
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
    if (is_certificate_alert(ERR_GET_REASON(ERR_peek_error()) - SSL_AD_REASON_OFFSET)) {
      co_return make_error(StatusCode::kUnauthenticated, "the peer refused this credential: {}",
                           take_openssl_error());
    }
    co_return make_error(StatusCode::kUnavailable, "TLS receive failed: {}", take_openssl_error());
  }
  VARVE_CO_RETURN_IF_ERROR(check_peer_is_not_revoked());
  co_return total_size;
}

Task<Status> TlsSocket::send_with_openssl(BufferChain chain) {
  const MutableByteSpan record =
      std::span(record_buffer).first(std::min(get_total_size(chain), max_record_size));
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
      if (++record_count % CiphertextSender::max_records_per_iteration == 0)
        VARVE_CO_RETURN_IF_ERROR(co_await sender_.send_and_yield());
    }
  }
  if (record_size > 0) VARVE_CO_RETURN_IF_ERROR(encrypt_record(record.first(record_size)));
  sender_.flush_staged_bytes();
  co_return co_await sender_.send_queued_bytes();
}

Task<> TlsSocket::shutdown_output() {
  if (record_stream_) {
    (co_await record_stream_->send_close_notify()).IgnoreError();
  } else {
    SSL_shutdown(session_.get());  // Encodes close_notify.
    (co_await sender_.send_queued_bytes()).IgnoreError();
  }
  co_await transport_->shutdown_output();
}

Status TlsSocket::check_peer_is_not_revoked() {
  const size_t name_count = revocations_ == nullptr ? 0 : revocations_->get_name_count();
  if (name_count == checked_name_count_) return {};
  if (revocations_->contains(peer_name_)) {
    return make_error(StatusCode::kUnavailable, "the credential of peer name={} is revoked",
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
    CiphertextSender::discard_staged_bytes();
    return status;
  }
  size_t size = 0;
  is_encrypting_ = true;
  const int result = SSL_write_ex(session_.get(), plaintext.data(), plaintext.size(), &size);
  is_encrypting_ = false;
  if (result == 1) return {};
  CiphertextSender::discard_staged_bytes();
  return make_error(StatusCode::kUnavailable, "TLS send failed: {}", take_openssl_error());
}

WallTime TlsSocket::get_peer_expiry_time() const {
  std::tm fields{};
  ASN1_TIME_to_tm(X509_get0_notAfter(get_peer_certificate()), &fields);
  // A certificate can last until the year 9999, which exceeds the range of WallTime.
  return WallTime(std::min<time_t>(timegm(&fields), Duration::max() / 1s) * 1s);
}

}  // namespace varve::rpc
