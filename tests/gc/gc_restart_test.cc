#include "gc/gc_cluster.h"
#include "runtime/combinators.h"
#include "support/status_matchers.h"

namespace varve::gc {
namespace {

// Scheduled cycles of about half a minute of simulated time, while new blocks replace old ones.
class GcRestartTest : public testing::TestWithParam<uint64_t>, public GcCluster {
 protected:
  static constexpr uint64_t block_count = 600;

  static GcOptions get_slow_options() {
    GcOptions options = get_test_options();
    options.marks_per_batch = 4;
    options.max_marks_per_second = 60;
    options.schedule = {.retention = 16s, .min_interval = 1s, .usage_poll_interval = 1s};
    return options;
  }

  GcRestartTest() : GcCluster(GetParam(), get_slow_options()) {
    retention = 16s;
    for (int count = 0; count < 4; ++count) add_full_disk(block_count);
    get_client_node().get_runtime().spawn(write_continuously());
  }

  Task<> write_continuously() {
    constexpr uint64_t write_block_count = 50;
    for (uint64_t index = 0; !is_stopping; ++index) {
      const size_t disk_id = index % disks.size();
      const uint64_t block = index / disks.size() * write_block_count % block_count;
      disks.at(disk_id)->add_write(get_timestamp(), block * block_size,
                                   write_block_count * block_size, 1 + index * write_block_count);
      while (!(co_await fold_disk(disk_id)).ok()) co_await sleep_for(100ms);
      co_await sleep_for(2s);
    }
    has_stopped = true;
  }

  void restart_controller_or_node() {
    constexpr Duration outage_duration = 2500ms;
    if (random.draw_bool(0.5)) {
      stop_controller();
      run_for(outage_duration);
      start_controller();
    } else {
      const NodeId id{static_cast<uint32_t>(random.draw_between(2, 6))};
      get_store_host(id).cut_power();
      run_for(outage_duration);
      ASSERT_OK(restart_node(id));
    }
  }

  // Returns the duration of the next cycle, in which a restart begins after each restart_interval.
  Duration measure_cycle(int restart_count, Duration restart_interval) {
    const uint64_t epoch = read_record().last_summary().epoch();
    while (!read_record().has_open_cycle()) run_for(100ms);
    const Duration start_time = get_time();
    for (int number = 1; number <= restart_count; ++number) {
      run_for(start_time + number * restart_interval - get_time());
      EXPECT_EQ(read_record().last_summary().epoch(), epoch);
      restart_controller_or_node();
    }
    EXPECT_TRUE(wait_for_cycle_after(epoch));
    const GcSummary summary = read_record().last_summary();
    return Duration(summary.end_time_ns() - summary.start_time_ns());
  }

  // A cycle ends while its compaction runs, which can free two fifths of the stored bytes. The next
  // cycle starts after min_interval.
  uint64_t read_bytes_after_compaction() {
    run_for(900ms);
    return read_status().stored_bytes;
  }

  // Stored bytes rise and fall by over 25% within a cycle, so one sample per cycle has no peak.
  Task<> sample_stored_bytes() {
    for (; !is_stopping; co_await sleep_for(1s)) {
      const auto status = co_await store::get_store_status(get_client_node().get_context());
      const auto is_responsive = [](const auto& node) { return node.second.is_responsive; };
      if (!status.ok() || !std::ranges::all_of(status->nodes, is_responsive)) continue;
      min_bytes[half_index] = std::min(min_bytes[half_index], status->stored_bytes);
      peak_bytes[half_index] = std::max(peak_bytes[half_index], status->stored_bytes);
    }
  }

  simulator::Random random{GetParam()};
  size_t half_index = 0;  // Of the cycles with restarts.
  std::array<uint64_t, 2> min_bytes{UINT64_MAX, UINT64_MAX}, peak_bytes{};
  bool is_stopping = false;
  bool has_stopped = false;
};

TEST_P(GcRestartTest, FourRestartsPerCycleAtMostDoubleItAndStoredBytesStayLevel) {
  run_for(2min);
  start_controller();
  measure_cycle(0, {});
  const Duration baseline_duration = measure_cycle(0, {});
  const uint64_t baseline_bytes = read_bytes_after_compaction();
  get_client_node().get_runtime().spawn(sample_stored_bytes());
  // History expires in steps, which cause a peak about every five cycles. Each half needs one.
  for (int cycle_index = 0; cycle_index < 16; ++cycle_index) {
    half_index = cycle_index / 8;
    EXPECT_LT(measure_cycle(4, baseline_duration / 5) / 1ms, 2 * baseline_duration / 1ms);
    EXPECT_GE(read_record().last_summary().swept_node_count(), 4);
    const uint64_t stored_bytes = read_bytes_after_compaction();
    EXPECT_LT(stored_bytes, baseline_bytes * 3 / 2) << "cycle_index=" << cycle_index;
  }
  EXPECT_LT(peak_bytes[1], peak_bytes[0] * 5 / 4);
  EXPECT_LT(min_bytes[1], min_bytes[0] * 5 / 4);
  is_stopping = true;
  ASSERT_TRUE(run_until([&] { return has_stopped; }));
  stop_controller();
  EXPECT_OK(verify_all_disks());
}

INSTANTIATE_TEST_SUITE_P(Seeds, GcRestartTest, testing::Values<uint64_t>(1, 2, 29, 59));

TEST(GcResumptionTest, CycleEndsAlthoughNoControllerReachesAllStreams) {
  GcCluster cluster;
  cluster.add_full_disk(100);
  StreamId reachable_id{1};
  const auto mark_stream = [&](StreamId id) -> Task<Status> {
    while (id != reachable_id) co_await sleep_for(100ms);
    co_return Status();
  };
  for (const StreamId id : {StreamId{1}, StreamId{2}}) {
    cluster.stream_markers[id] = std::bind_front(std::cref(mark_stream), id);
  }
  EXPECT_FALSE(
      cluster.call(run_with_timeout(10s, cluster.get_coordinator().run_cycles({}, true))).ok());
  EXPECT_FALSE(cluster.read_record().open_cycle().has_sweep_summary());
  const uint64_t epoch = cluster.read_record().open_cycle().summary().epoch();

  reachable_id = StreamId{2};
  ASSERT_OK(
      cluster.call(run_with_timeout(10s, cluster.create_coordinator().run_cycles({}, false))));
  EXPECT_EQ(cluster.read_record().last_summary().epoch(), epoch);
  EXPECT_EQ(cluster.read_record().last_summary().swept_node_count(), 5);
}

}  // namespace
}  // namespace varve::gc
