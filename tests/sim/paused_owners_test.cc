#include <gtest/gtest.h>

#include "gateway/gateway.h"
#include "nbd/nbd_client.h"
#include "sim_harness/node_cluster.h"
#include "support/seed_range.h"
#include "support/status_matchers.h"

// Two of five owners stop at a random moment of a mixed load, with the default timeouts.

namespace varve {
namespace {

constexpr size_t node_count = 5;
constexpr uint64_t disk_size = mebibyte;

class PausedOwnersCluster : public NodeCluster {
 public:
  explicit PausedOwnersCluster(uint64_t seed) : NodeCluster(seed, node_count) {
    run_for(5s);
    gateway::GatewayOptions options;
    for (size_t index = 0; index < node_count; ++index)
      options.seed_addresses.push_back(get_host(index).get_name() + ":10809");
    simulator::SimulatedRuntime& driver = get_driver();
    for (size_t index = 0; index < node_count; ++index) {
      options.preferred_address = options.seed_addresses[index];
      auto& gateway = driver.get_host().create_object<gateway::Gateway>(driver, driver, options);
      const std::string address = *gateway.listen(fmt::format("/run/{}.sock", index));
      for (int count = 0; count < 2; ++count) add_disk(address);
    }
  }

  // Includes the requests that are still pending.
  Duration measure_max_latency() {
    TaskGroup tasks;
    for (const auto& client : clients_) {
      for (int count = 0; count < 2; ++count) tasks.spawn(send_requests(*client));
    }
    run_for(get_random().draw_duration({500ms, 3s}));
    const size_t first_index = get_random().draw_between(0, node_count - 1);
    get_host(first_index).pause();
    run_for(get_random().draw_duration({0us, 500us}));
    get_host((first_index + get_random().draw_between(1, node_count - 1)) % node_count).pause();
    run_for(2s);
    is_stopping_ = true;
    return run_until([&] { return tasks.empty(); }, 30s) ? max_latency_ : 30s;
  }

 private:
  Buffer draw_bytes(size_t size) {
    const Buffer bytes = Buffer::allocate_zeroed(size);
    for (size_t offset = 0; offset < size; offset += 512)
      copy_bytes(get_object_bytes(get_random().draw_word()), bytes.data() + offset);
    return bytes;
  }

  // Its first contents are folded, or in the log, depending on the seed.
  void add_disk(const std::string& gateway_address) {
    const std::string name = fmt::format("disk{}", clients_.size());
    admin::Change change;
    admin::NewDisk& disk = *change.mutable_create_disks()->add_disks();
    disk.set_name(name);
    disk.set_size_bytes(disk_size);
    EXPECT_OK(run(apply_change(change)));
    clients_.push_back(run(nbd::NbdClient::connect(get_driver(), gateway_address, name)).value());
    EXPECT_OK(run(clients_.back()->write(0, draw_bytes(disk_size))));
    run_for(get_random().draw_duration({0s, 2s}));
  }

  Task<> send_requests(nbd::NbdClient& client) {
    while (!is_stopping_) {
      const uint32_t size = get_random().draw_one_of({1, 1, 1, 16}) * block_size;
      const uint64_t offset = get_random().draw_between(0, disk_size / size - 1) * size;
      const Duration start_time = get_time();
      if (get_random().draw_bool(0.3)) {
        EXPECT_OK(co_await client.read(offset, size));
      } else {
        EXPECT_OK(co_await client.write(offset, draw_bytes(size)));
      }
      max_latency_ = std::max(max_latency_, get_time() - start_time);
      co_await sleep_for(get_random().draw_duration({0ms, 20ms}));
    }
  }

  std::vector<std::unique_ptr<nbd::NbdClient>> clients_;
  Duration max_latency_{};
  bool is_stopping_ = false;
};

TEST(PausedOwnersTest, NoRequestWaitsMuchLongerThanTheLease) {
  for (uint64_t seed = get_first_seed(); seed < get_first_seed() + get_seed_count(2); ++seed) {
    const Duration latency = PausedOwnersCluster(seed).measure_max_latency();
    EXPECT_LT(latency, 500ms) << "seed=" << seed;
  }
}

}  // namespace
}  // namespace varve
