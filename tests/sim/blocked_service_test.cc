#include <gmock/gmock.h>

#include "nbd/nbd_client.h"
#include "sim_harness/node_cluster.h"
#include "support/status_matchers.h"

// Nodes that respond to small control messages, but whose peers cannot use their other services.
// The timeouts are the defaults, in virtual time.

namespace varve {
namespace {

using testing::Contains;
using testing::HasSubstr;

constexpr int log_port = 7001, store_port = 7002, server_port = 7003, nbd_port = 10809;
constexpr size_t mtu = 1500;
constexpr Duration lost_after = 5min;

// One disk behind the gateway, whose client writes and reads 8 KiB in a loop.
class LoadedCluster : public NodeCluster {
 public:
  explicit LoadedCluster(uint64_t seed = 1) : NodeCluster(seed, /*node_count=*/5) {
    run_for(5s);
    admin::Change change;
    admin::NewDisk& disk = *change.mutable_create_disks()->add_disks();
    disk.set_name("a");
    disk.set_size_bytes(mebibyte);
    VARVE_CHECK(run(apply_change(change)).ok(), "cannot create the disk");
    get_driver().spawn(run_client());
    run_for(3s);
    const admin::ClusterStatus status = get_status();
    for (const admin::NodeStatus& node : status.nodes()) {
      if (node.report().attachment_count() > 0) owner_id = node.id();
      if (node.report().is_controller()) controller_id = node.id();
    }
    VARVE_CHECK(owner_id != 0 && controller_id != 0, "owner_id={} controller_id={}", owner_id,
                controller_id);
  }

  simulator::Host& get_node(uint32_t node_id) { return get_host(node_id - 1); }

  void drop_large_packets(uint32_t node_id, bool is_inbound = true, bool is_outbound = true) {
    const simulator::Host* const host = &get_node(node_id);
    if (is_inbound) get_network().block({{.destination = host, .min_size = mtu + 1}});
    if (is_outbound) get_network().block({{.source = host, .min_size = mtu + 1}});
  }

  // Includes a request that is still pending.
  Duration measure_max_latency(Duration period) {
    max_latency_ = {};
    run_for(period);
    return std::max(max_latency_, is_pending_ ? get_time() - request_start_time_ : 0s);
  }

  admin::ClusterStatus get_status() { return run(get_admin().get_status()).value(); }

  meta::NodeState get_state(uint32_t node_id) {
    meta::NodeRecord record;
    record.ParseFromString(get_etcd().get_store().get(meta::get_node_key(NodeId{node_id})).value);
    return record.state();
  }

  // Fails if any node but excepted_id is not up at some time within period.
  Status check_nodes_stay_up(Duration period, uint32_t excepted_id = 0) {
    for (const Duration end_time = get_time() + period; get_time() < end_time; run_for(100ms)) {
      for (uint32_t id = 1; id <= 5; ++id) {
        if (id != excepted_id && get_state(id) != meta::NODE_STATE_UP)
          return make_error(StatusCode::kInternal, "node_id={} is not up", id);
      }
    }
    return {};
  }

  // Skips lost_after with little I/O.
  void wait_until_repair_is_due() {
    request_interval_ = 5s;
    run_for(lost_after + 1min);
  }

  uint32_t owner_id = 0;
  uint32_t controller_id = 0;

 private:
  Task<> run_client() {
    const auto client = co_await nbd::NbdClient::connect(get_driver(), draw_nbd_address(true), "a");
    VARVE_CHECK(client.ok(), "{}", client.status());
    for (int index = 0;; ++index) {
      const std::string data(8 * kibibyte, static_cast<char>('a' + index % 26));
      request_start_time_ = get_time();
      is_pending_ = true;
      EXPECT_OK(co_await (*client)->write(0, Buffer::copy_from(to_bytes(data))));
      const auto read_data = co_await (*client)->read(0, data.size());
      EXPECT_TRUE(read_data.ok() && to_string_view(*read_data) == data) << read_data.status();
      is_pending_ = false;
      max_latency_ = std::max(max_latency_, get_time() - request_start_time_);
      co_await sleep_for(request_interval_);
    }
  }

