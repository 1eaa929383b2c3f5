#include "rpc/local_connection.h"

namespace varve::rpc {
namespace {

// Approximates the memory of a request apart from its body.
constexpr size_t request_overhead_size = kibibyte;

}  // namespace

std::shared_ptr<LocalConnection::Call> LocalConnection::send_request(Method method,
                                                                     BufferChain body) {
  auto call = std::make_shared<Call>();
  if (*pending_size_ >= max_pending_size_) {
    call->result = make_error(StatusCode::kUnavailable,
                              "queue to the local server is full: pending_size={}", *pending_size_);
    return call;
  }
  const size_t size = get_total_size(body) + request_overhead_size;
  *pending_size_ += size;
  server_.deliver_local_request(
      method, std::move(body),
      [call, size, pending_size = pending_size_](const Result<BufferChain>& response) {
        *pending_size -= size;
        call->result =
            response.ok() ? Result<Buffer>(concatenate_buffers(*response)) : response.status();
        call->has_result.notify_all();
      });
  return call;
}

}  // namespace varve::rpc
