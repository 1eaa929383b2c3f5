#pragma once

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "runtime/cross_thread.h"
#include "store/index/index_options.h"

namespace varve::store {

// Runs the jobs of one store on its helper loops. A job reads only immutable data and
// PackTable::erase_deleted, and returns its result to the store's loop, which makes every change.
// Thread: owned by the store's loop.
class HelperPool {
 public:
  explicit HelperPool(std::vector<HelperLoop> loops)
      : loops_(std::move(loops)), job_counts_(loops_.size()) {}

  // The jobs that can make progress at once.
  size_t get_concurrency() const { return std::max<size_t>(loops_.size(), 1); }

  // Returns the result of the Task job(), which runs on the loop with the fewest jobs, or on this
  // one if there is none. It may outlive a cancelled caller, so it must own what it uses.
  template <typename Job,
            typename T = decltype(std::declval<std::invoke_result_t<Job>>().await_resume())>
  Task<T> run_job(Job job) {
    if (loops_.empty()) co_return co_await job();
    const size_t index = std::ranges::min_element(job_counts_) - job_counts_.begin();
    ++job_counts_[index];
    const absl::Cleanup end_job = [this, index] { --job_counts_[index]; };
    co_return co_await run_on(*loops_[index].runtime, *loops_[index].tasks, std::move(job));
  }

 private:
  const std::vector<HelperLoop> loops_;
  std::vector<size_t> job_counts_;
};

}  // namespace varve::store
