#pragma once

#include <map>
#include <string>

#include "base/ids.h"
#include "nbd/remote_server.h"
#include "runtime/semaphore.h"

namespace varve::gateway {

// Bounds the concurrent resumptions of a disk's past states per server, and lowers that bound while
// they time out. A server completes an abandoned attempt, which commits a pin, so unbounded retries
// can exceed etcd's throughput indefinitely. Attempts for different disks or servers never wait for
// each other. Thread: one event loop.
class ResumptionLimiter {
 public:
  explicit ResumptionLimiter(Duration attempt_timeout) : attempt_timeout_(attempt_timeout) {}

  // The wait for a slot and the handshake each fail with kDeadlineExceeded after attempt_timeout.
  Task<Result<nbd::OpenResult>> resume_snapshot(nbd::RemoteServer& server,
                                                nbd::ExportChoice choice);
  void remove_unused_limits(MonotonicTime now);

 private:
  struct DiskLimit {
    size_t attempt_count = 0;  // Waiting or running.
    MonotonicTime overload_end_time = MonotonicTime::min();
    std::map<std::string, Semaphore> slots_by_address;
  };

  const Duration attempt_timeout_;
  std::map<DiskId, DiskLimit> limits_;
};

}  // namespace varve::gateway
