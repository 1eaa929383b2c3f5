#include "gc/gc_cluster.h"
#include "support/status_matchers.h"

namespace varve::gc {
namespace {

// Two coordinators collect continuously, with a short retention, while few contents are written
// again and again, disks are cloned, restored and deleted, and store nodes fail.
class GcFaultTest : public testing::TestWithParam<uint64_t>, public GcCluster {
 protected:
  GcFaultTest() : GcCluster(GetParam()) {
    retention = 3s;
    enable_random_fault_points();
    delay_commit = [this]() -> Task<> {
      if (random.draw_bool(0.1)) co_await sleep_for(random.draw_duration({0s, 2s}));
    };
  }

  Task<> change_disks() {
    while (!is_stopping) {
      co_await sleep_for(random.draw_duration({0s, 400ms}));
      const auto& [disk_id, disk] = random.draw_element(disks);
      for (uint64_t count = random.draw_below(6); count > 0; --count) {
        disk->add_random_entry(get_timestamp(), random, 150);
      }
      while (!(co_await fold_disk(disk_id)).ok()) co_await sleep_for(100ms);
      if (random.draw_bool(0.1)) {
        // A clone that loses the race with an epoch is not created.
        (co_await add_clone(*disk, disk->draw_retained_sequence(random))).IgnoreError();
      }
      if (disks.size() > 3) EXPECT_OK(co_await delete_disk(disks.begin()->first));
    }
    --running_task_count;
  }

  Task<> collect_continuously(GcCoordinator& coordinator, Duration max_pause) {
    while (!is_stopping) {
      co_await sleep_for(random.draw_duration({0s, max_pause}));
      const Result<GcCycleRecord> record = co_await coordinator.run_cycles({}, true);
      if (record.ok()) deleted_count += record->last_summary().deleted_object_count();
      if (record.ok()) EXPECT_EQ(record->damage().disks_size(), 0);
    }
    --running_task_count;
  }

  void inject_fault() {
    const NodeId id{static_cast<uint32_t>(random.draw_between(2, 6))};
    simulator::Host& host = get_store_host(id);
    const Duration duration = random.draw_duration({0s, 4s});
    const uint64_t choice = random.draw_below(3);
    if (choice == 0) {
      const simulator::SimulatedNetwork::BlockId block_id = get_network().isolate(host);
      run_for(duration);
      get_network().unblock(block_id);
    } else if (choice == 1) {
      host.pause();
      run_for(duration);
      host.resume();
    } else {
      host.cut_power();
      run_for(duration);
      ASSERT_OK(restart_node(id));
    }
  }

  simulator::Random random{GetParam()};
  bool is_stopping = false;
  int running_task_count = 3;
  uint64_t deleted_count = 0;
};

TEST_P(GcFaultTest, EveryRetainedStateKeepsAllItsBlocks) {
  add_full_disk(30);
  get_etcd().get_options().stale_read_probability = 0.1;
  get_etcd().get_options().commit_fault_probability = 0.01;
  simulator::SimulatedRuntime& runtime = get_client_node().get_runtime();
  runtime.spawn(change_disks());
  runtime.spawn(collect_continuously(get_coordinator(), 0s));
  runtime.spawn(collect_continuously(create_coordinator(), 20s));
  for (int fault_count = 0; fault_count < 5; ++fault_count) {
    run_for(random.draw_duration({2s, 8s}));
    inject_fault();
  }
  is_stopping = true;
  ASSERT_TRUE(run_until([&] { return running_task_count == 0; }));
  EXPECT_GT(deleted_count, 0);
  ASSERT_OK(verify_all_disks());

  get_etcd().get_options() = {};
  run_for(5s);
  ASSERT_OK(wait_until_repaired());
  while (!disks.empty()) ASSERT_OK(call(delete_disk(disks.begin()->first)));
  ASSERT_OK(run_cycle());
  EXPECT_EQ(count_all_copies(), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, GcFaultTest, testing::Range<uint64_t>(1, 7));

}  // namespace
}  // namespace varve::gc
