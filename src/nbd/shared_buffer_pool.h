#pragma once

#include "runtime/semaphore.h"
#include "runtime/socket.h"
#include "runtime/task_group.h"

namespace varve::nbd {

// Bounds the bytes of large payloads and replies that the connections of one thread buffer. A slow
// client keeps its share only as long as nobody waits for it. Thread: one event loop.
class SharedBufferPool {
 public:
  SharedBufferPool(uint64_t capacity_bytes, Duration slow_client_timeout)
      : available_bytes_(capacity_bytes), slow_client_timeout_(slow_client_timeout) {}

  Task<Semaphore::Permit> acquire_bytes(uint64_t size);
  std::optional<Semaphore::Permit> try_acquire_bytes(uint64_t size) {
    return available_bytes_.try_acquire(size);
  }
  // Awaits transfer, which waits for the client of socket while the caller holds a permit. Shuts
  // socket down if that outlasts slow_client_timeout while the pool is exhausted.
  Task<Status> wait_for_client(Socket& socket, Task<Status> transfer);

 private:
  struct Transfer : ListHook {
    Socket* socket = nullptr;
    MonotonicTime start_time;
  };

  Task<> evict_slow_clients();

  Semaphore available_bytes_;
  Duration slow_client_timeout_;
  size_t waiter_count_ = 0;
  IntrusiveList<Transfer> transfers_;  // Oldest first.
  TaskGroup tasks_;
};

}  // namespace varve::nbd
