#include "gateway/file_job_queue.h"

#include <chrono>

namespace varve::gateway {

void FileJobQueue::run_job(ThreadPool::Job job) {
  constexpr std::chrono::milliseconds timeout{250};
  std::unique_lock lock(mutex_);
  jobs_.push_back(std::move(job));
  if (jobs_.size() > 1) return;
  ThreadPool::get_blocking_pool().submit_job(
      [queue = shared_from_this()] { queue->run_pending_jobs(); });
  is_empty_.wait_for(lock, timeout, [this] { return jobs_.empty(); });
}

void FileJobQueue::run_pending_jobs() {
  std::unique_lock lock(mutex_);
  for (; !jobs_.empty(); jobs_.pop_front()) {
    ThreadPool::Job job = std::move(jobs_.front());
    lock.unlock();
    job();
    lock.lock();
  }
  is_empty_.notify_all();
}

}  // namespace varve::gateway
