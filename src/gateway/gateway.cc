#include "gateway/gateway.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "gateway/compat/attachment_files.h"
#include "nbd/peer_close.h"
#include "runtime/combinators.h"
#include "runtime/unix_peer.h"

namespace varve::gateway {
namespace {

// status has ended the client's session, and the client has not closed the connection.
bool is_connection_lost(const ClientLink& link, const Status& status, const Status& send_status) {
  if (status.ok()) return false;
  const Socket& socket = link.get_socket();
  if (nbd::is_local_send_failure(socket, send_status)) return true;
  return socket.get_peer_address().starts_with(unix_peer_prefix)
             ? link.is_client_end_open()
             : !nbd::is_closed_by_peer(socket, status);
}

Task<Status> send_all_output(ClientLink& link) {
  link.try_send_output();
  while (!link.get_buffer().get_unsent_output().empty())
    VARVE_CO_RETURN_IF_ERROR(co_await link.send_output());
  co_return Status();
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
                .handle_export_option = std::bind_front(&Gateway::handle_export_option, this),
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
      [this](std::unique_ptr<Socket> socket, std::unique_ptr<KeptLink> link) {
        floors_.set_recovering(true);
        resumed_sessions_.spawn(resume_session(std::move(socket), std::move(link)));
      },
      [this](std::unique_ptr<Socket> socket, const exports::AttachmentName& name,
             SharedDescriptor device_file) {
        if (vhost_server_)
          vhost_server_->resume_connection(std::move(socket), name, std::move(device_file));
      },
      [this] {
        origins_.end_recovery();
        floors_.set_recovering(false);
      });
  if (Result<VhostDirectory> directory = VhostDirectory::find(address_); directory.ok())
    vhost_server_.emplace(VhostFrontEnd::Services{router_, origins_, floors_}, *keeper_,
                          *std::move(directory));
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
    attachment.get_forwarder().join_floor(floors_, std::move(origin));
}

Task<Status> Gateway::start_session(nbd::NbdConnection& connection, nbd::ExportChoice choice,
                                    exports::Session& session, Buffer acceptance) {
  auto& attachment = static_cast<GatewayAttachment&>(session);
  Socket& socket = connection.get_socket();
  VARVE_CO_ASSIGN_OR_RETURN(
      auto buffer,
      ReplayBuffer::create(session.get_info(), choice, connection.get_reader().get_buffered_bytes(),
                           keeper_ ? ReplayBuffer::Lifetime::until_closed
                                   : ReplayBuffer::Lifetime::until_process_ends));
  // If this process is killed once the keeper has the connection, the next one sends the remainder.
  buffer->append_output(acceptance);
  std::unique_ptr<ClientLink> link;
  if (keeper_) {
    link = keeper_->keep_connection(socket, std::move(buffer));
    co_await keeper_->wait_until_connections_are_kept();
  } else {
    link = std::make_unique<SocketLink>(socket, std::move(buffer));
  }
  VARVE_CO_RETURN_IF_ERROR(co_await run_with_timeout(
      router_.get_options().front_end.handshake_timeout, send_all_output(*link)));
  if (exports::TrackedSession* tracker = session.get_tracker()) tracker->record_reply();
  join_floor(socket, attachment);
  co_return co_await run_session(*link, attachment);
}

Task<> Gateway::resume_session(std::unique_ptr<Socket> socket, std::unique_ptr<KeptLink> link) {
  // The buffer must show the end of the session before the socket is shut down.
  const absl::Cleanup end_link = [&link] { link.reset(); };
  ReplayBuffer& buffer = link->get_buffer();
  const std::string peer_address = socket->get_peer_address();
  const ClientOrigin origin = ClientOrigin::identify_peer(peer_address);
  const exports::ExportInfo former_info = buffer.get_info();
  const std::optional<nbd::ExportChoice> join = origins_.begin_awaited_join(former_info);
  const Status join_error = join ? co_await join_kept_session(buffer, *join) : Status();
  GatewayAttachment attachment(router_, origin, buffer.get_info(), {}, buffer.get_server_address(),
                               join_error);
  join_floor(*socket, attachment);
  origins_.track_kept_session(attachment, buffer.has_named_attachment());
  if (join && join_error.ok()) origins_.end_awaited_join(former_info);
  // The pending writes of a closed connection must not be applied now. The destructor detaches.
  if (link->is_closed()) {
    // A TCP connection may have timed out under a running writer.
    attachment.set_suspended(!peer_address.starts_with(unix_peer_prefix) &&
                             !former_info.is_read_only);
    co_return;
  }
  (co_await run_session(*link, attachment)).IgnoreError();
}

// The former session has not written, so no write is applied twice.
Task<Status> Gateway::join_kept_session(ReplayBuffer& buffer, nbd::ExportChoice join) {
  VARVE_CO_ASSIGN_OR_RETURN(const nbd::OpenedExport opened,
                            co_await router_.open_export(std::move(join), true));
  buffer.replace_session(opened.info);
  co_return Status();
}

Task<Status> Gateway::run_session(ClientLink& link, GatewayAttachment& attachment) {
  const bool is_writable = !attachment.get_info().is_read_only;
  // Until the session ends in another way, the client may be running.
  attachment.set_suspended(is_writable);
  attachment.set_address_recorder(
      std::bind_front(&ReplayBuffer::set_server_address, &link.get_buffer()));
  const absl::Cleanup remove_recorder = [&attachment] { attachment.set_address_recorder({}); };
  NbdFrontEnd front_end(link, attachment, buffer_pool_, router_.get_options().front_end);
  OpenSession entry;
  entry.front_end = &front_end;
  entry.export_name = attachment.get_info().canonical_name;
  sessions_.push_back(entry);
  const Status status = co_await front_end.run();
  const bool is_reconnecting = status.ok() && entry.is_reconnecting;
  // A writer that may return still makes a restore need --force.
  attachment.set_suspended(is_writable &&
                           (is_reconnecting || front_end.was_evicted() ||
                            is_connection_lost(link, status, front_end.get_send_status())));
  co_return status;
}

Task<Status> Gateway::handle_export_option(nbd::NbdOption option, std::string export_name) {
  if (option == nbd::NbdOption::varve_close_connections)
    co_return co_await close_connections(std::move(export_name));
  if (!vhost_server_) co_return absl::UnimplementedError("this gateway does not serve vhost-user");
  if (option == nbd::NbdOption::varve_remove_vhost_socket)
    co_return vhost_server_->remove_socket(export_name);
  co_return co_await vhost_server_->add_socket(std::move(export_name));
}

Task<Status> Gateway::close_connections(std::string export_name) {
  Result<bool> has_vhost_guest = false;
  if (vhost_server_) has_vhost_guest = co_await vhost_server_->refresh_sizes(export_name);
  VARVE_CO_RETURN_IF_ERROR(has_vhost_guest.status());
  IntrusiveList<OpenSession> closing_sessions;
  sessions_.remove_and_dispose_if(
      [&](const OpenSession& entry) { return entry.export_name == export_name; },
      [&](OpenSession* entry) { closing_sessions.push_back(*entry); });
  if (closing_sessions.empty() && !*has_vhost_guest) {
    co_return make_error(StatusCode::kNotFound, "no client of this gateway has '{}' open",
                         export_name);
  }
  spdlog::info("closing the connections of export={} on request", export_name);
  for (OpenSession& entry : closing_sessions) {
    entry.is_reconnecting = true;
    entry.front_end->close_when_idle();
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
  co_return exports::ForwardedSession{*std::move(session)};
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
