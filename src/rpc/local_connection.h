#pragma once

#include "rpc/pending_call.h"
#include "rpc/rpc_server.h"

namespace varve::rpc {

// Delivers requests, in order, to an RpcServer on any event loop of this process, without a socket
// or TLS. Thread: owned by the caller's event loop.
class LocalConnection {
 public:
  // server outlives every request. Requests fail while max_pending_size bytes are pending.
  LocalConnection(RpcServer& server, size_t max_pending_size)
      : server_(server), max_pending_size_(max_pending_size) {}

  // A direct handler on the caller's loop can complete call before this returns.
  Status send_request(Method method, std::span<const Buffer> body, PendingCall& call);

 private:
  struct PendingRequests {
    PendingCalls calls;
    size_t size = 0;
  };

  RpcServer& server_;
  const size_t max_pending_size_;
  // A response may arrive after this connection is destroyed.
  const std::shared_ptr<PendingRequests> pending_ = std::make_shared<PendingRequests>();
};

}  // namespace varve::rpc
