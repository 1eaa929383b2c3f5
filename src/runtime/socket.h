#pragma once

#include <memory>
#include <string>

#include "base/buffer.h"
#include "base/result.h"
#include "base/units.h"
#include "runtime/task.h"

namespace varve {

class Runtime;

// A connected byte stream. At most one receive and one send are pending at a time. After either is
// cancelled, the stream position is unknown and the Socket may only be destroyed. Errors are
// kUnavailable.
class Socket {
 public:
  virtual ~Socket() = default;

  // Fills a prefix of destination and returns its size; zero means the end of the stream.
  virtual Task<Result<size_t>> receive(Buffer destination) = 0;
  // Says that the next receive need not return before size bytes have arrived or the stream ends.
  virtual void expect_input(size_t /*size*/) {}
  // Lets later receives wait for DeferredInput::reap while that is called periodically.
  virtual void allow_deferred_input() {}
  // Completes when the kernel has accepted every byte.
  virtual Task<Status> send(BufferChain chain) = 0;

  // Waits until the peer has received everything that was sent. That proves that it had not closed
  // its socket when the last byte was sent, because a closed socket responds with a reset.
  virtual Task<Status> confirm_peer() = 0;
  // Ends both directions; pending and later operations fail or see the end of the stream.
  virtual void shutdown() = 0;
  // The peer sees the end of the stream, and can still send. No send may be pending or follow.
  virtual Task<> shutdown_output() = 0;
  // Binds the Socket to another event loop of this process. No operation may be pending.
  virtual void move_to(Runtime& runtime) = 0;
  virtual std::string get_peer_address() const = 0;
  // The lowest of the recent round trip times; zero if it is unknown.
  virtual Duration get_round_trip_time() const { return {}; }
};

class Listener {
 public:
  virtual ~Listener() = default;

  virtual Task<Result<std::unique_ptr<Socket>>> accept() = 0;
  // The bound address, with the assigned port if port 0 was requested.
  virtual std::string get_address() const = 0;
};

}  // namespace varve
