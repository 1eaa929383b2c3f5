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

class RpcClient;

// The destination of an RpcClient's requests to one address.
class RpcPeer {
 public:
  RpcPeer(const RpcClient& client, std::string address)
      : client_(client), address_(std::move(address)) {}

  // Like RpcClient::call, but without a coroutine or a timeout. After an error, call gets no
  // response. A local handler can complete call before this returns.
  Status start_call(Method method, std::span<const Buffer> body, PendingCall& call);

 private:
  friend class RpcClient;

  const RpcClient& client_;
  std::unique_ptr<ClientConnection> connection_;
  std::optional<LocalConnection> local_connection_;
  const std::string address_;
};

// Sends requests over one lazily opened connection per address. Requests that are issued in one
// iteration of the loop leave in one send. Requests arrive at most once, and in order unless the
// connection is replaced in between. Cancelling a call does not withdraw its request.
// Thread: owned by one event loop.
class RpcClient {
 public:
  RpcClient(Runtime& runtime, const TlsContext* tls, RpcClientOptions options = {})
      : runtime_(runtime), tls_(tls), options_(options) {}
  RpcClient(const RpcClient&) = delete;

  // Makes calls to the address on which server listens bypass the network. server belongs to this
  // process, and outlives the requests.
  void add_local_server(const std::string& address, RpcServer& server) {
    get_peer(address).local_connection_.emplace(server, options_.max_send_queue_size);
  }
  // The result is valid as long as this client.
  RpcPeer& get_peer(const std::string& address) {
    return peers_.try_emplace(address, *this, address).first->second;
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
  friend class RpcPeer;

  Runtime& runtime_;
  const TlsContext* tls_;
  RpcClientOptions options_;
  std::map<std::string, RpcPeer> peers_;
};

}  // namespace varve::rpc
