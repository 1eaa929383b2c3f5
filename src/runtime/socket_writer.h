#pragma once

#include "runtime/socket.h"
#include "runtime/task_group.h"

namespace varve {

// Queues output for a Socket, and sends everything that is written in one loop iteration of the
// loop, or during the previous send, in one operation. Small pieces are copied together; large ones
// are referenced. An idle writer holds no buffer. The caller bounds the queue.
//
// A failed send shuts the Socket down, so that its reader fails too; later output is discarded.
// Destroying the writer drops unsent output. Thread: owned by one event loop.
class SocketWriter {
 public:
  // Only queues until start is called.
  SocketWriter() = default;
  explicit SocketWriter(Socket& socket) { start(socket); }

  // socket must outlive this writer.
  void start(Socket& socket);

  void write_bytes(ByteSpan bytes);
  void write_buffer(Buffer buffer);

  // The number of bytes that are written and not yet accepted by the kernel.
  size_t get_queued_size() const { return queued_size_; }
  // Waits until get_queued_size() is at most max_size. Returns the error of a failed send.
  Task<Status> wait_for_queued_size(size_t max_size);
  Task<Status> flush() { return wait_for_queued_size(0); }
  // Unlike flush, it does not wait for output that is written in the meantime.
  Task<Status> wait_for_earlier_output();

 private:
  Task<> send_batches(Socket& socket);
  void move_staged_bytes_to_chain();

  Socket* socket_ = nullptr;
  BufferChain chain_;
  Buffer staging_buffer_;  // [staged_begin_, staged_end_) follows chain_ in the stream.
  size_t staged_begin_ = 0;
  size_t staged_end_ = 0;
  size_t queued_size_ = 0;
  uint64_t sent_size_ = 0;
  Status status_;
  Condition has_output_;
  Condition has_sent_;
  TaskGroup tasks_;
};

}  // namespace varve
