#include "gateway/helper_threads.h"

#include <spdlog/spdlog.h>

namespace varve::gateway {
namespace {

constexpr Duration min_sample_duration = 50ms;
// Below this share of busy time, two more wake-ups per request cost more than the queueing does.
constexpr double min_busy_share = 0.7;

}  // namespace

// A sample yields one move at most, so that the next sample shows its effect.
bool HelperThreads::is_loop_saturated() {
  const MonotonicTime now = runtime_.get_monotonic_time();
  if (now - sample_start_time_ < min_sample_duration) return false;
  const Duration busy_time = runtime_.get_busy_time();
  return busy_time - std::exchange(initial_busy_time_, busy_time) >=
         min_busy_share * (now - std::exchange(sample_start_time_, now));
}

std::optional<nbd::HelperLoop> HelperThreads::choose_helper() {
  if (max_thread_count_ == 0 || !is_loop_saturated()) return std::nullopt;
  const size_t index = choice_count_++ % max_thread_count_;
  if (index == threads_.size()) {
    Result<std::unique_ptr<LoopThread>> thread = LoopThread::start(fmt::format("helper-{}", index));
    if (!thread.ok()) {
      spdlog::warn("continuing with helper_thread_count={}: {}", index, thread.status());
      max_thread_count_ = index;
      return std::nullopt;
    }
    threads_.push_back(*std::move(thread));
  }
  return nbd::HelperLoop{&threads_[index]->get_runtime(), &threads_[index]->get_tasks()};
}

}  // namespace varve::gateway
