#include "nbd/channel.h"

#include "nbd/multiplexed_connection.h"
#include "runtime/socket_error.h"

namespace varve::nbd {
namespace {

constexpr size_t max_window_size = 4 * mebibyte;
// The window doubles if a quarter of it is consumed within the first, and halves after the second.
constexpr Duration window_growth_interval = 20ms;
constexpr Duration window_shrink_interval = 1s;
// The peer takes credit for progress, so it is delayed no longer while input arrives.
constexpr Duration max_credit_delay = 10ms;
// Below the largest value of a frame.
constexpr size_t max_grant_size = 15 * mebibyte;
constexpr Duration close_delay = 100ms;
// A gateway has one pending.
constexpr size_t max_floor_request_count = 16;

}  // namespace

Channel::Channel(MultiplexedConnection& connection, uint32_t id)
    : connection_(&connection), id_(id), peer_address_(connection.transport_.get_peer_address()) {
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
  consumed_size_ += size;
  return_credit();
  co_return size;
}

// The receiver has a buffer for that input, so the sender need not wait for a round trip per
// window.
void Channel::expect_input(size_t size) {
  const size_t missing_size = subtract_saturating(size, peer_credit_ + input_.size());
  if (missing_size == 0 || has_open_window_) return;
  const size_t granted_size = std::min(missing_size, max_grant_size);
  advanced_credit_ += granted_size;
  grant_credit(granted_size);
}

void Channel::open_window() {
  has_open_window_ = true;
  grant_credit(max_grant_size);
}

void Channel::grant_credit(size_t size) {
  peer_credit_ += size;
  write_frame(FrameType::credit, size);
}

// A reply follows most input, and credit that leaves alone would cost both sides a wake-up.
void Channel::record_consumed_input(size_t size) {
  consumed_size_ += size;
  if (has_open_window_ || peer_credit_ < get_window_size() / 4) return return_credit();
  if (consumed_size_ < get_window_size() / 4) return;
  if (!credit_due_time_) credit_due_time_ = last_progress_time_;
  if (last_progress_time_ - *credit_due_time_ >= max_credit_delay) return_credit();
}

void Channel::return_credit() {
  credit_due_time_.reset();
  if (has_open_window_) {
    if (consumed_size_ >= max_grant_size / 4) grant_credit(std::exchange(consumed_size_, 0));
    return;
  }
  const size_t window_size = get_window_size();
  if (consumed_size_ < window_size / 4 || connection_ == nullptr) return;
  const size_t repaid_size = std::min(consumed_size_, advanced_credit_);
  advanced_credit_ -= repaid_size;
  consumed_size_ -= repaid_size;
  const MonotonicTime now = Scheduler::get_current().get_monotonic_time();
  if (now - last_credit_time_ >= window_shrink_interval && !window_permits_.empty()) {
    if (consumed_size_ < window_size / 2) return repaid_size > 0 ? report_progress() : void();
    consumed_size_ -= window_size / 2;
    window_permits_.pop_back();
  } else if (now - last_credit_time_ < window_growth_interval && window_size < max_window_size) {
    if (auto permit = connection_->window_budget_.try_acquire(window_size)) {
      window_permits_.push_back(*std::move(permit));
      consumed_size_ += window_size;
    }
  }
  last_credit_time_ = now;
  const size_t granted_size = std::min(consumed_size_, max_grant_size);
  consumed_size_ -= granted_size;
  grant_credit(granted_size);
}

Status Channel::handle_data(ByteSpan bytes) {
  if (bytes.size() > peer_credit_) {
    return make_error(StatusCode::kInvalidArgument, "channel_id={} got size={}, above credit={}",
                      id_, bytes.size(), peer_credit_);
  }
  peer_credit_ -= bytes.size();
  last_progress_time_ = connection_->get_last_input_time();
  if (sink_ != nullptr && received_size_ == 0 && input_.empty()) {
    const size_t consumed_size = sink_->consume_input(bytes);
    if (connection_ == nullptr) return {};
    record_consumed_input(consumed_size);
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

bool Channel::try_send_message(ByteSpan header, std::span<Buffer> payload) {
  const size_t size = header.size() + get_total_size(payload);
  if (connection_ == nullptr || size > std::min(credit_, max_frame_size) ||
      !connection_->can_write_data(size))
    return false;
  start_data_frame(size);
  connection_->output_.append_copy(header);
  for (Buffer& piece : payload) connection_->output_.append_buffer(std::move(piece));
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
      connection_->bulk_senders_.push_back(*this);
      connection_->has_output_.notify_all();
    }
  }
}

void Channel::request_output() {
  if (source_ == nullptr) return;
  has_source_output_ = true;
  if (connection_ == nullptr || is_linked() || credit_ < ChannelSource::min_output_size) return;
  connection_->new_senders_.push_back(*this);
  connection_->has_output_.notify_all();
}

bool Channel::take_turn(size_t max_size) {
  if (output_size_ > 0) {
    write_data_frame();
    return get_next_frame_size() > 0;
  }
  if (source_ == nullptr) return false;
  prepare_data_frame();
  FrameQueue& output = connection_->output_;
  const FrameQueue::FramePosition position = output.begin_data_frame(id_);
  has_source_output_ = source_->write_output(output, std::min(credit_, max_size));
  const size_t size = output.end_data_frame(position);
  credit_ -= size;
  sent_size_ += size;
  return has_source_output_ && credit_ >= ChannelSource::min_output_size;
}

void Channel::prepare_data_frame() {
  if (has_carried_writes_) connection_->announce_tick();
  if (credit_due_time_) return_credit();
}

void Channel::start_data_frame(size_t size) {
  prepare_data_frame();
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
    connection_->output_.append_buffer(std::move(piece));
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

Task<uint32_t> Channel::receive_floor_request() {
  while (floor_requests_.empty()) co_await has_floor_request_.wait();
  const uint32_t value = floor_requests_.front();
  floor_requests_.erase(floor_requests_.begin());
  co_return value;
}

Status Channel::handle_control_frame(const FrameHeader& frame) {
  switch (frame.type) {
    case FrameType::credit:
      credit_ += frame.value;
      last_progress_time_ = connection_->get_last_input_time();
      has_source_output_ ? request_output() : write_output();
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
    case FrameType::floor_request:
      // A relay's connection also carries other clients, so only this channel fails.
      if (floor_requests_.size() == max_floor_request_count) {
        shutdown();
        return {};
      }
      floor_requests_.push_back(frame.value);
      has_floor_request_.notify_all();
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
