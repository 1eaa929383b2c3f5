#include "rpc/rpc_server.h"

#include <spdlog/spdlog.h>

#include "base/cluster_id.h"
#include "base/encoding.h"
#include "base/ids.h"
#include "base/metrics.h"
#include "rpc/incarnation_table.h"
#include "rpc/tls_socket.h"
#include "runtime/combinators.h"
#include "runtime/cross_thread.h"

namespace varve::rpc {
namespace {

constexpr Duration accept_retry_delay = 100ms;
constexpr size_t max_error_message_size = 16 * kibibyte;
constexpr Duration body_progress_timeout = 10s;
constexpr Duration progress_report_interval = 1s;
// Any hypervisor has the role client, and needs only a ping or a refusal from an RPC port.
constexpr size_t max_client_input_size = 16 * kibibyte;
// Connections leave a loop that was busy for the first share of an interval, and return below the
// second. Leaving saves a loop about half of its time, so they do not oscillate.
constexpr Duration busy_sample_interval = 500ms;
constexpr double min_busy_ratio_to_leave = 0.6, max_busy_ratio_to_return = 0.2;

// The echo lets a peer test large packets in both directions.
Task<Result<BufferChain>> handle_ping(RpcRequest request) {
  constexpr size_t max_echo_size = 16 * kibibyte;
  BufferChain echo;
  if (!request.body.empty() && request.body.size() <= max_echo_size)
    echo.push_back(Buffer::copy_from(request.body));
  co_return echo;
}

Task<Result<BufferChain>> refuse_request(Status status) { co_return status; }

void count_rejected_connection(const std::string& reason) {
  get_counter("varve_rpc_rejected_connections_total", "RPC connections that the server closed",
              {{"reason", reason}})
      .Increment();
}

void write_response(SocketWriter& writer, FrameHeader header, Result<BufferChain> response) {
  const Status status =
      response.ok() ? check_body_size(header.method, *response) : response.status();
  header.status_code = static_cast<uint16_t>(status.code());
  if (status.ok()) return write_frame(writer, header, *response);
  const std::string message(status.message().substr(0, max_error_message_size));
  write_frame(writer, header, to_bytes(message));
}

// Over a slow link, the sender's pings queue behind the body. So its progress is reported by frames
// that belong to no call. A sender that stops inside a body would otherwise hold its share of the
// request limits for ever.
Task<> watch_body_progress(Socket& socket, const SocketReader& reader, SocketWriter& writer) {
  for (Duration stall_duration{}; stall_duration < body_progress_timeout;) {
    const size_t buffered_size = reader.get_buffered_bytes().size();
    co_await sleep_for(progress_report_interval);
    stall_duration += progress_report_interval;
    if (reader.get_buffered_bytes().size() <= buffered_size) {
      socket.expect_input(1);  // The pending receive may be waiting for a larger amount.
      continue;
    }
    stall_duration = {};
    write_frame(writer, {.method = ping_method}, ByteSpan());
  }
  count_rejected_connection("protocol_error");
  spdlog::warn("closing RPC connection peer={} error=\"a request body stalled for {} s\"",
               socket.get_peer_address(), body_progress_timeout / 1s);
  socket.shutdown();
}

}  // namespace

// Where the responses of a connection go. Only the loop of server uses writer and successor.
struct RpcServer::ResponseRoute {
  explicit ResponseRoute(RpcServer& owner) : server(owner) {}

  RpcServer& server;
  std::optional<SocketWriter> writer;
  PeerIncarnation incarnation;
  std::shared_ptr<ResponseRoute> successor;  // Set once the socket has moved to another loop.
};

// A connection during its stay on one loop.
struct RpcServer::Connection {
  explicit Connection(RpcServer& server)
      : route(std::make_shared<ResponseRoute>(server)),
        request_bytes(server.options_.max_connection_request_bytes) {}
  ~Connection() { writer.reset(); }

  // Null after the connection has closed or moved, while its handlers finish.
  std::unique_ptr<Socket> socket;
  std::optional<SocketReader> reader;
  const std::shared_ptr<ResponseRoute> route;
  std::optional<SocketWriter>& writer = route->writer;

