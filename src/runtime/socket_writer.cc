#include "runtime/socket_writer.h"

#include <algorithm>

namespace varve {
namespace {

// Up to this size a copy costs less than an iovec and a reference.
constexpr size_t max_copied_size = 512;
constexpr size_t initial_chain_capacity = 16;
constexpr size_t min_staging_size = 1000;
constexpr size_t max_staging_size = 32 * kibibyte;

}  // namespace

void SocketWriter::start(Socket& socket) {
  socket_ = &socket;
  tasks_.spawn(send_batches(socket));
}

void SocketWriter::write_bytes(ByteSpan bytes) {
  if (bytes.empty() || !status_.ok()) return;
  if (staging_buffer_.size() - staged_end_ < bytes.size()) {
    move_staged_bytes_to_chain();
    const size_t size = std::clamp(2 * staging_buffer_.size(), min_staging_size, max_staging_size);
    staging_buffer_ = Buffer::allocate(std::max(size, bytes.size()));
    staged_begin_ = staged_end_ = 0;
  }
  copy_bytes(bytes, staging_buffer_.data() + staged_end_);
  staged_end_ += bytes.size();
  queued_size_ += bytes.size();
  has_output_.notify_all();
}

void SocketWriter::write_buffer(Buffer buffer) {
  if (buffer.size() <= max_copied_size) return write_bytes(buffer);
  if (!status_.ok()) return;
  move_staged_bytes_to_chain();
  queued_size_ += buffer.size();
  chain_.push_back(std::move(buffer));
  has_output_.notify_all();
}

void SocketWriter::move_staged_bytes_to_chain() {
  if (chain_.empty()) chain_.reserve(initial_chain_capacity);
  if (staged_begin_ == staged_end_) return;
  chain_.push_back(staging_buffer_.slice(staged_begin_, staged_end_ - staged_begin_));
  staged_begin_ = staged_end_;
}

Task<Status> SocketWriter::wait_for_queued_size(size_t max_size) {
  while (queued_size_ > max_size) co_await has_sent_.wait();
  co_return status_;
}

Task<Status> SocketWriter::wait_for_earlier_output() {
  const uint64_t end_position = sent_size_ + queued_size_;
  while (status_.ok() && sent_size_ < end_position) co_await has_sent_.wait();
  co_return status_;
}

Task<> SocketWriter::send_batches(Socket& socket) {
  while (status_.ok()) {
    while (queued_size_ == 0) co_await has_output_.wait();
    co_await Scheduler::get_current().wait_for_end_of_iteration();
    move_staged_bytes_to_chain();
    staging_buffer_ = {};
    staged_begin_ = staged_end_ = 0;
    const size_t batch_size = queued_size_;
    status_ = co_await socket.send(std::exchange(chain_, {}));
    queued_size_ -= batch_size;
    sent_size_ += batch_size;
    has_sent_.notify_all();
  }
  chain_.clear();
  queued_size_ = 0;
  socket.shutdown();
}

}  // namespace varve
