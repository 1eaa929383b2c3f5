#pragma once

#include "gateway/keeper_protocol.h"
#include "gateway/replaying_socket.h"

namespace varve::gateway {

// Has a keeper process hold every client connection of this gateway, and starts one whenever there
// is none. Thread: the event loop of runtime.
class KeeperClient {
 public:
  using ConnectionHandler = std::function<void(std::unique_ptr<ReplayingSocket>)>;

  // resume_connection gets the connections of the previous gateway that had the same name, and
  // end_resumption is called after the last one.
  KeeperClient(UringRuntime& runtime, std::string name, ConnectionHandler resume_connection,
               std::function<void()> end_resumption);

  // Gives connection, which has just entered the transmission phase, a ReplayingSocket.
  Result<ReplayBuffer*> keep_connection(nbd::NbdConnection& connection,
                                        const exports::ExportInfo& info,
                                        const nbd::ExportChoice& choice);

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
  const std::shared_ptr<Semaphore> blocked_input_budget_ =
      std::make_shared<Semaphore>(256 * mebibyte);
  std::vector<pid_t> started_pids_;
  IntrusiveList<ReplayingSocket> kept_sockets_;
  IntrusiveList<ReplayingSocket> unsent_sockets_;
  Condition has_unsent_socket_;
  TaskGroup tasks_;
};

}  // namespace varve::gateway
