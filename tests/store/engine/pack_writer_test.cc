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

}  // namespace
}  // namespace varve::store
