#include "support/uring_test.h"

namespace varve {
namespace {

class LoopSchedulerTest : public UringTest {
 protected:
  // Each step outlasts an iteration, so it needs a slice of its own.
  Task<> run_steps(Priority priority) {
    Runtime& loop = Runtime::get_current();
    while (step_priorities_.size() < step_count) {
      co_await yield_if_due(priority);
      step_priorities_.push_back(priority);
      iteration_numbers_.push_back(loop.get_iteration_number());
      const MonotonicTime end_time = loop.get_monotonic_time() + 2 * LoopScheduler::slice_duration;
      while (loop.get_monotonic_time() < end_time) {
      }
    }
  }

  Task<> run_competing_tasks() {
    TaskGroup tasks;
    for (int count = 0; count < 4; ++count) tasks.spawn(run_steps(Priority::scrub));
    tasks.spawn(run_steps(Priority::fold));
    co_await tasks.wait_until_empty();
  }

  static constexpr size_t step_count = 120;
  std::vector<Priority> step_priorities_;
  std::vector<uint64_t> iteration_numbers_;
};

TEST_F(LoopSchedulerTest, GrantsOneSlicePerIterationInProportionToTheWeights) {
  run(run_competing_tasks());
  EXPECT_EQ(std::ranges::adjacent_find(iteration_numbers_), iteration_numbers_.end());
  step_priorities_.resize(step_count);
  EXPECT_NEAR(std::ranges::count(step_priorities_, Priority::scrub), 20, 2);
}

TEST_F(LoopSchedulerTest, LongSliceHoldsSeveralSteps) {
  const auto run_with_long_slices = [&]() -> Task<> {
    const auto long_slices = Runtime::get_current().get_loop_scheduler().lengthen_slices();
    co_await run_steps(Priority::fold);
  };
  run(run_with_long_slices());
  const size_t iteration_count = iteration_numbers_.back() - iteration_numbers_.front();
  EXPECT_GT(iteration_count, step_count / 16);
  EXPECT_LT(iteration_count, step_count * 3 / 4);
}

}  // namespace
}  // namespace varve
