#pragma once

#include <absl/container/node_hash_map.h>

#include <atomic>
#include <functional>
#include <string>

#include "base/message.h"
#include "rpc/frame.h"
#include "rpc/handshake_table.h"
#include "rpc/method.h"
#include "rpc/tls.h"
#include "runtime/runtime.h"
#include "runtime/semaphore.h"
#include "runtime/task_group.h"

namespace varve::rpc {

class IncarnationTable;

struct RpcRequest {
  Buffer body;
  const PeerIdentity& peer;  // Valid until the handler ends.
};

struct DirectRequest {
  // One buffer or, from this process, the caller's. The span is valid until the handler returns.
  std::span<const Buffer> body;
  // The request has come over TLS or from this process, so the network cannot have changed it.
  bool is_integrity_protected = false;
};

struct RpcServerOptions {
  size_t max_connection_count = 16384;
  Duration handshake_timeout = 10s;
  // A connection is not read while running handlers hold this many request bytes, of that
  // connection or of all connections. A request counts as at least min_request_charge bytes.
  size_t max_connection_request_bytes = 128 * mebibyte;
  size_t max_total_request_bytes = gibibyte;
  size_t min_request_charge = 16 * kibibyte;
  // A connection is not read while this many bytes of its responses are unsent.
  size_t max_send_queue_size = 64 * mebibyte;
  std::string cluster_id = {};               // See identify_method.
  IncarnationTable* incarnations = nullptr;  // Unless null, a superseded process is disconnected.
};

// Serves requests on one address. Handlers start in the order of arrival on each connection and
// run concurrently. A handler runs to its end even if the connection closes; only destroying the
// RpcServer cancels it, so destroy the RpcServer before the objects that its handlers use.
// Thread: owned by one event loop.
class RpcServer {
  struct ResponseRoute;

 public:
  using Handler = std::function<Task<Result<BufferChain>>(RpcRequest)>;
  using ResponseHandler = absl::AnyInvocable<void(Result<Buffer>)>;

  // Answers one request of a direct handler, at any later time on the server's loop. It may outlive
  // the connection and the server.
  class Responder {
   public:
    void send_response(const Result<ByteSpan>& response);

   private:
    friend class RpcServer;
    Responder(std::shared_ptr<ResponseRoute> route, FrameHeader header)
        : route_(std::move(route)), header_(header) {}
    explicit Responder(ResponseHandler handler) : local_handler_(std::move(handler)) {}

    std::shared_ptr<ResponseRoute> route_;
    FrameHeader header_;
    ResponseHandler local_handler_;
  };
  using DirectHandler = std::function<void(DirectRequest, Responder)>;

  RpcServer(Runtime& runtime, const TlsContext* tls, RpcServerOptions options = {});
  // With connection loops, no loop may be running.
  ~RpcServer();

  // While this server's loop is busy, runtimes take over receiving, decrypting and sending for its
  // connections. Handlers still run on this loop, in the same order. That costs each request two
  // more wake-ups, so connections return when the load falls. Call it once, before listen.
  void add_connection_loops(std::span<Runtime* const> runtimes);

  // A node may call every method; an admin those with least_role admin or client.
  void register_handler(Method method, Handler handler, PeerRole least_role = PeerRole::node);
  // For a method that only nodes call. handler runs without a coroutine, where the request has been
  // received, or inside a caller on the same loop. It must itself bound the requests that it has
  // not answered. Precondition: there are no connection loops.
  void register_direct_handler(Method method, DirectHandler handler);

  // handler is called as Task<Result<Response>>(Request), with protobuf messages.
  template <typename Request, typename Function>
  void register_message_handler(Method method, Function handler,
                                PeerRole least_role = PeerRole::node) {
    // The closure is stored in this RpcServer, which outlives the frames that refer to it.
    auto adapter = [handler = std::move(handler)](RpcRequest request) -> Task<Result<BufferChain>> {
      VARVE_CO_ASSIGN_OR_RETURN(Request message, parse_message<Request>(request.body));
      VARVE_CO_ASSIGN_OR_RETURN(const auto response, co_await handler(std::move(message)));
      co_return BufferChain{serialize_message(response)};
    };
    register_handler(method, std::move(adapter), least_role);
  }

  Status listen(const std::string& address);
  // The bound address, with the assigned port. Precondition: listen succeeded.
  std::string get_address() const { return listener_->get_address(); }
  // Runs the handler of method on this server's loop, with the privileges of a node, and then
  // handle_response on the calling loop. Thread: any event loop of this process.
  void deliver_local_request(Method method, std::span<const Buffer> body,
                             ResponseHandler handle_response);

 private:
  struct Registration {
    Handler handler;
    PeerRole least_role;
    DirectHandler direct_handler = {};
  };
  struct Connection;

  Task<> accept_connections();
  Task<> serve_connection(std::unique_ptr<Socket> socket);
  Task<Status> perform_handshake(Connection& connection, std::unique_ptr<Socket> socket);
  // Closes connection unless status is ok, and waits for its handlers.
  Task<> finish_connection(Connection& connection, Status status);
  // Succeeds only after it has moved the socket to another loop.
  Task<Status> receive_requests(Connection& connection);
  // Returns the server that should have connection now.
  RpcServer& select_server(const Connection& connection);
  static void move_connection(Connection& connection, RpcServer& target);
  Task<> resume_connection(std::unique_ptr<Connection> connection);
  static void send_response(ResponseRoute& route, FrameHeader header, Result<BufferChain> response);
  void update_busy_state();
  Task<> handle_request(Connection& connection, Frame request, Semaphore::Permit connection_permit,
                        Semaphore::Permit server_permit);
  // Returns null unless method has a direct handler that role may call.
  const DirectHandler* find_direct_handler(Method method, PeerRole role) const;
  void start_local_request(Method method, std::span<const Buffer> body, bool is_inside_caller,
                           ResponseHandler handle_response);
  Task<> handle_local_request(Method method, Buffer body, bool is_inside_caller,
                              ResponseHandler handle_response);
  Task<Result<BufferChain>> forward_request(Method method, Buffer body, PeerIdentity peer);
  Task<Result<BufferChain>> run_handler(Method method, Buffer body, const PeerIdentity& peer);

  Runtime& runtime_;
  const TlsContext* tls_;
  RpcServerOptions options_;
  absl::node_hash_map<Method, Registration> registrations_;
  Semaphore request_bytes_;
  std::unique_ptr<Listener> listener_;
  const PeerIdentity local_peer_{.role = PeerRole::node};
  // The server that has the handlers. It is this one, unless this is one of its connection servers.
  RpcServer* main_server_ = this;
  std::vector<std::unique_ptr<RpcServer>> connection_servers_;
  size_t moved_connection_count_ = 0;
  std::atomic<bool> is_busy_ = false;
  MonotonicTime sample_time_;
  Duration sampled_busy_time_{};
  TaskGroup local_handlers_;
  HandshakeTable handshakes_;
  TaskGroup connection_tasks_;
  TaskGroup accept_task_;
};

}  // namespace varve::rpc
