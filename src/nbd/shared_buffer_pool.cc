#include "nbd/shared_buffer_pool.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

namespace varve::nbd {

std::shared_ptr<SharedBufferPool::DiskQuota> SharedBufferPool::get_quota(DiskId disk_id) {
  std::shared_ptr<DiskQuota> quota = quotas_[disk_id].lock();
  if (quota != nullptr) return quota;
  // NOLINTNEXTLINE(modernize-make-shared): it takes no deleter.
  quota = std::shared_ptr<DiskQuota>(new DiskQuota(2 * options_.max_connection_bytes),
                                     [this, disk_id](DiskQuota* unused) {
                                       quotas_.erase(disk_id);
                                       delete unused;
                                     });
  quotas_[disk_id] = quota;
  return quota;
}

Task<SharedBufferPool::Permit> SharedBufferPool::acquire_for_reply(DiskQuota& quota,
                                                                   uint64_t size) {
  Permit permit;
  permit.of_quota = co_await acquire_bytes(quota.reply_bytes, size, quota.waiter_count);
  permit.of_pool = co_await acquire_bytes(total_bytes_, size, pool_waiter_count_);
  co_return permit;
}

Task<SharedBufferPool::Permit> SharedBufferPool::acquire_for_payload(DiskQuota& quota,
                                                                     uint64_t size) {
  Permit permit;
  permit.of_quota = co_await acquire_bytes(quota.payload_bytes, size, quota.waiter_count);
  permit.of_payloads = co_await acquire_bytes(payload_bytes_, size, pool_waiter_count_);
  permit.of_pool = co_await acquire_bytes(total_bytes_, size, pool_waiter_count_);
  co_return permit;
}

std::optional<SharedBufferPool::Permit> SharedBufferPool::try_acquire_for_payload(DiskQuota& quota,
                                                                                  uint64_t size) {
  auto of_quota = quota.payload_bytes.try_acquire(size);
  auto of_payloads = payload_bytes_.try_acquire(size);
  auto of_pool = total_bytes_.try_acquire(size);
  if (!of_quota || !of_payloads || !of_pool) return std::nullopt;
  return Permit{*std::move(of_quota), *std::move(of_payloads), *std::move(of_pool)};
}

Task<Semaphore::Permit> SharedBufferPool::acquire_bytes(Semaphore& bytes, uint64_t size,
                                                        size_t& waiter_count) {
  if (auto permit = bytes.try_acquire(size)) co_return std::move(*permit);
  ++waiter_count;
  ++total_waiter_count_;
  const absl::Cleanup remove_waiter = [&] {
    --waiter_count;
    --total_waiter_count_;
  };
  if (tasks_.empty()) tasks_.spawn(evict_slow_clients());
  co_return co_await bytes.acquire(size);
}

Task<Status> SharedBufferPool::wait_for_client(Socket& socket, const DiskQuota& quota,
                                               Task<Status> transfer) {
  Transfer entry;
  entry.socket = &socket;
  entry.quota = &quota;
  entry.start_time = Scheduler::get_current().get_monotonic_time();
  transfers_.push_back(entry);
  co_return co_await transfer;
}

Task<> SharedBufferPool::evict_slow_clients() {
  while (total_waiter_count_ > 0) {
    const MonotonicTime now = Scheduler::get_current().get_monotonic_time();
    const Socket* last_evicted_socket = nullptr;
    transfers_.remove_if([&](const Transfer& transfer) {
      if (now - transfer.start_time < options_.slow_client_timeout ||
          pool_waiter_count_ + transfer.quota->waiter_count == 0)
        return false;
      if (transfer.socket != std::exchange(last_evicted_socket, transfer.socket)) {
        spdlog::warn("closing a slow NBD client that holds shared buffer space peer={}",
                     transfer.socket->get_peer_address());
        transfer.socket->shutdown();
      }
      return true;
    });
    co_await sleep_for(options_.slow_client_timeout / 8);
  }
}

}  // namespace varve::nbd
