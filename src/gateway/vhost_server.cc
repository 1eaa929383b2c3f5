#include "gateway/vhost_server.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "runtime/uring_socket.h"

namespace varve::gateway {

VhostServer::VhostServer(VhostFrontEnd::Services services, KeeperClient& keeper,
                         VhostDirectory directory)
    : services_(services), keeper_(keeper), directory_(std::move(directory)) {
  for (const exports::AttachmentName& name : directory_.list_names()) {
    if (const Status status = listen_for(name); !status.ok())
      spdlog::error("cannot serve export={} by vhost-user reason=\"{}\"", name.format(), status);
  }
}

Task<Status> VhostServer::add_socket(std::string export_name) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto name, exports::AttachmentName::parse(export_name));
  // Only a session shows that the attachment is valid, and that this gateway may use it.
  VARVE_CO_ASSIGN_OR_RETURN(
      nbd::OpenedExport opened,
      co_await services_.router.open_export(GatewayAttachment::make_choice(export_name), false));
  services_.origins.discard_export(std::move(opened));
  if (endpoints_.contains(directory_.get_socket_path(name))) co_return Status();
  VARVE_CO_RETURN_IF_ERROR(directory_.add_name(name));
  const Status status = listen_for(name);
  if (!status.ok()) directory_.remove_name(name);
  co_return status;
}

Status VhostServer::remove_socket(std::string_view export_name) {
  VARVE_ASSIGN_OR_RETURN(const auto name, exports::AttachmentName::parse(export_name));
  const auto entry = endpoints_.find(directory_.get_socket_path(name));
  if (entry != endpoints_.end()) {
    const VhostFrontEnd* front_end = entry->second.front_end;
    if (front_end != nullptr && front_end->is_client_connected()) {
      return make_error(StatusCode::kFailedPrecondition,
                        "a hypervisor is connected to '{}'; stop its VM or unplug the disk first",
                        entry->first.string());
    }
    endpoints_.erase(entry);
  }
  directory_.remove_name(name);
  return {};
}

Task<Result<bool>> VhostServer::refresh_sizes(std::string disk_name) {
  std::vector<Future<Status>> results;
  for (const auto& [path, endpoint] : endpoints_) {
    if (endpoint.name.disk_name == disk_name && endpoint.front_end != nullptr)
      results.push_back(endpoint.front_end->refresh_size());
  }
  for (const Future<Status>& result : results)
    VARVE_CO_RETURN_IF_ERROR(co_await result.wait_for_value());
  co_return !results.empty();
}

Status VhostServer::listen_for(const exports::AttachmentName& name) {
  const std::filesystem::path path = directory_.get_socket_path(name);
  // The kernel can close a killed gateway's listener later than the one that this gateway has
  // replaced, which proves that the former has ended.
  std::error_code error;
  std::filesystem::remove(path, error);
  VARVE_ASSIGN_OR_RETURN(std::unique_ptr<Listener> listener,
                         services_.router.get_runtime().listen(path));
  Endpoint& endpoint = endpoints_[path];
  endpoint.name = name;
  endpoint.listener = std::move(listener);
  endpoint.accept_task.spawn(accept_connections(endpoint));
  return {};
}

Task<> VhostServer::accept_connections(Endpoint& endpoint) {
  while (true) {
    Result<std::unique_ptr<Socket>> socket = co_await endpoint.listener->accept();
    if (!socket.ok()) co_return;
    start_connection(endpoint, *std::move(socket), nullptr);
  }
}

void VhostServer::resume_connection(std::unique_ptr<Socket> socket,
                                    const exports::AttachmentName& name,
                                    SharedDescriptor device_file) {
  const auto entry = endpoints_.find(directory_.get_socket_path(name));
  if (entry != endpoints_.end())
    start_connection(entry->second, std::move(socket), std::move(device_file));
}

// The former connection ends first, since a hypervisor that returns has the same inflight region.
void VhostServer::start_connection(Endpoint& endpoint, std::unique_ptr<Socket> socket,
                                   SharedDescriptor former_device_file) {
  if (endpoint.front_end != nullptr && endpoint.front_end->is_client_connected()) {
    return spdlog::warn("refusing a second hypervisor of export={} peer={}", endpoint.name.format(),
                        socket->get_peer_address());
  }
  endpoint.connection_task.cancel_all();
  endpoint.connection_task.spawn(
      serve_connection(endpoint, std::move(socket), std::move(former_device_file)));
}

Task<> VhostServer::serve_connection(Endpoint& endpoint, std::unique_ptr<Socket> socket,
                                     SharedDescriptor former_device_file) {
  const Status status =
      co_await run_front_end(endpoint, std::move(socket), std::move(former_device_file));
  spdlog::info("closed the vhost-user connection of export={} reason=\"{}\"",
               endpoint.name.format(), status);
}

Task<Status> VhostServer::run_front_end(Endpoint& endpoint, std::unique_ptr<Socket> socket,
                                        SharedDescriptor former_device_file) {
  const bool is_resumed = former_device_file != nullptr;
  KeptSocket kept_socket{{}, {get_socket_descriptor(*socket), std::move(former_device_file)}};
  SharedDescriptor& device_file = kept_socket.connection.memory_file;
  if (is_resumed) {
    keeper_.track_kept_socket(kept_socket);
  } else {
    VARVE_CO_ASSIGN_OR_RETURN(device_file, create_device_file(endpoint.name));
    keeper_.keep_socket(kept_socket);
  }
  VARVE_CO_ASSIGN_OR_RETURN(vhost::InflightRegion region, vhost::InflightRegion::create());
  VhostFrontEnd front_end(services_, endpoint.name, std::move(socket), std::move(region),
                          is_resumed);
  endpoint.front_end = &front_end;
  const absl::Cleanup remove_front_end = [&endpoint] { endpoint.front_end = nullptr; };
  co_return co_await front_end.run(
      [&device_file](bool is_stopped) { set_device_stopped(*device_file, is_stopped); });
}

}  // namespace varve::gateway
