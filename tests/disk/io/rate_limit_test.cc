#include "disk/disk_cluster.h"
#include "runtime/combinators.h"

namespace varve::disk {
namespace {

constexpr uint64_t max_bytes_per_second = mebibyte;

class RateLimitTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(cluster_.create_disk("a"));
    const TestClient client = cluster_.attach(0, "a").value();
    ASSERT_OK(cluster_.write_text(client, "first"));
    cluster_.detach(client);
  }
  void set_limit(uint64_t limit) {
    ASSERT_OK(cluster_.run_admin(
        cluster_.get_admin().change_settings("a", {.max_bytes_per_second = limit})));
  }
  // Returns the seconds until each of clients has been allowed request_count requests.
  double measure_requests(const std::vector<TestClient>& clients, int request_count,
                          uint64_t byte_count) {
    const auto send_requests = [&](TestClient client) -> Task<Status> {
      for (int count = 0; count < request_count; ++count) {
        if (client.get_attachment().has_rate_limit())
          VARVE_CO_RETURN_IF_ERROR(
              co_await client.get_attachment().wait_for_rate_limit(byte_count));
        co_await sleep_for(1ms);
      }
      co_return Status();
    };
    const WallTime start_time = cluster_.get_wall_time();
    EXPECT_OK(cluster_.run(for_each_concurrently(clients.size(), clients.size(), [&](size_t index) {
      return cluster_.get_node(clients[index].node_index).call(send_requests(clients[index]));
    })));
    return (cluster_.get_wall_time() - start_time) / 1.0s;
  }

  DiskCluster cluster_;
};

TEST_F(RateLimitTest, MovingADiskEarnsNoAllowance) {
  set_limit(max_bytes_per_second);
  double total_seconds = 0;
  for (size_t node_index = 1; node_index < 4; ++node_index) {
    const TestClient client = cluster_.attach(node_index, "a").value();
    total_seconds += measure_requests({client}, 1, 2 * max_bytes_per_second);
    cluster_.detach(client);
  }
  EXPECT_NEAR(total_seconds, 6, 0.1);
}

TEST_F(RateLimitTest, ResentRequestIsChargedOnceAndKeepsItsWait) {
  set_limit(max_bytes_per_second);
  const TestClient client = cluster_.attach(1, "a").value();
  for (int count = 0; count < 3; ++count) {
    const Status status = cluster_.run(cluster_.get_node(1).call(run_with_timeout(
        2s, client.get_attachment().wait_for_rate_limit(8 * max_bytes_per_second))));
    EXPECT_EQ(status.code(), StatusCode::kDeadlineExceeded);
  }
  EXPECT_NEAR(measure_requests({client}, 1, 8 * max_bytes_per_second), 2, 0.1);
}

TEST_F(RateLimitTest, IdleDiskStartsALargeRequestAtOnce) {
  const TestClient client = cluster_.attach(0, "a").value();
  set_limit(max_bytes_per_second);
  EXPECT_LT(measure_requests({client}, 1, 2 * max_bytes_per_second), 0.1);
  EXPECT_NEAR(measure_requests({client}, 1, 2 * max_bytes_per_second), 2, 0.1);
}

TEST_F(RateLimitTest, PastStatesOnAllNodesShareTheLimit) {
  set_limit(max_bytes_per_second);
  std::vector<TestClient> clients;
  for (const size_t node_index : {1, 1, 2, 2, 3, 3})
    clients.push_back(cluster_.attach(node_index, "a@1").value());
  cluster_.run_for(2s);
  EXPECT_NEAR(measure_requests(clients, 100, max_bytes_per_second / 50), 12, 0.5);
}

// At the share that it has on arrival, each request would take 24 s.
TEST_F(RateLimitTest, WaitingRequestOfAPastStateFollowsChangesOfItsShare) {
  set_limit(max_bytes_per_second);
  uint64_t allowed_bytes = 0;
  const auto send_request = [&](TestClient client, uint64_t byte_count) -> Task<> {
    EXPECT_OK(co_await cluster_.get_node(client.node_index)
                  .call(client.get_attachment().wait_for_rate_limit(byte_count)));
    allowed_bytes += byte_count;
  };
  TaskGroup requests;
  const WallTime start_time = cluster_.get_wall_time();
  for (const size_t share_count : {1, 2, 3}) {
    requests.spawn(send_request(cluster_.attach(share_count, "a@1").value(),
                                24 * max_bytes_per_second / share_count));
    cluster_.run_for(100ms);
  }
  for (int second = 0; second < 75; ++second) {
    cluster_.run_for(1s);
    ASSERT_LE(allowed_bytes,
              max_bytes_per_second * ((cluster_.get_wall_time() - start_time) / 1.0s));
  }
  EXPECT_TRUE(requests.empty());
}

TEST_F(RateLimitTest, ClientsOfALimitedDiskForceOneFoldASecond) {
  set_limit(max_bytes_per_second);
  const TestClient writer = cluster_.attach(0, "a").value();
  const WallTime start_time = cluster_.get_wall_time();
  for (size_t node_index = 0; node_index < DiskCluster::node_count; ++node_index) {
    ASSERT_OK(cluster_.write_text(writer, "next"));
    exports::ExportProvider& provider = cluster_.get_service(node_index).get_export_provider(0);
    ASSERT_OK(cluster_.run(
        cluster_.get_node(node_index).call(for_each_concurrently(8, 8, [&](size_t) -> Task<Status> {
          co_return (co_await provider.describe_export("a@now")).status();
        }))));
  }
  const double elapsed_seconds = (cluster_.get_wall_time() - start_time) / 1.0s;
  EXPECT_GE(elapsed_seconds, 4);
  EXPECT_LT(elapsed_seconds, 6);
}

TEST_F(RateLimitTest, OpenPastStateFollowsChangesOfTheLimit) {
  const TestClient client = cluster_.attach(1, "a@1").value();
  EXPECT_LT(measure_requests({client}, 10, max_bytes_per_second), 0.1);
  set_limit(max_bytes_per_second);
  measure_requests({client}, 1500, 0);
  EXPECT_GT(measure_requests({client}, 10, max_bytes_per_second), 8.9);
  set_limit(0);
  EXPECT_LT(measure_requests({client}, 10, max_bytes_per_second), 2.1);
}

}  // namespace
}  // namespace varve::disk
