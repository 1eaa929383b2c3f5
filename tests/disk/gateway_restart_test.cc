#include "disk/catalog/catalog.h"
#include "disk/nbd_disk_cluster.h"
#include "runtime/unix_peer.h"

namespace varve::disk {
namespace {

bool has_owner(NbdDiskCluster& cluster, std::string name) {
  meta::MetaStore& meta = cluster.get_node(DiskCluster::node_count - 1).get_context().meta;
  return cluster.run_admin(find_live_disk(meta, std::move(name))).value().value.owner_stream_id() !=
         0;
}

TEST(GatewayRestartTest, DiskKeepsItsOwnerForTwoMinutesOnlyIfItsSessionWasLost) {
  NbdDiskCluster cluster(/*is_shared=*/false);
  for (const char* name : {"closed", "lost"}) ASSERT_OK(cluster.create_disk(name));
  const auto client = cluster.connect_stock(NbdDiskCluster::gateway_address, "lost").value();
  ASSERT_OK(cluster.connect_stock(NbdDiskCluster::gateway_address, "closed"));
  cluster.run_for(1s);
  cluster.get_gateway_host().kill();
  cluster.run_for(110s);
  EXPECT_FALSE(has_owner(cluster, "closed"));
  EXPECT_TRUE(has_owner(cluster, "lost"));
  cluster.run_for(20s);
  EXPECT_FALSE(has_owner(cluster, "lost"));
}

// The write waits for a refresh, which reads the disk that the process had open before the restart.
TEST(GatewayRestartTest, RefreshOfAFormerDiskDoesNotNeedClusterVersion3) {
  NbdDiskCluster cluster(/*is_shared=*/false, meta::ClusterVersion::v2);
  ASSERT_OK(cluster.create_disk("b"));
  // The name of its host gives the client the peer address of a process on a Unix socket.
  simulator::Host& host = cluster.add_host(fmt::format("{}1", unix_peer_prefix));
  simulator::SimulatedRuntime& runtime = host.get_runtime();
  const auto connect_and_write = [&](std::string export_name) -> Task<Status> {
    VARVE_CO_ASSIGN_OR_RETURN(nbd::OpenResult opened,
                              co_await nbd::ClientHandshake::open_export(
                                  runtime, NbdDiskCluster::gateway_address, nullptr,
                                  {.export_name = std::move(export_name)}));
    const auto client =
        std::make_shared<nbd::NbdClient>(std::get<nbd::OpenedExport>(std::move(opened)));
    host.adopt_object(runtime, client);
    co_return co_await run_with_timeout(5s, client->write(0, Buffer::copy_from(to_bytes("new"))));
  };
  ASSERT_OK(cluster.run(runtime.call(connect_and_write("a"))));
  cluster.restart_gateway();
  EXPECT_OK(cluster.run(runtime.call(connect_and_write("b"))));
}

}  // namespace
}  // namespace varve::disk
