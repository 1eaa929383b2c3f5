#include "rpc/ciphertext_sender.h"

#include "base/units.h"
#include "runtime/runtime.h"

namespace varve::rpc {
namespace {

struct StagingBuffer {
  Buffer bytes = Buffer::allocate(260 * kibibyte);  // It holds 16 full records.
  size_t size = 0;
};
thread_local StagingBuffer staging_buffer;

}  // namespace

std::byte* CiphertextSender::reserve_space(size_t size) {
  StagingBuffer& buffer = staging_buffer;
  if (buffer.size + size > buffer.bytes.size()) flush_staged_bytes();
  VARVE_CHECK(size <= buffer.bytes.size(), "size={} exceeds the staging buffer", size);
  return buffer.bytes.data() + buffer.size;
}

void CiphertextSender::stage_until(const std::byte* end) {
  StagingBuffer& buffer = staging_buffer;
  buffer.size = end - buffer.bytes.data();
}

void CiphertextSender::discard_staged_bytes() { staging_buffer.size = 0; }

void CiphertextSender::flush_staged_bytes() {
  StagingBuffer& buffer = staging_buffer;
  ByteSpan bytes(buffer.bytes.data(), std::exchange(buffer.size, 0));
  if (!bytes.empty() && queue_.empty() && nonblocking_sender_ != nullptr)
    bytes = bytes.subspan(nonblocking_sender_->send_without_blocking(bytes));
  if (!bytes.empty()) enqueue_bytes(bytes);
}

Task<Status> CiphertextSender::send_queued_bytes() {
  if (queue_.empty()) co_return Status();
  co_return co_await transport_.send(std::exchange(queue_, {}));
}

Task<Status> CiphertextSender::send_and_yield() {
  flush_staged_bytes();
  if (queue_.empty()) co_await Scheduler::get_current().wait_for_next_iteration();
  co_return co_await send_queued_bytes();
}

}  // namespace varve::rpc
