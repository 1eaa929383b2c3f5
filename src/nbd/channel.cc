#include "nbd/channel.h"

#include "nbd/multiplexed_connection.h"
#include "runtime/socket_error.h"

namespace varve::nbd {
namespace {

constexpr size_t max_frame_size = 128 * kibibyte;
constexpr size_t max_window_size = 4 * mebibyte;
// The window doubles if a quarter of it is consumed within the first, and halves after the second.
constexpr Duration window_growth_interval = 20ms;
constexpr Duration window_shrink_interval = 1s;
constexpr Duration close_delay = 100ms;

}  // namespace

Channel::Channel(MultiplexedConnection& connection, uint32_t id)
    : connection_(&connection),
      id_(id),
      peer_address_(connection.connection_.get_socket().get_peer_address()) {
  connection.channels_[id] = this;
}

Task<Result<size_t>> Channel::receive(Buffer destination) {
  size_t size = 0;
  if (input_.empty()) {
    destination_ = std::move(destination);
    while (received_size_ == 0 && !has_input_ended_ && status_.ok()) co_await is_readable_.wait();
    destination_ = {};
    size = std::exchange(received_size_, 0);
    if (size == 0 && !has_input_ended_) co_return status_;
  } else {
    for (const absl::string_view chunk : input_.Chunks()) {
      size +=
          chunk.copy(reinterpret_cast<char*>(destination.data()) + size, destination.size() - size);
      if (size == destination.size()) break;
    }
    input_.RemovePrefix(size);
  }
  return_credit(size);
  co_return size;
}

void Channel::return_credit(size_t consumed_size) {
  consumed_size_ += consumed_size;
  const size_t window_size = initial_channel_credit << window_permits_.size();
  if (consumed_size_ < window_size / 4 || connection_ == nullptr) return;
  const MonotonicTime now = Scheduler::get_current().get_monotonic_time();
  if (now - last_credit_time_ >= window_shrink_interval && !window_permits_.empty()) {
    if (consumed_size_ < window_size / 2) return;
    consumed_size_ -= window_size / 2;
    window_permits_.pop_back();
  } else if (now - last_credit_time_ < window_growth_interval && window_size < max_window_size) {
    if (auto permit = connection_->window_budget_.try_acquire(window_size)) {
      window_permits_.push_back(*std::move(permit));
      consumed_size_ += window_size;
    }
  }
  last_credit_time_ = now;
  peer_credit_ += consumed_size_;
  write_frame(FrameType::credit, std::exchange(consumed_size_, 0));
}

Status Channel::handle_data(ByteSpan bytes) {
  if (bytes.size() > peer_credit_) {
    return make_error(StatusCode::kInvalidArgument, "channel_id={} got size={}, above credit={}",
                      id_, bytes.size(), peer_credit_);
  }
  peer_credit_ -= bytes.size();
  last_progress_time_ = connection_->get_last_input_time();
  if (consume_input_ && is_reader_waiting()) {
    const size_t consumed_size = consume_input_(bytes);
    return_credit(consumed_size);
    bytes = bytes.subspan(consumed_size);
    if (bytes.empty()) return {};
  }
  const size_t direct_size = std::min(bytes.size(), destination_.size() - received_size_);
  copy_bytes(bytes.first(direct_size), destination_.data() + received_size_);
  received_size_ += direct_size;
  if (const std::string_view rest = to_string_view(bytes.subspan(direct_size)); !rest.empty()) {
    input_.Append(absl::string_view(rest.data(), rest.size()));
  }
  is_readable_.notify_all();
  return {};
}

Task<Status> Channel::send(BufferChain chain) {
  output_size_ = get_total_size(chain);
  output_ = std::move(chain);
  output_index_ = 0;
  write_output();
  while (output_size_ > 0 && status_.ok()) co_await is_written_.wait();
  co_return output_size_ == 0 ? Status() : status_;
}

bool Channel::try_send(ByteSpan header, const Buffer& payload) {
  const size_t size = header.size() + payload.size();
  if (connection_ == nullptr || size > std::min(credit_, max_frame_size) ||
      !connection_->can_write_data(size))
    return false;
  start_data_frame(size);
  connection_->writer_.write_bytes(header);
  if (!payload.empty()) connection_->writer_.write_buffer(payload);
  return true;
}

size_t Channel::get_next_frame_size() const {
  return std::min({output_size_, credit_, max_frame_size});
}

void Channel::write_output() {
  while (connection_ != nullptr && !is_linked() && get_next_frame_size() > 0) {
    if (connection_->can_write_data(get_next_frame_size())) {
      write_data_frame();
    } else {
      connection_->blocked_senders_.push_back(*this);
      connection_->has_blocked_sender_.notify_all();
    }
  }
}

void Channel::start_data_frame(size_t size) {
  if (has_carried_writes_) connection_->announce_tick();
  write_frame(FrameType::data, size);
  credit_ -= size;
  sent_size_ += size;
}

void Channel::write_data_frame() {
  size_t size = get_next_frame_size();
  start_data_frame(size);
  output_size_ -= size;
  while (size > 0) {
    Buffer piece = std::move(output_[output_index_]);
    if (piece.size() > size) {
      output_[output_index_] = piece.slice(size);
      piece = piece.slice(0, size);
    } else {
      ++output_index_;
    }
    size -= piece.size();
    connection_->writer_.write_buffer(std::move(piece));
  }
  if (output_size_ == 0) is_written_.notify_all();
}

Task<Status> Channel::confirm_peer() {
  ++requested_confirmation_count_;
  write_frame(FrameType::confirmation_request);
  while (status_.ok() && received_confirmation_count_ != requested_confirmation_count_) {
    co_await has_confirmation_changed_.wait();
  }
  co_return status_;
}

Task<Status> Channel::wait_until_closed() {
  while (status_.ok()) co_await is_closed_.wait();
  co_await sleep_for(close_delay);
  co_return status_;
}

Task<Status> Channel::forward_confirmations(std::function<Task<Status>()> confirm_client) {
  while (true) {
    while (pending_confirmation_count_ == 0) co_await has_confirmation_changed_.wait();
    VARVE_CO_RETURN_IF_ERROR(co_await confirm_client());
    --pending_confirmation_count_;
    write_frame(FrameType::confirmation);
  }
}

Status Channel::handle_control_frame(const FrameHeader& frame) {
  switch (frame.type) {
    case FrameType::credit:
      credit_ += frame.value;
      last_progress_time_ = connection_->get_last_input_time();
      write_output();
      return {};
    case FrameType::write_class:
      do_writes_wait_ = frame.value != 0;
      return {};
    case FrameType::end_of_output:
      has_input_ended_ = true;
      is_readable_.notify_all();
      return {};
    case FrameType::close:
      close(absl::UnavailableError("the peer has shut it down"));
      return {};
    case FrameType::confirmation_request:
    case FrameType::confirmation:
      ++(frame.type == FrameType::confirmation ? received_confirmation_count_
                                               : pending_confirmation_count_);
      has_confirmation_changed_.notify_all();
      return {};
    default:
      return make_error(StatusCode::kInvalidArgument, "unknown frame type={}", frame.type);
  }
}

void Channel::shutdown() {
  write_frame(FrameType::close);
  input_.Clear();
  close(absl::UnavailableError("the channel was shut down"));
}

Task<> Channel::shutdown_output() { co_return write_frame(FrameType::end_of_output); }

void Channel::move_to(Runtime& /*runtime*/) {
  VARVE_CHECK(false, "channel_id={} cannot leave the thread of its connection", id_);
}

void Channel::write_frame(FrameType type, uint32_t value) {
  if (connection_ != nullptr) connection_->write_frame(type, id_, value);
}

void Channel::close(Status reason) {
  if (connection_ == nullptr) return;
  std::exchange(connection_, nullptr)->channels_.erase(id_);
  unlink();
  // A reader must not take the end of the connection for the end of this channel's stream.
  // After end_of_output, every operation reports that end, as is_end_of_stream recognizes it.
  status_ = has_input_ended_ ? make_end_of_stream_error()
                             : make_error(reason.code(), "channel_id={} is closed: {}", id_,
                                          std::string(reason.message()));
  is_closed_.notify_all();
  is_readable_.notify_all();
  is_written_.notify_all();
  has_confirmation_changed_.notify_all();
}

}  // namespace varve::nbd
