#include "disk/disk_cluster.h"

namespace varve::disk {
namespace {

constexpr size_t busy_disk_count = 48;

struct Load {
  uint32_t write_size = block_size;
  size_t queue_depth = 1;
  Duration think_time{};
};

// What the disks of one call of add_disks have observed.
struct LoadResult {
  uint64_t written_bytes = 0;
  Duration max_latency{};
};

// The five nodes share one device, and node 0 owns all disks.
class SaturatedCluster : public DiskCluster {
 public:
  explicit SaturatedCluster(uint64_t max_in_flight_bytes = 256 * kibibyte)
      : DiskCluster(1, {.max_in_flight_bytes = max_in_flight_bytes}) {
    simulator::Random random(1);
    std::ranges::generate(payload_, [&] { return static_cast<char>(random.draw_word()); });
  }

  // The result is valid after run_load.
  const LoadResult& add_disks(size_t disk_count, Load load) {
    LoadResult& result = results_.emplace_back();
    for (size_t index = 0; index < disk_count; ++index) {
      const std::string name = fmt::format("disk{}-{}", results_.size(), index);
      EXPECT_OK(create_disk(name, payload_.size()));
      writers_.insert(writers_.end(), load.queue_depth, {attach(0, name).value(), load, &result});
    }
    return result;
  }

  // Starts writes for duration, and waits until all are acknowledged. The log takes two bytes of
  // the device per client byte.
  Status run_load(Duration duration, uint64_t device_bytes_per_second = 8 * mebibyte) {
    const auto bandwidth = std::make_shared<simulator::SimulatedBandwidth>(device_bytes_per_second);
    for (size_t node_index = 0; node_index < node_count; ++node_index)
      get_host(node_index).get_disk().get_options().bandwidth = bandwidth;
    TaskGroup tasks;
    for (const Writer& writer : writers_)
      tasks.spawn(write_until(writer, get_wall_time() + duration));
    if (run_until([&] { return tasks.empty(); }, duration + 30s)) return {};
    return make_error(StatusCode::kInternal, "write_count={} did not complete", tasks.size());
  }

 private:
  struct Writer {
    TestClient client;
    Load load;
    LoadResult* result;
  };

  Task<> write_until(Writer writer, WallTime end_time) {
    const exports::WriteRequest request{
        .length = writer.load.write_size,
        .payload = to_bytes(payload_).first(writer.load.write_size)};
    while (get_wall_time() < end_time) {
      const WallTime start_time = get_wall_time();
      EXPECT_OK(co_await submit_and_wait(writer.client, request));
      LoadResult& result = *writer.result;
      if (get_wall_time() < end_time) result.written_bytes += request.length;
      result.max_latency = std::max(result.max_latency, get_wall_time() - start_time);
      co_await sleep_for(writer.load.think_time);
    }
  }

