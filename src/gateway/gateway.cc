#include "gateway/gateway.h"

#include <absl/cleanup/cleanup.h>
#include <poll.h>
#include <spdlog/spdlog.h>

#include "nbd/export_access.h"
#include "nbd/peer_close.h"
#include "runtime/unix_peer.h"

namespace varve::gateway {
namespace {

bool has_event(const FileDescriptor& socket, short events) {
  pollfd entry{.fd = socket.get_number(), .events = events};
  return ::poll(&entry, 1, 0) > 0;
}

// status has ended the client's session, and the client has not closed the connection.
bool is_connection_lost(const Socket& socket, const Status& status) {
  if (status.ok()) return false;
  if (!socket.get_peer_address().starts_with(unix_peer_prefix))
    return !nbd::is_closed_by_peer(socket, status);
  const auto* replaying_socket = dynamic_cast<const ReplayingSocket*>(&socket);
  return replaying_socket != nullptr && !has_event(*replaying_socket->get_descriptor(), POLLRDHUP);
}

// The owner gives these errors for every resumption of an attachment that has failed.
bool is_attachment_failure(const Status& status) {
  return absl::IsPermissionDenied(status) || absl::IsNotFound(status) || absl::IsDataLoss(status);
}

// The handshake succeeds, since QEMU would repeat a refused one, and block its requests, until
// reconnect-delay ends.
Status make_failed_return_error(const Status& status, bool is_close_deferred = false) {
  std::string_view remedy = absl::IsNotFound(status)
                                ? "close all of its connections to this name to open it anew"
                                : "restart the process to attach the disk again";
  if (is_close_deferred)
    remedy = "close all of its connections to this name, and open it again after 20 s";
  return make_error(status.code(),
                    "this connection may be the return of one that its process has lost; {}: {}",
                    remedy, std::string(status.message()));
}

// It is not the client that lacks TLS.
Status make_credential_error(const Status& status) {
  return make_error(StatusCode::kPermissionDenied, "the cluster refused the gateway: {}", status);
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

void Gateway::keep_connections(UringRuntime& runtime, KeeperNames names,
                               const std::filesystem::path& state_directory) {
  registry_.emplace(router_, state_directory, names.current);
  keeper_.emplace(
      runtime, std::move(names),
      [this](std::unique_ptr<ReplayingSocket> socket) {
        floors_.set_recovering(true);
        resumed_sessions_.spawn(resume_session(std::move(socket)));
      },
      [this] {
        registry_->end_recovery();
        floors_.set_recovering(false);
      });
}

// A TCP port does not show which connections belong to one process.
void Gateway::join_floor(const Socket& socket, GatewayAttachment& attachment) {
  std::string origin = socket.get_peer_address();
  if (origin.starts_with(unix_peer_prefix) && !attachment.get_info().is_read_only)
    attachment.join_floor(floors_, std::move(origin));
}

Task<Status> Gateway::start_session(nbd::NbdConnection& connection, nbd::ExportChoice choice,
                                    exports::Attachment& attachment) {
  join_floor(connection.get_socket(), static_cast<GatewayAttachment&>(attachment));
  if (keeper_) {
    VARVE_CO_ASSIGN_OR_RETURN(ReplayBuffer* const buffer,
                              keeper_->keep_connection(connection, attachment.get_info(), choice));
    auto& gateway_attachment = static_cast<GatewayAttachment&>(attachment);
    buffer->continue_numbers(gateway_attachment.get_number_bounds());
    gateway_attachment.set_replay_buffer(*buffer);
    // The keeper gets the connection first, since a kill during the file's write would close it.
    co_await router_.get_runtime().wait_for_next_iteration();
    gateway_attachment.start_session(
        *static_cast<ReplayingSocket&>(connection.get_socket()).get_descriptor(), false);
  }
  co_return co_await run_session(connection, std::move(choice), attachment);
}

Task<> Gateway::resume_session(std::unique_ptr<ReplayingSocket> socket) {
  ReplayBuffer& buffer = socket->get_buffer();
  const SharedDescriptor descriptor = socket->get_descriptor();
  const bool has_closed = has_event(*descriptor, 0);
  nbd::NbdConnection connection(std::move(socket));
  std::shared_ptr<AttachmentFile> file = registry_->recover_file(
      connection.get_socket().get_peer_address(), buffer.get_info(), buffer.get_number_bounds());
  if (file != nullptr)
    buffer.set_attachment(file->get_info().session_id, file->get_info().resumption_secret);
  // Its first write may take the writer's attachment, whose recorded number the start has raised.
  if (file != nullptr && file->get_record().awaits_writer() &&
      &registry_->find_writer(*file) != file.get()) {
    buffer.raise_numbers(registry_->get_number_floor());
  }
  GatewayAttachment attachment(router_, buffer.get_info(), {}, {}, buffer.get_server_address());
  attachment.set_replay_buffer(buffer);
  join_floor(connection.get_socket(), attachment);
  const bool was_served =
      file != nullptr && !file->get_record().is_retained() &&
      (file->get_record().has_client_socket() || !file->get_record().is_read_only());
  attachment.set_file(*registry_, std::move(file));
  // The pending writes of a closed connection must not be applied now. The destructor detaches.
  if (has_closed) {
    // A TCP connection may have timed out under a running writer.
    attachment.set_suspended(
        !connection.get_socket().get_peer_address().starts_with(unix_peer_prefix) &&
        !buffer.get_info().is_read_only);
    co_return;
  }
  attachment.start_session(*descriptor, was_served);
  (co_await run_session(connection, buffer.get_choice(), attachment)).IgnoreError();
}

Task<Status> Gateway::run_session(nbd::NbdConnection& connection, nbd::ExportChoice choice,
                                  exports::Attachment& attachment) {
  auto& gateway_attachment = static_cast<GatewayAttachment&>(attachment);
  if (!connection.get_socket().get_peer_address().starts_with(unix_peer_prefix))
    gateway_attachment.limit_probes();
  choice.extension.reset();
  nbd::NbdSession session(connection, std::move(choice), attachment, buffer_pool_,
                          router_.get_options().front_end);
  auto* const socket = dynamic_cast<ReplayingSocket*>(&connection.get_socket());
  if (socket != nullptr) {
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
  const bool is_reconnecting = status.ok() && entry.is_reconnecting;
  if (is_reconnecting && socket != nullptr) gateway_attachment.replace_hidden_socket(*socket);
  // The client is still a writer of its disk, even if it can only return as a new attachment.
  // The registry detaches a read-only export.
  gateway_attachment.set_suspended((registry_ || !attachment.get_info().is_read_only) &&
                                   (is_reconnecting || eviction.has_occurred ||
                                    is_connection_lost(connection.get_socket(), status)));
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

  std::vector<exports::ExportInfo> readers;
  if (registry_)
    readers = co_await registry_->find_missing_readers(request.client_address, request.export_name);
  // A timeout of the handshake cancels this task.
  absl::Cleanup record_failure = [&] {
    if (registry_) registry_->record_failed_handshake(request.client_address, request.export_name);
  };
  Result<exports::AttachResult> result = co_await open_attachment(request);
  if (result.ok()) std::move(record_failure).Cancel();
  // Either state would be wrong for one of a return and a new connection.
  for (const exports::ExportInfo& reader : readers) {
    // For a client credential, a deleted name is not granted.
    if (nbd::is_grant_refusal(result.status()))
      co_return make_failed_attachment(request, reader,
                                       absl::NotFoundError(result.status().message()));
    // Any other kPermissionDenied concerns the gateway's credential, which can be renewed.
    if (is_attachment_failure(result.status()) && !absl::IsPermissionDenied(result.status()))
      co_return make_failed_attachment(request, reader, result.status());
    VARVE_CO_RETURN_IF_ERROR(result.status());
    const exports::ExportInfo& info =
        std::get<std::unique_ptr<exports::Attachment>>(*result)->get_info();
    if (info.disk_id != reader.disk_id || info.canonical_name != reader.canonical_name) {
      co_return make_failed_attachment(
          request, reader, absl::NotFoundError("the name now denotes another image or state"));
    }
  }
  co_return result;
}

std::unique_ptr<GatewayAttachment> Gateway::make_failed_attachment(
    const exports::AttachRequest& request, exports::ExportInfo info, const Status& status) {
  // The id only names this connection's file. It requires a secret, which is wrong, in case the
  // disk exists or is undeleted.
  const Duration uptime = router_.get_runtime().get_monotonic_time().time_since_epoch();
  info.session_id = SessionId{(static_cast<uint32_t>(uptime / 1us) << 1) | 0x80000001U};
  auto attachment = std::make_unique<GatewayAttachment>(
      router_, info, std::nullopt, RequestNumberBounds(), "", make_failed_return_error(status));
  std::shared_ptr<AttachmentFile> file = registry_->open_file(request.client_address, info, {});
  if (info.is_read_only) file->set_requested_name(request.export_name);
  file->reserve_for_return();
  attachment->set_file(*registry_, std::move(file));
  return attachment;
}

Task<Result<exports::AttachResult>> Gateway::open_attachment(exports::AttachRequest request) {
  // As a new attachment, a process that reconnects would escape its fence, and fence the
  // destination of its migration.
  if (registry_) {
    std::optional<AttachmentRegistry::Reconnection> reconnection =
        co_await registry_->find_reconnection(request.client_address, request.export_name);
    if (reconnection && reconnection->file != nullptr)
      co_return co_await resume_attachment(*std::move(reconnection));
    if (reconnection) co_return co_await attach_beside_writer(request, *std::move(reconnection));
  }
  Result<nbd::OpenedExport> opened =
      co_await router_.open_export(GatewayAttachment::make_choice(request.export_name), false);
  if (absl::IsUnauthenticated(opened.status())) co_return make_credential_error(opened.status());
  VARVE_CO_RETURN_IF_ERROR(opened.status());
  const exports::ExportInfo info = opened->info;
  auto attachment = std::make_unique<GatewayAttachment>(router_, info, *std::move(opened));
  if (registry_) {
    std::shared_ptr<AttachmentFile> file = registry_->open_file(request.client_address, info, {});
    if (file != nullptr && info.is_read_only) file->set_requested_name(request.export_name);
    attachment->set_file(*registry_, std::move(file));
  }
  co_return std::move(attachment);
}

Task<Result<exports::AttachResult>> Gateway::attach_beside_writer(
    exports::AttachRequest request, AttachmentRegistry::Reconnection reconnection) {
  const RequestNumberBounds bounds{.last_sent = reconnection.writer_last_sent};
  exports::ExportInfo info = reconnection.writer;
  Result<nbd::OpenedExport> opened = co_await router_.open_export(
      GatewayAttachment::make_choice(fmt::format("{}:{:016x}", info.canonical_name, info.disk_id)),
      false);
  if (absl::IsUnauthenticated(opened.status())) co_return make_credential_error(opened.status());
  if (absl::IsNotFound(opened.status()))
    co_return make_failed_attachment(request, info, opened.status());
  VARVE_CO_RETURN_IF_ERROR(opened.status());
  info = opened->info;
  auto attachment = std::make_unique<GatewayAttachment>(router_, info, *std::move(opened), bounds);
  std::shared_ptr<AttachmentFile> file = registry_->open_file(request.client_address, info, bounds);
  if (file != nullptr) file->reserve_for_return();
  attachment->set_file(*registry_, std::move(file));
  co_return std::move(attachment);
}

Task<Result<exports::AttachResult>> Gateway::resume_attachment(
    AttachmentRegistry::Reconnection reconnection) {
  std::shared_ptr<AttachmentFile> file = std::move(reconnection.file);
  exports::ExportInfo info = file->get_info();
  RequestNumberBounds bounds = file->get_number_bounds();
  Result<nbd::OpenedExport> opened =
      co_await router_.open_export(GatewayAttachment::make_resumption_choice(info), false);
  if (absl::IsUnauthenticated(opened.status())) co_return make_credential_error(opened.status());
  const Status status = opened.ok() ? check_request_number(bounds, opened->info) : opened.status();
  std::unique_ptr<GatewayAttachment> attachment;
  if (is_attachment_failure(status)) {
    attachment = std::make_unique<GatewayAttachment>(
        router_, info, std::nullopt, bounds, "",
        make_failed_return_error(status, file->get_record().is_close_deferred()));
  } else {
    VARVE_CO_RETURN_IF_ERROR(status);
    // An older owner or relay reports no secret.
    opened->info.resumption_secret = info.resumption_secret;
    info = opened->info;
    // Its first write may take the writer's attachment.
    bounds.last_sent = std::max(bounds.last_sent, reconnection.writer_last_sent);
    attachment = std::make_unique<GatewayAttachment>(router_, info, *std::move(opened), bounds);
  }
  // The name of a deleted disk is free for another once the client has closed this connection.
  file->save_resumption(info, bounds, !status.ok() && !absl::IsNotFound(status));
  attachment->set_file(*registry_, std::move(file));
  attachment->set_suspended(true);  // Until a session has run.
  co_return std::move(attachment);
}

Task<Result<exports::ExportInfo>> Gateway::describe_export(std::string export_name) {
  return router_.describe_export(std::move(export_name));
}

Task<Result<std::vector<std::string>>> Gateway::list_exports() { return router_.list_exports(); }

}  // namespace varve::gateway
