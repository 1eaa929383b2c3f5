#include "rpc/local_connection.h"

namespace varve::rpc {
namespace {

// Approximates the memory of a request apart from its body.
constexpr size_t request_overhead_size = kibibyte;

}  // namespace

Task<Result<Buffer>> LocalConnection::call(Method method, BufferChain body) {
  const Future<Result<Buffer>> response;
  if (pending_size_ < max_pending_size_) {
    requests_.spawn(deliver_request(method, std::move(body), response));
  } else {
    response.set_value(make_error(StatusCode::kUnavailable,
                                  "queue to the local server is full: pending_size={}",
                                  pending_size_));
  }
  return response.wait_for_value();
}

Task<> LocalConnection::deliver_request(Method method, BufferChain body,
                                        Future<Result<Buffer>> response) {
  const size_t size = get_total_size(body) + request_overhead_size;
  pending_size_ += size;
  const Result<BufferChain> chain = co_await server_.call_from_any_loop(method, std::move(body));
  pending_size_ -= size;
  response.set_value(chain.ok() ? Result<Buffer>(concatenate_buffers(*chain)) : chain.status());
}

}  // namespace varve::rpc
