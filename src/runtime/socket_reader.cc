#include "runtime/socket_reader.h"

#include <algorithm>
#include <cstring>

#include "base/units.h"
#include "runtime/socket_error.h"

namespace varve {
namespace {

constexpr size_t min_buffer_size = 512;
constexpr size_t max_buffer_size = 512 * kibibyte;
constexpr size_t receives_per_buffer = 4;
// Follows a large message in its buffer, so that the next header needs no receive of its own.
constexpr size_t header_slack_size = 64;

}  // namespace

Task<Status> SocketReader::fill(size_t size) {
  while (end_ - begin_ < size) {
    reserve_space(size);
    socket_.expect_input(size - (end_ - begin_));
    VARVE_CO_ASSIGN_OR_RETURN(const size_t received_size,
                              co_await socket_.receive(buffer_.slice(end_)));
    if (received_size == 0) co_return make_end_of_stream_error();
    end_ += received_size;
    expected_receive_size_ = std::max(received_size, expected_receive_size_ / 4 * 3);
  }
  co_return Status();
}

void SocketReader::reserve_space(size_t size) {
  const size_t buffered_size = end_ - begin_;
  const size_t preferred_size =
      std::clamp(expected_receive_size_ * receives_per_buffer, min_buffer_size, max_buffer_size);
  const size_t new_size = std::max(preferred_size, size + header_slack_size);
  const bool is_oversized = buffer_.size() > 4 * new_size;
  // Between messages it is free to switch to a buffer that takes more than a typical receive,
  // which is what lets the receives grow.
  const size_t required_size =
      buffered_size == 0 ? std::max(size, preferred_size / receives_per_buffer + 1) : size;
  if (buffered_size == 0 && buffer_.is_unique()) begin_ = end_ = 0;
  if (!is_oversized && buffer_.size() - begin_ >= required_size) return;

  const bool is_reusable = !is_oversized && buffer_.is_unique() && buffer_.size() >= new_size;
  Buffer new_buffer = is_reusable ? buffer_ : Buffer::allocate(new_size);
  if (buffered_size > 0) std::memmove(new_buffer.data(), buffer_.data() + begin_, buffered_size);
  buffer_ = std::move(new_buffer);
  begin_ = 0;
  end_ = buffered_size;
}

void SocketReader::shrink_buffer() {
  if (buffer_.size() > 4 * max_buffer_size) reserve_space(end_ - begin_);
}

void SocketReader::skip(size_t size) {
  VARVE_CHECK(size <= end_ - begin_, "size={} exceeds buffered_size={}", size, end_ - begin_);
  begin_ += size;
}

Buffer SocketReader::take(size_t size) {
  if (size == 0) return {};
  skip(size);
  return buffer_.slice(begin_ - size, size);
}

Task<Result<Buffer>> SocketReader::read(size_t size) {
  VARVE_CO_RETURN_IF_ERROR(co_await fill(size));
  co_return take(size);
}

}  // namespace varve
