#pragma once

#include "runtime/nonblocking_sender.h"
#include "runtime/socket.h"

namespace varve::rpc {

// Sends TLS records from a buffer that the connections of a thread share, and that therefore stays
// in the processor's cache. That buffer is empty at each suspension, so a connection has no
// affinity to an event loop. Only bytes that the kernel does not take at once are copied.
class CiphertextSender {
 public:
  explicit CiphertextSender(Socket& transport) : transport_(transport) {}

  // Returns space for size bytes in the thread's buffer. stage_until keeps those before end.
  std::byte* reserve_space(size_t size);
  static void stage_until(const std::byte* end);
  static void discard_staged_bytes();
  // Empties the thread's buffer into the transport, or else into the queue. The caller must do so
  // before it suspends, and no send of the transport may be pending.
  void flush_staged_bytes();

  void enqueue_bytes(ByteSpan bytes) { queue_.push_back(Buffer::copy_from(bytes)); }
  size_t get_queued_piece_count() const { return queue_.size(); }
  Task<Status> send_queued_bytes();
  // Flushes and sends, and lets other tasks run. A long send calls it after every
  // max_records_per_iteration records, which bounds the time for which it occupies the event loop.
  Task<Status> send_and_yield();
  static constexpr size_t max_records_per_iteration = 32;

 private:
  Socket& transport_;
  NonblockingSender* nonblocking_sender_ = dynamic_cast<NonblockingSender*>(&transport_);
  BufferChain queue_;
};

}  // namespace varve::rpc
