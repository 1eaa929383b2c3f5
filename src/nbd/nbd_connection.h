#pragma once

#include <memory>

#include "base/encoding.h"
#include "rpc/tls.h"
#include "runtime/socket_reader.h"

namespace varve::nbd {

// A socket and its buffered input, which pass together from the handshake to transmission.
class NbdConnection {
 public:
  explicit NbdConnection(std::unique_ptr<Socket> socket)
      : socket_(std::move(socket)), reader_(std::make_unique<SocketReader>(*socket_)) {}

  Socket& get_socket() const { return *socket_; }
  SocketReader& get_reader() const { return *reader_; }

  // Afterwards the connection may only be assigned to or destroyed.
  std::unique_ptr<Socket> take_socket() { return std::move(socket_); }

  template <PlainData T>
  Task<Result<T>> receive_value() {
    VARVE_CO_RETURN_IF_ERROR(co_await reader_->fill(sizeof(T)));
    co_return take_value<T>();
  }
  // Precondition: sizeof(T) bytes are buffered.
  template <PlainData T>
  T take_value() {
    const T value = ByteReader(reader_->get_buffered_bytes()).read<T>();
    reader_->skip(sizeof(T));
    return value;
  }

  // Runs the TLS handshake on one side and returns the peer. After an error the connection may only
  // be destroyed.
  static constexpr Duration close_timeout = 10s;
  enum class Side { client, server };
  Task<Result<rpc::PeerIdentity>> start_tls(const rpc::TlsContext& tls, Side side);

  Task<Status> discard_input(uint64_t size);
  // Precedes a close, since unread or later input makes the kernel drop the output that it has not
  // yet sent. It has a timeout, after which the connection may only be destroyed.
  Task<> wait_for_end_of_input();

 private:
  std::unique_ptr<Socket> socket_;
  std::unique_ptr<SocketReader> reader_;
};

}  // namespace varve::nbd
