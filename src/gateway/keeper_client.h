#pragma once

#include "gateway/keeper_protocol.h"
#include "gateway/kept_link.h"

namespace varve::gateway {

// Has a keeper process hold every client connection of this gateway, and starts one whenever there
// is none. Thread: the event loop of runtime.
class KeeperClient {
 public:
  // The link refers to the socket.
  using ConnectionHandler = std::function<void(std::unique_ptr<Socket>, std::unique_ptr<KeptLink>)>;

  // resume_connection gets the connections of the previous gateway that had the same name, and
  // end_resumption is called after the last one.
  KeeperClient(UringRuntime& runtime, std::string name, ConnectionHandler resume_connection,
               std::function<void()> end_resumption);

  // socket is about to enter the transmission phase. It is kept until the link is destroyed.
  std::unique_ptr<KeptLink> keep_connection(Socket& socket, std::unique_ptr<ReplayBuffer> buffer);
  // Gives up after a moment, since a gateway serves without a keeper too.
  Task<> wait_until_connections_are_kept();

 private:
  Result<SharedDescriptor> connect_to_keeper();
  Status start_keeper(const FileDescriptor& listener);
  Task<Status> resume_kept_connections(SharedDescriptor keeper);
  Task<> send_connections(SharedDescriptor keeper);
  Task<Status> wait_until_ended(SharedDescriptor keeper);
  Task<Status> use_keeper();
  Task<> maintain_keeper();
  bool release_memory_until(MonotonicTime deadline);
  Task<> release_unused_memory();

  UringRuntime& runtime_;
  const std::string name_;
  const ConnectionHandler resume_connection_;
  const std::function<void()> end_resumption_;
  std::vector<pid_t> started_pids_;
  IntrusiveList<KeptLink> kept_links_;
  IntrusiveList<KeptLink> unsent_links_;
  Condition has_unsent_link_;
  Condition has_sent_link_;
  TaskGroup tasks_;
};

}  // namespace varve::gateway
