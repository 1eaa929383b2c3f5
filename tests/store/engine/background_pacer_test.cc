#include "store/engine/background_pacer.h"

#include <gmock/gmock.h>

#include "runtime/combinators.h"
#include "store/local_store_harness.h"
#include "support/status_matchers.h"

namespace varve::store {
namespace {

class BackgroundPacerTest : public testing::Test, public LocalStoreHarness {
 protected:
  void SetUp() override {
    options.get_last_append_time = [this] {
      return is_log_busy ? host.get_runtime().get_monotonic_time() : MonotonicTime::min();
    };
    options.busy_step_size = options.max_io_size;
    options.compaction_bytes_per_second = gibibyte;
    options.cleanup_delay = 1h;
    ASSERT_OK(start());
    ASSERT_OK(put(make_number_range(0, 1000)));
  }

  template <typename T>
  Duration measure_duration(Task<T> task) {
    const MonotonicTime start_time = host.get_runtime().get_monotonic_time();
    EXPECT_OK(run(std::move(task)));
    return host.get_runtime().get_monotonic_time() - start_time;
  }

  // Runs on the store's loop, whose clock the store reads.
  Task<> record_client_request() {
    store->record_client_request();
    co_return;
  }

  bool is_log_busy = false;
};

TEST_F(BackgroundPacerTest, ScrubYieldsToClientRequestsForTheBusyPeriod) {
  const Duration idle_duration = measure_duration(store->scrub(gibibyte));
  run(record_client_request());
  EXPECT_GT(measure_duration(store->scrub(gibibyte)), 2 * idle_duration);
  simulator.run_for(options.busy_period);
  EXPECT_LT(measure_duration(store->scrub(gibibyte)), 2 * idle_duration);
}

TEST_F(BackgroundPacerTest, CompactionYieldsToTheLogAndKeepsEveryObject) {
  ASSERT_OK(sweep(make_number_range(0, 1000, 2)));
  const Duration idle_duration = measure_duration(store->compact());
  is_log_busy = true;
  ASSERT_OK(sweep(make_number_range(0, 1000, 4)));
  // Half as many objects are copied this time.
  EXPECT_GT(measure_duration(store->compact()), idle_duration);
  ASSERT_OK(restart_after_power_loss());
  EXPECT_OK(verify_present(make_number_range(0, 1000, 4)));
}

TEST_F(BackgroundPacerTest, CompactionYieldsOnlyWhileItFreesMoreThanIsPut) {
  options.compaction_bytes_per_second = kibibyte;
  is_log_busy = true;
  ASSERT_OK(restart_after_power_loss());
  ASSERT_OK(sweep(make_number_range(0, 1000, 2)));
  std::optional<Result<CompactionResult>> result;
  Condition is_done;
  host.get_runtime().spawn(store_result(store->compact(), result, is_done));
  simulator.run_for(1s);
  ASSERT_OK(put(make_number_range(1000, 1100)));
  simulator.run_for(options.max_commit_size / kibibyte * 2s);
  ASSERT_FALSE(result);
  // The puts now exceed half of all garbage.
  ASSERT_OK(put(make_number_range(1100, 1400)));
  simulator.run_for(options.max_commit_size / kibibyte * 2s);
  ASSERT_TRUE(result && result->ok());
  EXPECT_GT((*result)->copied_bytes, 4 * options.max_commit_size);
}

TEST_F(BackgroundPacerTest, AStallDoesNotCauseALongerPause) {
  constexpr Duration stall = 10s;
  is_log_busy = true;
  const BackgroundPacer pacer(options);
  const auto yield_after_stall = [&]() -> Task<Status> {
    co_await pacer.yield_after_step(Scheduler::get_current().get_monotonic_time() - stall);
    co_return Status();
  };
  EXPECT_LT(measure_duration(yield_after_stall()), 1s);
  EXPECT_LT(WritePacing{.pause_factor = options.deferred_write_pause_factor}.get_pause(stall), 1s);
}

}  // namespace
}  // namespace varve::store
