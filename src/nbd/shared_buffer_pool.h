#pragma once

#include <functional>
#include <map>

#include "base/ids.h"
#include "nbd/nbd_options.h"
#include "runtime/semaphore.h"
#include "runtime/socket.h"
#include "runtime/task_group.h"

namespace varve::nbd {

// Bounds the bytes of large payloads and replies that the connections of one thread buffer. No disk
// can take more than its quota, and payloads, which may wait long for admission, leave a fifth of
// the pool to replies. A slow client may lose its space while others wait for it.
//
// The payloads of stalled disks keep at most half of the payloads' space from others. They take
// only spare space, and those of disks that stall later move to an overflow of that size. If
// that is full, gateways lose those connections, and resend the writes. Thread: one event loop.
class SharedBufferPool {
 public:
  // What the connections of one disk may hold together. It must outlive its permits.
  struct DiskQuota {
    explicit DiskQuota(uint64_t size) : payload_bytes(size), reply_bytes(size) {}

    Semaphore payload_bytes;
    Semaphore reply_bytes;
    size_t waiter_count = 0;
  };
  struct Permit {
    Semaphore::Permit of_quota;
    Semaphore::Permit of_payloads;
    Semaphore::Permit of_pool;  // Or of the overflow.
    uint64_t payload_size = 0;  // Zero for a reply, and in the overflow.
  };

  explicit SharedBufferPool(const NbdServerOptions& options)
      : options_(options),
        payload_bytes_(options.shared_buffer_bytes),
        total_bytes_(options.shared_buffer_bytes / 4 * 5),
        overflow_bytes_(options.shared_buffer_bytes / 2) {}

  // The id zero represents all handshakes. A disk's read-only exports have a quota of their own,
  // since in a gateway their requests hold it while they wait for their own rate limit.
  std::shared_ptr<DiskQuota> get_quota(DiskId disk_id, bool is_read_only = false);
  Task<Permit> acquire_for_reply(DiskQuota& quota, uint64_t size);
  Task<Permit> acquire_for_payload(DiskQuota& quota, uint64_t size);
  std::optional<Permit> try_acquire_for_payload(DiskQuota& quota, uint64_t size);
  // Whether a connection may buffer a payload that waits behind others, or for a stalled disk.
  bool has_spare_space(uint64_t size) const {
    return payload_bytes_.get_used_count() + overflow_bytes_.get_used_count() + size <=
           options_.shared_buffer_bytes / 2;
  }
  // Awaits transfer, which waits for the client of socket while the caller holds a permit. May
  // shut socket down if that outlasts slow_client_timeout while others wait for the pool or for
  // quota. get_position counts the bytes that have moved; without it the client counts as stalled.
  Task<Status> wait_for_client(
      Socket& socket, const DiskQuota& quota, Task<Status> transfer,
      std::function<uint64_t()> get_position = [] { return 0; });

  // A socket that the pool has shut down reads as if its client had closed it.
  struct EvictionWatch : ListHook {
    const Socket* socket = nullptr;
    bool has_occurred = false;
    std::function<void()> prepare_shutdown;  // It may be empty.
  };
  // Updates watch until that is destroyed.
  void watch_eviction(const Socket& socket, EvictionWatch& watch);

  // Appends the permits of one connection's queued writes, if its disk is stalled.
  struct StallWatch : ListHook {
    std::function<void(std::vector<Permit*>&)> list_stalled_permits;
    Socket* resumable_socket = nullptr;  // Null unless the client would resend its writes.
  };
  // Calls watch while others wait for the pool, until it is destroyed.
  void watch_stalls(StallWatch& watch) { stall_watches_.push_back(watch); }

 private:
  struct Transfer : ListHook {
    Socket* socket = nullptr;
    const DiskQuota* quota = nullptr;
    MonotonicTime start_time;
    std::function<uint64_t()> get_position;
    uint64_t start_position = 0;
    uint64_t moved_size = 0;  // As of last_progress_time.
    MonotonicTime last_progress_time;
  };

  Task<Semaphore::Permit> acquire_bytes(Semaphore& bytes, uint64_t size, size_t& waiter_count);
  std::vector<Transfer*> list_blocking_transfers(MonotonicTime now);
  void evict_client(Socket& socket);
  void move_stalled_payloads();
  Task<> evict_slow_clients();

  const NbdServerOptions& options_;
  Semaphore payload_bytes_;
  Semaphore total_bytes_;
  Semaphore overflow_bytes_;
  std::map<std::pair<DiskId, bool>, std::weak_ptr<DiskQuota>> quotas_;
  size_t pool_waiter_count_ = 0;
  size_t total_waiter_count_ = 0;  // With those that wait for a quota.
  IntrusiveList<EvictionWatch> eviction_watches_;
  IntrusiveList<StallWatch> stall_watches_;
  IntrusiveList<Transfer> transfers_;  // Oldest first.
  TaskGroup tasks_;
};

}  // namespace varve::nbd
