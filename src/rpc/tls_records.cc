#include "rpc/tls_records.h"

#include <openssl/core_names.h>
#include <openssl/kdf.h>
#include <openssl/ssl.h>

#include <algorithm>

#include "rpc/openssl.h"

namespace varve::rpc {
namespace {

constexpr std::byte alert_type{SSL3_RT_ALERT};
constexpr std::byte handshake_type{SSL3_RT_HANDSHAKE};
constexpr std::byte application_data_type{SSL3_RT_APPLICATION_DATA};
// The type and the length of a KeyUpdate. One byte follows, which says whether to respond.
constexpr std::array<std::byte, 4> key_update_header{
    std::byte{SSL3_MT_KEY_UPDATE}, {}, {}, std::byte{1}};
constexpr size_t key_update_size = key_update_header.size() + 1;
// Keeps a peer from occupying the event loop without delivering anything.
constexpr size_t max_consecutive_dataless_count = 32;

// HKDF-Expand-Label of RFC 8446, 7.1, with an empty context.
template <typename Output>
Output expand_label(TrafficSecret& secret, std::string label) {
  static EVP_KDF* const function = EVP_KDF_fetch(nullptr, OSSL_KDF_NAME_TLS1_3_KDF, nullptr);
  const OpenSslPointer<EVP_KDF_CTX, EVP_KDF_CTX_free> context(EVP_KDF_CTX_new(function));
  int mode = EVP_KDF_HKDF_MODE_EXPAND_ONLY;
  std::string digest = "SHA256";
  std::string prefix = "tls13 ";
  const OSSL_PARAM parameters[] = {
      OSSL_PARAM_construct_int(OSSL_KDF_PARAM_MODE, &mode),
      OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, digest.data(), 0),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_KEY, secret.data(), secret.size()),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_PREFIX, prefix.data(), prefix.size()),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_LABEL, label.data(), label.size()),
      OSSL_PARAM_construct_end()};
  Output output{};
  const int result = EVP_KDF_derive(context.get(), reinterpret_cast<uint8_t*>(output.data()),
                                    output.size(), parameters);
  VARVE_CHECK(result == 1, "cannot derive label={}: {}", label, take_openssl_error());
  return output;
}

// plaintext_size includes the content type.
void write_header(size_t plaintext_size, std::byte* header) {
  const size_t body_size = plaintext_size + AesGcm::tag_size;
  header[0] = application_data_type;
  header[1] = header[2] = std::byte{3};
  header[3] = static_cast<std::byte>(body_size >> 8);
  header[4] = static_cast<std::byte>(body_size);
}

// The plaintext of a record, whose first bytes are in the caller's buffer.
struct SplitPlaintext {
  std::byte get_byte(size_t index) const {
    return index < head.size() ? head[index] : tail[index - head.size()];
  }

  MutableByteSpan head;
  MutableByteSpan tail;
};

}  // namespace

TrafficKey::TrafficKey(std::unique_ptr<AesGcm> cipher, const TrafficSecret& secret)
    : cipher_(std::move(cipher)), secret_(secret) {
  derive_key();
}

TrafficKey::~TrafficKey() {
  OPENSSL_cleanse(secret_.data(), secret_.size());
  OPENSSL_cleanse(initialization_vector_.data(), initialization_vector_.size());
}

void TrafficKey::derive_key() {
  auto key = expand_label<AesGcm::Key>(secret_, "key");
  cipher_->set_key(key);
  OPENSSL_cleanse(key.data(), key.size());
  initialization_vector_ = expand_label<AesGcm::Nonce>(secret_, "iv");
  sequence_number_ = 0;
}

void TrafficKey::update_secret() {
  secret_ = expand_label<TrafficSecret>(secret_, "traffic upd");
  derive_key();
}

AesGcm& TrafficKey::begin_record(const std::byte* header) {
  AesGcm::Nonce nonce = initialization_vector_;
  for (size_t index = 0; index < sizeof(sequence_number_); ++index)
    nonce[nonce.size() - 1 - index] ^= static_cast<std::byte>(sequence_number_ >> (8 * index));
  ++sequence_number_;
  cipher_->begin_message(nonce, {header, tls_header_size});
  return *cipher_;
}

