#include "disk/io/read_queue.h"

#include <random>

#include "base/metrics.h"
#include "disk/disk_cluster.h"
#include "runtime/combinators.h"

namespace varve::disk {
namespace {

constexpr size_t large_block_count = mebibyte / block_size;

// Readers of a device that serves one fetch at a time, in order of arrival.
class ReadQueueTest : public testing::Test {
 protected:
  static constexpr Duration block_duration = 4us;
  static constexpr size_t min_fetch_block_count = ReadQueue::min_fetch_bytes / block_size;
  static constexpr Duration window_duration =
      block_duration * (ReadQueue::window_bytes / block_size);

  struct TestReader : ReadQueue::Reader {
    using Reader::Reader;

    uint64_t block_count = 0;
    Duration max_latency{};
    Duration stall_duration{};
  };

  static MonotonicTime get_time() { return Scheduler::get_current().get_monotonic_time(); }

  Task<Status> fetch_blocks(TestReader& reader, size_t block_count) {
    device_free_time_ = std::max(device_free_time_, get_time()) +
                        block_duration * std::max(block_count, min_fetch_block_count);
    co_await sleep_until(device_free_time_ + reader.stall_duration);
    reader.block_count += block_count;
    co_return Status();
  }

  Task<> read_repeatedly(TestReader& reader, size_t block_count, Duration interval) {
    const auto fetch_slice = [&](size_t /*first_index*/, size_t slice_block_count) {
      return fetch_blocks(reader, slice_block_count);
    };
    for (;; co_await sleep_for(interval)) {
      const MonotonicTime start_time = get_time();
      reader.begin_read();
      Task<Status> fetch = reader.record_fetch(block_count)
                               ? reader.fetch_in_slices(block_count, fetch_slice)
                               : fetch_blocks(reader, block_count);
      (co_await fetch).IgnoreError();
      reader.end_read();
      reader.max_latency = std::max(reader.max_latency, get_time() - start_time);
    }
  }

  TestReader& start_reader(size_t block_count, size_t queue_depth, Duration interval = {}) {
    TestReader& reader = node_.create_object<TestReader>(queue_);
    TaskGroup& tasks = node_.create_object<TaskGroup>();
    const Scheduler::Scope scope(node_.get_runtime());
    while (tasks.size() < queue_depth) tasks.spawn(read_repeatedly(reader, block_count, interval));
    return reader;
  }
  TestReader& start_quiet_reader() { return start_reader(1, 1, 20ms); }

  // The readers' counts and latencies then describe only the last second.
  void measure_readers(std::initializer_list<TestReader*> readers) {
    cluster_.run_for(200ms);
    for (TestReader* reader : readers) {
      reader->block_count = 0;
      reader->max_latency = {};
    }
    cluster_.run_for(1s);
  }

  DiskCluster cluster_;
  SimulatedNode& node_ = cluster_.get_node(0);
  std::shared_ptr<ReadQueue> queue_ = std::make_shared<ReadQueue>();
  MonotonicTime device_free_time_;
};

TEST_F(ReadQueueTest, QuietReaderWaitsForOneWindowWhileTheDeviceStaysBusy) {
  TestReader& quiet = start_quiet_reader();
  TestReader& large = start_reader(large_block_count, 16);
  TestReader& small = start_reader(min_fetch_block_count, 128);
  measure_readers({&quiet, &large, &small});
  EXPECT_LE(quiet.max_latency, window_duration + 100us);
  EXPECT_GE(block_duration * (large.block_count + small.block_count), 900ms);
}

TEST_F(ReadQueueTest, BusyReadersGetEqualSharesWhateverTheirQueueDepths) {
  start_quiet_reader();
  TestReader& deep = start_reader(large_block_count, 32);
  TestReader& shallow = start_reader(large_block_count, 2);
  measure_readers({&deep, &shallow});
  EXPECT_NEAR(static_cast<double>(deep.block_count) / shallow.block_count, 1, 0.1);
}

TEST_F(ReadQueueTest, BusyReadersDoNotWaitWithoutAQuietOne) {
  start_reader(large_block_count, 4);
  start_reader(min_fetch_block_count, 128);
  cluster_.run_for(200ms);
  const prometheus::Counter& queued_reads = get_counter("varve_queued_reads_total", "");
  const double initial_count = queued_reads.Value();
  cluster_.run_for(1s);
  EXPECT_EQ(queued_reads.Value(), initial_count);
}

TEST_F(ReadQueueTest, StalledFetchesLeaveTheWindow) {
  start_quiet_reader();
  TestReader& stalled = start_reader(large_block_count, 4);
  TestReader& other = start_reader(large_block_count, 4);
  cluster_.run_for(200ms);
  stalled.stall_duration = 1min;
  measure_readers({&other});
  EXPECT_GE(block_duration * other.block_count, 900ms);
}

TEST(SlicedReadTest, BusyDiskReadsItsContentsBesideAQuietOne) {
  constexpr uint64_t disk_size = 8 * mebibyte;
  DiskCluster cluster(/*seed=*/1, {}, /*cache_bytes=*/16 * mebibyte, store::BlockLayout::stripes);
  std::string text(disk_size, '\0');
  std::ranges::generate(text, std::mt19937(1));
  ASSERT_OK(cluster.create_disk("busy", disk_size));
  ASSERT_OK(cluster.create_disk("quiet"));
  const TestClient busy = cluster.attach(0, "busy").value();
  const TestClient quiet = cluster.attach(0, "quiet").value();
  ASSERT_OK(cluster.write_text(busy, text));
  ASSERT_OK(cluster.write_text(quiet, "text"));
  ASSERT_OK(cluster.fold_disk("busy"));

  const prometheus::Counter& queued_reads = get_counter("varve_queued_reads_total", "");
  // Sequential reads take their blocks from the read-ahead, and the others fetch them.
  for (const uint64_t gap_size : {uint64_t{0}, uint64_t{512}}) {
    const double initial_count = queued_reads.Value();
    constexpr uint32_t length = 700 * kibibyte + 512;
    for (uint64_t offset = 0; offset + length <= disk_size; offset += length + gap_size) {
      ASSERT_EQ(cluster.read_text(quiet, 0, 4).value(), "text");
      ASSERT_TRUE(cluster.read_text(busy, offset, length).value() == text.substr(offset, length))
          << "offset=" << offset;
    }
    EXPECT_GT(queued_reads.Value(), initial_count) << "gap_size=" << gap_size;
  }
}

}  // namespace
}  // namespace varve::disk
