#pragma once

#include <functional>
#include <list>

#include "http/request_reader.h"
#include "runtime/runtime.h"
#include "runtime/task_group.h"

namespace varve::http {

struct HttpServerOptions {
  // At this limit, a new connection replaces the one that has waited longest for its client.
  size_t max_connection_count = 1024;
  // For each of the TLS handshake, a header, one read of a body, and a response.
  Duration transfer_timeout = 30s;
  Duration idle_timeout = 60s;
  bool keeps_connections_alive = true;
  // Closing a socket with unread input resets it, and the client may then lose the response. So
  // this much of a refused request is discarded first.
  uint64_t max_discarded_size = 64 * mebibyte;
  // With TLS, a client for which this returns false is disconnected after the handshake.
  std::function<bool(const std::optional<rpc::PeerIdentity>&)> accepts_peer = {};
};

// Serves HTTP/1.1 on one address, with TLS unless tls is null. A client certificate is optional. A
// handler runs to its end even if its connection fails. Thread: one event loop.
class HttpServer {
 public:
  using Handler = std::function<Task<Response>(const Request&)>;

  HttpServer(Runtime& runtime, const rpc::TlsContext* tls, Handler handler,
             HttpServerOptions options = {})
      : runtime_(runtime), tls_(tls), handler_(std::move(handler)), options_(std::move(options)) {}

  Status listen(const std::string& address);
  Task<> serve_connection(std::unique_ptr<Socket> socket);

 private:
  // A connection that waits for its client.
  struct Waiter {
    bool is_evicted = false;
    Condition is_done;
  };

  Task<> accept_connections();
  // Like run_with_timeout, but a new connection can end the wait.
  template <typename T>
  Task<T> wait_for_client(Duration timeout, Task<T> task);
  // Returns whether the connection stays open.
  Task<bool> serve_request(Socket& socket, RequestReader& reader,
                           const std::optional<rpc::PeerIdentity>& peer);
  Task<Status> discard_input(Socket& socket) const;

  Runtime& runtime_;
  const rpc::TlsContext* tls_;
  const Handler handler_;
  const HttpServerOptions options_;
  std::unique_ptr<Listener> listener_;
  std::list<Waiter*> waiters_;  // Oldest first.
  TaskGroup connection_tasks_;
  TaskGroup accept_task_;
};

}  // namespace varve::http
