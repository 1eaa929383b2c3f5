#include "gateway/gateway.h"

#include <poll.h>
#include <spdlog/spdlog.h>

#include "gateway/compat/attachment_files.h"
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
                .close_connections = std::bind_front(&Gateway::close_connections, this),
                .unblock_origins = std::bind_front(&OriginTable::unblock_origins, &origins_)}},
              nullptr, router_.get_options().front_end) {}

Result<std::string> Gateway::listen(const std::string& address) {
  VARVE_ASSIGN_OR_RETURN(address_, server_.listen(address));
  return address_;
}

void Gateway::keep_connections(UringRuntime& runtime, std::string keeper_name,
                               const std::filesystem::path& state_directory) {
  const bool is_tcp = address_.find('/') == std::string::npos;
  const auto files = std::make_shared<OriginFiles>(state_directory, keeper_name, is_tcp);
  std::vector<OriginRecord> records = convert_attachment_files(*files);
  for (OriginRecord& record : records) files->adapt_record(record);
  std::ranges::move(files->load_records(), std::back_inserter(records));
  origins_.use_store(files, std::move(records));
  origins_.add_former_disks(floors_);
  keeper_.emplace(
      runtime, std::move(keeper_name),
      [this](std::unique_ptr<ReplayingSocket> socket) {
        floors_.set_recovering(true);
        resumed_sessions_.spawn(resume_session(std::move(socket)));
      },
      [this] {
        origins_.end_recovery();
        floors_.set_recovering(false);
      });
}

void Gateway::keep_origins(std::shared_ptr<OriginStore> store, std::vector<OriginRecord> records) {
  origins_.use_store(std::move(store), std::move(records));
  origins_.add_former_disks(floors_);
  origins_.end_recovery();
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
    static_cast<GatewayAttachment&>(attachment).set_replay_buffer(*buffer);
    // The keeper gets the connection before its client gets a reply.
    co_await router_.get_runtime().wait_for_next_iteration();
  }
  co_return co_await run_session(connection, std::move(choice), attachment);
}

Task<> Gateway::resume_session(std::unique_ptr<ReplayingSocket> socket) {
  ReplayBuffer& buffer = socket->get_buffer();
  const SharedDescriptor descriptor = socket->get_descriptor();
  nbd::NbdConnection connection(std::move(socket));
  const std::string peer_address = connection.get_socket().get_peer_address();
  const ClientOrigin origin = ClientOrigin::identify_peer(peer_address);
  const exports::ExportInfo former_info = buffer.get_info();
  const std::optional<nbd::ExportChoice> join = origins_.begin_awaited_join(former_info);
  const Status join_error = join ? co_await join_kept_session(buffer, *join) : Status();
  GatewayAttachment attachment(router_, origin, buffer.get_info(), {}, buffer.get_server_address(),
                               join_error);
  attachment.set_replay_buffer(buffer);
  join_floor(connection.get_socket(), attachment);
  origins_.track_kept_session(attachment, buffer.has_named_attachment());
  if (join && join_error.ok()) origins_.end_awaited_join(former_info);
  // The pending writes of a closed connection must not be applied now. The destructor detaches.
  if (has_event(*descriptor, 0)) {
    // A TCP connection may have timed out under a running writer.
    attachment.set_suspended(!peer_address.starts_with(unix_peer_prefix) &&
                             !former_info.is_read_only);
    co_return;
  }
  (co_await run_session(connection, buffer.get_choice(), attachment)).IgnoreError();
}

// The former session has not written, so no write is applied twice.
Task<Status> Gateway::join_kept_session(ReplayBuffer& buffer, nbd::ExportChoice join) {
  VARVE_CO_ASSIGN_OR_RETURN(const nbd::OpenedExport opened,
                            co_await router_.open_export(std::move(join), true));
  buffer.replace_session(opened.info);
  co_return Status();
}

Task<Status> Gateway::run_session(nbd::NbdConnection& connection, nbd::ExportChoice choice,
                                  exports::Attachment& attachment) {
  auto& gateway_attachment = static_cast<GatewayAttachment&>(attachment);
  if (!connection.get_socket().get_peer_address().starts_with(unix_peer_prefix))
    gateway_attachment.limit_probes();
  // Until the session ends in another way, the client may be running.
  gateway_attachment.set_suspended(!attachment.get_info().is_read_only);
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
  // A writer that may return still makes a restore need --force.
  gateway_attachment.set_suspended(!attachment.get_info().is_read_only &&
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
    co_return absl::InvalidArgumentError("a gateway cannot resume a session; connect to a node");
  }

  Result<std::unique_ptr<GatewayAttachment>> session = co_await open_session(std::move(request));
  if (absl::IsUnauthenticated(session.status())) co_return make_credential_error(session.status());
  VARVE_CO_RETURN_IF_ERROR(session.status());
  co_return *std::move(session);
}

Task<Result<std::unique_ptr<GatewayAttachment>>> Gateway::open_session(
    exports::AttachRequest request) {
  const ClientOrigin origin = ClientOrigin::identify_peer(request.client_address);
  if (request.may_return)
    co_return co_await origins_.open_session(origin, std::move(request.export_name), address_);
  VARVE_CO_ASSIGN_OR_RETURN(
      nbd::OpenedExport opened,
      co_await router_.open_export(GatewayAttachment::make_choice(request.export_name), false));
  const exports::ExportInfo info = opened.info;
  co_return std::make_unique<GatewayAttachment>(router_, origin, info, std::move(opened));
}

Task<Result<exports::ExportInfo>> Gateway::describe_export(std::string export_name) {
  return router_.describe_export(std::move(export_name));
}

Task<Result<std::vector<std::string>>> Gateway::list_exports() { return router_.list_exports(); }

}  // namespace varve::gateway
