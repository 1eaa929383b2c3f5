#include "nbd/multiplexed_connection.h"

#include "runtime/runtime.h"

namespace varve::nbd {
namespace {

// A small frame passes the channels that send in bulk, so little of their data precedes it.
constexpr size_t max_small_frame_size = 16 * kibibyte;
constexpr size_t max_bulk_queue_size = 512 * kibibyte;
constexpr size_t max_data_queue_size = 2 * mebibyte;
// Only control frames, which a client can provoke without reading them, lead to this size.
constexpr size_t max_queue_size = 4 * mebibyte;
constexpr Duration max_tick_period = 20ms;
constexpr Duration keepalive_interval = 50ms;
constexpr uint64_t ticks_per_round_trip_sample = 1024;

}  // namespace

MultiplexedConnection::MultiplexedConnection(NbdConnection connection, Semaphore& window_budget,
                                             ChannelHandler accept_channel)
    : connection_(std::move(connection)),
      window_budget_(window_budget),
      accept_channel_(std::move(accept_channel)),
      writer_(connection_.get_socket()) {
  tasks_.spawn(schedule_blocked_senders());
  tasks_.spawn(run_connection());
}

MultiplexedConnection::~MultiplexedConnection() {
  close(absl::UnavailableError("the multiplexed connection was closed"));
}

std::unique_ptr<Channel> MultiplexedConnection::open_channel() {
  if (!first_pending_open_time_)
    first_pending_open_time_ = Scheduler::get_current().get_monotonic_time();
  while (channels_.contains(++last_channel_id_)) {
  }
  write_frame(FrameType::open, last_channel_id_);
  return std::make_unique<Channel>(*this, last_channel_id_);
}

Duration MultiplexedConnection::get_unresponsive_duration() const {
  const MonotonicTime now = Scheduler::get_current().get_monotonic_time();
  return now - first_pending_open_time_.value_or(now);
}

void MultiplexedConnection::write_frame(FrameType type, uint32_t channel_id, uint32_t value) {
  first_unanswered_input_time_.reset();
  writer_.write_bytes(get_object_bytes(FrameHeader{channel_id, type, value}));
}

void MultiplexedConnection::announce_tick() {
  if (!accept_channel_ || writer_.get_queued_size() > 0) return;
  Runtime& runtime = Runtime::get_current();
  const DeferredInput& input = runtime.get_deferred_input();
  const Duration period = input.get_period();
  const Duration delay = input.get_next_reaping_time() - runtime.get_monotonic_time();
  FrameHeader frame{.type = FrameType::tick};
  if (period <= max_tick_period && std::chrono::abs(delay) < period) {
    frame.channel_id = period / 1us;
    frame.value = (delay + period) % period / 1us;
  } else if (input.is_active()) {
    return;  // The loop is late, which says nothing about its later ticks.
  }
  writer_.write_bytes(get_object_bytes(frame));
}

void MultiplexedConnection::handle_tick_frame(const FrameHeader& frame) {
  if (!handle_tick_) return;
  if (tick_frame_count_++ % ticks_per_round_trip_sample == 0)
    round_trip_time_ = connection_.get_socket().get_round_trip_time();
  const MonotonicTime now = Scheduler::get_current().get_monotonic_time();
  handle_tick_({.period = frame.channel_id.value() * 1us,
                .send_deadline = now + frame.value.value() * 1us - round_trip_time_});
}

bool MultiplexedConnection::can_write_data(size_t size) const {
  if (size <= max_small_frame_size) return writer_.get_queued_size() < max_data_queue_size;
  return blocked_senders_.empty() && writer_.get_queued_size() <= max_bulk_queue_size;
}

Task<> MultiplexedConnection::schedule_blocked_senders() {
  while (true) {
    while (blocked_senders_.empty()) co_await has_blocked_sender_.wait();
    (co_await writer_.wait_for_queued_size(max_bulk_queue_size)).IgnoreError();
    if (blocked_senders_.empty()) continue;
    Channel& channel = blocked_senders_.front();
    blocked_senders_.pop_front();
    channel.write_data_frame();
    channel.write_output();
  }
}

Task<> MultiplexedConnection::run_connection() { close(co_await receive_frames()); }

Task<Status> MultiplexedConnection::receive_frames() {
  SocketReader& reader = connection_.get_reader();
  while (true) {
    if (accept_channel_ && writer_.get_queued_size() > max_queue_size) {
      VARVE_CO_RETURN_IF_ERROR(co_await writer_.wait_for_queued_size(max_queue_size));
    }
    if (reader.get_buffered_bytes().size() < sizeof(FrameHeader)) {
      VARVE_CO_RETURN_IF_ERROR(co_await reader.fill(sizeof(FrameHeader)));
      record_input();
    }
    first_pending_open_time_.reset();
    const auto frame = connection_.take_value<FrameHeader>();
    if (frame.type != FrameType::data) {
      VARVE_CO_RETURN_IF_ERROR(handle_control_frame(frame));
      continue;
    }
    for (size_t remaining_size = frame.value; remaining_size > 0;) {
      if (reader.get_buffered_bytes().empty()) {
        VARVE_CO_RETURN_IF_ERROR(co_await reader.fill(1));
        record_input();
      }
      const size_t size = std::min(remaining_size, reader.get_buffered_bytes().size());
      if (Channel* channel = find_channel(frame.channel_id)) {
        VARVE_CO_RETURN_IF_ERROR(channel->handle_data(reader.get_buffered_bytes().first(size)));
      }
      reader.skip(size);
      remaining_size -= size;
    }
  }
}

// On a slow link a client's ping waits long behind its data, so the server shows that input
// arrives. A credit of zero has no other effect, on older clients too.
void MultiplexedConnection::record_input() {
  last_input_time_ = Scheduler::get_current().get_monotonic_time();
  if (!first_unanswered_input_time_) first_unanswered_input_time_ = last_input_time_;
  if (accept_channel_ && last_input_time_ - *first_unanswered_input_time_ >= keepalive_interval)
    write_frame(FrameType::credit, 0);
}

Status MultiplexedConnection::handle_control_frame(const FrameHeader& frame) {
  if (frame.type == FrameType::tick) {
    handle_tick_frame(frame);
    return {};
  }
  Channel* channel = find_channel(frame.channel_id);
  if (frame.type == FrameType::open) {
    if (!accept_channel_ || channel != nullptr) {
      return make_error(StatusCode::kInvalidArgument, "the peer cannot open channel_id={}",
                        frame.channel_id.value());
    }
    accept_channel_(std::make_unique<Channel>(*this, frame.channel_id));
    return {};
  }
  // The peer may have sent the frame before it learned that the channel is closed.
  return channel != nullptr ? channel->handle_control_frame(frame) : Status();
}

Channel* MultiplexedConnection::find_channel(uint32_t channel_id) const {
  const auto entry = channels_.find(channel_id);
  return entry == channels_.end() ? nullptr : entry->second;
}

void MultiplexedConnection::close(Status reason) {
  status_.Update(std::move(reason));
  const Status channel_status = absl::UnavailableError(status_.message());
  while (!channels_.empty()) channels_.begin()->second->close(channel_status);
  connection_.get_socket().shutdown();
  is_closed_.notify_all();
}

}  // namespace varve::nbd
