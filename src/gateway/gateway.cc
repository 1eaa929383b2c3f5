#include "gateway/gateway.h"

#include <absl/cleanup/cleanup.h>
#include <poll.h>
#include <spdlog/spdlog.h>

#include "nbd/peer_close.h"
#include "runtime/unix_peer.h"

namespace varve::gateway {
namespace {

bool identifies_process(std::string_view peer_address) {
  return peer_address.starts_with(unix_peer_prefix) &&
         peer_address.substr(unix_peer_prefix.size()) != "0";
}

bool is_closed(const FileDescriptor& socket) {
  pollfd entry{.fd = socket.get_number()};
  return ::poll(&entry, 1, 0) > 0;
}

// status has ended the client's session. A Unix socket has no timeout.
bool is_connection_lost(const Socket& socket, const Status& status) {
  return !status.ok() && !socket.get_peer_address().starts_with(unix_peer_prefix) &&
         !nbd::is_closed_by_peer(socket, status);
}

// The owner gives these errors for every resumption of an attachment that has failed.
bool is_attachment_failure(const Status& status) {
  return absl::IsPermissionDenied(status) || absl::IsNotFound(status) || absl::IsDataLoss(status);
}

}  // namespace

Gateway::Gateway(Runtime& runtime, GatewayOptions options)
    : router_(runtime, std::move(options)),
      buffer_pool_(router_.get_options().front_end),
      server_({{.runtime = runtime,
                .provider = *this,
                .run_session = std::bind_front(&Gateway::start_session, this),
                .close_connections = std::bind_front(&Gateway::close_connections, this)}},
              nullptr, router_.get_options().front_end) {}

void Gateway::keep_connections(UringRuntime& runtime, KeeperNames names) {
  keeper_.emplace(runtime, std::move(names), [this](std::unique_ptr<ReplayingSocket> socket) {
    resumed_sessions_.spawn(resume_session(std::move(socket)));
  });
}

Task<Status> Gateway::start_session(nbd::NbdConnection& connection, nbd::ExportChoice choice,
                                    exports::Attachment& attachment) {
  if (keeper_) {
    VARVE_CO_ASSIGN_OR_RETURN(ReplayBuffer* const buffer,
                              keeper_->keep_connection(connection, attachment.get_info(), choice));
    auto& gateway_attachment = static_cast<GatewayAttachment&>(attachment);
    buffer->continue_numbers(gateway_attachment.get_number_bounds());
    gateway_attachment.set_replay_buffer(*buffer);
  }
  co_return co_await run_session(connection, std::move(choice), attachment);
}

Task<> Gateway::resume_session(std::unique_ptr<ReplayingSocket> socket) {
  ReplayBuffer& buffer = socket->get_buffer();
  const bool has_closed = is_closed(*socket->get_descriptor());
  nbd::NbdConnection connection(std::move(socket));
  GatewayAttachment attachment(router_, buffer.get_info(), {}, {}, buffer.get_server_address());
  attachment.set_replay_buffer(buffer);
  // The pending writes of a closed connection must not be applied now. The destructor detaches.
  if (has_closed) {
    // A TCP connection may have timed out under a running writer.
    if (!connection.get_socket().get_peer_address().starts_with(unix_peer_prefix) &&
        !buffer.get_info().is_read_only)
      attachment.suspend();
    co_return;
  }
  (co_await run_session(connection, buffer.get_choice(), attachment)).IgnoreError();
}

Task<Status> Gateway::run_session(nbd::NbdConnection& connection, nbd::ExportChoice choice,
                                  exports::Attachment& attachment) {
  choice.extension.reset();
  nbd::NbdSession session(connection, std::move(choice), attachment, buffer_pool_,
                          router_.get_options().front_end);
  if (auto* socket = dynamic_cast<ReplayingSocket*>(&connection.get_socket())) {
    socket->set_session(session);
    session.repeat_bytes_sent_ahead(socket->get_buffer().get_sent_ahead_size());
  }
  OpenSession entry;
  entry.session = &session;
  entry.export_name = attachment.get_info().canonical_name;
  sessions_.push_back(entry);
  nbd::SharedBufferPool::EvictionWatch eviction;
  buffer_pool_.watch_eviction(connection.get_socket(), eviction);
  const Status status = co_await session.run();
  const std::string peer_address = connection.get_socket().get_peer_address();
  const bool is_reconnecting = status.ok() && entry.is_reconnecting;
  if (attachment.get_info().is_read_only || !(is_reconnecting || eviction.has_occurred ||
                                              is_connection_lost(connection.get_socket(), status)))
    co_return status;
  // The client is still a writer of its disk, even if it can only return as a new attachment.
  SuspendedAttachment suspended = static_cast<GatewayAttachment&>(attachment).suspend();
  if (is_reconnecting && identifies_process(peer_address))
    suspended_attachments_.emplace(std::pair(peer_address, entry.export_name),
                                   std::move(suspended));
  co_return status;
}

Task<Status> Gateway::close_connections(std::string export_name) {
  IntrusiveList<OpenSession> closing_sessions;
  sessions_.remove_and_dispose_if(
      [&](const OpenSession& entry) { return entry.export_name == export_name; },
      [&](OpenSession* entry) { closing_sessions.push_back(*entry); });
  if (closing_sessions.empty()) {
    co_return make_error(StatusCode::kNotFound, "no client of this gateway has '{}' open",
                         export_name);
  }
  spdlog::info("closing the connections of export={} on request", export_name);
  for (OpenSession& entry : closing_sessions) {
    entry.is_reconnecting = true;
    entry.session->close_when_idle();
  }
  while (!closing_sessions.empty()) co_await sleep_for(10ms);
  co_return Status();
}

Task<Result<exports::AttachResult>> Gateway::attach(exports::AttachRequest request) {
  if (request.resumed_disk_id != DiskId{}) {
    co_return absl::InvalidArgumentError(
        "a gateway cannot resume an attachment; connect to a node");
  }

  // The client may have asked for NAME or for NAME:ID.
  const std::string name = request.export_name.substr(0, request.export_name.find(':'));
  const auto [begin, end] = suspended_attachments_.equal_range({request.client_address, name});
  const auto match = std::find_if(begin, end, [&](const auto& entry) {
    return request.export_name == name ||
           request.export_name ==
               fmt::format("{}:{:016x}", name, get_value(entry.second.info.disk_id));
  });
  decltype(suspended_attachments_)::node_type suspended;
  if (match != end) suspended = suspended_attachments_.extract(match);
  // A process whose attachment has failed must not get a new one by connecting again.
  absl::Cleanup keep_suspended = [&] { suspended_attachments_.insert(std::move(suspended)); };
  nbd::ExportChoice choice = suspended.empty() ? GatewayAttachment::make_choice(request.export_name)
                                               : suspended.mapped().resumption;
  Result<nbd::OpenedExport> opened = co_await router_.open_export(std::move(choice), false);
  if (absl::IsUnauthenticated(opened.status())) {  // It is not the client that lacks TLS.
    co_return make_error(StatusCode::kPermissionDenied, "the cluster refused the gateway: {}",
                         opened.status());
  }
  RequestNumberBounds number_bounds;
  if (!suspended.empty()) {
    SuspendedAttachment& former = suspended.mapped();
    const Status status =
        opened.ok() ? check_request_number(former.number_bounds, opened->info) : opened.status();
    number_bounds = former.number_bounds;
    // QEMU would repeat a refused handshake, and block its requests, until reconnect-delay ends.
    if (is_attachment_failure(status)) {
      co_return std::make_unique<GatewayAttachment>(router_, former.info, std::nullopt,
                                                    number_bounds, "", status);
    }
  }
  VARVE_CO_RETURN_IF_ERROR(opened.status());
  exports::ExportInfo info = opened->info;
  std::move(keep_suspended).Cancel();
  co_return std::make_unique<GatewayAttachment>(router_, std::move(info), *std::move(opened),
                                                number_bounds);
}

Task<Result<exports::ExportInfo>> Gateway::describe_export(std::string export_name) {
  return router_.describe_export(std::move(export_name));
}

Task<Result<std::vector<std::string>>> Gateway::list_exports() { return router_.list_exports(); }

}  // namespace varve::gateway