template <typename Piece>
std::byte* TlsRecordEncoder::encode_data(std::span<const Piece>& pieces, size_t& offset,
                                         size_t content_size, std::byte* output) {
  if (++data_record_count_ % records_per_key_ == 0 || is_update_requested_) {
    std::array<std::byte, key_update_size + 1> plaintext{};  // It requests no response.
    copy_bytes(key_update_header, plaintext.data());
    plaintext.back() = handshake_type;
    output = encode_control_record(plaintext, output);
    key_.update_secret();
    is_update_requested_ = false;
  }
  write_header(content_size + 1, output);
  AesGcm& cipher = key_.begin_record(output);
  output += tls_header_size;
  while (content_size > 0) {
    const Piece& piece = pieces.front();
    const size_t size = std::min(piece.size() - offset, content_size);
    cipher.encrypt({piece.data() + offset, size}, output);
    output += size;
    content_size -= size;
    offset += size;
    if (offset < piece.size()) break;
    pieces = pieces.subspan(1);
    offset = 0;
  }
  cipher.encrypt({&application_data_type, 1}, output++);
  cipher.finish_encryption(output);
  return output + AesGcm::tag_size;
}

template std::byte* TlsRecordEncoder::encode_data(std::span<const Buffer>&, size_t&, size_t,
                                                  std::byte*);
template std::byte* TlsRecordEncoder::encode_data(std::span<const ByteSpan>&, size_t&, size_t,
                                                  std::byte*);

std::byte* TlsRecordEncoder::encode_alert(int description, std::byte* output) {
  const int level = description == SSL_AD_CLOSE_NOTIFY ? SSL3_AL_WARNING : SSL3_AL_FATAL;
  const std::array plaintext{static_cast<std::byte>(level), static_cast<std::byte>(description),
                             alert_type};
  return encode_control_record(plaintext, output);
}

std::byte* TlsRecordEncoder::encode_control_record(ByteSpan content_and_type, std::byte* output) {
  write_header(content_and_type.size(), output);
  AesGcm& cipher = key_.begin_record(output);
  cipher.encrypt(content_and_type, output + tls_header_size);
  output += tls_header_size + content_and_type.size();
  cipher.finish_encryption(output);
  return output + AesGcm::tag_size;
}

Result<size_t> TlsRecordDecoder::parse_header(ByteSpan header) {
  const size_t body_size = static_cast<size_t>(header[3]) << 8 | static_cast<size_t>(header[4]);
  if (header[0] != application_data_type)
    return refuse_record(SSL_AD_UNEXPECTED_MESSAGE, "is not encrypted");
  if (body_size > max_tls_content_size + 1 + AesGcm::tag_size)
    return refuse_record(SSL_AD_RECORD_OVERFLOW, fmt::format("has body_size={}", body_size));
  if (body_size < AesGcm::tag_size)
    return refuse_record(SSL_AD_BAD_RECORD_MAC, "is shorter than a tag");
  return tls_header_size + body_size;
}

