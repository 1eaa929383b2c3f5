// Changes of the retention that no head has recorded yet.

#include "disk/disk_cluster.h"
#include "runtime/combinators.h"

namespace varve::disk {
namespace {

constexpr Duration initial_retention = 20s;

// Node 0 owns "a", whose sequences 1 and 2 are in a closed interval. No fold starts without a
// request.
class RetentionChangeTest : public testing::Test, public DiskCluster {
 protected:
  RetentionChangeTest() : DiskCluster(1, {.max_fold_delay = 1h}) {
    NewDisk disk = make_new_disk("a", test_disk_size);
    disk.settings.set_retention_ns(initial_retention.count());
    EXPECT_OK(run_admin(get_admin().create_disk(disk)));
    const TestClient client = attach(0, "a").value();
    for (const char* text : {"old", "mid"}) EXPECT_OK(write_text(client, text));
    EXPECT_OK(fold_disk("a"));
    run_for(initial_retention / 4);
    EXPECT_OK(run_admin(get_admin().expire_history()));
    EXPECT_OK(write_text(client, "new"));
    EXPECT_OK(fold_disk("a"));
  }

  void set_retention(Duration retention) {
    EXPECT_OK(run_admin(get_admin().change_settings("a", {.retention = retention})));
  }

  void set_device_latency(Duration latency) {
    for (size_t index = 0; index < node_count; ++index) {
      get_host(index).get_disk().get_options().latency = {latency, latency};
    }
  }

  // Returns while a fold that expires the history of "a" waits for the store.
  void start_expiring_fold() {
    run_for(2 * initial_retention);
    set_device_latency(300ms);
    tasks.spawn(store_result(get_node(node_count - 1).call(get_admin().expire_history()),
                             fold_status, has_fold_status));
    run_for(100ms);
  }

  void expect_successful_fold() {
    EXPECT_FALSE(fold_status.has_value());
    run_for(10s);
    EXPECT_OK(fold_status.value_or(absl::UnknownError("the fold still runs")));
    set_device_latency(1ms);
  }

  std::optional<Status> fold_status;
  Condition has_fold_status;
  TaskGroup tasks;
};

TEST_F(RetentionChangeTest, RunningFoldExpiresHistoryWithoutAChange) {
  start_expiring_fold();
  expect_successful_fold();
  EXPECT_EQ(check_contents(1, "a@1", "old").code(), StatusCode::kOutOfRange);
}

TEST_F(RetentionChangeTest, RunningFoldExpiresNothingAfterARaise) {
  start_expiring_fold();
  set_retention(1h);
  expect_successful_fold();
  EXPECT_OK(run_admin(get_admin().expire_history()));
  EXPECT_OK(collect_garbage());
  EXPECT_OK(check_contents(1, "a@1", "old"));
}

TEST_F(RetentionChangeTest, RunningFoldExpiresNothingAfterARaiseAndAShortening) {
  start_expiring_fold();
  set_retention(1h);
  set_retention(1s);
  expect_successful_fold();
  EXPECT_OK(check_contents(1, "a@1", "old"));
}

TEST_F(RetentionChangeTest, FrequentRaisesStarveNoFold) {
  start_expiring_fold();
  // Each of these retentions still expires the history.
  for (Duration increase = 1ms; increase < 200ms && !fold_status; increase += 1ms) {
    set_retention(initial_retention + increase);
    run_for(20ms);
  }
  EXPECT_OK(fold_status.value_or(absl::UnknownError("the fold still runs")));
}

TEST_F(RetentionChangeTest, RaiseOutlastsAShorteningBeforeTheNextFold) {
  constexpr Duration raised_retention = 5 * initial_retention;
  set_retention(raised_retention);
  set_retention(1s);
  run_for(raised_retention * 3 / 4);
  EXPECT_OK(run_admin(get_admin().expire_history()));
  EXPECT_OK(collect_garbage());
  EXPECT_OK(check_contents(1, "a@1", "old"));
  run_for(raised_retention / 2);
  EXPECT_OK(run_admin(get_admin().expire_history()));
  EXPECT_EQ(check_contents(1, "a@1", "old").code(), StatusCode::kOutOfRange);
}

TEST_F(RetentionChangeTest, ConcurrentChangesBlockWritesOnlyBriefly) {
  constexpr size_t disk_count = 60;
  std::vector<TestClient> clients;
  for (size_t index = 0; index < disk_count; ++index) {
    ASSERT_OK(create_disk(fmt::format("vm{}", index)));
    clients.push_back(attach(0, fmt::format("vm{}", index)).value());
  }
  get_etcd().get_options().latency = {25ms, 25ms};
  size_t changed_count = 0;
  const auto raise_retention = [&](std::string name) -> Task<> {
    EXPECT_OK(co_await get_node(node_count - 1)
                  .call(get_admin().change_settings(std::move(name), {.retention = 720h})));
    ++changed_count;
  };
  for (size_t index = 0; index < disk_count; ++index) {
    tasks.spawn(raise_retention(fmt::format("vm{}", index)));
  }
  Duration max_latency{};
  size_t write_count = 0;
  while (changed_count < disk_count) {
    run_for(50ms);
    const WallTime start_time = get_wall_time();
    EXPECT_OK(write_text(clients[disk_count - 1 - write_count++ % disk_count], "data"));
    max_latency = std::max(max_latency, get_wall_time() - start_time);
  }
  EXPECT_LT(max_latency / 1ms, 500);
}

}  // namespace
}  // namespace varve::disk
