#include "nbd/shared_buffer_pool.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

namespace varve::nbd {

Task<Semaphore::Permit> SharedBufferPool::acquire_bytes(uint64_t size) {
  if (auto permit = available_bytes_.try_acquire(size)) co_return std::move(*permit);
  ++waiter_count_;
  const absl::Cleanup remove_waiter = [this] { --waiter_count_; };
  if (tasks_.empty()) tasks_.spawn(evict_slow_clients());
  co_return co_await available_bytes_.acquire(size);
}

Task<Status> SharedBufferPool::wait_for_client(Socket& socket, Task<Status> transfer) {
  Transfer entry;
  entry.socket = &socket;
  entry.start_time = Scheduler::get_current().get_monotonic_time();
  transfers_.push_back(entry);
  co_return co_await transfer;
}

Task<> SharedBufferPool::evict_slow_clients() {
  while (waiter_count_ > 0) {
    const MonotonicTime now = Scheduler::get_current().get_monotonic_time();
    const Socket* last_evicted_socket = nullptr;
    while (!transfers_.empty() && now - transfers_.front().start_time >= slow_client_timeout_) {
      Socket* socket = transfers_.front().socket;
      transfers_.pop_front();
      if (socket == std::exchange(last_evicted_socket, socket)) continue;
      spdlog::warn("closing a slow NBD client that holds shared buffer space peer={}",
                   socket->get_peer_address());
      socket->shutdown();
    }
    co_await sleep_for(slow_client_timeout_ / 8);
  }
}

}  // namespace varve::nbd
