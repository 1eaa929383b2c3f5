#include <gmock/gmock.h>

#include "meta/time/synchronized_clock.h"
#include "nbd/nbd_client.h"
#include "sim_harness/node_cluster.h"
#include "support/status_matchers.h"

namespace varve {
namespace {

Duration read_uptime(NodeCluster& cluster) {
  meta::UptimeRecord record;
  EXPECT_TRUE(record.ParseFromString(cluster.get_etcd().get_store().get(meta::uptime_key).value));
  return Duration(record.uptime_ns());
}

// Writes random bytes to a new disk, and returns the first error.
Task<Status> fill_cluster(NodeCluster& cluster) {
  constexpr uint32_t write_size = 256 * kibibyte;
  admin::Change change;
  admin::NewDisk& disk = *change.mutable_create_disks()->add_disks();
  disk.set_name("large");
  disk.set_size_bytes(64 * mebibyte);
  VARVE_CO_RETURN_IF_ERROR(co_await cluster.apply_change(change));
  VARVE_CO_ASSIGN_OR_RETURN(
      const auto client, co_await nbd::NbdClient::connect(cluster.get_driver(),
                                                          cluster.draw_nbd_address(true), "large"));
  Status status;
  for (uint64_t offset = 0; offset < disk.size_bytes() && status.ok(); offset += write_size) {
    nbd::NbdRequest request{.command = nbd::NbdCommand::write,
                            .offset = offset,
                            .length = write_size,
                            .payload = Buffer::allocate_zeroed(write_size)};
    std::ranges::generate(request.payload.get_span(),
                          [&] { return static_cast<std::byte>(cluster.get_random().draw_word()); });
    status = (co_await client->call(std::move(request))).status();
  }
  co_await client->disconnect();
  co_return status;
}

// Returns how much uptime, and so retention, passes in duration without the last nodes.
Duration measure_uptime_without_nodes(size_t node_count, size_t failed_count,
                                      Duration duration = 2min) {
  NodeCluster cluster(1, node_count);
  cluster.run_for(5s);
  for (size_t index = node_count - failed_count; index < node_count; ++index)
    cluster.get_host(index).kill();
  cluster.run_for(duration);
  return read_uptime(cluster);
}

TEST(OutageUptimeTest, UptimeStopsOnlyWhileHistoryCannotBeRestored) {
  EXPECT_GT(measure_uptime_without_nodes(5, 2), 90s);
  EXPECT_LT(measure_uptime_without_nodes(5, 3), 30s);
  EXPECT_LT(measure_uptime_without_nodes(7, 3), 30s);
}

TEST(OutageUptimeTest, UptimeStaysStoppedOnceTheNodesAreLost) {
  const Duration lost_after = node::NodeOptions().control.controller.failure_detector.lost_after;
  EXPECT_LT(measure_uptime_without_nodes(7, 3, lost_after + 1min), 30s);
}

TEST(OutageUptimeTest, UptimeStaysStoppedUntilTheLastOfThreeLostNodesIsRemoved) {
  NodeCluster cluster(1, 8);
  cluster.run_for(5s);
  for (const size_t index : {5, 6, 7}) cluster.get_host(index).kill();
  for (const uint32_t id : {6, 7, 8}) {
    cluster.run_for(30s);
    const Duration initial_uptime = read_uptime(cluster);
    admin::Change change;
    change.set_remove_node(id);
    EXPECT_EQ(cluster.run(cluster.apply_change(change)).code(), StatusCode::kFailedPrecondition);
    change.set_is_removal_forced(true);
    ASSERT_OK(cluster.run(cluster.apply_change(change)));
    cluster.run_for(1min);
    EXPECT_EQ(read_uptime(cluster) > initial_uptime, id == 8) << "node_id=" << id;
  }
}

TEST(OutageUptimeTest, UptimeAdvancesInAFullClusterWhoseThreeLossesAreRepaired) {
  NodeCluster cluster(1, 8, {}, /*store_capacity_bytes=*/16 * mebibyte);
  cluster.run_for(5s);
  for (const size_t index : {5, 6, 7}) {
    cluster.get_host(index).kill();
    cluster.run_for(cluster.get_options().control.controller.failure_detector.lost_after + 1min);
  }
  ASSERT_EQ(cluster.run(fill_cluster(cluster)).code(), StatusCode::kResourceExhausted);
  cluster.run_for(30s);
  const Duration initial_uptime = read_uptime(cluster);
  cluster.run_for(2min);
  EXPECT_GT(read_uptime(cluster) - initial_uptime, 90s);
  EXPECT_THAT(cluster.run(cluster.check_health()).ToString(), testing::HasSubstr("are full"));
}

}  // namespace
}  // namespace varve
