#include "nbd/shared_buffer_pool.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <set>

#include "base/safety_rule.h"

namespace varve::nbd {
namespace {

// A transfer that moves less in slow_client_timeout is stalled.
constexpr uint64_t min_progress_size = 64 * kibibyte;

}  // namespace

std::shared_ptr<SharedBufferPool::DiskQuota> SharedBufferPool::get_quota(DiskId disk_id,
                                                                         bool is_read_only) {
  const std::pair key(disk_id, is_read_only);
  std::shared_ptr<DiskQuota> quota = quotas_[key].lock();
  if (quota != nullptr) return quota;
  // NOLINTNEXTLINE(modernize-make-shared): it takes no deleter.
  quota = std::shared_ptr<DiskQuota>(new DiskQuota(2 * options_.max_connection_bytes),
                                     [this, key](DiskQuota* unused) {
                                       quotas_.erase(key);
                                       delete unused;
                                     });
  quotas_[key] = quota;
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
  permit.payload_size = size;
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
  return Permit{*std::move(of_quota), *std::move(of_payloads), *std::move(of_pool), size};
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
                                               Task<Status> transfer,
                                               std::function<uint64_t()> get_position) {
  Transfer entry;
  entry.socket = &socket;
  entry.quota = &quota;
  entry.last_progress_time = entry.start_time = Scheduler::get_current().get_monotonic_time();
  entry.start_position = get_position();
  entry.get_position = std::move(get_position);
  transfers_.push_back(entry);
  co_return co_await transfer;
}

// Returns the oldest transfer of each socket if it is overdue and others wait for its space, in
// ascending order of moved_size.
std::vector<SharedBufferPool::Transfer*> SharedBufferPool::list_blocking_transfers(
    MonotonicTime now) {
  std::vector<Transfer*> blocking_transfers;
  std::set<const Socket*> sockets;
  for (Transfer& transfer : transfers_) {
    const uint64_t moved_size = transfer.get_position() - transfer.start_position;
    if (moved_size >= transfer.moved_size + min_progress_size) {
      transfer.moved_size = moved_size;
      transfer.last_progress_time = now;
    }
    if (now - transfer.start_time >= options_.slow_client_timeout &&
        pool_waiter_count_ + transfer.quota->waiter_count > 0 &&
        sockets.insert(transfer.socket).second) {
      blocking_transfers.push_back(&transfer);
    }
  }
  std::ranges::sort(blocking_transfers, {}, &Transfer::moved_size);
  return blocking_transfers;
}

void SharedBufferPool::evict_client(Socket& socket) {
  spdlog::warn("closing a slow NBD client that holds shared buffer space peer={}",
               socket.get_peer_address());
  transfers_.remove_if([&](const Transfer& transfer) { return transfer.socket == &socket; });
  for (EvictionWatch& watch : eviction_watches_) {
    if (watch.socket != &socket) continue;
    watch.has_occurred = true;
    if (watch.prepare_shutdown) watch.prepare_shutdown();
  }
  socket.shutdown();
}

void SharedBufferPool::watch_eviction(const Socket& socket, EvictionWatch& watch) {
  watch.socket = &socket;
  eviction_watches_.push_back(watch);
}

void SharedBufferPool::move_stalled_payloads() {
  if (pool_waiter_count_ == 0 || !is_rule_enforced("nbd.stalled_payloads_overflow")) return;
  uint64_t stalled_bytes = 0;
  std::vector<Socket*> evicted_sockets;
  for (const StallWatch& watch : stall_watches_) {
    std::vector<Permit*> permits;
    watch.list_stalled_permits(permits);
    bool is_overflow_full = false;
    for (Permit* permit : permits) {
      stalled_bytes += permit->payload_size;
      if (permit->payload_size == 0 || stalled_bytes <= options_.shared_buffer_bytes / 2) continue;
      std::optional<Semaphore::Permit> of_overflow =
          overflow_bytes_.try_acquire(permit->payload_size);
      is_overflow_full |= !of_overflow;
      if (!of_overflow) continue;
      stalled_bytes -= std::exchange(permit->payload_size, 0);
      permit->of_payloads = {};
      permit->of_pool = *std::move(of_overflow);
    }
    if (is_overflow_full && watch.resumable_socket != nullptr)
      evicted_sockets.push_back(watch.resumable_socket);
  }
  for (Socket* socket : evicted_sockets) evict_client(*socket);
}

// An evicted client starts again from its first byte. While any transfer advances, the link may be
// the cause, so the transfers that are furthest must be left to complete.
Task<> SharedBufferPool::evict_slow_clients() {
  const Duration timeout = options_.slow_client_timeout;
  for (MonotonicTime last_eviction_time = MonotonicTime::min(); total_waiter_count_ > 0;) {
    move_stalled_payloads();
    const MonotonicTime now = Scheduler::get_current().get_monotonic_time();
    const auto is_stalled = [&](const Transfer* transfer) {
      return now - transfer->last_progress_time >= timeout;
    };
    const std::vector<Transfer*> transfers = list_blocking_transfers(now);
    const size_t evictable_count =
        std::ranges::all_of(transfers, is_stalled) ? transfers.size() : transfers.size() / 2;
    std::vector<Transfer*> evicted_transfers;
    std::ranges::copy_if(std::span(transfers).first(evictable_count),
                         std::back_inserter(evicted_transfers), is_stalled);
    if (evicted_transfers.empty() && evictable_count > 0 && last_eviction_time <= now - timeout) {
      const auto stalled = std::ranges::find_if(transfers, is_stalled);
      evicted_transfers.push_back(stalled != transfers.end() ? *stalled : transfers.front());
    }
    for (const Transfer* transfer : evicted_transfers) {
      evict_client(*transfer->socket);
      last_eviction_time = now;
    }
    co_await sleep_for(timeout / 8);
  }
}

}  // namespace varve::nbd
