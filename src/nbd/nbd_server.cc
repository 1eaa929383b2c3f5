#include "nbd/nbd_server.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "base/metrics.h"
#include "exports/attachment_name.h"
#include "exports/comparison_name.h"
#include "nbd/export_access.h"
#include "nbd/multiplexed_connection.h"
#include "nbd/nbd_session.h"
#include "nbd/peer_close.h"
#include "nbd/relay.h"
#include "nbd/server_handshake.h"
#include "rpc/handshake_table.h"

namespace varve::nbd {
namespace {

constexpr Duration retry_delay = 50ms;
constexpr Duration unused_connection_timeout = 1min;

struct Client {
  ServerHandshake handshake;
  std::string peer_address;
  std::shared_ptr<void> connection_token = nullptr;  // Its first thread takes it.
};

// What serves a client's choice of export.
using Route = std::variant<std::unique_ptr<exports::Attachment>, exports::ForwardedSession,
                           exports::LocalOwner, OpenedExport, Redirect>;

exports::AttachRequest make_attach_request(const ExportChoice& choice,
                                           const rpc::PeerIdentity& peer) {
  const NbdAttachOption extension = choice.extension.value_or(NbdAttachOption{});
  const bool is_resumable = choice.has_extension_flag(nbd_attach_flag_numbered);
  exports::AttachRequest request{
      .export_name = choice.export_name,
      .is_resumable = is_resumable,
      .resumed_disk_id = DiskId{extension.resumed_disk_id.value()},
      .resumed_session_id = SessionId{extension.resumed_session_id.value()},
      .resumption_secret = choice.resumption_secret,
      .owner_unresponsive_duration = extension.owner_unresponsive_duration_ms.value() * 1ms,
      // The name of a comparison has ids, so it can never denote other states.
      .may_return = !choice.extension && !exports::ComparisonName::parse(choice.export_name),
      .is_client_restricted = peer.role == rpc::PeerRole::client,
      .client_name = peer.name};
  if (choice.join) {
    request.resumed_disk_id = DiskId{choice.join->disk_id.value()};
    request.joined_attachment_id = AttachmentId{choice.join->attachment_id.value()};
    request.secret_session_id = SessionId{choice.join->secret_session_id.value()};
  }
  if (!choice.origin) return request;
  request.may_return = (choice.origin->flags & nbd_origin_flag_may_return) != 0 && !is_resumable;
  if (peer.role == rpc::PeerRole::node) {
    request.is_client_restricted = (choice.origin->flags & nbd_origin_flag_restricted) != 0;
    request.client_name = choice.origin->client_name;
  }
  return request;
}

// The owner is asked to redirect, never to relay again, so relays cannot form a loop.
ExportChoice make_relayed_choice(ExportChoice choice, const exports::AttachRequest& request) {
  if (!choice.extension) choice.extension.emplace();
  choice.extension->flags &= ~nbd_attach_flag_relay;
  choice.origin = {.flags = (request.may_return ? nbd_origin_flag_may_return : 0) |
                            (request.is_client_restricted ? nbd_origin_flag_restricted : 0),
                   .client_name = request.client_name};
  return choice;
}

// Its gateway may not resume a revoked attachment to detach it, so a past state would stay pinned.
// attachment is null for a relay.
Task<Status> wait_for_revocation(exports::GrantUse& grant, exports::Attachment* attachment) {
  co_await grant.wait_until_revoked();
  if (attachment != nullptr && attachment->get_info().is_read_only) attachment->detach();
  co_return absl::AbortedError("the client's grant of this disk was revoked");
}

Task<Status> accept_session(ServerHandshake& handshake, const exports::Session& session) {
  VARVE_CO_RETURN_IF_ERROR(co_await handshake.accept_choice(session.get_info()));
  if (exports::TrackedSession* tracker = session.get_tracker()) tracker->record_reply();
  co_return Status();
}

prometheus::Gauge& get_connection_gauge(const std::string& mode) {
  return get_gauge("varve_nbd_connections", "NBD connections in the transmission phase.",
                   {{"mode", mode}});
}

prometheus::Counter& get_rejection_counter(const std::string& reason) {
  return get_counter("varve_nbd_rejected_connections_total",
                     "NBD connections that the server closed because of the client.",
                     {{"reason", reason}});
}

}  // namespace

// The connections of one event loop.
class NbdServer::Worker {
 public:
  Worker(NbdServer& server, NbdThread thread)
      : server_(server),
        options_(server.options_),
        thread_(std::move(thread)),
        buffer_pool_(options_),
        window_budget_(options_.shared_buffer_bytes),
        owners_(thread_.runtime, server.tls_, options_.cluster_id, options_.relay) {}

