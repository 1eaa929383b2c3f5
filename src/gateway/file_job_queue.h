#pragma once

#include <memory>

#include "runtime/thread_pool.h"

namespace varve::gateway {

// Runs file operations in order on the blocking pool, so that a stalled file system delays the
// event loop only once, and briefly. Thread-safe.
class FileJobQueue : public std::enable_shared_from_this<FileJobQueue> {
 public:
  // Waits for job, unless it exceeds a short timeout or an earlier job is still running.
  void run_job(ThreadPool::Job job);

 private:
  void run_pending_jobs();

  std::mutex mutex_;
  std::condition_variable is_empty_;
  std::deque<ThreadPool::Job> jobs_;  // The first is running.
};

}  // namespace varve::gateway
