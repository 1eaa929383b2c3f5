#include "rpc/rpc_client.h"

#include "base/ids.h"

namespace varve::rpc {
namespace {

struct AwaitedCall final : PendingCall {
  void handle_response(Result<Buffer> response) override {
    result = std::move(response);
    has_result.notify_all();
  }

  std::optional<Result<Buffer>> result;
  Condition has_result;
};

}  // namespace

Status RpcPeer::start_call(Method method, std::span<const Buffer> body, PendingCall& call) {
  VARVE_RETURN_IF_ERROR(check_body_size(method, body));
  if (local_connection_) return local_connection_->send_request(method, body, call);
  if (connection_ == nullptr || connection_->should_be_replaced()) {
    connection_ = std::make_unique<ClientConnection>(client_.runtime_, client_.tls_, address_,
                                                     client_.options_);
  }
  return connection_->send_request(method, body, call);
}

Task<Result<Buffer>> RpcClient::call(std::string address, Method method, BufferChain body,
                                     Duration timeout) {
  const MonotonicTime now = runtime_.get_monotonic_time();
  const MonotonicTime deadline = now + std::min(timeout, MonotonicTime::max() - now);
  AwaitedCall call;
  VARVE_CO_RETURN_IF_ERROR(get_peer(address).start_call(method, body, call));
  body.clear();
  if (!call.result) co_await call.has_result.wait_until(deadline);
  if (call.result) co_return std::move(*call.result);
  co_return make_error(StatusCode::kDeadlineExceeded,
                       "call of method={:#06x} to address={} timed out after {} ms",
                       get_value(method), address, timeout / 1ms);
}

}  // namespace varve::rpc
