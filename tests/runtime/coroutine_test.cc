#include <gmock/gmock.h>

#include "runtime/combinators.h"
#include "runtime/cross_thread.h"
#include "runtime/semaphore.h"
#include "simulator/simulator.h"
#include "support/status_matchers.h"

namespace varve {
namespace {

using testing::ElementsAre;

Task<Result<int>> return_after(Duration delay, int value, std::shared_ptr<int> /*token*/ = {}) {
  co_await sleep_for(delay);
  co_return value;
}

template <typename MakeAwaitable>
Task<> await_and_record(MakeAwaitable make_awaitable, int value, std::vector<int>& values) {
  static_cast<void>(co_await make_awaitable());
  values.push_back(value);
}

Task<bool> wait_with_timeout(Condition& condition) { co_return co_await condition.wait_for(1s); }

class CoroutineTest : public testing::Test {
 protected:
  simulator::Simulator simulator_;
  std::vector<int> values_;
  Semaphore semaphore_{3};
  TaskGroup tasks_;
};

TEST_F(CoroutineTest, SchedulerOrdersReadyEndOfTurnNextTurnAndTimers) {
  Condition condition;
  tasks_.spawn(await_and_record([] { return sleep_for(2ms); }, 5, values_));
  tasks_.spawn(await_and_record([] { return sleep_for(1ms); }, 4, values_));
  simulator_.run([](Condition& ready, TaskGroup& tasks, std::vector<int>& values) -> Task<> {
    Scheduler& scheduler = Scheduler::get_current();
    co_await scheduler.wait_for_next_iteration();
    tasks.spawn(await_and_record([&] { return scheduler.wait_for_next_iteration(); }, 3, values));
    tasks.spawn(await_and_record([&] { return scheduler.wait_for_end_of_iteration(); }, 2, values));
    tasks.spawn(await_and_record([&] { return ready.wait(); }, 1, values));
    ready.notify_all();
    co_await tasks.wait_until_empty();
  }(condition, tasks_, values_));
  EXPECT_THAT(values_, ElementsAre(1, 2, 3, 4, 5));
}

TEST_F(CoroutineTest, TimedWaitTellsNotificationFromTimeout) {
  Condition condition;
  EXPECT_FALSE(simulator_.run(wait_with_timeout(condition)));
  simulator_.schedule_after(1ms, [&] { condition.notify_all(); });
  EXPECT_TRUE(simulator_.run(wait_with_timeout(condition)));
}

TEST_F(CoroutineTest, CancelledTaskDoesNotResumeEvenIfAlreadyWoken) {
  Condition condition;
  tasks_.spawn(await_and_record([&] { return condition.wait(); }, 1, values_));
  condition.notify_all();
  tasks_.cancel_all();
  simulator_.run_for(1s);
  EXPECT_TRUE(tasks_.empty());
  EXPECT_THAT(values_, ElementsAre());
}

TEST_F(CoroutineTest, FutureKeepsItsFirstValue) {
  const Future<int> future;
  future.set_value(1);
  future.set_value(2);
  EXPECT_EQ(simulator_.run(future.wait_for_value()), 1);
}

TEST_F(CoroutineTest, TimeoutDestroysTheTask) {
  const auto token = std::make_shared<int>();
  EXPECT_EQ(*simulator_.run(run_with_timeout(2s, return_after(1s, 7))), 7);
  EXPECT_EQ(simulator_.run(run_with_timeout(1s, return_after(2s, 7, token))).status().code(),
            StatusCode::kDeadlineExceeded);
  EXPECT_EQ(token.use_count(), 1);
}

TEST_F(CoroutineTest, WaitForAllRunsConcurrentlyAndKeepsOrder) {
  std::vector<Task<Result<int>>> tasks;
  for (const int value : {3, 1, 2}) tasks.push_back(return_after(value * 1s, value));
  EXPECT_THAT(simulator_.run(wait_for_all(std::move(tasks)), 4s), ElementsAre(3, 1, 2));
}

TEST_F(CoroutineTest, ForEachConcurrentlyStartsNoCallAfterAnError) {
  const Status status =
      simulator_.run(for_each_concurrently(100, 2, [&](size_t index) -> Task<Status> {
        values_.push_back(static_cast<int>(index));
        co_await sleep_for(index == 0 ? 10s : 1s);
        co_return index == 3 ? Status(StatusCode::kInternal, "") : Status();
      }));
  EXPECT_EQ(status.code(), StatusCode::kInternal);
  EXPECT_THAT(values_, ElementsAre(0, 1, 2, 3));
}

TEST_F(CoroutineTest, SemaphoreIsFirstInFirstOut) {
  std::optional<Semaphore::Permit> permit = semaphore_.try_acquire(2);
  for (const int count : {100, 1}) {
    tasks_.spawn(
        await_and_record([this, count] { return semaphore_.acquire(count); }, count, values_));
  }
  EXPECT_FALSE(semaphore_.try_acquire(1));
  permit.reset();
  simulator_.run(tasks_.wait_until_empty());
  EXPECT_THAT(values_, ElementsAre(100, 1));
  EXPECT_EQ(semaphore_.get_used_count(), 0);
}

TEST_F(CoroutineTest, CancelledSemaphoreRequestUnblocksLaterOnes) {
  const std::optional<Semaphore::Permit> permit = semaphore_.try_acquire(2);
  TaskGroup cancelled;
  cancelled.spawn(await_and_record([&] { return semaphore_.acquire(3); }, 3, values_));
  tasks_.spawn(await_and_record([&] { return semaphore_.acquire(1); }, 1, values_));
  cancelled.cancel_all();
  simulator_.run(tasks_.wait_until_empty());
  EXPECT_THAT(values_, ElementsAre(1));
}

TEST_F(CoroutineTest, RunsFunctionsOnWorkersAndOtherLoops) {
  EXPECT_EQ(simulator_.run(run_in_worker([] { return 7; })), 7);
  Runtime& target = simulator_.get_driver().get_host().add_runtime();
  EXPECT_EQ(simulator_.run(run_on(target, tasks_,
                                  []() -> Task<Runtime*> { co_return &Runtime::get_current(); })),
            &target);
}

}  // namespace
}  // namespace varve
