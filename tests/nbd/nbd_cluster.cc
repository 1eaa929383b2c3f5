#include "nbd/nbd_cluster.h"

namespace varve::nbd {
namespace {

class MemoryGrantUse final : public exports::GrantUse {
 public:
  MemoryGrantUse(MemoryExports& exports, std::string client_name)
      : exports_(exports), client_name_(std::move(client_name)) {}

  bool is_revoked() const override { return !exports_.disks.at(client_name_).is_granted; }
  Task<> wait_until_revoked() override {
    while (!is_revoked()) co_await exports_.has_changed.wait();
  }

 private:
  MemoryExports& exports_;
  std::string client_name_;
};

class MemoryGrantChecker final : public exports::GrantChecker {
 public:
  explicit MemoryGrantChecker(MemoryExports& exports) : exports_(exports) {}

  Task<Result<DiskId>> find_granted_disk(std::string client_name, std::string disk_name) override {
    ++exports_.grant_lookup_count;
    co_await sleep_for(1ms);
    co_return client_name == disk_name ? get_granted_id(client_name) : DiskId{};
  }
  Task<Result<bool>> is_granted(std::string client_name, DiskId disk_id) override {
    co_return get_granted_id(client_name) == disk_id;
  }
  Task<Result<std::vector<std::string>>> list_granted_names(std::string client_name) override {
    if (get_granted_id(client_name) == DiskId{}) co_return std::vector<std::string>();
    co_return std::vector{client_name};
  }
  std::unique_ptr<exports::GrantUse> use_grant(std::string client_name,
                                               DiskId /*disk_id*/) override {
    return std::make_unique<MemoryGrantUse>(exports_, std::move(client_name));
  }

 private:
  DiskId get_granted_id(const std::string& client_name) const {
    const MemoryDisk& disk = exports_.disks.at(client_name);
    return disk.is_granted ? disk.info.disk_id : DiskId{};
  }

  MemoryExports& exports_;
};

std::vector<std::string> list_addresses() {
  std::vector<std::string> addresses(NbdCluster::node_count);
  for (size_t index = 0; index < addresses.size(); ++index) {
    addresses[index] = NbdCluster::get_address(index);
  }
  return addresses;
}

template <typename T>
T get_checked_value(Result<T> result) {
  VARVE_CHECK(result.ok(), "{}", result.status());
  return *std::move(result);
}

Task<Result<std::string>> receive_remaining_bytes(SocketReader& reader) {
  std::string bytes;
  while ((co_await reader.fill(1)).ok()) {
    bytes += to_string_view(reader.take(reader.get_buffered_bytes().size()));
  }
  co_return bytes;
}

}  // namespace

Buffer make_filled_buffer(size_t size, uint8_t value) {
  Buffer buffer = Buffer::allocate(size);
  std::ranges::fill(buffer, std::byte{value});
  return buffer;
}

NbdCluster::NbdCluster(uint64_t seed, NbdServerOptions options, const rpc::TlsContext* tls)
    : simulator::Simulator(seed), options_(options), tls_(tls) {
  exports_.add_disk("disk", disk_size);
  exports_.is_node_running = [this](size_t node_index) {
    return get_host(node_index).is_running() && !get_host(node_index).is_paused();
  };
  for (size_t node_index = 0; node_index < node_count; ++node_index) {
    hosts_.push_back(&add_host(fmt::format("node{}", node_index)));
    start_node(node_index);
  }
}

NbdCluster::~NbdCluster() {
  for (simulator::Host* host : hosts_) host->kill();
}

void NbdCluster::start_node(size_t node_index) {
  simulator::Host& host = get_host(node_index);
  std::vector<NbdThread> threads;
  for (uint32_t thread_index = 0; thread_index < 2; ++thread_index) {
    simulator::SimulatedRuntime& runtime = host.add_runtime();
    auto& provider = host.create_object<MemoryExportProvider>(
        runtime, exports_, MemoryOwner{node_index, thread_index});
    threads.push_back({.runtime = runtime,
                       .provider = provider,
                       .grants = std::make_shared<MemoryGrantChecker>(exports_),
                       .list_server_addresses = list_addresses});
  }
  auto& server = host.create_object<NbdServer>(host.get_runtime(), threads, tls_, options_);
  host.get_runtime().run_in_scope([&] { EXPECT_OK(server.listen(get_address(node_index))); });
}

simulator::Host& NbdCluster::add_gateway(const std::string& host_name,
                                         gateway::GatewayOptions options) {
  simulator::Host& host = add_host(host_name);
  simulator::SimulatedRuntime& runtime = host.get_runtime();
  auto& gateway = host.create_object<gateway::Gateway>(runtime, runtime, std::move(options));
  runtime.run_in_scope([&] { EXPECT_OK(gateway.listen(host_name + ":10809")); });
  return host;
}

simulator::Host& NbdCluster::start_gateway(const rpc::TlsContext* tls,
                                           std::string preferred_address) {
  simulator::Host& host = add_gateway("gateway", {.seed_addresses = {get_address(0)},
                                                  .preferred_address = std::move(preferred_address),
                                                  .tls = tls});
  run_for(100ms);
  return host;
}

Result<std::unique_ptr<NbdClient>> NbdCluster::try_connect(std::string address,
                                                           std::string export_name,
                                                           const rpc::TlsContext* tls) {
  return run(NbdClient::connect(get_driver(), std::move(address), std::move(export_name), tls));
}

std::unique_ptr<NbdClient> NbdCluster::connect(std::string address, std::string export_name,
                                               const rpc::TlsContext* tls) {
  return get_checked_value(try_connect(std::move(address), std::move(export_name), tls));
}

Result<OpenResult> NbdCluster::open_export(std::string address, ExportChoice choice,
                                           const rpc::TlsContext* tls) {
  return run(
      ClientHandshake::open_export(get_driver(), std::move(address), tls, std::move(choice)));
}

NbdConnection NbdCluster::open_raw(std::string export_name) {
  const ExportChoice choice{.export_name = std::move(export_name), .has_structured_replies = false};
  return std::get<OpenedExport>(get_checked_value(open_export(get_address(0), choice))).connection;
}

ClientHandshake NbdCluster::start_handshake(std::string address, const rpc::TlsContext* tls) {
  return get_checked_value(run(ClientHandshake::connect(get_driver(), std::move(address), tls)));
}

void NbdCluster::send_bytes(NbdConnection& connection, ByteSpan bytes) {
  EXPECT_OK(run(connection.get_socket().send({Buffer::copy_from(bytes)})));
}

Result<std::string> NbdCluster::receive_until_closed(NbdConnection& connection,
                                                     Duration time_limit) {
  return run(receive_remaining_bytes(connection.get_reader()), time_limit);
}

}  // namespace varve::nbd
