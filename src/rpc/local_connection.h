#pragma once

#include "rpc/rpc_server.h"

namespace varve::rpc {

// Delivers requests, in order, to an RpcServer on any event loop of this process, without a socket
// or TLS. A body is copied once, by its receiver. Thread: owned by the caller's event loop.
class LocalConnection {
 public:
  // server outlives every request. Requests fail while max_pending_size bytes are unanswered.
  LocalConnection(RpcServer& server, size_t max_pending_size)
      : server_(server), max_pending_size_(max_pending_size) {}

  // Cancelling the call does not withdraw its request.
  Task<Result<Buffer>> call(Method method, BufferChain body);

 private:
  Task<> deliver_request(Method method, BufferChain body, Future<Result<Buffer>> response);

  RpcServer& server_;
  const size_t max_pending_size_;
  size_t pending_size_ = 0;
  TaskGroup requests_;
};

}  // namespace varve::rpc
