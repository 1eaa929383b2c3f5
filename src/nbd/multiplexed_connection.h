#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>

#include "nbd/batch_transport.h"
#include "nbd/channel.h"
#include "runtime/task_group.h"

namespace varve::nbd {

// When a server next sends a batch to the log. Only cost depends on it.
struct ServerTick {
  Duration period{};  // Zero if the server sends each write at once.
  // What is sent later than this arrives after the tick.
  MonotonicTime send_deadline;
};

// Carries any number of Channels over one connection (docs/formats/nbd-extension.md), so that the
// requests of all disks in one loop iteration share a send, a TLS record and a wake-up. It always
// reads its connection: a Channel whose reader stalls only runs out of credit.
// Thread: one event loop. Its Channels may outlive it.
class MultiplexedConnection {
 public:
  using ChannelHandler = std::function<void(std::unique_ptr<Channel>)>;
  using TickHandler = std::function<void(const ServerTick&)>;

  // The server's side has accept_channel, and only the other side opens channels. Receive windows
  // grow with bytes of window_budget, which outlives the channels.
  MultiplexedConnection(NbdConnection connection, Semaphore& window_budget,
                        ChannelHandler accept_channel = {}, HelperChooser choose_helper = {});
  ~MultiplexedConnection();

  // The server announces its next tick with each batch of replies.
  void set_tick_handler(TickHandler handler) { handle_tick_ = std::move(handler); }
  // Precondition: get_status() is OK.
  std::unique_ptr<Channel> open_channel();
  bool has_channels() const { return !channels_.empty(); }
  // For how long nothing has arrived, although a channel was opened.
  Duration get_unresponsive_duration() const;
  MonotonicTime get_last_input_time() const { return last_input_time_; }
  // True if a send has followed the last input.
  bool has_unanswered_output() const { return has_unanswered_output_; }

  // Ends all channels. reason is an error.
  void close(Status reason);
  // The error that ended the connection, or OK.
  const Status& get_status() const { return status_; }
  Waiter wait_for_close(MonotonicTime deadline = MonotonicTime::max()) {
    return is_closed_.wait_until(deadline);
  }

 private:
  friend class Channel;

  void write_frame(FrameType type, uint32_t channel_id, uint32_t value = 0);
  void announce_tick();
  void handle_tick_frame(const FrameHeader& frame);
  bool can_write_data(size_t size) const;
  size_t get_queued_size() const { return output_.get_size() + unfinished_send_size_; }
  void give_turns();
  Task<> send_batches();
  Task<> run_connection();
  Task<Status> receive_frames();
  Status consume_frames(ByteSpan bytes);
  void record_input();
  Status handle_control_frame(const FrameHeader& frame);
  Channel* find_channel(uint32_t channel_id) const;

  BatchTransport transport_;
  FrameHeader input_frame_;
  size_t input_header_size_ = 0;  // So much of input_frame_ has arrived, unless its data is next.
  size_t missing_data_size_ = 0;  // Of input_frame_.
  Semaphore& window_budget_;
  ChannelHandler accept_channel_;
  TickHandler handle_tick_;
  Duration round_trip_time_{};
  uint64_t tick_frame_count_ = 0;
  FrameQueue output_;
  size_t unfinished_send_size_ = 0;
  bool has_unanswered_output_ = false;
  Condition has_output_;
  Condition has_sent_;
  absl::flat_hash_map<uint32_t, Channel*> channels_;
  uint32_t last_channel_id_ = 0;
  std::optional<MonotonicTime> first_pending_open_time_;
  MonotonicTime last_input_time_ = Scheduler::get_current().get_monotonic_time();
  std::optional<MonotonicTime> first_unanswered_input_time_;  // Since the last written frame.
  // The channels whose sources have got output since their last turn.
  IntrusiveList<Channel> new_senders_;
  // The channels that wait to send a further or a large frame, in round-robin order.
  IntrusiveList<Channel> bulk_senders_;
  Status status_;
  Condition is_closed_;
  TaskGroup tasks_;
};

}  // namespace varve::nbd
