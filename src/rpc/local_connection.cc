#include "rpc/local_connection.h"

namespace varve::rpc {
namespace {

// Approximates the memory of a request apart from its body.
constexpr size_t request_overhead_size = kibibyte;

}  // namespace

Status LocalConnection::send_request(Method method, std::span<const Buffer> body,
                                     PendingCall& call) {
  if (pending_->size >= max_pending_size_) {
    return make_error(StatusCode::kUnavailable,
                      "queue to the local server is full: pending_size={}", pending_->size);
  }
  const size_t size = get_total_size(body) + request_overhead_size;
  pending_->size += size;
  const uint64_t call_id = pending_->calls.add_call(call, nullptr);
  server_.deliver_local_request(method, body,
                                [pending = pending_, size, call_id](Result<Buffer> response) {
                                  pending->size -= size;
                                  pending->calls.complete_call(call_id, std::move(response));
                                });
  return {};
}

}  // namespace varve::rpc
