#pragma once

#include <gmock/gmock.h>

#include "gateway/gateway.h"
#include "nbd/memory_exports.h"
#include "nbd/nbd_client.h"
#include "simulator/simulator.h"
#include "support/status_matchers.h"

namespace varve::nbd {

MATCHER_P2(HasError, code, text, "") {
  const Status& status = get_status(arg);
  *result_listener << status;
  return status.code() == code && status.message().find(text) != absl::string_view::npos;
}

Buffer make_filled_buffer(size_t size, uint8_t value);

// Simulated nodes, each with an NbdServer of two threads over MemoryExports, and a gateway. The
// disk "disk" exists. A client credential is granted the disk that has its name.
class NbdCluster : public simulator::Simulator {
 public:
  static constexpr size_t node_count = 4;
  static constexpr uint64_t disk_size = 1 * mebibyte;
  static constexpr const char* gateway_address = "gateway:10809";

  explicit NbdCluster(uint64_t seed = 1, NbdServerOptions options = {},
                      const rpc::TlsContext* tls = nullptr);
  ~NbdCluster();

  MemoryExports& get_exports() { return exports_; }
  MemoryDisk& get_disk() { return exports_.disks.at("disk"); }
  static std::string get_address(size_t node_index) {
    return MemoryExports::get_address(node_index);
  }
  simulator::Host& get_host(size_t node_index) { return *hosts_.at(node_index); }
  size_t get_owner_index() { return get_disk().owner->node_index; }
  simulator::Host& get_owner_host() { return get_host(get_owner_index()); }
  Duration get_elapsed_time() { return get_driver().get_monotonic_time() - start_time_; }

  void start_node(size_t node_index);
  // It listens on port 10809 of a new host.
  simulator::Host& add_gateway(const std::string& host_name, gateway::GatewayOptions options);
  // Its only seed is node 0.
  simulator::Host& start_gateway(const rpc::TlsContext* tls = nullptr,
                                 std::string preferred_address = {});

  Result<std::unique_ptr<NbdClient>> try_connect(std::string address, std::string export_name,
                                                 const rpc::TlsContext* tls = nullptr);
  std::unique_ptr<NbdClient> connect(std::string address, std::string export_name = "disk",
                                     const rpc::TlsContext* tls = nullptr);
  Result<OpenResult> open_export(std::string address, ExportChoice choice,
                                 const rpc::TlsContext* tls = nullptr);
  // Returns a connection in the transmission phase, for a test that sends raw bytes.
  NbdConnection open_raw(std::string export_name = "disk");
  ClientHandshake start_handshake(std::string address, const rpc::TlsContext* tls = nullptr);
  void send_bytes(NbdConnection& connection, ByteSpan bytes);
  // Returns everything that arrives until the server closes, or an error if it does not close.
  Result<std::string> receive_until_closed(NbdConnection& connection, Duration time_limit = 1min);

 private:
  NbdServerOptions options_;
  const rpc::TlsContext* tls_;
  MemoryExports exports_;
  std::vector<simulator::Host*> hosts_;
  MonotonicTime start_time_ = get_driver().get_monotonic_time();
};

}  // namespace varve::nbd