  std::string peer_address;
  PeerIdentity peer;
  PeerIncarnation& incarnation = route->incarnation;
  Semaphore request_bytes;
  TaskGroup handlers;
};

RpcServer::RpcServer(Runtime& runtime, const TlsContext* tls, RpcServerOptions options)
    : runtime_(runtime),
      tls_(tls),
      options_(options),
      request_bytes_(options.max_total_request_bytes) {
  register_handler(ping_method, handle_ping, PeerRole::client);
}

RpcServer::~RpcServer() {
  for (std::unique_ptr<RpcServer>& server : connection_servers_) {
    const Scheduler::Scope scope(server->runtime_);
    server.reset();
  }
}

void RpcServer::add_connection_loops(std::span<Runtime* const> runtimes) {
  for (Runtime* runtime : runtimes) {
    RpcServerOptions options = options_;
    options.max_total_request_bytes /= runtimes.size();
    connection_servers_.push_back(std::make_unique<RpcServer>(*runtime, tls_, std::move(options)));
    connection_servers_.back()->main_server_ = this;
  }
}

void RpcServer::register_handler(Method method, Handler handler, PeerRole least_role) {
  const bool is_new =
      registrations_.emplace(method, Registration{std::move(handler), least_role}).second;
  VARVE_CHECK(is_new, "method={:#06x} is already registered", get_value(method));
}

void RpcServer::register_direct_handler(Method method, DirectHandler handler) {
  VARVE_CHECK(connection_servers_.empty(), "direct method={:#06x} excludes connection loops",
              get_value(method));
  register_handler(method, nullptr);
  registrations_.at(method).direct_handler = std::move(handler);
}

Status RpcServer::listen(const std::string& address) {
  VARVE_CHECK(listener_ == nullptr, "already listening on address={}", get_address());
  VARVE_ASSIGN_OR_RETURN(listener_, runtime_.listen(address));
  accept_task_.spawn(accept_connections());
  return {};
}

Task<> RpcServer::accept_connections() {
  while (true) {
    Result<std::unique_ptr<Socket>> socket = co_await listener_->accept();
    if (!socket.ok()) {
      spdlog::warn("RPC accept failed address={} error=\"{}\"", get_address(), socket.status());
      co_await sleep_for(accept_retry_delay);
      continue;
    }
    if (connection_tasks_.size() >= options_.max_connection_count) {
      count_rejected_connection("connection_limit");
      if (tls_ == nullptr || !handshakes_.evict_handshake()) continue;
    }
    connection_tasks_.spawn(serve_connection(*std::move(socket)));
  }
}

Task<> RpcServer::serve_connection(std::unique_ptr<Socket> socket) {
  Connection connection(*this);
  connection.peer_address = socket->get_peer_address();
  Status status = co_await handshakes_.run_handshake(
      connection.peer_address, run_with_timeout(options_.handshake_timeout,
                                                perform_handshake(connection, std::move(socket))));
  if (status.ok()) {
    Task<Status> requests = receive_requests(connection);
    if (connection.peer.role == PeerRole::client)
      requests = run_with_timeout(options_.handshake_timeout, std::move(requests));
    status = co_await requests;
  }
  co_await finish_connection(connection, status);
}

Task<> RpcServer::finish_connection(Connection& connection, Status status) {
  if (!status.ok() && status.code() != StatusCode::kUnavailable) {
    count_rejected_connection("protocol_error");
    spdlog::warn("closing RPC connection peer={} error=\"{}\"", connection.peer_address, status);
  }
  connection.writer.reset();
  connection.reader.reset();
  connection.socket.reset();
  co_await connection.handlers.wait_until_empty();
}

Task<Status> RpcServer::perform_handshake(Connection& connection, std::unique_ptr<Socket> socket) {
  if (tls_ != nullptr) {
    VARVE_CO_ASSIGN_OR_RETURN(SecuredSocket secured, co_await tls_->accept(std::move(socket)));
    // The TlsContext also serves NBD, which must accept TLS 1.2.
    if (static_cast<const TlsSocket&>(*secured.socket).get_version() < TLS1_3_VERSION)
      co_return absl::UnauthenticatedError("RPC requires TLS 1.3");
    socket = std::move(secured.socket);
    connection.peer = std::move(secured.peer);
  }
  connection.socket = std::move(socket);
  // The preamble leaves before the client's is checked, so that the client can name a mismatch.
  write_preamble(connection.writer.emplace(*connection.socket));
  VARVE_CO_RETURN_IF_ERROR(co_await connection.writer->flush());
  co_return co_await read_preamble(connection.reader.emplace(*connection.socket));
}

// A request is charged before its body is buffered.
Task<Status> RpcServer::receive_requests(Connection& connection) {
  SocketReader& reader = *connection.reader;
  for (uint64_t input_size = 0;;) {
    reader.shrink_buffer();
    if (connection.writer->get_queued_size() > options_.max_send_queue_size) {
      VARVE_CO_RETURN_IF_ERROR(
          co_await connection.writer->wait_for_queued_size(options_.max_send_queue_size));
    }
    if (reader.get_buffered_bytes().size() < sizeof(FrameHeader))
      VARVE_CO_RETURN_IF_ERROR(co_await reader.fill(sizeof(FrameHeader)));
    if (RpcServer& target = select_server(connection); &target != this) {
      move_connection(connection, target);
      co_return Status();
    }
    const size_t body_size = ByteReader(reader.get_buffered_bytes()).read<FrameHeader>().body_size;
    input_size += sizeof(FrameHeader) + body_size;
    if (connection.peer.role == PeerRole::client && input_size > max_client_input_size) {
      co_return make_error(StatusCode::kPermissionDenied,
                           "credential name={} with role=client exceeds max_input_size={}",
                           connection.peer.name, max_client_input_size);
    }
    const size_t charge = std::max(body_size, options_.min_request_charge);
    auto connection_permit = connection.request_bytes.try_acquire(charge);
    if (!connection_permit) connection_permit = co_await connection.request_bytes.acquire(charge);
    auto server_permit = request_bytes_.try_acquire(charge);
    if (!server_permit) server_permit = co_await request_bytes_.acquire(charge);
    TaskGroup watchdog;
    if (reader.get_buffered_bytes().size() < sizeof(FrameHeader) + body_size)
      watchdog.spawn(watch_body_progress(*connection.socket, reader, *connection.writer));
    if (const size_t size = get_size_to_fill(reader))
      VARVE_CO_RETURN_IF_ERROR(co_await reader.fill(size));
    VARVE_CO_ASSIGN_OR_RETURN(Frame request, take_frame(reader));
    if (request.header.method == identify_method) {
      const Status status = check_cluster_id(options_.cluster_id, to_string_view(request.body));
      write_response(*connection.writer, request.header,
                     status.ok() ? Result<BufferChain>(BufferChain()) : status);
      if (status.ok()) continue;
      count_rejected_connection("other_cluster");
      watchdog.cancel_all();
      (co_await run_with_timeout(options_.handshake_timeout, connection.writer->flush()))
          .IgnoreError();
      co_return status;
    }
    if (request.header.method == incarnation_method && options_.incarnations != nullptr &&
        connection.peer.role == PeerRole::node) {
      connection.incarnation = options_.incarnations->observe_peer(request.body);
      write_response(*connection.writer, request.header,
                     BufferChain{options_.incarnations->encode_own_incarnation()});
      continue;
    }
    VARVE_CO_RETURN_IF_ERROR(connection.incarnation.check_is_latest());
    if (const auto* handler = find_direct_handler(request.header.method, connection.peer.role)) {
      (*handler)({{&request.body, 1}, tls_ != nullptr},
                 Responder(connection.route,
                           {.call_id = request.header.call_id, .method = request.header.method}));
      continue;
    }
    connection.handlers.spawn(handle_request(
        connection, std::move(request), std::move(*connection_permit), std::move(*server_permit)));
  }
}

RpcServer& RpcServer::select_server(const Connection& connection) {
  const bool is_main_server = main_server_ == this;
  // A socket moves only without a pending send. A client's limits are counted on this loop.
  if (main_server_->is_busy_.load(std::memory_order_relaxed) != is_main_server ||
      connection.writer->get_queued_size() > 0 || connection.peer.role == PeerRole::client) {
    return *this;
  }
  if (!is_main_server) return *main_server_;
  return *connection_servers_[moved_connection_count_++ % connection_servers_.size()];
}

void RpcServer::move_connection(Connection& connection, RpcServer& target) {
  static prometheus::Counter& moved_connections =
      get_counter("varve_rpc_moved_connections_total",
                  "Moves of a connection between the loop of its handlers and another one");
  moved_connections.Increment();
  connection.writer.reset();
  auto successor = std::make_unique<Connection>(target);
  successor->socket = std::move(connection.socket);
  successor->socket->move_to(target.runtime_);
  successor->reader.emplace(*std::move(connection.reader));
  successor->peer_address = connection.peer_address;
  successor->peer = connection.peer;
  successor->incarnation = connection.incarnation;
  connection.route->successor = successor->route;
  target.runtime_.post([&target, successor = std::move(successor)]() mutable {
    target.connection_tasks_.spawn(target.resume_connection(std::move(successor)));
  });
}

Task<> RpcServer::resume_connection(std::unique_ptr<Connection> connection) {
  connection->writer.emplace(*connection->socket);
  const Status status = co_await receive_requests(*connection);
  co_await finish_connection(*connection, status);
}

// A posted response follows the posted connection, so the successor has its writer by then.
void RpcServer::send_response(ResponseRoute& route, FrameHeader header,
                              Result<BufferChain> response) {
  if (route.writer) return write_response(*route.writer, header, std::move(response));
  if (route.successor == nullptr) return;
  route.successor->server.runtime_.post(
      [successor = route.successor, header, response = std::move(response)]() mutable {
        send_response(*successor, header, std::move(response));
      });
}

// Requests trigger it, so an idle server needs no timer.
void RpcServer::update_busy_state() {
  const Duration interval = runtime_.get_monotonic_time() - sample_time_;
  if (runtime_.should_inject_fault("rpc.move_connections")) is_busy_ = !is_busy_;
  if (interval < busy_sample_interval) return;
  const Duration busy_time = runtime_.get_busy_time() - sampled_busy_time_;
  sample_time_ += interval;
  sampled_busy_time_ += busy_time;
  is_busy_ = busy_time > interval * (is_busy_ ? max_busy_ratio_to_return : min_busy_ratio_to_leave);
}

Task<Result<BufferChain>> RpcServer::forward_request(Method method, Buffer body,
                                                     PeerIdentity peer) {
  // run_on keeps the closure, and so peer, until the handler has ended.
  return run_on(
      main_server_->runtime_, main_server_->local_handlers_,
      [server = main_server_, method, body = std::move(body), peer = std::move(peer)]() mutable {
        return server->run_handler(method, std::move(body), peer);
      });
}

Task<> RpcServer::handle_request(Connection& connection, Frame request,
                                 Semaphore::Permit /*connection_permit*/,
                                 Semaphore::Permit /*server_permit*/) {
  Result<BufferChain> response =
      co_await run_handler(request.header.method, std::move(request.body), connection.peer);
  // A replacement may have read this node's data while the handler was still writing.
  if (const Status status = connection.incarnation.check_is_latest(); !status.ok())
    response = status;
  send_response(*connection.route, request.header, std::move(response));
}

void RpcServer::Responder::send_response(const Result<ByteSpan>& response) {
  if (local_handler_) {
    return local_handler_(response.ok() ? Result<Buffer>(Buffer::copy_from(*response))
                                        : response.status());
  }
  if (!route_->writer) return;
  // A replacement may have read this node's data while the handler was still writing.
  Status status = route_->incarnation.check_is_latest();
  if (status.ok() && response.ok()) return write_frame(*route_->writer, header_, *response);
  status.Update(response.status());
  write_response(*route_->writer, header_, status);
}

const RpcServer::DirectHandler* RpcServer::find_direct_handler(Method method, PeerRole role) const {
  if (role != PeerRole::node) return nullptr;
  const auto entry = registrations_.find(method);
  const bool is_direct = entry != registrations_.end() && entry->second.direct_handler;
  return is_direct ? &entry->second.direct_handler : nullptr;
}

void RpcServer::deliver_local_request(Method method, std::span<const Buffer> body,
                                      ResponseHandler handle_response) {
  Runtime& caller = Runtime::get_current();
  if (&caller == &runtime_)
    return start_local_request(method, body, true, std::move(handle_response));
  auto post_response = [&caller,
                        handler = std::move(handle_response)](Result<Buffer> response) mutable {
    caller.post([handler = std::move(handler), response = std::move(response)]() mutable {
      handler(std::move(response));
    });
  };
  runtime_.post([this, method, body = BufferChain(body.begin(), body.end()),
                 post_response = std::move(post_response)]() mutable {
    start_local_request(method, std::exchange(body, {}), false, std::move(post_response));
  });
}

void RpcServer::start_local_request(Method method, std::span<const Buffer> body,
                                    bool is_inside_caller, ResponseHandler handle_response) {
  if (const DirectHandler* handler = find_direct_handler(method, PeerRole::node))
    return (*handler)({body, true}, Responder(std::move(handle_response)));
  local_handlers_.spawn(handle_local_request(
      method, body.size() == 1 ? body.front() : concatenate_buffers({body.begin(), body.end()}),
      is_inside_caller, std::move(handle_response)));
}

Task<> RpcServer::handle_local_request(Method method, Buffer body, bool is_inside_caller,
                                       ResponseHandler handle_response) {
  // The caller's requests to other nodes leave first.
  if (is_inside_caller) co_await runtime_.wait_for_next_iteration();
  const Result<BufferChain> response = co_await run_handler(method, std::move(body), local_peer_);
  handle_response(response.ok() ? Result<Buffer>(concatenate_buffers(*response))
                                : response.status());
}

Task<Result<BufferChain>> RpcServer::run_handler(Method method, Buffer body,
                                                 const PeerIdentity& peer) {
  if (main_server_ != this) return forward_request(method, std::move(body), peer);
  if (!connection_servers_.empty()) update_busy_state();
  const auto entry = registrations_.find(method);
  if (entry == registrations_.end()) {
    return refuse_request(
        make_error(StatusCode::kUnimplemented, "unknown method={:#06x}", get_value(method)));
  }
  // PeerRole is ordered from the most to the least privileged.
  if (peer.role > entry->second.least_role) {
    return refuse_request(make_error(StatusCode::kPermissionDenied,
                                     "credential name={} with role={} may not call method={:#06x}",
                                     peer.name, get_role_name(peer.role), get_value(method)));
  }
  return entry->second.handler(RpcRequest{std::move(body), peer});
}

}  // namespace varve::rpc
