// Admission while the store has little headroom, and is not full.

#include <random>

#include "disk/disk_cluster.h"
#include "runtime/combinators.h"

namespace varve::disk {
namespace {

// Each node owns one disk, and its device has free_bytes beside its reserved files.
class NearlyFullCluster : public DiskCluster {
 public:
  static constexpr uint32_t write_size = 4 * mebibyte;

  explicit NearlyFullCluster(uint64_t free_bytes) : DiskCluster(1, {.max_fold_delay = 1h}) {
    for (size_t index = 0; index < node_count; ++index) {
      EXPECT_OK(create_disk(get_disk_name(index), write_size));
      clients_.push_back(attach(index, get_disk_name(index)).value());
    }
    // The log's files must exist before the devices are limited.
    write_all_disks();
    for (size_t index = 0; index < node_count; ++index) EXPECT_OK(fold_disk(get_disk_name(index)));
    run_for(5s);
    for (size_t index = 0; index < node_count; ++index) {
      simulator::SimulatedDisk& device = get_host(index).get_disk();
      device.get_options().capacity_bytes = device.get_used_bytes() + free_bytes;
    }
    run_for(10s);
  }

  static std::string get_disk_name(size_t node_index) { return fmt::format("disk{}", node_index); }

  // Sends one write of new bytes to each disk at the same time.
  std::vector<Status> write_all_disks() {
    std::vector<std::string> texts(node_count, std::string(write_size, 0));
    std::vector<Task<Status>> writes;
    for (size_t index = 0; index < node_count; ++index) {
      std::ranges::generate(texts[index], std::mt19937(get_random().draw_word()));
      writes.push_back(submit_and_wait(clients_[index],
                                       {.length = write_size, .payload = to_bytes(texts[index])}));
    }
    return run(wait_for_all(std::move(writes)));
  }

 private:
  std::vector<TestClient> clients_;
};

TEST(NearlyFullStoreTest, LargeWriteIsRefusedOrFolded) {
  std::set<StatusCode> codes;
  for (const uint64_t free_bytes : {10 * mebibyte, 24 * mebibyte}) {
    NearlyFullCluster cluster(free_bytes);
    ASSERT_FALSE(cluster.get_store(0).is_full());
    for (size_t index = 0; const Status& status : cluster.write_all_disks()) {
      codes.insert(status.code());
      EXPECT_OK(cluster.fold_disk(cluster.get_disk_name(index++))) << "free_bytes=" << free_bytes;
    }
  }
  EXPECT_EQ(codes, (std::set{StatusCode::kOk, StatusCode::kResourceExhausted}));
}

}  // namespace
}  // namespace varve::disk