  // Thread: the event loop that the client is leaving.
  void adopt_client(std::unique_ptr<Client> client) {
    client->handshake.get_connection().get_socket().move_to(thread_.runtime);
    thread_.runtime.post([this, client = std::move(client)]() mutable {
      if (client->connection_token == nullptr) client->connection_token = take_connection_token();
      if (client->connection_token != nullptr) tasks_.spawn(run_client(std::move(client)));
    });
  }

 private:
  // Returns null if there are max_connections, and none of this thread's awaits a credential.
  std::shared_ptr<void> take_connection_token() {
    if (std::cmp_greater(server_.connection_token_.use_count(), options_.max_connections)) {
      get_rejection_counter("max_connections").Increment();
      if (!handshakes_.evict_handshake()) return nullptr;
    }
    return server_.connection_token_;
  }

  Task<> run_client(std::unique_ptr<Client> client) {
    const Result<exports::LocalOwner> result = co_await serve_client(*client);
    if (result.ok()) {
      server_.workers_.at(result->thread_index)->adopt_client(std::move(client));
    } else if (!absl::IsUnavailable(result.status()) && !absl::IsCancelled(result.status()) &&
               !absl::IsDeadlineExceeded(result.status())) {
      if (!absl::IsAborted(result.status())) get_rejection_counter("invalid_input").Increment();
      spdlog::info("closing an NBD connection peer={} reason=\"{}\"", client->peer_address,
                   get_wire_message(result.status()));
    }
  }

  // Returns the thread to which the client must move, or why its connection must close.
  Task<Result<exports::LocalOwner>> serve_client(Client& client) {
    ServerHandshake& handshake = client.handshake;
    if (server_.tls_ != nullptr && handshake.get_peer().name.empty()) {
      VARVE_CO_RETURN_IF_ERROR(co_await handshakes_.run_handshake(
          client.peer_address, handshake.receive_choice(thread_, buffer_pool_)));
    }
    while (true) {
      VARVE_CO_RETURN_IF_ERROR(co_await handshake.receive_choice(thread_, buffer_pool_));
      if (const auto& option = handshake.get_multiplex_option())
        co_return co_await serve_channels(handshake, *option);
      Result<Route> route = co_await find_route_in_time(handshake);
      if (!route.ok()) {
        VARVE_CO_RETURN_IF_ERROR(co_await handshake.refuse_choice(route.status()));
      } else if (const auto* redirect = std::get_if<Redirect>(&*route)) {
        VARVE_CO_RETURN_IF_ERROR(co_await handshake.redirect_choice(*redirect));
      } else if (const auto* local_owner = std::get_if<exports::LocalOwner>(&*route)) {
        co_return *local_owner;
      } else {
        const Status status = co_await run_transmission(handshake, *std::move(route));
        // A TLS client's close_notify follows its NBD_CMD_DISC.
        if (status.ok() && server_.tls_ != nullptr && handshake.get_channel_origin() == nullptr)
          co_await handshake.get_connection().wait_for_end_of_input();
        co_return status.ok() ? absl::CancelledError("the client disconnected") : status;
      }
    }
  }

  Task<Result<exports::LocalOwner>> serve_channels(ServerHandshake& handshake,
                                                   NbdMultiplexOption option) {
    const uint32_t thread_index = option.thread_index % server_.workers_.size();
    if (server_.workers_[thread_index].get() != this) co_return exports::LocalOwner{thread_index};
    VARVE_CO_RETURN_IF_ERROR(co_await handshake.accept_multiplexing());
    handshake.get_connection().get_socket().allow_deferred_input();
    const auto origin = std::make_shared<ChannelOrigin>(
        ChannelOrigin{.peer = handshake.get_peer(),
                      .credential_expiry_time = handshake.get_credential_expiry_time(),
                      .gateway_id = option.gateway_id,
                      .server_home_token = server_.home_token_});
    MultiplexedConnection connection(std::move(handshake.get_connection()), window_budget_,
                                     std::bind_front(&Worker::accept_channel, this, origin));
    while (connection.get_status().ok()) {
      const bool has_closed = co_await connection.wait_for_close(
          thread_.runtime.get_monotonic_time() + unused_connection_timeout);
      if (!has_closed && !connection.has_channels())
        co_return absl::DeadlineExceededError("the connection has no channels");
    }
    co_return connection.get_status();
  }

