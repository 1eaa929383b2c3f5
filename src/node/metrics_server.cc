#include "node/metrics_server.h"

#include <prometheus/text_serializer.h>

#include "base/metrics.h"
#include "http/http_server.h"
#include "runtime/listen_retry.h"
#include "runtime/loop_thread.h"

namespace varve::node {
namespace {

Task<http::Response> respond(const MetricsServer::HealthCheck& check_health,
                             const http::Request& request) {
  const std::string path = request.target.substr(0, request.target.find('?'));
  const bool is_read = request.method == "GET" || request.method == "HEAD";
  if (is_read && path == "/metrics") {
    co_return http::Response{
        .content_type = "text/plain; version=0.0.4",
        .body = prometheus::TextSerializer().Serialize(get_metrics_registry().Collect())};
  }
  if (is_read && path == "/health") {
    const Status status = co_await check_health();
    co_return http::Response{status.ok() ? 200 : 503, "text/plain", fmt::format("{}\n", status)};
  }
  co_return http::Response{404, "text/plain", "this port serves GET /metrics and GET /health\n"};
}

Task<> serve_metrics(std::string address, const rpc::TlsContext* tls,
                     MetricsServer::HealthCheck check_health, std::promise<Status> start_status) {
  http::HttpServer server(Runtime::get_current(), tls,
                          std::bind_front(respond, std::cref(check_health)),
                          {.max_connection_count = 64,
                           .transfer_timeout = 5s,
                           .idle_timeout = 5s,
                           .keeps_connections_alive = false,
                           .max_discarded_size = 64 * kibibyte,
                           .accepts_peer = [](const std::optional<rpc::PeerIdentity>& peer) {
                             return peer && peer->role != rpc::PeerRole::client;
                           }});
  start_status.set_value(co_await start_listener(server, address));
  Condition is_never_notified;  // The destruction of the loop ends this task.
  co_await is_never_notified.wait();
}

}  // namespace

Result<std::unique_ptr<MetricsServer>> MetricsServer::start(const std::string& address,
                                                            const rpc::TlsContext* tls,
                                                            HealthCheck check_health) {
  std::unique_ptr<MetricsServer> server(new MetricsServer());
  VARVE_ASSIGN_OR_RETURN(server->thread_, LoopThread::start("varve-metrics"));
  std::promise<Status> promise;
  std::future<Status> start_status = promise.get_future();
  server->thread_->get_runtime().post([&tasks = server->thread_->get_tasks(), address, tls,
                                       check_health = std::move(check_health),
                                       promise = std::move(promise)]() mutable {
    tasks.spawn(serve_metrics(address, tls, std::move(check_health), std::move(promise)));
  });
  VARVE_RETURN_IF_ERROR(start_status.get());
  return server;
}

MetricsServer::~MetricsServer() = default;

}  // namespace varve::node
