#include "rpc/rpc_client.h"

#include "base/ids.h"

namespace varve::rpc {

Task<Result<Buffer>> RpcClient::call(std::string address, Method method, BufferChain body,
                                     Duration timeout) {
  VARVE_CO_RETURN_IF_ERROR(check_body_size(method, body));
  const MonotonicTime now = runtime_.get_monotonic_time();
  const MonotonicTime deadline = now + std::min(timeout, MonotonicTime::max() - now);
  if (const auto local = local_connections_.find(address); local != local_connections_.end()) {
    const auto call = local->second.send_request(method, std::move(body));
    if (!call->result) co_await call->has_result.wait_until(deadline);
    if (call->result) co_return std::move(*call->result);
  } else {
    std::unique_ptr<ClientConnection>& connection = connections_[address];
    if (connection == nullptr || connection->should_be_replaced()) {
      connection = std::make_unique<ClientConnection>(runtime_, tls_, address, options_);
    }
    ClientConnection::PendingCall call;
    VARVE_CO_RETURN_IF_ERROR(connection->send_request(method, std::move(body), call));
    co_await call.has_result.wait_until(deadline);
    if (call.result) co_return std::move(*call.result);
  }
  co_return make_error(StatusCode::kDeadlineExceeded,
                       "call of method={:#06x} to address={} timed out after {} ms",
                       get_value(method), address, timeout / 1ms);
}

}  // namespace varve::rpc
