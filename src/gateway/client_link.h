#pragma once

#include "gateway/replay_buffer.h"

namespace varve::gateway {

// Moves bytes between a client's socket, in the transmission phase, and its ReplayBuffer.
// Thread: one event loop.
class ClientLink {
 public:
  class InputHandler {
   public:
    // Follows each receive. Returns true if it needs more input now.
    virtual bool handle_input() = 0;
    // Whether the next input may wait for the gateway's tick.
    virtual bool may_defer_input() const = 0;

   protected:
    ~InputHandler() = default;
  };

  // socket outlives the link.
  ClientLink(Socket& socket, std::unique_ptr<ReplayBuffer> buffer)
      : socket_(socket), buffer_(std::move(buffer)) {}
  ClientLink(const ClientLink&) = delete;
  virtual ~ClientLink() = default;

  Socket& get_socket() const { return socket_; }
  ReplayBuffer& get_buffer() const { return *buffer_; }

  // Receives until handler returns false. The end of the stream is the error of SocketReader.
  virtual Task<Status> receive_input(InputHandler& handler) = 0;
  // Sends as much of the buffer's output as the socket takes at once, which may be nothing.
  virtual void try_send_output() = 0;
  // Waits for the socket, and sends a part of the output.
  virtual Task<Status> send_output() = 0;
  // False unless the link can tell that the client has not closed its end.
  virtual bool is_client_end_open() const = 0;

 private:
  Socket& socket_;
  const std::unique_ptr<ReplayBuffer> buffer_;
};

// The link of a connection that ends with this gateway. It needs only the interface of Socket, so
// it runs in the simulator.
class SocketLink final : public ClientLink {
 public:
  using ClientLink::ClientLink;

  Task<Status> receive_input(InputHandler& handler) override;
  void try_send_output() override {}
  Task<Status> send_output() override;
  bool is_client_end_open() const override { return false; }
};

}  // namespace varve::gateway
