#include "rpc/rpc_client.h"

#include "base/ids.h"
#include "runtime/combinators.h"

namespace varve::rpc {

Task<Result<Buffer>> RpcClient::call(std::string address, Method method, BufferChain body,
                                     Duration timeout) {
  VARVE_CO_RETURN_IF_ERROR(check_body_size(method, body));
  if (const auto local = local_connections_.find(address); local != local_connections_.end()) {
    co_return co_await run_with_timeout(timeout, local->second.call(method, std::move(body)));
  }
  std::unique_ptr<ClientConnection>& connection = connections_[address];
  if (connection == nullptr || connection->should_be_replaced()) {
    connection = std::make_unique<ClientConnection>(runtime_, tls_, address, options_);
  }
  ClientConnection::PendingCall call;
  VARVE_CO_RETURN_IF_ERROR(connection->send_request(method, std::move(body), call));
  const MonotonicTime now = runtime_.get_monotonic_time();
  co_await call.has_result.wait_until(now + std::min(timeout, MonotonicTime::max() - now));
  if (call.result) co_return std::move(*call.result);
  co_return make_error(StatusCode::kDeadlineExceeded,
                       "call of method={:#06x} to address={} timed out after {} ms",
                       get_value(method), address, timeout / 1ms);
}

}  // namespace varve::rpc
