#pragma once

#include "gateway/client_link.h"
#include "gateway/keeper_protocol.h"
#include "runtime/uring_runtime.h"

namespace varve::gateway {

// A socket that the keeper holds while this object exists.
struct KeptSocket : ListHook {
  KeptConnection connection;
  ReplayBuffer* buffer = nullptr;  // Null for a vhost-user connection.
};

// The link of a connection that outlasts this process. The kernel moves the bytes directly between
// the socket and the buffer's shared memory. Thread: the event loop of runtime.
class KeptLink final : public ClientLink {
 public:
  // socket belongs to runtime.
  KeptLink(UringRuntime& runtime, Socket& socket, std::unique_ptr<ReplayBuffer> buffer);
  ~KeptLink() override { get_buffer().set_session_state(SessionState::ended); }

  Task<Status> receive_input(InputHandler& handler) override;
  void try_send_output() override { get_buffer().send_output(socket_number_); }
  Task<Status> send_output() override;
  bool is_client_end_open() const override;

  KeptSocket& get_kept_socket() { return kept_socket_; }
  // True if the connection has ended in both directions, or has failed.
  bool is_closed() const { return has_event(0); }

 private:
  bool has_event(short events) const;

  UringRuntime& runtime_;
  const SharedDescriptor descriptor_;
  const int socket_number_ = descriptor_->get_number();
  const bool allows_deferred_input_ = runtime_.get_deferred_input().register_socket(*descriptor_);
  KeptSocket kept_socket_{{}, {descriptor_, get_buffer().get_memory_file()}, &get_buffer()};
};

}  // namespace varve::gateway
