#include "disk/disk_cluster.h"

namespace varve::disk {
namespace {

constexpr size_t disk_count = 24;
constexpr uint64_t disk_size = mebibyte;
constexpr uint32_t write_size = 64 * kibibyte;

// Node 1 takes over unfolded writes that need two seconds of its link.
TEST(TakeoverTrafficTest, RecoveredPayloadsAreReadOnceAndDelayNoClient) {
  DiskCluster cluster(1, {.fold_threshold_bytes = gibibyte, .max_fold_delay = 1h});
  // All writes are equal, since in this cluster a fold's puts would share the log's connections.
  std::string text(write_size, 0);
  std::ranges::generate(text, std::mt19937(1));
  for (size_t index = 0; index < disk_count; ++index) {
    const std::string name = fmt::format("disk{}", index);
    ASSERT_OK(cluster.create_disk(name, disk_size));
    const TestClient client = cluster.attach(0, name).value();
    for (uint64_t offset = 0; offset < disk_size; offset += write_size) {
      ASSERT_OK(cluster.run(cluster.submit_and_wait(
          client, {.offset = offset, .length = write_size, .payload = to_bytes(text)})));
    }
  }
  ASSERT_OK(cluster.create_disk("quiet"));
  const TestClient quiet_client = cluster.attach(1, "quiet").value();
  for (size_t index = 0; index < DiskCluster::node_count; ++index)
    cluster.get_network().set_link_rate(cluster.get_host(index), 12'500'000);
  cluster.get_host(0).kill();

  const uint64_t initial_bytes = cluster.get_host(1).get_traffic().received_bytes;
  std::vector<TestClient> clients;
  clients.reserve(disk_count);
  for (size_t index = 0; index < disk_count; ++index)
    clients.push_back(cluster.attach(1, fmt::format("disk{}", index)).value());
  Duration max_latency{};
  for (const Duration end_time = cluster.get_time() + 8s; cluster.get_time() < end_time;) {
    Duration start_time = cluster.get_time();
    ASSERT_OK(cluster.write_text(quiet_client, "quiet"));
    max_latency = std::max(max_latency, cluster.get_time() - start_time);
    start_time = cluster.get_time();
    ASSERT_EQ(cluster.read_text(clients.back(), disk_size - write_size, write_size).value(), text);
    max_latency = std::max(max_latency, cluster.get_time() - start_time);
    cluster.run_for(50ms);
  }
  ASSERT_OK(cluster.fold_disk(fmt::format("disk{}", disk_count - 1)));
  EXPECT_LT(max_latency, 300ms);
  EXPECT_LT(cluster.get_host(1).get_traffic().received_bytes - initial_bytes,
            disk_count * disk_size * 3 / 2);
}

}  // namespace
}  // namespace varve::disk
