#include "http/http_server.h"

#include <absl/cleanup/cleanup.h>

#include <boost/beast/http/status.hpp>

#include "runtime/combinators.h"

namespace varve::http {
namespace {

constexpr Duration accept_retry_delay = 10ms;
constexpr Duration discard_timeout = 2s;

BufferChain serialize_response(const Response& response, bool is_last, bool omits_body) {
  const auto reason =
      boost::beast::http::obsolete_reason(boost::beast::http::int_to_status(response.status));
  std::string text = fmt::format(
      "HTTP/1.1 {} {}\r\nContent-Type: {}\r\nContent-Length: {}\r\nCache-Control: no-store\r\n{}",
      response.status, std::string(reason), response.content_type, response.body.size(),
      is_last ? "Connection: close\r\n" : "");
  for (const auto& [name, value] : response.headers) text += fmt::format("{}: {}\r\n", name, value);
  text += "\r\n";
  if (!omits_body) text += response.body;
  return {Buffer::copy_from(to_bytes(text))};
}

}  // namespace

Status HttpServer::listen(const std::string& address) {
  VARVE_ASSIGN_OR_RETURN(listener_, runtime_.listen(address));
  accept_task_.spawn(accept_connections());
  return {};
}

Task<> HttpServer::accept_connections() {
  while (true) {
    Result<std::unique_ptr<Socket>> socket = co_await listener_->accept();
    if (!socket.ok()) {
      co_await sleep_for(accept_retry_delay);
      continue;
    }
    // Further clients wait in the kernel's backlog.
    while (connection_tasks_.size() >= options_.max_connection_count) {
      if (!waiters_.empty()) {
        waiters_.front()->is_evicted = true;
        waiters_.front()->is_done.notify_all();
      }
      co_await sleep_for(waiters_.empty() ? accept_retry_delay : 1ms);
    }
    connection_tasks_.spawn(serve_connection(*std::move(socket)));
  }
}

template <typename T>
Task<T> HttpServer::wait_for_client(Duration timeout, Task<T> task) {
  Waiter waiter;
  const absl::Cleanup remove_waiter = [this, entry = waiters_.insert(waiters_.end(), &waiter)] {
    waiters_.erase(entry);
  };
  std::optional<T> result;
  TaskGroup tasks;
  tasks.spawn(store_result(std::move(task), result, waiter.is_done));
  if (!result) co_await waiter.is_done.wait_for(timeout);
  if (result) co_return *std::move(result);
  co_return absl::UnavailableError(waiter.is_evicted ? "the server has too many connections"
                                                     : "the client is too slow");
}

Task<> HttpServer::serve_connection(std::unique_ptr<Socket> socket) {
  std::optional<rpc::PeerIdentity> peer;
  if (tls_ != nullptr) {
    Result<rpc::SecuredSocket> secured =
        co_await wait_for_client(options_.transfer_timeout, tls_->accept_http(std::move(socket)));
    if (!secured.ok()) co_return;
    socket = std::move(secured->socket);
    if (!secured->peer.name.empty()) peer = std::move(secured->peer);
    if (options_.accepts_peer && !options_.accepts_peer(peer)) co_return;
  }
  RequestReader reader(*socket, options_.transfer_timeout);
  while ((co_await wait_for_client(options_.idle_timeout, reader.wait_for_request())).ok() &&
         co_await serve_request(*socket, reader, peer)) {
    // Pipelined requests would otherwise occupy the loop.
    co_await runtime_.wait_for_next_iteration();
  }
}

Task<bool> HttpServer::serve_request(Socket& socket, RequestReader& reader,
                                     const std::optional<rpc::PeerIdentity>& peer) {
  Result<Request> request =
      co_await wait_for_client(options_.transfer_timeout, reader.read_header());
  if (absl::IsUnavailable(request.status())) co_return false;
  Response response;
  if (request.ok()) {
    request->peer = peer;
    response = co_await handler_(*request);
    if (reader.has_timed_out()) co_return false;
  } else {
    response = make_error_response(absl::IsOutOfRange(request.status()) ? 431 : 400,
                                   absl::InvalidArgumentError(request.status().message()));
  }
  const bool is_last =
      !request.ok() || !options_.keeps_connections_alive || !reader.allows_next_request();
  const bool omits_body = request.ok() && request->method == "HEAD";
  const Status status = co_await wait_for_client(
      options_.transfer_timeout, socket.send(serialize_response(response, is_last, omits_body)));
  if (status.ok() && is_last)
    (co_await wait_for_client(discard_timeout, discard_input(socket))).IgnoreError();
  co_return status.ok() && !is_last;
}

Task<Status> HttpServer::discard_input(Socket& socket) const {
  co_await socket.shutdown_output();
  const Buffer buffer = Buffer::allocate(64 * kibibyte);
  for (uint64_t total_size = 0; total_size < options_.max_discarded_size;) {
    VARVE_CO_ASSIGN_OR_RETURN(const size_t size, co_await socket.receive(buffer));
    if (size == 0) break;
    total_size += size;
  }
  co_return Status();
}

}  // namespace varve::http
