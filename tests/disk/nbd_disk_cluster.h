#pragma once

#include "disk/disk_cluster.h"
#include "gateway/gateway.h"
#include "nbd/nbd_client.h"
#include "support/memory_origin_store.h"

namespace varve::disk {

// A DiskCluster with the disk "a", an NBD server on each node, and a gateway. Node 0 owns the disk,
// so node 1 relays.
class NbdDiskCluster : public DiskCluster {
 public:
  static constexpr const char* owner_address = "node1:10809";
  static constexpr const char* relay_address = "node2:10809";
  static constexpr const char* gateway_address = "gateway:10809";
  static constexpr const char* second_gateway_address = "gateway:10810";  // Of the same gateway.

  explicit NbdDiskCluster(bool is_shared,
                          meta::ClusterVersion version = meta::supported_cluster_version,
                          uint64_t seed = 1, nbd::NbdServerOptions server_options = {})
      : DiskCluster(seed), server_options_(server_options) {
    if (version != meta::supported_cluster_version) {
      for (size_t index = 0; index < node_count; ++index) get_host(index).kill();
      set_cluster_version(version);
      EXPECT_OK(run(start_stopped_nodes()));
    }
    NewDisk disk = make_new_disk("a", test_disk_size);
    disk.settings.set_is_shared(is_shared);
    EXPECT_OK(run_admin(get_admin().create_disk(disk)));
    EXPECT_OK(attach(0, "a"));
    for (size_t index = 0; index < node_count; ++index)
      node_addresses_.push_back(start_nbd_server(index));
    restart_gateway();
  }

  // Its clients lose their connections, as if its keeper had ended too.
  void restart_gateway() {
    gateway_host_.kill();
    simulator::SimulatedRuntime& runtime = gateway_host_.get_runtime();
    auto& gateway = gateway_host_.create_object<gateway::Gateway>(
        runtime, runtime, gateway::GatewayOptions{.seed_addresses = node_addresses_});
    runtime.run_in_scope([&] {
      EXPECT_OK(gateway.listen(second_gateway_address));
      EXPECT_OK(gateway.listen(gateway_address));
      gateway.keep_origins(origin_store_, origin_store_->list_records());
    });
  }

  MemoryOriginStore& get_origin_store() { return *origin_store_; }
  simulator::Host& get_gateway_host() { return gateway_host_; }
  // The client declares that it never returns.
  std::unique_ptr<nbd::NbdClient> connect(std::string address) {
    return run(nbd::NbdClient::connect(get_driver(), std::move(address), "a")).value();
  }
  // As QEMU does. Destroying the client loses the connection.
  Result<std::unique_ptr<nbd::NbdClient>> connect_stock(std::string address,
                                                        std::string export_name = "a") {
    VARVE_ASSIGN_OR_RETURN(nbd::OpenResult result, run(nbd::ClientHandshake::open_export(
                                                       get_driver(), std::move(address), nullptr,
                                                       {.export_name = std::move(export_name)})));
    return std::make_unique<nbd::NbdClient>(std::get<nbd::OpenedExport>(std::move(result)));
  }
  // To the state in which "a" was created.
  Status restore_by_force() {
    return run_admin(get_admin().restore_in_place({"a", SequenceNumber{0}}, true)).status();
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
    auto& server = node.create_object<nbd::NbdServer>(threads, nullptr, server_options_);
    node.get_runtime().run_in_scope([&] { EXPECT_OK(server.listen(address)); });
    return address;
  }

  const nbd::NbdServerOptions server_options_;
  simulator::Host& gateway_host_ = add_host("gateway");
  std::vector<std::string> node_addresses_;
  std::shared_ptr<MemoryOriginStore> origin_store_ = std::make_shared<MemoryOriginStore>();
};

}  // namespace varve::disk
