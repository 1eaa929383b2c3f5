
#include <gmock/gmock.h>

#include "runtime/combinators.h"
#include "store/local_store_harness.h"
#include "support/status_matchers.h"

namespace varve::store {
namespace {

class BackgroundWorkTest : public testing::Test, public LocalStoreHarness {
 protected:
  void SetUp() override {
    options.scheduler.get_last_append_time = [this] {
      return is_log_busy ? host.get_runtime().get_monotonic_time() : MonotonicTime::min();
    };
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
    store->get_device_scheduler().record_request(Priority::client);
    co_return;
  }

  bool is_log_busy = false;
};

TEST_F(BackgroundWorkTest, ScrubYieldsToClientRequestsForTheBusyPeriod) {
  const Duration idle_duration = measure_duration(store->scrub(gibibyte));
  run(record_client_request());
  EXPECT_GT(measure_duration(store->scrub(gibibyte)), 2 * idle_duration);
  simulator.run_for(options.scheduler.contention_period);
  EXPECT_LT(measure_duration(store->scrub(gibibyte)), 2 * idle_duration);
}

TEST_F(BackgroundWorkTest, SmallReadsOfMarkingDoNotPauseForClients) {
  const auto read_one_by_one = [&](Priority priority) -> Task<Status> {
    for (const Hash& hash : get_numbered_hashes(make_number_range(0, 100))) {
      std::vector<Hash> hashes{hash};
      VARVE_CO_RETURN_IF_ERROR(
          co_await store->get(std::move(hashes), Verification::checksum, priority));
    }
    co_return Status();
  };
  const Duration idle_duration = measure_duration(read_one_by_one(Priority::marking));
  is_log_busy = true;
  EXPECT_LT(measure_duration(read_one_by_one(Priority::marking)), 2 * idle_duration);
  EXPECT_GT(measure_duration(read_one_by_one(Priority::scrub)), 4 * idle_duration);
}

TEST_F(BackgroundWorkTest, CompactionYieldsToTheLogAndKeepsEveryObject) {
  ASSERT_OK(sweep(make_number_range(0, 1000, 2)));
  const Duration idle_duration = measure_duration(store->compact());
  is_log_busy = true;
  ASSERT_OK(sweep(make_number_range(0, 1000, 4)));
  // Half as many objects are copied this time.
  EXPECT_GT(measure_duration(store->compact()), idle_duration);
  ASSERT_OK(restart_after_power_loss());
  EXPECT_OK(verify_present(make_number_range(0, 1000, 4)));
}

TEST_F(BackgroundWorkTest, CompactionStopsYieldingBeforeTheStoreIsFull) {
  is_log_busy = true;
  const auto measure_compaction = [&](double fold_reserve_fraction) {
    options.fold_reserve = {fold_reserve_fraction, UINT64_MAX};
    EXPECT_OK(restart_after_power_loss());
    EXPECT_OK(sweep({}));
    EXPECT_OK(run(store->compact()));
    EXPECT_OK(put(make_number_range(0, 2000)));
    EXPECT_OK(sweep(make_number_range(0, 2000, 2)));
    EXPECT_FALSE(store->get_usage().is_full);
    return measure_duration(store->compact());
  };
  const Duration yielding_duration = measure_compaction(0.01);
  EXPECT_LT(measure_compaction(0.3), yielding_duration * 2 / 3);
}

TEST_F(BackgroundWorkTest, CompactionYieldsOnlyWhileItFreesMoreThanIsPut) {
  is_log_busy = true;
  const auto measure_compaction = [&](uint64_t put_count) {
    EXPECT_OK(sweep({}));
    EXPECT_OK(run(store->compact()));
    EXPECT_OK(put(make_number_range(0, 2000)));
    EXPECT_OK(sweep(make_number_range(0, 2000, 2)));
    spawn(store->put(get_numbered_objects(make_number_range(2000, 2000 + put_count)),
                     ObjectClass::block, epoch));
    return measure_duration(store->compact());
  };
  const Duration yielding_duration = measure_compaction(1);
  // These puts exceed half of all garbage.
  EXPECT_LT(measure_compaction(800), yielding_duration * 2 / 3);
}

}  // namespace
}  // namespace varve::store
