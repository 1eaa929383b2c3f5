#pragma once

#include "gateway/keeper_client.h"
#include "gateway/vhost_directory.h"
#include "gateway/vhost_front_end.h"

namespace varve::gateway {

// A vhost-user socket for each named attachment in a VhostDirectory. A socket serves one hypervisor
// at a time. QEMU 7.2 stops reconnecting once the connection of a stopped device has ended, so the
// keeper passes such a connection to the next gateway.
// Thread: the event loop of the router, which is a UringRuntime.
class VhostServer {
 public:
  // Listens for the names that directory already has.
  VhostServer(VhostFrontEnd::Services services, KeeperClient& keeper, VhostDirectory directory);

  void resume_connection(std::unique_ptr<Socket> socket, const exports::AttachmentName& name,
                         SharedDescriptor device_file);

  // Both succeed if there is nothing to do. A socket that is in use is not removed.
  Task<Status> add_socket(std::string export_name);
  Status remove_socket(std::string_view export_name);
  // Returns whether any guest has that disk.
  Task<Result<bool>> refresh_sizes(std::string disk_name);

 private:
  struct Endpoint {
    exports::AttachmentName name;
    std::unique_ptr<Listener> listener;
    VhostFrontEnd* front_end = nullptr;
    TaskGroup connection_task;
    TaskGroup accept_task;
  };

  Status listen_for(const exports::AttachmentName& name);
  Task<> accept_connections(Endpoint& endpoint);
  // former_device_file is null for a new connection.
  void start_connection(Endpoint& endpoint, std::unique_ptr<Socket> socket,
                        SharedDescriptor former_device_file);
  Task<> serve_connection(Endpoint& endpoint, std::unique_ptr<Socket> socket,
                          SharedDescriptor former_device_file);
  Task<Status> run_front_end(Endpoint& endpoint, std::unique_ptr<Socket> socket,
                             SharedDescriptor former_device_file);

  const VhostFrontEnd::Services services_;
  KeeperClient& keeper_;
  const VhostDirectory directory_;
  std::map<std::filesystem::path, Endpoint> endpoints_;  // By the path of the socket.
};

}  // namespace varve::gateway
