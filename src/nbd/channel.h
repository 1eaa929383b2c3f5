#pragma once

#include <absl/strings/cord.h>

#include <functional>

#include "nbd/frame_queue.h"
#include "nbd/wire_format.h"
#include "runtime/semaphore.h"
#include "runtime/socket.h"

namespace varve::nbd {

class MultiplexedConnection;

// Parses a channel's input where the connection has decrypted it, without a task switch.
class ChannelSink {
 public:
  // Returns the size of the prefix of bytes that it has consumed; Channel::receive returns the
  // rest. It is not called while earlier input awaits a receive.
  virtual size_t consume_input(ByteSpan bytes) = 0;

 protected:
  ~ChannelSink() = default;
};

// Produces a channel's output at the moment when the connection sends, so that it can stay where
// it is until it is encrypted.
class ChannelSource {
 public:
  // max_size is never below this.
  static constexpr size_t min_output_size = 2 * sizeof(NbdRequestHeader);

  // Appends at most max_size bytes to frame, which may borrow them. Returns true if more are ready.
  virtual bool write_output(FrameQueue& frame, size_t max_size) = 0;

 protected:
  ~ChannelSource() = default;
};

// One byte stream of a MultiplexedConnection. Each side sends only as many bytes as the other has
// granted as credit, so the receiver can always buffer them. Thread: that of its connection.
class Channel final : public Socket, public ListHook {
 public:
  static constexpr size_t max_frame_size = 128 * kibibyte;

  Channel(MultiplexedConnection& connection, uint32_t id);
  ~Channel() override { shutdown(); }

  Task<Result<size_t>> receive(Buffer destination) override;
  // Completes when the connection has queued every byte.
  Task<Status> send(BufferChain chain) override;
  void expect_input(size_t size) override;
  // The fast path of send. If it returns true, it has moved from the elements of payload.
  bool try_send_message(ByteSpan header, std::span<Buffer> payload);
  // The peer is a gateway or a relay, which confirms only after its own client has.
  Task<Status> confirm_peer() override;
  void shutdown() override;
  Task<> shutdown_output() override;
  void move_to(Runtime& runtime) override;
  std::string get_peer_address() const override { return peer_address_; }

  // sink may be null.
  void set_sink(ChannelSink* sink) { sink_ = sink; }
  // For a sink that consumes everything, so that the peer never waits for credit.
  void open_window();
  // source may be null. A channel with a source has no other output.
  void set_source(ChannelSource* source) {
    source_ = source;
    has_source_output_ = false;
  }
  // The source has output.
  void request_output();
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
  // Asks for a refresh of the floor, ahead of the data that the peer has not read.
  void request_floor(uint32_t value) { write_frame(FrameType::floor_request, value); }
  // Returns the value of the peer's next request_floor. It does not return after a close.
  Task<uint32_t> receive_floor_request();

 private:
  friend class MultiplexedConnection;

  void write_frame(FrameType type, uint32_t value = 0);
  size_t get_next_frame_size() const;
  void prepare_data_frame();
  void start_data_frame(size_t size);
  // Writes the frame of this channel's turn. Returns true if it needs another.
  bool take_turn(size_t max_size);
  void write_data_frame();
  // Writes as much of output_ as the credit and the connection allow.
  void write_output();
  size_t get_window_size() const { return initial_channel_credit << window_permits_.size(); }
  void record_consumed_input(size_t size);
  void return_credit();
  void grant_credit(size_t size);
  Status handle_data(ByteSpan bytes);
  Status handle_control_frame(const FrameHeader& frame);
  void close(Status reason);

  MultiplexedConnection* connection_;  // Null once status_ is an error.
  const uint32_t id_;
  bool has_input_ended_ = false;
  bool has_carried_writes_ = false;
  bool do_writes_wait_ = false;
  bool has_open_window_ = false;
  bool has_source_output_ = false;
  ChannelSink* sink_ = nullptr;
  ChannelSource* source_ = nullptr;

  Buffer destination_;  // Of the pending receive, which has been given received_size_ bytes.
  size_t received_size_ = 0;
  absl::Cord input_;                             // Follows those bytes.
  size_t peer_credit_ = initial_channel_credit;  // What the peer may still send.
  size_t consumed_size_ = 0;                     // Not yet returned as credit.
  size_t advanced_credit_ = 0;                   // Granted for expected input, beyond the window.
  // Since when credit has been due, and has waited for output to share a send with.
  std::optional<MonotonicTime> credit_due_time_;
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
  std::vector<uint32_t> floor_requests_;  // The values of those that are not yet received.
  Condition has_floor_request_;
  Status status_;
  Condition is_closed_;
  const std::string peer_address_;
};

}  // namespace varve::nbd
