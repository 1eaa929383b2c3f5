#include "base/metrics.h"
#include "disk/delayed_store_client.h"
#include "disk/disk_cluster.h"

namespace varve::disk {
namespace {

constexpr uint64_t disk_size = 16 * mebibyte;

// Node 0 owns all disks. Four write as fast as they can, and the others send a few small writes.
class LoadedCluster : public DiskCluster {
 public:
  explicit LoadedCluster(size_t quiet_disk_count)
      : DiskCluster(1, {}, mebibyte, store::BlockLayout::stripes) {
    for (size_t index = 0; index < busy_disk_count + quiet_disk_count; ++index) {
      const std::string name = fmt::format("disk{}", index);
      EXPECT_OK(create_disk(name, disk_size));
      clients_.push_back(attach(0, name).value());
    }
  }

  void set_latencies(simulator::DurationRange network, simulator::DurationRange device) {
    get_network().get_options().latency = network;
    for (size_t node_index = 0; node_index < node_count; ++node_index)
      get_host(node_index).get_disk().get_options().latency = device;
  }

  void start_writers() {
    for (size_t index = 0; index < clients_.size(); ++index) {
      const bool is_busy = index < busy_disk_count;
      for (int count = 0; count < (is_busy ? 8 : 1); ++count)
        writers_.spawn(write_repeatedly(clients_[index], is_busy));
    }
  }

  // Returns the acknowledged MiB per second.
  double measure_write_rate(Duration duration) {
    written_bytes_ = 0;
    run_for(duration);
    return static_cast<double>(written_bytes_) / mebibyte / (duration / 1.0s);
  }

 private:
  static constexpr size_t busy_disk_count = 4;

  // Each block is unique, and compresses to a few bytes.
  Task<> write_repeatedly(TestClient client, bool is_busy) {
    std::string payload(is_busy ? 128 * kibibyte : 512, 'x');
    while (true) {
      for (size_t offset = 0; offset < payload.size(); offset += block_size)
        std::memcpy(&payload[offset], &++block_count_, sizeof(block_count_));
      const uint64_t offset = random_.draw_word() % (disk_size / payload.size()) * payload.size();
      EXPECT_OK(co_await submit_and_wait(client, {.offset = offset,
                                                  .length = static_cast<uint32_t>(payload.size()),
                                                  .payload = to_bytes(payload)}));
      written_bytes_ += payload.size();
      if (!is_busy) co_await sleep_for(200ms);
    }
  }

  simulator::Random random_{1};
  std::vector<TestClient> clients_;
  uint64_t block_count_ = 0;
  uint64_t written_bytes_ = 0;
  TaskGroup writers_;
};

// The delay stands for stores that serve other work first. It leaves their bandwidth unlimited.
TEST(FoldThroughputTest, LatencyOfPutsDoesNotCollapseTheWriteRate) {
  LoadedCluster cluster(20);
  cluster.set_latencies({5ms, 10ms}, {5ms, 10ms});
  dynamic_cast<DelayedStoreClient&>(cluster.get_store(0)).delay_large_puts(1, 400ms);
  cluster.start_writers();
  cluster.run_for(6s);
  EXPECT_GT(cluster.measure_write_rate(4s), 50);
}

// Each put costs every store node a sync.
TEST(FoldThroughputTest, SmallMergesShareAPut) {
  constexpr size_t disk_count = 20;
  DiskCluster cluster(1, {.max_fold_delay = 1h, .history = {.max_overlay_update_count = 16}});
  for (size_t index = 0; index < disk_count; ++index) {
    const std::string name = fmt::format("disk{}", index);
    ASSERT_OK(cluster.create_disk(name));
    const TestClient client = cluster.attach(0, name).value();
    for (const char byte : {'a', 'b', 'c'})
      ASSERT_OK(cluster.write_text(client, std::string(16 * block_size, byte)));
  }
  const auto& store = dynamic_cast<DelayedStoreClient&>(cluster.get_store(0));
  const prometheus::Counter& merged_block_count =
      get_counter("varve_history_merged_blocks_total", "Block hashes written by layer merges");
  const double initial_block_count = merged_block_count.Value();
  const size_t initial_put_count = store.get_put_count();
  ASSERT_OK(cluster.fold_disk("disk0"));
  cluster.run_for(1s);
  EXPECT_EQ(merged_block_count.Value() - initial_block_count, disk_count * 16);
  EXPECT_LT(store.get_put_count() - initial_put_count, disk_count / 2);
}

}  // namespace
}  // namespace varve::disk
