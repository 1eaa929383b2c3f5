#pragma once

#include "gateway/vhost_directory.h"
#include "gateway/vhost_front_end.h"

namespace varve::gateway {

// A vhost-user socket for each named attachment in a VhostDirectory. A socket serves one hypervisor
// at a time. Thread: the event loop of the router, which is a UringRuntime.
class VhostServer {
 public:
  // Listens for the names that directory already has.
  VhostServer(VhostFrontEnd::Services services, VhostDirectory directory);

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
  Task<> serve_connection(Endpoint& endpoint, std::unique_ptr<Socket> socket);

  const VhostFrontEnd::Services services_;
  const VhostDirectory directory_;
  std::map<std::filesystem::path, Endpoint> endpoints_;  // By the path of the socket.
};

}  // namespace varve::gateway