  void accept_channel(std::shared_ptr<ChannelOrigin> origin, std::unique_ptr<Channel> channel) {
    std::shared_ptr<void> token = take_connection_token();
    if (token == nullptr) return;
    std::string peer_address = channel->get_peer_address();
    tasks_.spawn(run_client(
        std::make_unique<Client>(ServerHandshake(std::move(channel), std::move(origin), options_),
                                 std::move(peer_address), std::move(token))));
  }

  Task<Status> run_transmission(ServerHandshake& handshake, Route route) {
    if (auto* owner = std::get_if<OpenedExport>(&route)) {
      VARVE_CO_RETURN_IF_ERROR(co_await handshake.accept_choice(owner->info));
      const auto grant = ExportAccess(thread_, handshake.get_peer()).use_grant(owner->info.disk_id);
      Relay relay(handshake.get_connection(), *owner, thread_.provider,
                  owners_.get_server(owner->address));
      co_return co_await run_while_granted(grant.get(), "relayed", relay.run());
    }
    if (const auto* forwarded = std::get_if<exports::ForwardedSession>(&route)) {
      exports::Session& session = *forwarded->session;
      co_return co_await thread_.run_session(handshake.get_connection(), handshake.get_choice(),
                                             session,
                                             handshake.take_acceptance(session.get_info()));
    }
    exports::Attachment& attachment = *std::get<std::unique_ptr<exports::Attachment>>(route);
    VARVE_CO_RETURN_IF_ERROR(co_await accept_session(handshake, attachment));
    handshake.get_connection().get_socket().allow_deferred_input();
    const auto grant =
        ExportAccess(thread_, handshake.get_peer()).use_grant(attachment.get_info().disk_id);
    NbdSession session(handshake.get_connection(), handshake.get_choice(), attachment, buffer_pool_,
                       options_);
    SharedBufferPool::EvictionWatch eviction;
    buffer_pool_.watch_eviction(handshake.get_connection().get_socket(), eviction);
    const Status status =
        co_await run_while_granted(grant.get(), "served", session.run(), &attachment);
    // A client without request numbers cannot resume, so it detaches by closing its connection.
    if (!handshake.get_choice().has_extension_flag(nbd_attach_flag_numbered) &&
        !eviction.has_occurred &&
        is_closed_by_peer(handshake.get_connection().get_socket(), status))
      attachment.detach();
    co_return status;
  }

  // grant is null if the peer needs none.
  Task<Status> run_while_granted(exports::GrantUse* grant, std::string mode,
                                 Task<Status> transmission,
                                 exports::Attachment* attachment = nullptr) {
    prometheus::Gauge& gauge = get_connection_gauge(mode);
    gauge.Increment();
    const absl::Cleanup decrement = [&gauge] { gauge.Decrement(); };
    FirstResult close_reason;
    if (grant != nullptr) close_reason.spawn(wait_for_revocation(*grant, attachment));
    if (grant == nullptr || !grant->is_revoked()) close_reason.spawn(std::move(transmission));
    co_return co_await close_reason.wait_for_status();
  }

  // A client with the extension knows other nodes and retries by itself; any other waits here.
  Task<Result<Route>> find_route_in_time(ServerHandshake& handshake) {
    const ExportChoice& choice = handshake.get_choice();
    const MonotonicTime deadline = handshake.get_choice_time() + options_.attach_timeout;
    exports::AttachRequest request = make_attach_request(choice, handshake.get_peer());
    if (const ChannelOrigin* origin = handshake.get_channel_origin())
      request.gateway_id = origin->gateway_id;
    // A gateway's connection outlasts the TLS handshake that checked its certificate.
    if (request.resumed_disk_id == DiskId{} && handshake.get_peer().role != rpc::PeerRole::node &&
        thread_.runtime.get_wall_time() > handshake.get_credential_expiry_time()) {
      co_return make_error(StatusCode::kPermissionDenied, "the credential of name={} has expired",
                           request.client_name);
    }
    request.client_address = handshake.get_connection().get_socket().get_peer_address();
    Status last_error = absl::UnavailableError("the cluster did not respond");
    for (MonotonicTime now; (now = thread_.runtime.get_monotonic_time()) < deadline;) {
      Result<Route> route =
          co_await run_with_timeout(deadline - now, find_route(handshake, request));
      if (!is_transient_error(route.status()) || choice.extension) co_return route;
      // The error of an attempt that the deadline has ended names no cause.
      if (thread_.runtime.get_monotonic_time() < deadline) last_error = route.status();
      co_await sleep_for(retry_delay);
    }
    co_return make_error(StatusCode::kUnavailable, "export={} is unavailable after {} ms: {}",
                         choice.export_name, options_.attach_timeout / 1ms, last_error);
  }

