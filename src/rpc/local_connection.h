#pragma once

#include "rpc/rpc_server.h"

namespace varve::rpc {

// Delivers requests, in order, to an RpcServer on any event loop of this process, without a socket
// or TLS. Thread: owned by the caller's event loop.
class LocalConnection {
 public:
  struct Call {
    std::optional<Result<Buffer>> result;
    Condition has_result;
  };

  // server outlives every request. Requests fail while max_pending_size bytes are pending.
  LocalConnection(RpcServer& server, size_t max_pending_size)
      : server_(server), max_pending_size_(max_pending_size) {}

  // The call may already have its result. Dropping it does not withdraw the request.
  std::shared_ptr<Call> send_request(Method method, BufferChain body);

 private:
  RpcServer& server_;
  const size_t max_pending_size_;
  // A response may arrive after this connection is destroyed.
  const std::shared_ptr<size_t> pending_size_ = std::make_shared<size_t>(0);
};

}  // namespace varve::rpc
