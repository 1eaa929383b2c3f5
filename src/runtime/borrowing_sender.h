#pragma once

#include <optional>

#include "runtime/socket.h"

namespace varve {

// Implemented by a Socket that can send from memory that it does not own.
class BorrowingSender {
 public:
  virtual ~BorrowingSender() = default;

  // Like Socket::send, but reads pieces only during the call, and copies only what the kernel does
  // not take at once. Returns nothing if the send is complete, and otherwise the task that
  // completes it, which the caller must await without suspending first.
  virtual std::optional<Task<Status>> start_send(std::span<const ByteSpan> pieces) = 0;
};

// Copies pieces, without their first skipped_size bytes, into one Buffer.
inline Buffer gather_pieces(std::span<const ByteSpan> pieces, size_t skipped_size = 0) {
  size_t total_size = 0;
  for (const ByteSpan piece : pieces) total_size += piece.size();
  Buffer buffer = Buffer::allocate(total_size - skipped_size);
  std::byte* end = buffer.data();
  for (const ByteSpan piece : pieces) {
    const size_t offset = std::min(skipped_size, piece.size());
    skipped_size -= offset;
    end = copy_bytes(piece.subspan(offset), end);
  }
  return buffer;
}

}  // namespace varve