  // Updates request.owner_unresponsive_duration for the next attempt.
  Task<Result<Route>> find_route(ServerHandshake& handshake, exports::AttachRequest& request) {
    // A gateway of cluster version 2 would lose the session at its first resumption.
    if (request.is_resumable && !handshake.get_choice().origin &&
        exports::AttachmentName::has_attachment(request.export_name)) {
      co_return absl::PermissionDeniedError(
          "a named attachment needs a newer gateway; restart this one with the current release");
    }
    const ExportAccess access(thread_, handshake.get_peer());
    VARVE_CO_ASSIGN_OR_RETURN(request.authorized_disk_id,
                              co_await access.authorize_request(request));
    VARVE_CO_ASSIGN_OR_RETURN(exports::AttachResult result, co_await access.attach(request));
    if (auto* attachment = std::get_if<std::unique_ptr<exports::Attachment>>(&result)) {
      co_return std::move(*attachment);
    }
    if (auto* forwarded = std::get_if<exports::ForwardedSession>(&result))
      co_return std::move(*forwarded);
    if (const auto* local_owner = std::get_if<exports::LocalOwner>(&result)) {
      if (handshake.get_channel_origin() == nullptr) co_return *local_owner;
      co_return Redirect{.thread_index = local_owner->thread_index};
    }

    const std::string address = std::get<exports::RemoteOwner>(result).nbd_address;
    const ExportChoice& choice = handshake.get_choice();
    if (choice.extension && !choice.has_extension_flag(nbd_attach_flag_relay)) {
      co_return Redirect{.owner_address = address};
    }
    Result<OpenedExport> opened =
        co_await connect_to_owner(address, make_relayed_choice(choice, request));
    request.owner_unresponsive_duration = owners_.get_server(address).get_unresponsive_duration();
    VARVE_CO_RETURN_IF_ERROR(opened.status());
    // The owner has resolved the name again, for this node's credential.
    VARVE_CO_RETURN_IF_ERROR(
        exports::check_authorized_disk(request.authorized_disk_id, opened->info.disk_id));
    co_return *std::move(opened);
  }

  Task<Result<OpenedExport>> connect_to_owner(std::string address, ExportChoice choice) {
    RemoteServer& owner = owners_.get_server(address);
    VARVE_CO_ASSIGN_OR_RETURN(OpenResult result,
                              co_await owner.run_while_responsive(options_.relay.stall_timeout,
                                                                  owner.open_export(choice)));
    if (auto* opened = std::get_if<OpenedExport>(&result)) co_return std::move(*opened);
    co_return make_error(StatusCode::kUnavailable, "address={} no longer owns the disk", address);
  }

  NbdServer& server_;
  const NbdServerOptions& options_;
  NbdThread thread_;
  SharedBufferPool buffer_pool_;
  Semaphore window_budget_;
  RemoteServers owners_;
  rpc::HandshakeTable handshakes_;
  TaskGroup tasks_;
};

NbdServer::NbdServer(std::vector<NbdThread> threads, const rpc::TlsContext* tls,
                     NbdServerOptions options)
    : runtime_(threads.at(0).runtime), tls_(tls), options_(options) {
  for (NbdThread& thread : threads) {
    workers_.push_back(std::make_unique<Worker>(*this, std::move(thread)));
  }
}

NbdServer::~NbdServer() = default;

Result<std::string> NbdServer::listen(const std::string& address) {
  VARVE_ASSIGN_OR_RETURN(std::unique_ptr<Listener> listener, runtime_.listen(address));
  std::string bound_address = listener->get_address();
  tasks_.spawn(accept_connections(std::move(listener)));
  return bound_address;
}

Task<> NbdServer::accept_connections(std::unique_ptr<Listener> listener) {
  while (true) {
    Result<std::unique_ptr<Socket>> socket = co_await listener->accept();
    if (!socket.ok()) {
      spdlog::warn("cannot accept an NBD connection error=\"{}\"", socket.status());
      co_await sleep_for(retry_delay);
    } else {
      std::string peer_address = (*socket)->get_peer_address();
      auto client = std::make_unique<Client>(ServerHandshake(*std::move(socket), tls_, options_),
                                             std::move(peer_address));
      workers_[accepted_count_++ % workers_.size()]->adopt_client(std::move(client));
    }
  }
}

}  // namespace varve::nbd
