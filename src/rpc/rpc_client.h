#pragma once

#include <map>
#include <string>

#include "base/message.h"
#include "rpc/client_connection.h"
#include "rpc/local_connection.h"
#include "rpc/method.h"
#include "rpc/tls.h"
#include "runtime/runtime.h"

namespace varve::rpc {

// Sends requests over one lazily opened connection per address. Requests that are issued in one
// iteration of the loop leave in one send. Requests arrive at most once, and in order unless the
// connection is replaced in between. Cancelling a call does not withdraw its request.
// Thread: owned by one event loop.
class RpcClient {
 public:
  RpcClient(Runtime& runtime, const TlsContext* tls, RpcClientOptions options = {})
      : runtime_(runtime), tls_(tls), options_(options) {}

  // Makes calls to the address on which server listens bypass the network. server belongs to this
  // process, and outlives the requests.
  void add_local_server(const std::string& address, RpcServer& server) {
    local_connections_.try_emplace(address, server, options_.max_send_queue_size);
  }

  // Returns the handler's body or error, kDeadlineExceeded, or kUnavailable for a failed connection
  // or a full send queue. After the last two the handler may have run, or may still run.
  Task<Result<Buffer>> call(std::string address, Method method, BufferChain body, Duration timeout);

  template <typename Response, typename Request>
  Task<Result<Response>> call_with_message(std::string address, Method method, Request request,
                                           Duration timeout) {
    BufferChain body{serialize_message(request)};
    VARVE_CO_ASSIGN_OR_RETURN(const Buffer response,
                              co_await call(std::move(address), method, std::move(body), timeout));
    co_return parse_message<Response>(response);
  }

 private:
  Runtime& runtime_;
  const TlsContext* tls_;
  RpcClientOptions options_;
  std::map<std::string, std::unique_ptr<ClientConnection>> connections_;
  std::map<std::string, LocalConnection> local_connections_;
};

}  // namespace varve::rpc
