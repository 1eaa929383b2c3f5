#include "log/batch_pacer.h"

#include <gtest/gtest.h>

namespace varve::log {
namespace {

constexpr MonotonicTime start_time{1s};
constexpr Duration log_latency = 600us;

void append_entries(BatchPacer& pacer, size_t entry_count, MonotonicTime now = start_time) {
  for (size_t index = 0; index < entry_count; ++index) pacer.record_append(now);
}

void run_closed_loop(BatchPacer& pacer, size_t queue_depth) {
  for (int batch_index = 0; batch_index < 50; ++batch_index) {
    append_entries(pacer, queue_depth);
    pacer.record_send(queue_depth);
    pacer.record_acknowledgement(queue_depth);
  }
}

TEST(BatchPacerTest, SendsAtOnceAtQueueDepthOne) {
  BatchPacer pacer(4ms);
  run_closed_loop(pacer, 100);
  run_closed_loop(pacer, 1);
  append_entries(pacer, 1);
  EXPECT_EQ(pacer.get_send_time(log_latency), MonotonicTime::min());
}

TEST(BatchPacerTest, WaitsForNineTenthsOfTheUsualEntries) {
  BatchPacer pacer(4ms);
  run_closed_loop(pacer, 42);
  append_entries(pacer, 1);
  append_entries(pacer, 35, start_time + 100us);
  EXPECT_EQ(pacer.get_send_time(log_latency), start_time + 1ms);
  append_entries(pacer, 1, start_time + 200us);
  EXPECT_EQ(pacer.get_send_time(log_latency), MonotonicTime::min());
}

TEST(BatchPacerTest, PipelinesADeepQueue) {
  BatchPacer pacer(4ms);
  run_closed_loop(pacer, 256);
  append_entries(pacer, 63);
  EXPECT_GT(pacer.get_send_time(log_latency), start_time);
  append_entries(pacer, 1);
  EXPECT_EQ(pacer.get_send_time(log_latency), MonotonicTime::min());
}

TEST(BatchPacerTest, BoundsTheDelayWhenTheLogIsSlow) {
  BatchPacer pacer(4ms);
  run_closed_loop(pacer, 40);
  append_entries(pacer, 1);
  EXPECT_EQ(pacer.get_send_time(2ms), start_time + 2ms);
  EXPECT_EQ(pacer.get_send_time(1s), start_time + 4ms);
}

TEST(BatchPacerTest, OnlyTheFirstWriteAfterABurstWaits) {
  BatchPacer pacer(4ms);
  run_closed_loop(pacer, 100);
  append_entries(pacer, 1);
  pacer.record_send(1);
  pacer.record_acknowledgement(1);
  append_entries(pacer, 1);
  EXPECT_EQ(pacer.get_send_time(log_latency), MonotonicTime::min());
}

TEST(BatchPacerTest, IgnoresEntriesThatWaitForATick) {
  BatchPacer pacer(4ms);
  for (int batch_index = 0; batch_index < 50; ++batch_index) {
    EXPECT_EQ(pacer.get_send_time(log_latency), MonotonicTime::max());
    append_entries(pacer, 1);
    EXPECT_EQ(pacer.get_send_time(log_latency), MonotonicTime::min());
    pacer.record_acknowledgement(pacer.record_send(30));
  }
}

}  // namespace
}  // namespace varve::log
