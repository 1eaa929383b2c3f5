#include "node/metrics_server.h"

#include <prometheus/text_serializer.h>

#include "base/metrics.h"
#include "node/bounded_http_server.h"
#include "runtime/thread_pool.h"

namespace varve::node {
namespace {

constexpr int service_unavailable_status = 503;

// Replaces OpenSSL's verification with one that also refuses clients and revoked names.
int verify_peer(X509_STORE_CTX* store, void* revocations) {
  if (X509_verify_cert(store) != 1) return 0;
  const Result<rpc::PeerIdentity> peer =
      rpc::identify_peer(X509_STORE_CTX_get0_cert(store),
                         static_cast<const rpc::RevocationList*>(revocations)->get_names());
  if (peer.ok() && peer->role != rpc::PeerRole::client) return 1;
  X509_STORE_CTX_set_error(store, X509_V_ERR_CERT_REJECTED);
  return 0;
}

std::unique_ptr<httplib::Server> create_server(const ClusterConfig& config,
                                               const rpc::RevocationList& revocations) {
  if (config.is_plaintext) return std::make_unique<BoundedHttpServer<httplib::Server>>();
  const rpc::TlsFiles files = get_tls_files(config.credentials_directory);
  auto server = std::make_unique<BoundedHttpServer<httplib::SSLServer>>(
      files.certificate_path.c_str(), files.private_key_path.c_str(),
      files.ca_certificate_path.c_str());
  if (server->is_valid()) {
    SSL_CTX_set_min_proto_version(server->ssl_context(), TLS1_2_VERSION);
    SSL_CTX_set_verify(server->ssl_context(), SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT,
                       nullptr);
    // A resumed session would skip verify_peer, and so outlive its certificate.
    rpc::disable_session_resumption(server->ssl_context());
    SSL_CTX_set_cert_verify_callback(server->ssl_context(), verify_peer,
                                     const_cast<rpc::RevocationList*>(&revocations));
  }
  return server;
}

}  // namespace

Result<std::unique_ptr<MetricsServer>> MetricsServer::start(
    const ClusterConfig& config, const std::string& host, uint16_t port,
    std::function<Status()> check_health, const rpc::RevocationList* revocations) {
  std::unique_ptr<MetricsServer> result(new MetricsServer(config));
  std::unique_ptr<httplib::Server> server = create_server(
      config, revocations != nullptr ? *revocations : result->configured_revocations_);
  server->new_task_queue = create_bounded_task_queue;
  // The library's default, SO_REUSEPORT, would let two nodes share the port silently.
  server->set_socket_options([](int socket) {
    const int is_enabled = 1;
    setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
  });
  server->Get("/metrics", [](const httplib::Request& /*request*/, httplib::Response& response) {
    response.set_content(prometheus::TextSerializer().Serialize(get_metrics_registry().Collect()),
                         "text/plain; version=0.0.4");
  });
  server->Get("/health", [check_health = std::move(check_health)](
                             const httplib::Request& /*request*/, httplib::Response& response) {
    const Status status = check_health();
    if (!status.ok()) response.status = service_unavailable_status;
    response.set_content(fmt::format("{}\n", status), "text/plain");
  });
  if (!server->bind_to_port(host, port)) {
    return make_errno_error("listen on", format_address(host, port));
  }
  result->server_ = std::move(server);
  result->thread_ = std::jthread([server = result->server_.get()] {
    set_thread_name("varve-metrics");
    server->listen_after_bind();
  });
  // Server::stop has no effect on a server that has not started listening.
  while (!result->server_->is_running()) std::this_thread::sleep_for(1ms);
  return result;
}

MetricsServer::MetricsServer(const ClusterConfig& config)
    : configured_revocations_(config.revoked_credentials) {}

MetricsServer::~MetricsServer() {
  if (server_) server_->stop();
}

}  // namespace varve::node
