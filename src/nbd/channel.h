#pragma once

#include <absl/strings/cord.h>

#include <functional>

#include "nbd/wire_format.h"
#include "runtime/semaphore.h"
#include "runtime/socket.h"

namespace varve::nbd {

class MultiplexedConnection;

// One byte stream of a MultiplexedConnection. Each side sends only as many bytes as the other has
// granted as credit, so the receiver can always buffer them. Thread: that of its connection.
class Channel final : public Socket, public ListHook {
 public:
  Channel(MultiplexedConnection& connection, uint32_t id);
  ~Channel() override { shutdown(); }

  Task<Result<size_t>> receive(Buffer destination) override;
  // Completes when the connection has queued every byte.
  Task<Status> send(BufferChain chain) override;
  bool try_send(ByteSpan header, const Buffer& payload) override;
  // The peer is a gateway or a relay, which confirms only after its own client has.
  Task<Status> confirm_peer() override;
  void shutdown() override;
  Task<> shutdown_output() override;
  void move_to(Runtime& runtime) override;
  std::string get_peer_address() const override { return peer_address_; }

  // While a receive is pending and has got no bytes, handler is offered arriving data first,
  // without a copy or a task switch. It returns the size of the prefix that it has consumed.
  void set_input_handler(std::function<size_t(ByteSpan)> handler) {
    consume_input_ = std::move(handler);
  }
  // The server tells whether this channel's writes wait for its tick, so that the client can as
  // well.
  void set_writes_wait(bool do_writes_wait) {
    has_carried_writes_ = true;
    if (std::exchange(do_writes_wait_, do_writes_wait) != do_writes_wait)
      write_frame(FrameType::write_class, do_writes_wait ? 1 : 0);
  }
  bool do_writes_wait() const { return do_writes_wait_; }
  // When data or credit last arrived.
  MonotonicTime get_last_progress_time() const { return last_progress_time_; }
  // Advances the peer's last progress time, and has no other effect.
  void report_progress() { write_frame(FrameType::credit); }
  // The bytes that the connection has queued.
  uint64_t get_sent_size() const { return sent_size_; }
  // True if the reader has consumed all input and awaits more.
  bool is_reader_waiting() const { return is_readable_.has_waiters(); }
  // Returns the reason, some time after either side has closed this channel. The delay lets a
  // reader finish the requests that it has buffered, unless they wait.
  Task<Status> wait_until_closed();
  // The other side of confirm_peer: responds to each request after confirm_client has succeeded.
  // Returns its first error.
  Task<Status> forward_confirmations(std::function<Task<Status>()> confirm_client);

 private:
  friend class MultiplexedConnection;

  void write_frame(FrameType type, uint32_t value = 0);
  size_t get_next_frame_size() const;
  void start_data_frame(size_t size);
  void write_data_frame();
  // Writes as much of output_ as the credit and the connection allow.
  void write_output();
  void return_credit(size_t consumed_size);
  Status handle_data(ByteSpan bytes);
  Status handle_control_frame(const FrameHeader& frame);
  void close(Status reason);

  MultiplexedConnection* connection_;  // Null once status_ is an error.
  const uint32_t id_;
  bool has_input_ended_ = false;
  bool has_carried_writes_ = false;
  bool do_writes_wait_ = false;

  std::function<size_t(ByteSpan)> consume_input_;
  Buffer destination_;  // Of the pending receive, which has been given received_size_ bytes.
  size_t received_size_ = 0;
  absl::Cord input_;                             // Follows those bytes.
  size_t peer_credit_ = initial_channel_credit;  // What the peer may still send.
  size_t consumed_size_ = 0;                     // Not yet returned as credit.
  Condition is_readable_;

  BufferChain output_;  // Of the pending send; the elements before output_index_ are written.
  size_t output_index_ = 0;
  size_t output_size_ = 0;
  uint64_t sent_size_ = 0;
  uint64_t credit_ = initial_channel_credit;
  Condition is_written_;

  MonotonicTime last_progress_time_;
  MonotonicTime last_credit_time_;
  // Each has doubled the receive window.
  std::vector<Semaphore::Permit> window_permits_;
  uint32_t requested_confirmation_count_ = 0;
  uint32_t received_confirmation_count_ = 0;
  uint32_t pending_confirmation_count_ = 0;
  Condition has_confirmation_changed_;
  Status status_;
  Condition is_closed_;
  const std::string peer_address_;
};

}  // namespace varve::nbd
