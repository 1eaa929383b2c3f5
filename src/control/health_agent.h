#pragma once

#include "health/device_monitor.h"
#include "health/link_load.h"
#include "health/service_verdict.h"
#include "meta/cluster/node_context.h"
#include "rpc/rpc_server.h"
#include "runtime/network_traffic.h"

namespace varve::control {

// Connects a node's PeerHealth and devices to the controller: it reports their observations,
// installs the verdict, and measures suspected nodes on request.
// Thread: the control loop. Destroy the RpcServer first.
class HealthAgent {
 public:
  // Completes once the service's event loop has run a task. It fails unless the service listens.
  using LoopProbe = std::function<Task<Status>(health::Service)>;

  HealthAgent(meta::NodeContext context, rpc::RpcServer& server,
              const std::vector<health::Device>& devices,
              std::vector<health::ExcludedDevice> excluded_devices, LoopProbe probe_loop,
              const NetworkTraffic& traffic);

  // The log could not be opened, although its device has passed the probes. It then counts as
  // excluded.
  void exclude_log(health::ExcludedDevice device) {
    excluded_devices_.push_back(std::move(device));
  }
  // The store could not be opened, although its devices have passed the probes. Until the fault is
  // cleared it counts as a stalled device, so the node is lost after lost_after.
  void report_store_fault(std::string fault);
  void clear_store_fault() { store_fault_.reset(); }
  // Describes what is slow, stalled, failed or left out on this node.
  std::vector<std::string> list_faults() const;
  bool are_devices_working() const;  // Of those in use.
  bool is_log_device_working() const;
  Status get_probe_error() const;
  // A node starts without any failed device, as long as another works.
  bool can_restart_node() const;
  // Returns the directories of all stalled devices, if one that has a part of the store works.
  std::vector<std::string> list_stalled_devices() const;
  // Returns the directories of all stalled devices, if one that has a part of the store has been
  // stalled for min_stall_duration and another such device works.
  std::vector<std::string> list_excludable_devices(Duration min_stall_duration) const;

 private:
  struct StoreFault {
    std::string description;
    MonotonicTime start_time;
  };

  // Returns null unless the node has started without the device of its log.
  const health::ExcludedDevice* find_excluded_log_device() const;
  Task<Result<health::ExchangeResponse>> handle_exchange(health::ExchangeRequest request);
  Task<Result<health::CompareResponse>> handle_comparison(health::CompareRequest request);
  Task<Result<health::ServiceProbeResponse>> handle_service_probe(
      health::ServiceProbeRequest request);
  Task<bool> is_loop_responsive(health::Service service, Duration period);
  // Returns the mean round trip of the pings that start within period.
  Task<Result<Duration>> measure_round_trip(NodeId node_id, Duration period);
  Task<bool> ping_any_loop(NodeId node_id);

  meta::NodeContext context_;
  health::DeviceMonitor devices_;
  health::LinkMeter link_;
  std::vector<health::ExcludedDevice> excluded_devices_;
  std::optional<StoreFault> store_fault_;
  LoopProbe probe_loop_;
  const NetworkTraffic& traffic_;
  health::ServiceSet blocked_services_;  // Of this node, in the last verdict.
  // The median latency of the cluster's devices, by each directory of this node that is slow.
  std::map<std::string, Duration> slow_directories_;
};

}  // namespace varve::control
