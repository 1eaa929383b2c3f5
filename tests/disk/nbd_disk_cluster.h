#pragma once

#include "disk/disk_cluster.h"
#include "gateway/gateway.h"

namespace varve::disk {

// A DiskCluster with the disk "a", an NBD server on each node, and a gateway. Node 0 owns the disk,
// so node 1 relays.
class NbdDiskCluster : public DiskCluster {
 public:
  static constexpr const char* owner_address = "node1:10809";
  static constexpr const char* relay_address = "node2:10809";
  static constexpr const char* gateway_address = "gateway:10809";

  explicit NbdDiskCluster(bool is_shared) {
    NewDisk disk = make_new_disk("a", test_disk_size);
    disk.settings.set_is_shared(is_shared);
    EXPECT_OK(run_admin(get_admin().create_disk(disk)));
    EXPECT_OK(attach(0, "a"));
    std::vector<std::string> addresses;
    addresses.reserve(node_count);
    for (size_t index = 0; index < node_count; ++index)
      addresses.push_back(start_nbd_server(index));
    simulator::SimulatedRuntime& runtime = gateway_host_.get_runtime();
    auto& gateway = gateway_host_.create_object<gateway::Gateway>(
        runtime, runtime, gateway::GatewayOptions{.seed_addresses = std::move(addresses)});
    runtime.run_in_scope([&] { EXPECT_OK(gateway.listen(gateway_address)); });
  }

  simulator::Host& get_gateway_host() { return gateway_host_; }
  std::unique_ptr<nbd::NbdClient> connect(std::string address) {
    return run(nbd::NbdClient::connect(get_driver(), std::move(address), "a")).value();
  }
  Status write(nbd::NbdClient& client, std::string_view text) {
    return run(client.write(0, Buffer::copy_from(to_bytes(text))));
  }
  Result<std::string> read(nbd::NbdClient& client, uint32_t length) {
    VARVE_ASSIGN_OR_RETURN(const Buffer data, run(client.read(0, length)));
    return std::string(to_string_view(data));
  }
  Status restart_server(size_t node_index) {
    VARVE_RETURN_IF_ERROR(run(start_node(node_index)));
    start_nbd_server(node_index);
    return {};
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
  std::string start_nbd_server(size_t node_index) {
    const std::string address = fmt::format("node{}:10809", node_index + 1);
    SimulatedNode& node = get_node(node_index);
    const std::vector<nbd::NbdThread> threads{
        {.runtime = node.get_runtime(),
         .provider = get_service(node_index).get_export_provider(0)}};
    auto& server = node.create_object<nbd::NbdServer>(threads, nullptr);
    node.get_runtime().run_in_scope([&] { EXPECT_OK(server.listen(address)); });
    return address;
  }

  simulator::Host& gateway_host_ = add_host("gateway");
};

}  // namespace varve::disk
