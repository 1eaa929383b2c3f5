#include "nbd/frame_queue.h"

namespace varve::nbd {
namespace {

// Up to this size a copy costs less than a piece of its own.
constexpr size_t max_copied_size = 512;
// A backlog on a slow link can take megabytes, which an idle connection must not keep.
constexpr size_t max_retained_size = 32 * kibibyte;
constexpr size_t max_retained_piece_count = 512;

}  // namespace

void FrameQueue::append_copy(ByteSpan bytes) {
  if (bytes.empty()) return;
  if (pieces_.empty() || pieces_.back().data != nullptr) pieces_.emplace_back();
  pieces_.back().size += bytes.size();
  copied_bytes_.append(to_string_view(bytes));
  size_ += bytes.size();
}

void FrameQueue::append_buffer(Buffer buffer) {
  append_borrowed(buffer);
  if (buffer.size() > max_copied_size) buffers_.push_back(std::move(buffer));
}

void FrameQueue::append_borrowed(ByteSpan bytes) {
  if (bytes.size() <= max_copied_size) return append_copy(bytes);
  pieces_.push_back({bytes.data(), bytes.size()});
  size_ += bytes.size();
}

FrameQueue::FramePosition FrameQueue::begin_data_frame(uint32_t channel_id) {
  const size_t header_offset = copied_bytes_.size();
  append_copy(get_object_bytes(FrameHeader{.channel_id = channel_id}));
  return {header_offset, size_};
}

size_t FrameQueue::end_data_frame(FramePosition position) {
  const size_t size = size_ - position.data_begin;
  const decltype(FrameHeader::value) value = size;
  std::memcpy(&copied_bytes_[position.header_offset + offsetof(FrameHeader, value)], &value,
              sizeof(value));
  return size;
}

std::optional<Task<Status>> FrameQueue::start_send(BorrowingSender& sender) {
  const std::byte* copied_bytes = to_bytes(copied_bytes_).data();
  for (const auto& [data, size] : pieces_) {
    spans_.emplace_back(data != nullptr ? data : std::exchange(copied_bytes, copied_bytes + size),
                        size);
  }
  std::optional<Task<Status>> remainder = sender.start_send(spans_);
  clear();
  return remainder;
}

void FrameQueue::clear() {
  if (copied_bytes_.size() > max_retained_size || pieces_.size() > max_retained_piece_count) {
    *this = {};
    copied_bytes_.shrink_to_fit();
    return;
  }
  pieces_.clear();
  copied_bytes_.clear();
  buffers_.clear();
  spans_.clear();
  size_ = 0;
}

}  // namespace varve::nbd
