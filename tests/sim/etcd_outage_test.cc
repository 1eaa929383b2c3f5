#include "nbd/nbd_client.h"
#include "sim_harness/node_cluster.h"
#include "store/placement/partition_inventory.h"
#include "support/status_matchers.h"

namespace varve {
namespace {

// Reads an export of disk "a" through the gateway, whose connections are reset during an outage.
Status read_after_reset(uint64_t seed, const std::string& export_name) {
  NodeCluster cluster(seed, 5);
  cluster.run_for(5s);
  admin::Change change;
  auto& disk = *change.mutable_create_disks()->add_disks();
  disk.set_name("a");
  disk.set_size_bytes(mebibyte);
  EXPECT_OK(cluster.run(cluster.apply_change(change)));
  VARVE_ASSIGN_OR_RETURN(
      const auto client,
      cluster.run(nbd::NbdClient::connect(
          cluster.get_driver(), cluster.draw_nbd_address(/*uses_gateway=*/true), export_name)));
  EXPECT_OK(cluster.run(client->read(0, 4)).status());
  cluster.run_for(2s);
  cluster.get_etcd().get_options().is_available = false;
  cluster.run_for(10s);
  cluster.get_network().reset_connections({.port = 10809});
  return cluster.run(client->read(0, 4), 2s).status();
}

TEST(EtcdOutageTest, GatewayResumesAtItsOwnerAfterAReset) {
  for (uint64_t seed = 1; seed <= 4; ++seed) EXPECT_OK(read_after_reset(seed, "a"));
}

TEST(EtcdOutageTest, GatewayResumesAPastStateAfterAReset) {
  for (uint64_t seed = 1; seed <= 4; ++seed) EXPECT_OK(read_after_reset(seed, "a@0"));
}

// The node's next start, without the store role, is judged by its inventory in etcd.
TEST(EtcdOutageTest, DrainIsIncompleteUntilEtcdHasTheEmptyInventory) {
  NodeCluster cluster(1, 6);
  cluster.run_for(10s);
  cluster.get_etcd().set_commit_hook(
      [](const simulator::Host& /*client*/, const meta::Transaction& sent) {
        for (const auto& [key, value] : sent.mutations) {
          store::InventoryRecord record;
          if (key == store::get_inventory_key(NodeId{6}) && record.ParseFromString(*value) &&
              record.partitions().empty()) {
            return simulator::CommitFault::lose_request;
          }
        }
        return simulator::CommitFault::none;
      });
  admin::Change change;
  change.set_drain_node(6);
  ASSERT_OK(cluster.run(cluster.apply_change(change)));
  const auto is_drained_later = [&] {
    cluster.run_for(1min);
    return cluster.run(cluster.get_admin().get_status()).value().nodes(5).is_drained();
  };
  EXPECT_FALSE(is_drained_later());
  cluster.get_etcd().set_commit_hook({});
  EXPECT_TRUE(is_drained_later());
}

}  // namespace
}  // namespace varve
