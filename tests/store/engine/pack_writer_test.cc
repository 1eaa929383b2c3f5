#include <gmock/gmock.h>

#include "runtime/device_scheduler.h"
#include "store/local_store_harness.h"
#include "support/status_matchers.h"

namespace varve::store {
namespace {

class PackWriterTest : public testing::Test, public LocalStoreHarness {
 protected:
  static constexpr Duration interval = 10s;

  void SetUp() override {
    options.deferred_commit_interval = interval;
    options.min_pack_size = options.max_pack_size = 64 * mebibyte;
    options.max_queued_bytes = options.max_commit_size = mebibyte;
    ASSERT_OK(start());
  }

  void spawn_deferrable_put(const ObjectNumbers& numbers) {
    spawn(store->put(get_numbered_objects(numbers), ObjectClass::block, epoch, Priority::fold));
    simulator.run_for(interval / 10);
  }

  // Returns consecutive numbers from 1 whose objects have at least byte_count stored bytes.
  static ObjectNumbers select_numbers(uint64_t byte_count) {
    ObjectNumbers numbers;
    for (uint64_t size = 0; size < byte_count;) {
      numbers.push_back(numbers.size() + 1);
      size += get_numbered_object(numbers.back()).bytes.size();
    }
    return numbers;
  }
};

TEST_F(PackWriterTest, DefersACommitUntilAnIntervalAfterThePreviousOne) {
  spawn_deferrable_put({1});
  EXPECT_OK(verify_present({1}));
  spawn_deferrable_put({2});
  spawn_deferrable_put({3});
  EXPECT_OK(verify_absent({2, 3}));
  simulator.run_for(interval * 5 / 4);
  EXPECT_OK(verify_present({2, 3}));
}

TEST_F(PackWriterTest, HighPriorityPutOfAQueuedObjectEndsTheDeferral) {
  spawn_deferrable_put({1});
  spawn_deferrable_put({2, 3});
  spawn(store->put({get_numbered_object(3)}, ObjectClass::block, epoch, Priority::client));
  simulator.run_for(interval / 10);
  EXPECT_OK(verify_present({2, 3}));
  EXPECT_EQ(store->get_usage().object_count, 3);
}

TEST_F(PackWriterTest, HalfFullCommitEndsTheDeferral) {
  spawn_deferrable_put({0});
  const ObjectNumbers numbers = select_numbers(options.max_commit_size * 3 / 4);
  spawn_deferrable_put(numbers);
  EXPECT_OK(verify_present(make_number_range(1, numbers.size() / 2)));
}

TEST_F(PackWriterTest, RecoversLargeAndSmallExtentsWithoutAFooter) {
  const ObjectNumbers numbers = select_numbers(options.max_commit_size * 5 / 2);
  ASSERT_OK(put(numbers));
  ASSERT_OK(put({0}));
  ASSERT_OK(restart_after_power_loss());
  EXPECT_OK(verify_present(make_number_range(0, numbers.size() + 1)));
  EXPECT_EQ(store->take_loss_report().loss_count, 0);
}

TEST_F(PackWriterTest, ClientPutDoesNotWaitInTheDeviceQueueOfCompaction) {
  DeviceScheduler& device = store->get_device_scheduler();
  host.get_runtime().run_in_scope([&] { device.record_request(Priority::client); });
  const auto run_step = [](DeviceScheduler& scheduler) -> Task<Status> {
    const DeviceScheduler::Permit permit =
        co_await scheduler.acquire(Priority::compaction, mebibyte);
    co_await sleep_for(5ms);
    co_return Status();
  };
  for (int count = 0; count < 100; ++count) spawn(run_step(device));
  spawn(store->put(get_numbered_objects({1}), ObjectClass::block, epoch, Priority::compaction));
  simulator.run_for(50ms);
  spawn(store->put(get_numbered_objects({2}), ObjectClass::block, epoch, Priority::client));
  simulator.run_for(10ms);
  EXPECT_EQ(store->get_usage().object_count, 2);
}

// Each sender has one put outstanding, and together they saturate the device.
class SlowPackWriterTest : public testing::Test, public LocalStoreHarness {
 protected:
  static constexpr uint64_t bytes_per_second = 2'000'000;

  void SetUp() override {
    options.min_pack_size = options.max_pack_size = 64 * mebibyte;
    options.memtable_entry_count = 1'000'000;
    ASSERT_OK(start());
    disk.get_options().bandwidth = std::make_shared<simulator::SimulatedBandwidth>(
        simulator::SimulatedBandwidth{bytes_per_second});
  }

  Task<Status> send_puts(Priority priority) {
    while (true) {
      const MonotonicTime start_time = host.get_runtime().get_monotonic_time();
      std::vector<EncodedObject> objects{get_numbered_object(next_number++)};
      const uint64_t size = objects.front().bytes.size();
      VARVE_CO_RETURN_IF_ERROR(
          co_await store->put(std::move(objects), ObjectClass::block, epoch, priority));
      put_bytes[priority] += size;
      max_durations[priority] =
          std::max(max_durations[priority], host.get_runtime().get_monotonic_time() - start_time);
    }
  }
  void spawn_senders(Priority priority, size_t sender_count) {
    for (size_t count = 0; count < sender_count; ++count) spawn(send_puts(priority));
  }
  void measure_puts() {
    simulator.run_for(1s);
    put_bytes.clear();
    max_durations.clear();
    simulator.run_for(4s);
  }
  double get_share(Priority priority) { return put_bytes[priority] / 4.0 / bytes_per_second; }

  uint64_t next_number = 0;
  std::map<Priority, uint64_t> put_bytes;
  std::map<Priority, Duration> max_durations;
};

TEST_F(SlowPackWriterTest, ClientPutPassesTheBacklog) {
  spawn_senders(Priority::fold, 200);
  spawn_senders(Priority::compaction, 200);
  spawn_senders(Priority::client, 1);
  measure_puts();
  const Duration commit_duration = Duration(1s) * options.max_commit_size / bytes_per_second;
  EXPECT_GT(put_bytes[Priority::client], 0);
  EXPECT_LT(max_durations[Priority::client], 2 * commit_duration);
  EXPECT_GT(get_share(Priority::fold) + get_share(Priority::compaction), 0.7);
}

TEST_F(SlowPackWriterTest, FoldsOutweighCompactionWhateverItsSenderCount) {
  spawn_senders(Priority::fold, 100);
  spawn_senders(Priority::compaction, 1000);
  measure_puts();
  EXPECT_GT(get_share(Priority::fold), 0.55);
  EXPECT_GT(get_share(Priority::compaction), 0.2);
}

TEST_F(SlowPackWriterTest, ClientsStarveNoOtherClass) {
  spawn_senders(Priority::client, 1000);
  spawn_senders(Priority::compaction, 100);
  measure_puts();
  EXPECT_GT(get_share(Priority::client), 0.6);
  // Expedited commits can halve its share of a sixth.
  EXPECT_GT(get_share(Priority::compaction), 0.075);
}

}  // namespace
}  // namespace varve::store
