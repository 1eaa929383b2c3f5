#include "runtime/uring_runtime.h"

#include <future>

#include "runtime/loop_thread.h"
#include "support/uring_test.h"

namespace varve {
namespace {

using UringRuntimeTest = UringTest;

TEST_F(UringRuntimeTest, SleepsUntilTheDeadlineWithoutSpinning) {
  const MonotonicTime start_time = runtime_->get_monotonic_time();
  const Duration initial_busy_time = runtime_->get_busy_time();
  run_for(300ms);
  EXPECT_GE(runtime_->get_monotonic_time() - start_time, 300ms);
  EXPECT_LT(runtime_->get_busy_time() - initial_busy_time, 150ms);
}

TEST_F(UringRuntimeTest, PollingServesTimersAndPostsAndIsNotBusyTime) {
  const Duration initial_busy_time = runtime_->get_busy_time();
  runtime_->poll_until(runtime_->get_monotonic_time() + 1h);
  run_for(300ms);
  EXPECT_LT(runtime_->get_busy_time() - initial_busy_time, 150ms);
  EXPECT_EQ(run(run_in_worker([] { return 7; })), 7);
}

TEST_F(UringRuntimeTest, DeferredEventsWaitForTheDeadlineButTimersDoNot) {
  const auto wait_for_worker = [&]() -> Task<Duration> {
    const MonotonicTime start_time = runtime_->get_monotonic_time();
    runtime_->defer_events_until(start_time + 1h);
    co_await sleep_for(1ms);
    runtime_->defer_events_until(start_time + 600ms);
    co_await run_in_worker([] {
      std::this_thread::sleep_for(300ms);
      return true;
    });
    co_return runtime_->get_monotonic_time() - start_time;
  };
  EXPECT_GE(run(wait_for_worker()), 600ms);
}

TEST_F(UringRuntimeTest, FunctionBetweenIterationsNeverOverlapsOne) {
  const std::unique_ptr<LoopThread> thread = LoopThread::start("other").value();
  Runtime& other = thread->get_runtime();
  std::promise<void> has_started, may_end;
  bool has_ended = false;
  other.post([&] {
    has_started.set_value();
    may_end.get_future().wait();
    has_ended = true;
  });
  has_started.get_future().wait();
  const auto expect_end = [&] { EXPECT_TRUE(has_ended); };
  EXPECT_FALSE(other.try_run_between_iterations(expect_end));
  may_end.set_value();
  while (!other.try_run_between_iterations(expect_end)) std::this_thread::yield();
}

TEST_F(UringRuntimeTest, RunsPostedCallbacksInOrderPerThread) {
  constexpr int thread_count = 4;
  constexpr int post_count = 20000;
  std::vector<int> next_indexes(thread_count);
  int remaining_count = thread_count * post_count;
  const Future<bool> is_done;
  const auto post_callbacks = [&](int thread_index) {
    for (int index = 0; index < post_count; ++index) {
      runtime_->post([&, thread_index, index] {
        EXPECT_EQ(next_indexes[thread_index]++, index);
        if (--remaining_count == 0) is_done.set_value(true);
      });
    }
  };
  std::vector<std::jthread> threads(thread_count);
  for (int index = 0; index < thread_count; ++index)
    threads[index] = std::jthread(post_callbacks, index);
  run(is_done.wait_for_value());
}

TEST_F(UringRuntimeTest, WakesSleepingLoopsInBothDirections) {
  const auto loop = LoopThread::start("test").value();
  for (int index = 0; index < 2000; ++index) {
    ASSERT_EQ(run(run_on(loop->get_runtime(), loop->get_tasks(),
                         [index]() -> Task<int> { co_return index; })),
              index);
  }
  EXPECT_NE(run(run_in_worker([] { return std::this_thread::get_id(); })),
            std::this_thread::get_id());
}

TEST_F(UringRuntimeTest, DestructionWaitsForTheWorkOfCancelledTasks) {
  std::atomic<bool> has_finished = false;
  const auto work = [&] {
    std::this_thread::sleep_for(100ms);
    has_finished = true;
    return Status();
  };
  run(run_with_timeout(1ms, run_in_worker(work))).IgnoreError();
  runtime_.reset();
  EXPECT_TRUE(has_finished);
}

TEST(LoopThreadTest, DestructionCancelsItsTasks) {
  auto loop = LoopThread::start("test").value();
  const auto resource = std::make_shared<int>();
  loop->spawn([resource]() -> Task<> { co_await sleep_for(1h); });
  loop.reset();
  EXPECT_EQ(resource.use_count(), 1);
}

}  // namespace
}  // namespace varve
