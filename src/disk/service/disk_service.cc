#include "disk/service/disk_service.h"

#include "disk/balance/disk_mover.h"
#include "disk/operations/disk_activity.h"
#include "disk/ownership/owner_relay.h"
#include "disk/server/disk_server.h"
#include "runtime/cross_thread.h"

namespace varve::disk {

template <typename Function>
auto DiskService::run_on_server(uint32_t thread_index, Function function) {
  DiskServer& server = *servers_[thread_index];
  return run_on(server.get_context().runtime, server.get_remote_tasks(),
                [&server, function = std::move(function)] { return function(server); });
}

DiskService::DiskService(std::vector<Thread> threads, rpc::RpcServer& rpc_server,
                         DiskServerOptions options)
    : thread_assignment_(threads.size()) {
  for (const Thread& thread : threads) {
    servers_.push_back(std::make_unique<DiskServer>(thread.context, servers_.size(), thread.store,
                                                    thread_assignment_, options));
  }
  for (const std::unique_ptr<DiskServer>& server : servers_) {
    server->get_context().runtime.post(
        [&server = *server] { server.get_remote_tasks().spawn(evacuate_while_slow(server)); });
  }
  servers_.front()->get_streams().start();
  admin_ = std::make_unique<DiskAdmin>(*servers_.front());
  rpc_server.register_message_handler<ProbeRequest>(
      probe_method, std::bind_front(&DiskService::handle_probe, this));
  rpc_server.register_message_handler<OwnerRequest>(
      owner_request_method, std::bind_front(&DiskService::handle_owner_request, this));
  rpc_server.register_message_handler<OwnerRelayRequest>(
      owner_relay_method,
      std::bind_front(&relay_owner_request, std::ref(servers_.front()->get_context())));
  rpc_server.register_message_handler<LoadRequest>(
      load_method, std::bind_front(&DiskService::handle_load_request, this));
  rpc_server.register_message_handler<ActivityRequest>(
      activity_method, std::bind_front(&DiskService::handle_activity_request, this));
  rpc_server.register_message_handler<ConfirmationRequest>(
      confirmation_method, std::bind_front(&DiskService::handle_confirmation, this));
  rpc_server.register_message_handler<MarkRequest>(
      mark_method, std::bind_front(&DiskService::handle_mark_request, this));
  rpc_server.register_message_handler<MaintenanceRequest>(
      maintenance_method, std::bind_front(&DiskService::handle_maintenance, this));
}

DiskService::~DiskService() = default;

exports::ExportProvider& DiskService::get_export_provider(uint32_t thread_index) {
  return *servers_[thread_index];
}

std::shared_ptr<DiskAdmin> DiskService::create_remote_admin(Thread thread,
                                                            uint64_t history_cache_bytes) {
  struct RemoteAdmin {
    RemoteAdmin(Thread thread, ThreadAssignment& assignment, const DiskServerOptions& options)
        : server(thread.context, /*thread_index=*/0, thread.store, assignment, options) {}

    DiskServer server;
    DiskAdmin admin{server};
  };
  DiskServerOptions options = servers_.front()->get_context().options;
  options.history_cache_bytes = history_cache_bytes;
  const auto remote = std::make_shared<RemoteAdmin>(thread, thread_assignment_, options);
  remote->server.delegate_ownership(*servers_.front());
  return {remote, &remote->admin};
}

DiskAdmin& DiskService::get_admin() { return *admin_; }

Task<DiskServerStatus> DiskService::get_status() {
  DiskServerStatus total;
  for (uint32_t thread_index = 0; thread_index < servers_.size(); ++thread_index) {
    const DiskServerStatus status = co_await run_on_server(
        thread_index, [](DiskServer& server) { return server.get_status(); });
    total.unfolded_bytes += status.unfolded_bytes;
    total.owned_disk_count += status.owned_disk_count;
    total.attachment_count += status.attachment_count;
    total.has_degraded_entries |= status.has_degraded_entries;
    total.has_unavailable_disks |= status.has_unavailable_disks;
    std::ranges::copy(status.wait_reasons, std::back_inserter(total.wait_reasons));
  }
  co_return total;
}

Task<Result<ProbeResponse>> DiskService::handle_probe(ProbeRequest request) {
  if (const NodeId node_id{request.relay_to_node_id()}; node_id != NodeId{}) {
    request.clear_relay_to_node_id();
    ServerContext& context = servers_.front()->get_context();
    co_return co_await call_server_node<ProbeResponse>(context, node_id, probe_method, request,
                                                       context.options.orphan_timeout);
  }
  if (request.thread_index() >= servers_.size()) co_return ProbeResponse();
  co_return co_await run_on_server(request.thread_index(),
                                   [request](DiskServer& server) -> Task<ProbeResponse> {
                                     co_return server.handle_probe(request);
                                   });
}

Task<Result<OwnerResponse>> DiskService::handle_owner_request(OwnerRequest request) {
  for (uint32_t thread_index = 0; thread_index < servers_.size();) {
    VARVE_CO_ASSIGN_OR_RETURN(const auto outcome,
                              co_await run_on_server(thread_index, [request](DiskServer& server) {
                                return server.serve_owner_request(request);
                              }));
    if (const auto* response = std::get_if<OwnerResponse>(&outcome)) co_return *response;
    thread_index = std::get<exports::LocalOwner>(outcome).thread_index;
  }
  co_return absl::AbortedError("the owner has changed");
}

Task<Result<LoadResponse>> DiskService::handle_load_request(LoadRequest /*request*/) {
  LoadResponse response;
  for (uint32_t thread_index = 0; thread_index < servers_.size(); ++thread_index) {
    *response.add_threads() = co_await run_on_server(
        thread_index, [](DiskServer& server) -> Task<ThreadLoad> { co_return server.get_load(); });
  }
  co_return response;
}

Task<Result<ActivityResponse>> DiskService::handle_activity_request(ActivityRequest request) {
  ActivityResponse response;
  for (uint32_t thread_index = 0; thread_index < servers_.size(); ++thread_index) {
    response.MergeFrom(co_await run_on_server(thread_index, [request](DiskServer& server) {
      return list_disk_activities(server, request);
    }));
  }
  co_return response;
}

Task<Result<ConfirmationResponse>> DiskService::handle_confirmation(ConfirmationRequest request) {
  // No thread knows a holder from a start with more threads.
  co_return co_await run_on_server(
      request.holder().thread_index() % servers_.size(),
      [request](DiskServer& server) { return server.get_origins().confirm_holder(request); });
}

Task<Result<MarkResponse>> DiskService::handle_mark_request(MarkRequest request) {
  // Any thread denies a stream from a start with more threads.
  VARVE_CO_RETURN_IF_ERROR(co_await run_on_server(
      request.thread_index() % servers_.size(),
      [request](DiskServer& server) { return server.mark_stream(request); }));
  co_return MarkResponse();
}

Task<Result<MaintenanceResponse>> DiskService::handle_maintenance(MaintenanceRequest request) {
  if (request.thread_index() < servers_.size()) {
    VARVE_CO_RETURN_IF_ERROR(co_await run_on_server(
        request.thread_index(),
        [request](DiskServer& server) { return server.fold_and_maintain(request); }));
  }
  co_return MaintenanceResponse();
}

}  // namespace varve::disk
