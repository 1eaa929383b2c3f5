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
                                             ChannelHandler accept_channel,
                                             HelperChooser choose_helper)
    : transport_(std::move(connection), std::move(choose_helper)),
      window_budget_(window_budget),
      accept_channel_(std::move(accept_channel)) {
  tasks_.spawn(send_batches());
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
  output_.append_copy(get_object_bytes(FrameHeader{channel_id, type, value}));
  has_output_.notify_all();
}

void MultiplexedConnection::announce_tick() {
  if (!accept_channel_ || get_queued_size() > 0) return;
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
  output_.append_copy(get_object_bytes(frame));
}

void MultiplexedConnection::handle_tick_frame(const FrameHeader& frame) {
  if (!handle_tick_) return;
  if (tick_frame_count_++ % ticks_per_round_trip_sample == 0)
    round_trip_time_ = transport_.get_round_trip_time();
  const MonotonicTime now = Scheduler::get_current().get_monotonic_time();
  handle_tick_({.period = frame.channel_id.value() * 1us,
                .send_deadline = now + frame.value.value() * 1us - round_trip_time_});
}

bool MultiplexedConnection::can_write_data(size_t size) const {
  if (size <= max_small_frame_size) return get_queued_size() < max_data_queue_size;
  return bulk_senders_.empty() && get_queued_size() < max_bulk_queue_size;
}

void MultiplexedConnection::give_turns() {
  const auto give_turn = [this](IntrusiveList<Channel>& senders, size_t max_size) {
    Channel& channel = senders.front();
    senders.pop_front();
    if (channel.take_turn(max_size)) bulk_senders_.push_back(channel);
  };
  while (!new_senders_.empty() && can_write_data(max_small_frame_size)) {
    give_turn(new_senders_, can_write_data(Channel::max_frame_size) ? Channel::max_frame_size
                                                                    : max_small_frame_size);
  }
  // A bulk sender has a turn in each batch, so that small frames cannot starve it.
  for (bool is_first = true; !bulk_senders_.empty(); is_first = false) {
    if (!is_first && get_queued_size() >= max_bulk_queue_size) break;
    give_turn(bulk_senders_, Channel::max_frame_size);
  }
}

// Nothing runs between the turns and the start of the send, so a source's bytes can be borrowed.
Task<> MultiplexedConnection::send_batches() {
  const auto has_senders = [this] { return !new_senders_.empty() || !bulk_senders_.empty(); };
  for (Status status; status.ok();) {
    while (output_.get_size() == 0 && !has_senders()) co_await has_output_.wait();
    co_await Scheduler::get_current().wait_for_end_of_iteration();
    give_turns();
    unfinished_send_size_ = output_.get_size();
    if (unfinished_send_size_ == 0) continue;
    has_unanswered_output_ = true;
    std::optional<Task<Status>> remainder = output_.start_send(transport_);
    if (remainder) status = co_await *remainder;
    unfinished_send_size_ = 0;
    has_sent_.notify_all();
    if (has_senders()) co_await Scheduler::get_current().wait_for_next_iteration();
  }
  // The reader then fails too, after the input that has arrived.
  transport_.shutdown();
  while (true) {
    output_.clear();
    has_sent_.notify_all();
    co_await has_output_.wait();
  }
}

Task<> MultiplexedConnection::run_connection() { close(co_await receive_frames()); }

Task<Status> MultiplexedConnection::receive_frames() {
  while (true) {
    VARVE_CO_RETURN_IF_ERROR(consume_frames(transport_.get_input()));
    while (accept_channel_ && get_queued_size() > max_queue_size) co_await has_sent_.wait();
    VARVE_CO_RETURN_IF_ERROR(co_await transport_.receive_input());
    record_input();
  }
}

Status MultiplexedConnection::consume_frames(ByteSpan bytes) {
  while (!bytes.empty()) {
    if (missing_data_size_ > 0) {
      const size_t size = std::min(missing_data_size_, bytes.size());
      missing_data_size_ -= size;
      if (Channel* channel = find_channel(input_frame_.channel_id))
        VARVE_RETURN_IF_ERROR(channel->handle_data(bytes.first(size)));
      bytes = bytes.subspan(size);
      continue;
    }
    const size_t size = std::min(sizeof(input_frame_) - input_header_size_, bytes.size());
    copy_bytes(bytes.first(size), reinterpret_cast<std::byte*>(&input_frame_) + input_header_size_);
    bytes = bytes.subspan(size);
    input_header_size_ = (input_header_size_ + size) % sizeof(input_frame_);
    if (input_header_size_ > 0) break;
    first_pending_open_time_.reset();
    if (input_frame_.type == FrameType::data) {
      missing_data_size_ = input_frame_.value;
    } else {
      VARVE_RETURN_IF_ERROR(handle_control_frame(input_frame_));
    }
  }
  return {};
}

// On a slow link a client's ping waits long behind its data, so the server shows that input
// arrives. A credit of zero has no other effect, on older clients too.
void MultiplexedConnection::record_input() {
  last_input_time_ = Scheduler::get_current().get_monotonic_time();
  has_unanswered_output_ = false;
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
  std::vector<std::pair<uint32_t, Channel*>> channels(channels_.begin(), channels_.end());
  std::ranges::sort(channels);  // The order of a hash table differs between processes.
  for (const auto& [id, channel] : channels) channel->close(channel_status);
  transport_.shutdown();
  is_closed_.notify_all();
}

}  // namespace varve::nbd
