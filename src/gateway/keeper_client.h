#pragma once

#include "gateway/device_file.h"
#include "gateway/kept_link.h"

namespace varve::gateway {

// Has a keeper process hold every client connection of this gateway, and starts one whenever there
// is none. Thread: the event loop of runtime.
class KeeperClient {
 public:
  // The link refers to the socket.
  using ConnectionHandler = std::function<void(std::unique_ptr<Socket>, std::unique_ptr<KeptLink>)>;
  using DeviceHandler = std::function<void(std::unique_ptr<Socket>, exports::AttachmentName,
                                           SharedDescriptor device_file)>;

  // resume_connection and resume_device get the connections of the previous gateway that had the
  // same name, and end_resumption is called after the last one.
  KeeperClient(UringRuntime& runtime, std::string name, ConnectionHandler resume_connection,
               DeviceHandler resume_device, std::function<void()> end_resumption);

  // socket is about to enter the transmission phase. It is kept until the link is destroyed.
  std::unique_ptr<KeptLink> keep_connection(Socket& socket, std::unique_ptr<ReplayBuffer> buffer);
  void keep_socket(KeptSocket& socket);
  // The same for a socket that resume_device has got, which the keeper already holds.
  void track_kept_socket(KeptSocket& socket) { kept_sockets_.push_back(socket); }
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
  std::vector<ReplayBuffer*> list_buffers() const;
  bool release_memory_until(MonotonicTime deadline);
  Task<> release_unused_memory();

  UringRuntime& runtime_;
  const std::string name_;
  const ConnectionHandler resume_connection_;
  const DeviceHandler resume_device_;
  const std::function<void()> end_resumption_;
  std::vector<pid_t> started_pids_;
  IntrusiveList<KeptSocket> kept_sockets_;
  IntrusiveList<KeptSocket> unsent_sockets_;
  Condition has_unsent_socket_;
  Condition has_sent_socket_;
  TaskGroup tasks_;
};

}  // namespace varve::gateway
