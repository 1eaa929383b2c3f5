#pragma once

#include <string>
#include <vector>

#include "nbd/wire_format.h"
#include "runtime/borrowing_sender.h"

namespace varve::nbd {

// The next batch of a MultiplexedConnection's output: a table of pieces, of which only the small
// ones are copied. It keeps its memory between batches, so a batch allocates nothing.
class FrameQueue {
 public:
  void append_copy(ByteSpan bytes);
  void append_buffer(Buffer buffer);
  // bytes must stay valid until start_send.
  void append_borrowed(ByteSpan bytes);

  // Appends the header of a data frame, and returns the position that end_data_frame takes.
  struct FramePosition {
    size_t header_offset = 0;
    size_t data_begin = 0;
  };
  FramePosition begin_data_frame(uint32_t channel_id);
  // Stores the size of what has been appended since in the frame's header, and returns it.
  size_t end_data_frame(FramePosition position);

  size_t get_size() const { return size_; }
  // Empties the queue, by the contract of BorrowingSender::start_send.
  std::optional<Task<Status>> start_send(BorrowingSender& sender);
  void clear();

 private:
  struct Piece {
    const std::byte* data = nullptr;  // Null for the next bytes of copied_bytes_.
    size_t size = 0;
  };

  std::vector<Piece> pieces_;
  std::string copied_bytes_;
  BufferChain buffers_;
  std::vector<ByteSpan> spans_;  // Used only within start_send.
  size_t size_ = 0;
};

}  // namespace varve::nbd
