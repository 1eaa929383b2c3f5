#include "log/log_cluster.h"
#include "support/status_matchers.h"

namespace varve::log {
namespace {

constexpr Duration period = StreamOptions().max_batch_delay;

class PeriodicBatchesTest : public testing::Test {
 protected:
  PeriodicBatchesTest() { run_open_loop(50); }

  // Returns the number of batches that became durable.
  uint64_t run_open_loop(int period_count) {
    const BatchNumber first_batch = stream_.get_writer().get_durable_batch_number();
    for (int index = 0; index < 10 * period_count; ++index) {
      stream_.append_entry(100, WriteClass::asynchronous);
      stream_.get_cluster().run_for(period / 10);
    }
    return get_value(stream_.get_writer().get_durable_batch_number()) - get_value(first_batch);
  }

  TestStream stream_;
  DeferredInput& input_ = stream_.get_cluster().get_client(0).get_runtime().get_deferred_input();
};

TEST_F(PeriodicBatchesTest, SendsOneBatchPerPeriodAndStopsWhenIdle) {
  EXPECT_NEAR(run_open_loop(50), 50, 4);
  EXPECT_TRUE(input_.is_active());
  EXPECT_TRUE(stream_.wait_until_acknowledged(3 * period));
  stream_.get_cluster().run_for(50 * period);
  EXPECT_FALSE(input_.is_active());
  EXPECT_OK(stream_.recover_and_check());
}

TEST_F(PeriodicBatchesTest, SynchronousEntryWaitsForNoTick) {
  for (int index = 0; index < 10; ++index) {
    run_open_loop(2);
    const BatchNumber batch_number = stream_.append_entry(100).batch_number;
    stream_.get_cluster().run_for(period / 10);
    EXPECT_GT(stream_.append_entry(100, WriteClass::asynchronous).batch_number, batch_number);
    EXPECT_FALSE(input_.is_active());
  }
}

TEST_F(PeriodicBatchesTest, FencedWriterStopsDeferringInput) {
  ASSERT_OK(stream_.recover().status());
  run_open_loop(200);
  EXPECT_TRUE(stream_.get_writer().is_fenced());
  EXPECT_FALSE(input_.is_active());
}

// Four disks write twice per period in total.
class PairedEntriesTest : public testing::Test {
 protected:
  PairedEntriesTest() {
    for (int index = 0; index < 100; ++index) append_and_run(100, period / 2);
    stream_.get_cluster().run_for(2 * period);
  }

  BatchNumber append_and_run(uint32_t payload_size, Duration duration,
                             WriteClass write_class = WriteClass::asynchronous) {
    TestEntry entry = create_test_entry(++entry_count_, payload_size);
    entry.header.disk_id = DiskId{1 + entry_count_ % 4};
    const BatchNumber batch_number =
        stream_.get_writer().append(entry.header, entry.payload, write_class).batch_number;
    stream_.get_cluster().run_for(duration);
    return batch_number;
  }

  TestStream stream_;
  uint64_t entry_count_ = 0;
};

TEST_F(PairedEntriesTest, SecondEntrySendsTheBatchAtOnce) {
  for (int index = 0; index < 50; ++index) {
    const BatchNumber batch_number = append_and_run(100, period / 2);
    ASSERT_EQ(append_and_run(100, period / 2), batch_number);
    ASSERT_EQ(stream_.get_writer().get_durable_batch_number(), batch_number);
  }
}

TEST_F(PairedEntriesTest, LoneEntryLeavesAfterTheTimeout) {
  const BatchNumber batch_number = append_and_run(100, period * 2 / 3);
  EXPECT_LT(stream_.get_writer().get_durable_batch_number(), batch_number);
  stream_.get_cluster().run_for(period * 2 / 3);
  EXPECT_EQ(stream_.get_writer().get_durable_batch_number(), batch_number);
}

TEST_F(PairedEntriesTest, LargeOrSynchronousEntryWaitsForNoOther) {
  const BatchNumber large_batch = append_and_run(70'000, period / 10);
  const BatchNumber synchronous_batch = append_and_run(100, period / 10, WriteClass::synchronous);
  EXPECT_GT(synchronous_batch, large_batch);
  EXPECT_GT(append_and_run(100, period / 10), synchronous_batch);
}

}  // namespace
}  // namespace varve::log