Result<TlsRecordDecoder::Content> TlsRecordDecoder::decode_record(MutableByteSpan record,
                                                                  MutableByteSpan destination) {
  const MutableByteSpan ciphertext =
      record.first(record.size() - AesGcm::tag_size).subspan(tls_header_size);
  const size_t head_size = std::min(ciphertext.size(), destination.size());
  const SplitPlaintext plaintext{destination.first(head_size), ciphertext.subspan(head_size)};
  AesGcm& cipher = key_.begin_record(record.data());
  cipher.decrypt(ciphertext.first(head_size), plaintext.head.data());
  cipher.decrypt(plaintext.tail, plaintext.tail.data());
  if (!cipher.finish_decryption(ciphertext.data() + ciphertext.size()))
    return refuse_record(SSL_AD_BAD_RECORD_MAC, "is not authentic");

  size_t content_size = ciphertext.size();
  std::byte type{};  // Zeros are padding.
  while (content_size > 0 && type == std::byte{}) type = plaintext.get_byte(--content_size);
  if (key_update_offset_ > 0 && type != handshake_type)
    return refuse_record(SSL_AD_UNEXPECTED_MESSAGE, "interrupts a KeyUpdate");
  if (type == application_data_type && content_size > 0) {
    consecutive_dataless_count_ = 0;
    const size_t written_size = std::min(content_size, head_size);
    return Content{written_size, tls_header_size + written_size, content_size - written_size};
  }
  if (++consecutive_dataless_count_ > max_consecutive_dataless_count)
    return refuse_record(SSL_AD_UNEXPECTED_MESSAGE, "follows too many records without data");
  if (type == application_data_type) return Content{};
  if ((type != alert_type && type != handshake_type) || content_size == 0) {
    return refuse_record(
        SSL_AD_UNEXPECTED_MESSAGE,
        fmt::format("has content_type={} content_size={}", static_cast<int>(type), content_size));
  }
  copy_bytes(plaintext.head, ciphertext.data());
  const ByteSpan content = ciphertext.first(content_size);
  VARVE_RETURN_IF_ERROR(type == alert_type ? handle_alert(content)
                                           : handle_handshake_fragment(content));
  return Content{};
}

Status TlsRecordDecoder::handle_alert(ByteSpan content) {
  if (content.size() != 2) return refuse_record(SSL_AD_DECODE_ERROR, "has a malformed alert");
  const int description = static_cast<int>(content[1]);
  is_closed_ = description == SSL_AD_CLOSE_NOTIFY;
  if (is_closed_ || description == SSL_AD_USER_CANCELLED) return {};
  const char* name = SSL_alert_desc_string_long(description);
  if (is_certificate_alert(description))
    return make_error(StatusCode::kUnauthenticated, "the peer refused this credential: {}", name);
  return make_error(StatusCode::kUnavailable, "the peer sent the TLS alert={} ({})", description,
                    name);
}

// No other message can follow this handshake: Varve's servers issue no tickets, and do not request
// certificates afterwards.
Status TlsRecordDecoder::handle_handshake_fragment(ByteSpan content) {
  if (content.size() > key_update_size - key_update_offset_)
    return refuse_record(SSL_AD_UNEXPECTED_MESSAGE, "has a handshake message beyond a KeyUpdate");
  for (const std::byte value : content) {
    const size_t offset = key_update_offset_++;
    if (offset < key_update_header.size() && value != key_update_header[offset])
      return refuse_record(SSL_AD_UNEXPECTED_MESSAGE, "has another message than a KeyUpdate");
  }
  if (key_update_offset_ < key_update_size) return {};
  if (content.back() > std::byte{SSL_KEY_UPDATE_REQUESTED})
    return refuse_record(SSL_AD_ILLEGAL_PARAMETER, "has an invalid request_update");
  is_update_requested_ |= content.back() == std::byte{SSL_KEY_UPDATE_REQUESTED};
  key_update_offset_ = 0;
  key_.update_secret();
  return {};
}

Status TlsRecordDecoder::refuse_record(int alert, std::string_view reason) {
  alert_to_send_ = alert;
  return make_error(StatusCode::kUnavailable, "TLS receive failed: a record {}", reason);
}

bool is_certificate_alert(int description) {
  constexpr std::array descriptions{SSL_AD_BAD_CERTIFICATE,     SSL_AD_UNSUPPORTED_CERTIFICATE,
                                    SSL_AD_CERTIFICATE_REVOKED, SSL_AD_CERTIFICATE_EXPIRED,
                                    SSL_AD_CERTIFICATE_UNKNOWN, SSL_AD_UNKNOWN_CA,
                                    SSL_AD_DECRYPT_ERROR};
  return std::ranges::count(descriptions, description) > 0;
}

}  // namespace varve::rpc
