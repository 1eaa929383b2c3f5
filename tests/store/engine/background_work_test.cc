
#include <gmock/gmock.h>

#include "runtime/combinators.h"
#include "runtime/device_scheduler.h"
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

TEST_F(BackgroundWorkTest, ClientReadPassesBackgroundReadsDuringTheBusyPeriod) {
  constexpr uint64_t bytes_per_second = 2'000'000;
  disk.get_options().bandwidth = std::make_shared<simulator::SimulatedBandwidth>(
      simulator::SimulatedBandwidth{bytes_per_second});
  const auto read = [&](ObjectNumbers numbers, Priority priority) -> Task<Status> {
    co_return (co_await store->get(get_numbered_hashes(numbers), Verification::checksum, priority))
        .status();
  };
  const auto measure_client_read = [&](Priority other_priority) {
    spawn(read(make_number_range(0, 200), other_priority));
    simulator.run_for(50ms);
    const Duration duration = measure_duration(read({0}, Priority::client));
    simulator.run_for(options.scheduler.contention_period);
    return duration;
  };
  const Duration step_duration = Duration(1s) * options.scheduler.step_size / bytes_per_second;
  for (size_t index = 1; index < priority_count; ++index) {
    run(record_client_request());
    EXPECT_LT(measure_client_read(static_cast<Priority>(index)), 3 * step_duration);
    EXPECT_GT(measure_client_read(static_cast<Priority>(index)), 4 * step_duration);
  }
}

TEST_F(BackgroundWorkTest, ClientReadPassesTheQueuedReadsOfAnUrgentCompaction) {
  disk.get_options().latency = {1ms, 1ms};
  is_log_busy = true;
  const auto read = [&](uint64_t number, Priority priority) -> Task<Status> {
    std::vector<Hash> hashes = get_numbered_hashes({number});
    co_return (co_await store->get(std::move(hashes), Verification::checksum, priority)).status();
  };
  measure_duration(read(0, Priority::client));
  const Duration idle_duration = measure_duration(read(0, Priority::client));
  store->get_device_scheduler().set_compaction_urgency(true);
  for (int count = 0; count < 2000; ++count) spawn(read(0, Priority::compaction));
  EXPECT_LT(measure_duration(read(0, Priority::client)), 2 * idle_duration);
}

TEST_F(BackgroundWorkTest, SmallReadsDoNotPauseForClients) {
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
  for (size_t index = 1; index < priority_count; ++index) {
    EXPECT_LT(measure_duration(read_one_by_one(static_cast<Priority>(index))),
              idle_duration * 5 / 4);
  }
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

// Each pack is in a table file of its own, so saving the table takes far longer than a flush.
TEST(SlowTableTest, PutsGoOnWhileTheManifestWaitsForTheTable) {
  constexpr uint64_t pack_count = 500;
  LocalStoreHarness harness;
  ASSERT_OK(harness.start());
  const ObjectNumbers dropped_numbers = make_number_range(0, 2 * pack_count, 2);
  for (const uint64_t number : dropped_numbers) {
    harness.store->skip_to_pack(PackId{static_cast<uint32_t>(256 * number)});
    ASSERT_OK(harness.put({number, number + 1, 100'000 + number}));
    ASSERT_OK(
        harness.run(harness.store->drop(get_numbered_hashes({100'000 + number}), harness.epoch)));
    ASSERT_OK(harness.run(harness.store->save_deletion_marks()));
  }
  harness.disk.get_options().latency = {20ms, 20ms};
  ASSERT_OK(harness.run(harness.store->drop(get_numbered_hashes(dropped_numbers), harness.epoch)));
  const auto read_manifest = [&] {
    const auto& contents = harness.disk.get_contents(harness.disk.list_files("manifest-").front());
    return std::string(to_string_view(contents.read(0, contents.get_size())));
  };
  const std::string initial_manifest = read_manifest();
  const ObjectNumbers new_numbers =
      make_number_range(10'000, 10'000 + 6 * harness.options.memtable_entry_count);
  for (const uint64_t first : make_number_range(10'000, new_numbers.back(), 32)) {
    ASSERT_OK(harness.put(make_number_range(first, first + 32)));
  }
  EXPECT_TRUE(read_manifest() == initial_manifest);
  ASSERT_OK(harness.restart_after_power_loss());
  EXPECT_OK(harness.verify_present(new_numbers));
  EXPECT_OK(harness.verify_present(make_number_range(1, 2 * pack_count, 2)));
}

}  // namespace
}  // namespace varve::store
