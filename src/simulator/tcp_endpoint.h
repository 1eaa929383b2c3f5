#pragma once

#include <deque>

#include "runtime/condition.h"
#include "simulator/simulated_network.h"

namespace varve::simulator {

// The kernel's state for one end of a simulated connection, with the packets on their way to it.
// It is kept alive by its Socket and by those packets.
class TcpEndpoint : public std::enable_shared_from_this<TcpEndpoint> {
 public:
  TcpEndpoint(SimulatedNetwork& network, Host& host, Host& peer_host, Host& server, int port)
      : network_(network), host_(host), peer_host_(peer_host), server_(server), port_(port) {}

  // Returns the client's and the server's Socket of a new connection.
  static std::pair<std::unique_ptr<Socket>, std::unique_ptr<Socket>> create_connection(
      SimulatedNetwork& network, Host& client, Host& server, int port);

  LinkFilter get_incoming_link() const { return {&peer_host_, &host_, port_, &server_}; }
  void reset_connection();
  // Moves the packets that are due, unless the link is blocked, into the receive buffer.
  void delay_until_retransmission();
  void deliver_packets();

 private:
  class SimulatedSocket;
  enum class PacketKind { data, finish, reset };
  struct Packet {
    PacketKind kind;
    Buffer bytes;
    Duration arrival_time;
  };

  static Task<Result<size_t>> receive(std::shared_ptr<TcpEndpoint> self, Buffer destination);
  static Task<Status> send(std::shared_ptr<TcpEndpoint> self, BufferChain chain);
  static Task<Status> confirm_peer(std::shared_ptr<TcpEndpoint> self);
  size_t consume_bytes(MutableByteSpan destination);
  void transmit(PacketKind kind, Buffer bytes = {});
  void accept_packet(Packet packet);
  void close();
  void set_reset();

  SimulatedNetwork& network_;
  Host& host_;
  Host& peer_host_;
  Host& server_;
  int port_;
  // Cleared by close, which breaks the reference cycle.
  std::shared_ptr<TcpEndpoint> open_peer_;
  std::weak_ptr<TcpEndpoint> peer_;
  std::deque<Packet> incoming_packets_;
  std::deque<Buffer> receive_buffer_;
  size_t unread_size_ = 0;  // In flight and buffered.
  uint64_t sent_size_ = 0;
  uint64_t accepted_size_ = 0;  // Of the bytes that the peer has sent.
  bool is_blocked_ = false;
  bool is_finished_ = false;
  bool is_reset_ = false;
  Condition is_readable_;
  Condition is_writable_;

  friend class SimulatedNetwork;
};

}  // namespace varve::simulator