  Duration request_interval_ = 20ms;
  Duration request_start_time_{};
  Duration max_latency_{};
  bool is_pending_ = false;
};

void expect_cause_is_named(LoadedCluster& cluster, uint32_t node_id, int port) {
  const admin::ClusterStatus status = cluster.get_status();
  EXPECT_EQ(status.health(), "degraded");
  EXPECT_THAT(status.wait_reasons(),
              Contains(testing::AllOf(
                  HasSubstr(fmt::format("node {}: other nodes cannot exchange data", node_id)),
                  HasSubstr(fmt::format("node{}:{}", node_id, port)))));
}

Status check_repair(LoadedCluster& cluster, uint32_t node_id) {
  cluster.wait_until_repair_is_due();
  if (cluster.get_state(node_id) != meta::NODE_STATE_LOST)
    return make_error(StatusCode::kInternal, "node_id={} is not lost", node_id);
  const admin::ClusterStatus status = cluster.get_status();
  if (status.under_replicated_partitions() == 0) return {};
  return make_error(StatusCode::kInternal, "the repair is incomplete: {}", status.DebugString());
}

struct Directions {
  bool is_inbound, is_outbound;
};
class LargePacketTest : public testing::TestWithParam<Directions> {};

TEST_P(LargePacketTest, DiskLeavesItsOwnerWithinThreeSeconds) {
  for (const uint64_t seed : {1, 2, 3}) {
    SCOPED_TRACE(seed);
    LoadedCluster cluster(seed);
    cluster.drop_large_packets(cluster.owner_id, GetParam().is_inbound, GetParam().is_outbound);
    EXPECT_LT(cluster.measure_max_latency(8s), 3s);
    EXPECT_OK(cluster.check_nodes_stay_up(10s, cluster.owner_id));
    EXPECT_LT(cluster.measure_max_latency(10s), 100ms);
    expect_cause_is_named(cluster, cluster.owner_id, store_port);
    cluster.get_network().unblock_all();
    EXPECT_LT(cluster.measure_max_latency(20s), 100ms);
    EXPECT_OK(cluster.run(cluster.check_health()));
  }
}

INSTANTIATE_TEST_SUITE_P(Directions, LargePacketTest,
                         testing::Values(Directions{true, true}, Directions{true, false},
                                         Directions{false, true}));

TEST(BlockedServiceTest, TakeoverAfterDroppedLargePacketsNeedsNoController) {
  expect_rule_is_necessary("disk.takeover_checks_services", "the disk stalled", [] {
    std::optional<LoadedCluster> cluster;
    for (uint64_t seed = 1; !cluster || cluster->owner_id == cluster->controller_id; ++seed)
      cluster.emplace(seed);
    cluster->get_node(cluster->controller_id).kill();
    cluster->drop_large_packets(cluster->owner_id);
    const Duration stall = cluster->measure_max_latency(20s);
    if (stall < 3s) return Status();
    return make_error(StatusCode::kInternal, "the disk stalled for {} ms", stall / 1ms);
  });
}

TEST(BlockedServiceTest, NodeWithABlockedStorePortIsRepaired) {
  expect_rule_is_necessary("control.blocked_service_is_a_failure", "is not lost", [] {
    LoadedCluster cluster;
    cluster.get_network().block_port(cluster.get_node(cluster.owner_id), store_port);
    return check_repair(cluster, cluster.owner_id);
  });
}

TEST(BlockedServiceTest, ControllerThatDropsLargePacketsIsReplacedAndRepaired) {
  LoadedCluster cluster;
  cluster.drop_large_packets(cluster.controller_id);
  EXPECT_OK(cluster.check_nodes_stay_up(30s, cluster.controller_id));
  EXPECT_OK(check_repair(cluster, cluster.controller_id));
}

class BlockedPortTest : public testing::TestWithParam<int> {};

TEST_P(BlockedPortTest, DiskLeavesAndTheStatusNamesThePort) {
  LoadedCluster cluster;
  cluster.get_network().block_port(cluster.get_node(cluster.owner_id), GetParam());
  EXPECT_LT(cluster.measure_max_latency(10s), 3s);
  expect_cause_is_named(cluster, cluster.owner_id, GetParam());
  EXPECT_EQ(cluster.get_state(cluster.owner_id), meta::NODE_STATE_DOWN);
  EXPECT_EQ(cluster.get_status().nodes(cluster.owner_id - 1).report().attachment_count(), 0);
  EXPECT_OK(cluster.check_nodes_stay_up(10s, cluster.owner_id));
  cluster.get_network().unblock_all();
  EXPECT_LT(cluster.measure_max_latency(20s), 100ms);
  EXPECT_OK(cluster.run(cluster.check_health()));
}

INSTANTIATE_TEST_SUITE_P(Ports, BlockedPortTest,
                         testing::Values(log_port, store_port, server_port, nbd_port));

TEST(BlockedServiceTest, OneLinkThatDropsLargePacketsCondemnsNoNode) {
  LoadedCluster cluster;
  const simulator::Host* const owner = &cluster.get_node(cluster.owner_id);
  const simulator::Host* const peer = &cluster.get_node(cluster.owner_id % 5 + 1);
  cluster.get_network().block({{.source = owner, .destination = peer, .min_size = mtu + 1},
                               {.source = peer, .destination = owner, .min_size = mtu + 1}});
  EXPECT_OK(cluster.check_nodes_stay_up(30s));
  EXPECT_EQ(cluster.get_status().nodes(cluster.owner_id - 1).report().attachment_count(), 1);
}

TEST(BlockedServiceTest, TwoFaultyObserversCondemnNoOtherNode) {
  LoadedCluster cluster;
  const uint32_t observer_ids[] = {cluster.owner_id % 5 + 1, (cluster.owner_id + 1) % 5 + 1};
  for (const uint32_t node_id : observer_ids) cluster.drop_large_packets(node_id);
  for (int round = 0; round < 300; ++round) {
    cluster.run_for(100ms);
    for (uint32_t id = 1; id <= 5; ++id) {
      if (std::ranges::count(observer_ids, id) == 0)
        ASSERT_EQ(cluster.get_state(id), meta::NODE_STATE_UP) << "node_id=" << id;
    }
  }
  for (const uint32_t node_id : observer_ids)
    EXPECT_EQ(cluster.get_state(node_id), meta::NODE_STATE_DOWN);
  EXPECT_EQ(cluster.get_status().nodes(cluster.owner_id - 1).report().attachment_count(), 1);
}

TEST(BlockedServiceTest, NodeWithABusyStoreLoopStaysUp) {
  LoadedCluster cluster;
  simulator::SimulatedRuntime& store_loop = *cluster.get_node(cluster.owner_id).get_runtimes()[1];
  for (int round = 0; round < 5; ++round) {
    store_loop.pause();
    EXPECT_OK(cluster.check_nodes_stay_up(4s));
    store_loop.resume();
    cluster.run_for(30ms);
  }
}

TEST(BlockedServiceTest, NodeThatOnlyTheControllerCannotReachIsNotLost) {
  expect_rule_is_necessary("control.cut_link_loses_no_node", "is lost", [] {
    LoadedCluster cluster;
    const uint32_t node_id = cluster.controller_id % 5 + 1;
    // The node's own connections work, so it does not replace the controller.
    cluster.get_network().block({{.source = &cluster.get_node(cluster.controller_id),
                                  .server = &cluster.get_node(node_id)}});
    cluster.wait_until_repair_is_due();
    for (uint32_t id = 1; id <= 5; ++id) {
      if (cluster.get_state(id) == meta::NODE_STATE_LOST)
        return make_error(StatusCode::kInternal, "node_id={} is lost", id);
    }
    return Status();
  });
}

}  // namespace
}  // namespace varve
