#pragma once

#include <functional>

#include "nbd/nbd_connection.h"
#include "runtime/borrowing_sender.h"
#include "runtime/runtime.h"
#include "runtime/task_group.h"

namespace varve::nbd {

// Another event loop of this process. Both members outlive every BatchTransport.
struct HelperLoop {
  Runtime* runtime = nullptr;
  TaskGroup* tasks = nullptr;
};
// Returns a loop to which a busy connection should move, or nothing if its own has time to spare.
using HelperChooser = std::function<std::optional<HelperLoop>()>;

// The socket of a MultiplexedConnection. While it carries many bytes it can lend the socket to a
// helper loop, which then does the work of TCP and TLS, and receives ahead. All channels stay on
// the creating loop, so nothing behind them is shared between threads. Thread: the creating loop.
class BatchTransport final : public BorrowingSender {
 public:
  // A connection moves at twice this rate, and returns below it.
  static constexpr uint64_t min_bytes_per_second = 32 * mebibyte;

  // choose_helper may be empty.
  BatchTransport(NbdConnection connection, HelperChooser choose_helper);
  BatchTransport(const BatchTransport&) = delete;
  ~BatchTransport() override { shutdown(); }

  // Waits until get_input() is not empty. It discards the former input.
  Task<Status> receive_input();
  ByteSpan get_input() const { return helper_ ? helper_input_ : reader_.get_buffered_bytes(); }
  std::optional<Task<Status>> start_send(std::span<const ByteSpan> pieces) override;

  void shutdown();
  std::string get_peer_address() const { return socket_.get_peer_address(); }
  Duration get_round_trip_time() const { return socket_.get_round_trip_time(); }

 private:
  struct SharedState;

  void choose_loop();
  void stop_helper();
  static Task<> receive_ahead(std::shared_ptr<SharedState> state);
  Task<Status> receive_from_helper();
  Task<Status> finish_send(Task<Status> send);

  const std::shared_ptr<SharedState> state_;
  Socket& socket_;
  SocketReader& reader_;
  BorrowingSender* const sender_ = dynamic_cast<BorrowingSender*>(&socket_);
  std::optional<HelperLoop> helper_;  // It has the socket.
  bool is_sending_ = false;
  const HelperChooser choose_helper_;
  Buffer helper_input_;
  // Of both directions, since sample_start_time_.
  uint64_t sampled_size_ = 0;
  MonotonicTime sample_start_time_;
};

}  // namespace varve::nbd
