#pragma once

// The records of TLS 1.3 that follow the handshake (RFC 8446, sections 4.6.3, 5, 6 and 7), for
// TLS_AES_128_GCM_SHA256. Unlike OpenSSL's, they are encrypted from the caller's buffers and
// decrypted into them. These classes perform no I/O.

#include <optional>

#include "base/result.h"
#include "rpc/aes_gcm.h"

namespace varve::rpc {

inline constexpr size_t tls_header_size = 5;
inline constexpr size_t max_tls_content_size = 1 << 14;

using TrafficSecret = std::array<std::byte, 32>;

// The cipher of one direction. Invariant: each nonce of a key protects one record.
class TrafficKey {
 public:
  TrafficKey(std::unique_ptr<AesGcm> cipher, const TrafficSecret& secret);
  TrafficKey(TrafficKey&&) = default;
  ~TrafficKey();

  // Returns the cipher, which has begun the message of the next record.
  AesGcm& begin_record(const std::byte* header);
  // Changes to the next generation of the secret.
  void update_secret();

 private:
  void derive_key();

  std::unique_ptr<AesGcm> cipher_;
  TrafficSecret secret_;
  AesGcm::Nonce initialization_vector_{};
  uint64_t sequence_number_ = 0;
};

class TlsRecordEncoder {
 public:
  // Bounds the output of one call beyond its content: a record, and a KeyUpdate before it.
  static constexpr size_t max_overhead = 2 * (tls_header_size + 1 + AesGcm::tag_size) + 5;

  TlsRecordEncoder(TrafficKey key, uint64_t records_per_key)
      : key_(std::move(key)), records_per_key_(records_per_key) {}

  // Encodes a record of the content_size bytes that follow offset in pieces, and advances both.
  // content_size is at most max_tls_content_size. Both functions return the end of their output.
  // Piece is Buffer or ByteSpan.
  template <typename Piece>
  std::byte* encode_data(std::span<const Piece>& pieces, size_t& offset, size_t content_size,
                         std::byte* output);
  std::byte* encode_alert(int description, std::byte* output);
  // Puts a KeyUpdate before the next data.
  void request_key_update() { is_update_requested_ = true; }

 private:
  std::byte* encode_control_record(ByteSpan content_and_type, std::byte* output);

  TrafficKey key_;
  uint64_t records_per_key_;
  uint64_t data_record_count_ = 0;
  bool is_update_requested_ = false;
};

// After an error, or once is_closed(), the decoder must not be called again.
class TlsRecordDecoder {
 public:
  // The application data of a record: a prefix of the destination, and then a part of the record.
  struct Content {
    size_t written_size = 0;
    size_t remainder_offset = 0;
    size_t remainder_size = 0;
  };

  explicit TlsRecordDecoder(TrafficKey key) : key_(std::move(key)) {}

  // Returns the size of the record that starts with header, the header included.
  Result<size_t> parse_header(ByteSpan header);
  // Decrypts what does not fit destination in place. All of destination may be overwritten.
  // An alert that refuses a certificate is kUnauthenticated, and other errors are kUnavailable.
  Result<Content> decode_record(MutableByteSpan record, MutableByteSpan destination);

  // Whether the peer has sent close_notify.
  bool is_closed() const { return is_closed_; }
  bool take_key_update_request() { return std::exchange(is_update_requested_, false); }
  // The alert that tells the peer of the error. It is absent if the error is the peer's alert.
  std::optional<int> get_alert_to_send() const { return alert_to_send_; }

 private:
  Status handle_alert(ByteSpan content);
  Status handle_handshake_fragment(ByteSpan content);
  Status refuse_record(int alert, std::string_view reason);

  TrafficKey key_;
  size_t key_update_offset_ = 0;  // The bytes of a fragmented KeyUpdate that have arrived.
  size_t consecutive_dataless_count_ = 0;
  std::optional<int> alert_to_send_;
  bool is_update_requested_ = false;
  bool is_closed_ = false;
};

// Whether a peer sends the alert with description to refuse a certificate. Under TLS 1.3 a client
// learns that only at its first receive.
bool is_certificate_alert(int description);

}  // namespace varve::rpc