  std::string payload_ = std::string(mebibyte, 0);
  std::deque<LoadResult> results_;
  std::vector<Writer> writers_;
};

Status check_latency(const LoadResult& result, Duration limit) {
  if (result.max_latency <= limit) return {};
  return make_error(StatusCode::kInternal, "a write waited for latency_ms={}",
                    result.max_latency / 1ms);
}

// At its fair share, the disk could write 512 KiB only every 6 s.
TEST(SaturatedDeviceTest, DiskDoesNotStallAfterALargeWrite) {
  expect_rule_is_necessary("disk.overdue_writes_pass", "a write waited", []() -> Status {
    SaturatedCluster cluster;
    cluster.add_disks(busy_disk_count, {.write_size = 16 * kibibyte});
    const LoadResult& large = cluster.add_disks(1, {.write_size = 512 * kibibyte});
    VARVE_RETURN_IF_ERROR(cluster.run_load(6s));
    return check_latency(large, 3s);
  });
}

// The busy disks are within their guaranteed rate, so they could put 12 MiB in flight at once.
TEST(SaturatedDeviceTest, QuietDiskWaitsOnlyForTheBoundOnBytesInFlight) {
  expect_rule_is_necessary("disk.reserve_keeps_in_flight_bound", "a write waited", []() -> Status {
    SaturatedCluster cluster;
    cluster.add_disks(busy_disk_count, {.write_size = 32 * kibibyte, .queue_depth = 8});
    const LoadResult& quiet = cluster.add_disks(1, {.think_time = 200ms});
    VARVE_RETURN_IF_ERROR(cluster.run_load(1s, 32 * mebibyte));
    return check_latency(quiet, 300ms);
  });
}

TEST(SaturatedDeviceTest, QuietDiskWaitsAtMostHalfASecondOnASlowDevice) {
  SaturatedCluster cluster(DiskServerOptions().max_in_flight_bytes);
  cluster.add_disks(busy_disk_count, {.write_size = 128 * kibibyte, .queue_depth = 2});
  const LoadResult& quiet = cluster.add_disks(1, {.think_time = 200ms});
  ASSERT_OK(cluster.run_load(2s, 20 * mebibyte));
  EXPECT_OK(check_latency(quiet, 500ms));
}

// With 1 MiB in flight, the disk could write 50 MiB per second.
TEST(SaturatedDeviceTest, LatencyOfAnUnsaturatedLogDoesNotLimitADiskToOneMebibyteInFlight) {
  SaturatedCluster cluster(DiskServerOptions().max_in_flight_bytes);
  const LoadResult& hot = cluster.add_disks(1, {.write_size = 128 * kibibyte, .queue_depth = 32});
  cluster.get_network().get_options().latency = {10ms, 10ms};
  ASSERT_OK(cluster.run_load(1s, 100 * gibibyte));
  EXPECT_GT(hot.written_bytes, 75 * mebibyte);
}

TEST(SaturatedDeviceTest, LatencyOfAnUnsaturatedLogRaisesTheBoundOfItsStream) {
  SaturatedCluster cluster(/*max_in_flight_bytes=*/mebibyte);
  const LoadResult& hot = cluster.add_disks(2, {.write_size = 128 * kibibyte, .queue_depth = 32});
  cluster.get_network().get_options().latency = {10ms, 10ms};
  ASSERT_OK(cluster.run_load(1s, 100 * gibibyte));
  EXPECT_GT(hot.written_bytes, 75 * mebibyte);
}

TEST(SaturatedDeviceTest, NoDiskMovesWhileMostLogDevicesAreSaturated) {
  SaturatedCluster cluster(DiskServerOptions().max_in_flight_bytes);
  ASSERT_OK(cluster.create_disk("movable"));
  ASSERT_OK(cluster.attach(0, {.export_name = "movable", .is_resumable = true}));
  auto& server = dynamic_cast<DiskServer&>(cluster.get_service(0).get_export_provider(0));
  const auto get_load = [&] {
    return cluster.get_node(0).get_runtime().run_in_scope(
        [&] { return server.get_streams().get_load(); });
  };
  cluster.add_disks(busy_disk_count, {.write_size = 128 * kibibyte});
  ThreadLoad saturated_load;
  cluster.schedule_after(7s, [&] { saturated_load = get_load(); });
  ASSERT_OK(cluster.run_load(8s));
  EXPECT_TRUE(saturated_load.is_congested());
  EXPECT_EQ(saturated_load.movable_disks_size(), 0);
  cluster.run_for(10s);
  EXPECT_EQ(get_load().movable_disks_size(), 1);
}

// By their number, the disks with large writes deserve a quarter of the bytes. They are always
// overdue, which adds at most half.
TEST(SaturatedDeviceTest, OverdueWritesLeaveAShareToTheOthers) {
  SaturatedCluster cluster;
  const LoadResult& small = cluster.add_disks(busy_disk_count, {.write_size = 16 * kibibyte});
  const LoadResult& large = cluster.add_disks(busy_disk_count / 3, {.write_size = 128 * kibibyte});
  ASSERT_OK(cluster.run_load(8s));
  const double small_share =
      static_cast<double>(small.written_bytes) / (small.written_bytes + large.written_bytes);
  EXPECT_GT(small_share, 0.375);
  EXPECT_LT(small_share, 0.75);
}

}  // namespace
}  // namespace varve::disk
