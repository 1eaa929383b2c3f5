// The writers of a shared disk, over each route that NBD offers.

#include "disk/disk_cluster.h"
#include "gateway/gateway.h"

namespace varve::disk {
namespace {

// Node 0 owns the disk, so node 1 relays.
constexpr const char* owner_address = "node1:10809";
constexpr const char* relay_address = "node2:10809";
constexpr const char* gateway_address = "gateway:10809";

class SharedDiskCluster : public DiskCluster {
 public:
  SharedDiskCluster() {
    NewDisk disk = make_new_disk("a", test_disk_size);
    disk.settings.set_is_shared(true);
    EXPECT_OK(run_admin(get_admin().create_disk(disk)));
    EXPECT_OK(attach(0, "a"));
    start_nbd_server(0, owner_address);
    start_nbd_server(1, relay_address);
    simulator::SimulatedRuntime& runtime = gateway_host_.get_runtime();
    auto& gateway = gateway_host_.create_object<gateway::Gateway>(
        runtime, runtime, gateway::GatewayOptions{.seed_addresses = {owner_address}});
    runtime.run_in_scope([&] { EXPECT_OK(gateway.listen(gateway_address)); });
  }

  std::unique_ptr<nbd::NbdClient> connect(std::string address) {
    return run(nbd::NbdClient::connect(get_driver(), std::move(address), "a")).value();
  }
  Status write(nbd::NbdClient& client, std::string_view text) {
    return run(client.write(0, Buffer::copy_from(to_bytes(text))));
  }
  // Delays what the driver sends to address, or ends that delay.
  void set_delayed(std::string_view address, bool is_delayed) {
    if (address == owner_address) {
      is_delayed ? (void)get_network().block_one_way(get_driver().get_host(), get_host(0))
                 : get_network().unblock_all();
      return;
    }
    simulator::Host& host = address == relay_address ? get_host(1) : gateway_host_;
    is_delayed ? host.pause() : host.resume();
  }

 private:
  void start_nbd_server(size_t node_index, const std::string& address) {
    SimulatedNode& node = get_node(node_index);
    const std::vector<nbd::NbdThread> threads{
        {.runtime = node.get_runtime(),
         .provider = get_service(node_index).get_export_provider(0)}};
    auto& server = node.create_object<nbd::NbdServer>(threads, nullptr);
    node.get_runtime().run_in_scope([&] { EXPECT_OK(server.listen(address)); });
  }

  simulator::Host& gateway_host_ = add_host("gateway");
};

class SharedDiskTest : public testing::TestWithParam<std::string> {};

INSTANTIATE_TEST_SUITE_P(Routes, SharedDiskTest,
                         testing::Values(owner_address, relay_address, gateway_address));

TEST_P(SharedDiskTest, DelayedWriteOfAClosedConnectionNeverReplacesNewerData) {
  expect_rule_is_necessary(
      "disk.shared_write_needs_connected_client", "the delayed write was applied", []() -> Status {
        SharedDiskCluster cluster;
        auto client = cluster.connect(GetParam());
        cluster.set_delayed(GetParam(), true);
        // The later writes keep the end of the stream from arriving together with the first.
        for (int count = 0; count < 1000; ++count) {
          client->submit({nbd::NbdCommand::write, 0, 0, 3, Buffer::copy_from(to_bytes("old"))},
                         [](const Result<nbd::NbdReply>&) {});
        }
        cluster.run_for(10ms);
        client.reset();
        client = cluster.connect(GetParam() == owner_address ? relay_address : owner_address);
        VARVE_RETURN_IF_ERROR(cluster.write(*client, "new"));
        cluster.set_delayed(GetParam(), false);
        cluster.run_for(10s);
        VARVE_ASSIGN_OR_RETURN(const Buffer data, cluster.run(client->read(0, 3)));
        return to_string_view(data) == "new" ? Status()
                                             : absl::DataLossError("the delayed write was applied");
      });
}

TEST_P(SharedDiskTest, OpenConnectionKeepsWritingBesideNewerOnes) {
  SharedDiskCluster cluster;
  const auto client = cluster.connect(GetParam());
  for (int round = 0; round < 6; ++round) {
    ASSERT_OK(cluster.write(*cluster.connect(owner_address), "new"));
    ASSERT_OK(cluster.write(*client, "old"));
    EXPECT_EQ(to_string_view(cluster.run(client->read(0, 3)).value()), "old");
  }
}

}  // namespace
}  // namespace varve::disk
