#include "rpc/tls_record_stream.h"

#include <openssl/ssl.h>

#include <algorithm>

#include "base/units.h"

namespace varve::rpc {
namespace {

// A larger batch of ciphertext would leave the processor's cache before it is decrypted.
constexpr size_t max_awaited_size = 256 * kibibyte;

}  // namespace

Task<Result<size_t>> TlsRecordStream::receive(Buffer destination) {
  const size_t awaited_size = std::min(std::exchange(expected_size_, 0), max_awaited_size);
  while (true) {
    size_t required_size = 0;
    const size_t size = decode_buffered_records(destination.get_span(), required_size);
    if (size > 0 || decoder_.is_closed() || destination.empty()) {
      if (check_peer_) VARVE_CO_RETURN_IF_ERROR(check_peer_());
      co_return size;
    }
    VARVE_CO_RETURN_IF_ERROR(status_);
    // Data is never longer than its ciphertext, so this waits for no byte beyond the expected ones.
    VARVE_CO_RETURN_IF_ERROR(co_await reader_.fill(std::max(required_size, awaited_size)));
  }
}

size_t TlsRecordStream::decode_buffered_records(MutableByteSpan destination,
                                                size_t& required_size) {
  size_t size = std::min(remainder_.size(), destination.size());
  if (size > 0) {
    copy_bytes({remainder_.data(), size}, destination.data());
    remainder_ = size == remainder_.size() ? Buffer() : remainder_.slice(size);
  }
  while (size < destination.size() && status_.ok() && !decoder_.is_closed()) {
    const ByteSpan bytes = reader_.get_buffered_bytes();
    required_size = tls_header_size;
    if (bytes.size() < required_size) break;
    const Result<size_t> record_size = decoder_.parse_header(bytes);
    if (!record_size.ok()) {
      fail_session(record_size.status());
      break;
    }
    required_size = *record_size;
    if (bytes.size() < required_size) break;
    const Buffer record = reader_.take(required_size);
    const auto content = decoder_.decode_record(record.get_span(), destination.subspan(size));
    if (!content.ok()) {
      fail_session(content.status());
      break;
    }
    size += content->written_size;
    if (content->remainder_size > 0)
      remainder_ = record.slice(content->remainder_offset, content->remainder_size);
    if (decoder_.take_key_update_request()) encoder_.request_key_update();
  }
  return size;
}

Task<Status> TlsRecordStream::send(BufferChain chain) {
  VARVE_CO_RETURN_IF_ERROR(status_);
  if (std::exchange(is_output_busy_, true))
    co_return absl::UnavailableError("the output of this TLS session has ended");
  std::span<const Buffer> pieces = chain;
  size_t offset = 0;
  size_t record_count = 0;
  for (size_t unsent_size = get_total_size(chain); unsent_size > 0;) {
    const size_t size = std::min(unsent_size, max_tls_content_size);
    std::byte* const output = sender_.reserve_space(size + TlsRecordEncoder::max_overhead);
    CiphertextSender::stage_until(encoder_.encode_data(pieces, offset, size, output));
    unsent_size -= size;
    if (++record_count % CiphertextSender::max_records_per_iteration != 0 || unsent_size == 0)
      continue;
    VARVE_CO_RETURN_IF_ERROR(co_await sender_.send_and_yield());
    VARVE_CO_RETURN_IF_ERROR(status_);
  }
  sender_.flush_staged_bytes();
  if (sender_.get_queued_piece_count() > 0)
    VARVE_CO_RETURN_IF_ERROR(co_await sender_.send_queued_bytes());
  is_output_busy_ = false;
  co_return Status();
}

std::optional<Task<Status>> TlsRecordStream::start_send(std::span<const ByteSpan> pieces) {
  if (!status_.ok() || is_output_busy_) return send({});  // That fails.
  size_t unsent_size = 0;
  for (const ByteSpan piece : pieces) unsent_size += piece.size();
  for (size_t offset = 0; unsent_size > 0;) {
    const size_t size = std::min(unsent_size, max_tls_content_size);
    std::byte* const output = sender_.reserve_space(size + TlsRecordEncoder::max_overhead);
    CiphertextSender::stage_until(encoder_.encode_data(pieces, offset, size, output));
    unsent_size -= size;
  }
  sender_.flush_staged_bytes();
  if (sender_.get_queued_piece_count() == 0) return std::nullopt;
  is_output_busy_ = true;
  return finish_send();
}

Task<Status> TlsRecordStream::finish_send() {
  VARVE_CO_RETURN_IF_ERROR(co_await sender_.send_queued_bytes());
  is_output_busy_ = false;
  co_return Status();
}

Task<Status> TlsRecordStream::send_close_notify() {
  stage_alert(SSL_AD_CLOSE_NOTIFY);
  co_return co_await sender_.send_queued_bytes();
}

// An alert cannot interrupt a pending send, whose records precede it.
void TlsRecordStream::stage_alert(int description) {
  if (!status_.ok() || std::exchange(is_output_busy_, true)) return;
  CiphertextSender::stage_until(
      encoder_.encode_alert(description, sender_.reserve_space(TlsRecordEncoder::max_overhead)));
  sender_.flush_staged_bytes();
}

void TlsRecordStream::fail_session(Status status) {
  if (const std::optional<int> alert = decoder_.get_alert_to_send()) stage_alert(*alert);
  status_ = std::move(status);
}

}  // namespace varve::rpc
