#include "control/health_agent.h"

#include <fmt/ranges.h>

#include "control/control_methods.h"
#include "health/verdict.h"
#include "meta/cluster/service_check.h"
#include "runtime/combinators.h"

namespace varve::control {
namespace {

constexpr Duration ping_interval = 25ms;
constexpr Duration ping_timeout = 1s;
// Most suspicions are wrong, and cost only the first of these.
constexpr Duration screening_period = 100ms;
constexpr Duration comparison_period = 300ms;

}  // namespace

HealthAgent::HealthAgent(meta::NodeContext context, rpc::RpcServer& server,
                         const std::vector<health::Device>& devices,
                         std::vector<health::ExcludedDevice> excluded_devices, LoopProbe probe_loop,
                         const NetworkTraffic& traffic)
    : context_(context),
      devices_(context.runtime, devices),
      excluded_devices_(std::move(excluded_devices)),
      probe_loop_(std::move(probe_loop)),
      traffic_(traffic) {
  server.register_message_handler<health::ServiceProbeRequest>(
      meta::probe_services_method, std::bind_front(&HealthAgent::handle_service_probe, this));
  server.register_message_handler<health::ExchangeRequest>(
      exchange_health_method, std::bind_front(&HealthAgent::handle_exchange, this));
  server.register_message_handler<health::CompareRequest>(
      compare_latency_method, std::bind_front(&HealthAgent::handle_comparison, this));
}

void HealthAgent::report_store_fault(std::string fault) {
  if (!store_fault_) store_fault_ = {.start_time = context_.runtime.get_monotonic_time()};
  store_fault_->description = std::move(fault);
}

std::vector<std::string> HealthAgent::list_faults() const {
  std::vector<std::string> faults;
  faults.reserve(excluded_devices_.size());
  for (const health::ExcludedDevice& device : excluded_devices_) faults.push_back(device.fault);
  if (store_fault_) faults.push_back(store_fault_->description);
  const meta::NodeRecord* const node = context_.membership.find_node(context_.node_id);
  if (context_.health.is_slow(context_.node_id) && !blocked_services_.empty() && node != nullptr) {
    std::vector<std::string> ports;
    for (const health::Service service : blocked_services_) {
      ports.push_back(fmt::format("{} ({})", meta::get_service_address(*node, service),
                                  health::get_service_name(service)));
    }
    faults.push_back(
        fmt::format("other nodes cannot exchange data with {}: a firewall blocks the port, or the "
                    "network drops large packets",
                    fmt::join(ports, ", ")));
  } else if (context_.health.is_slow(context_.node_id)) {
    faults.emplace_back("its process or network is slow, as measured by other nodes");
  }
  for (const health::DeviceReport& device : devices_.get_reports()) {
    const std::string subject = fmt::format("the device of '{}'", device.directory());
    if (health::is_device_stalled(device) && device.error().empty()) {
      faults.push_back(fmt::format("{} is stalled: a write has been pending for {} s", subject,
                                   Duration(device.pending_ns()) / 1s));
    } else if (!device.error().empty()) {
      faults.push_back(fmt::format("{} has failed: {}", subject, device.error()));
    } else if (slow_directories_.contains(device.directory())) {
      faults.push_back(fmt::format("{} is slow: a write takes {} ms, and {} ms on other devices",
                                   subject, Duration(device.latency_ns()) / 1ms,
                                   slow_directories_.at(device.directory()) / 1ms));
    }
  }
  return faults;
}

bool HealthAgent::are_devices_working() const {
  return std::ranges::all_of(devices_.get_reports(), health::is_device_working);
}

bool HealthAgent::is_log_device_working() const {
  return find_excluded_log_device() == nullptr &&
         std::ranges::none_of(devices_.get_reports(), health::is_failed_log_device);
}

const health::ExcludedDevice* HealthAgent::find_excluded_log_device() const {
  for (const health::ExcludedDevice& excluded : excluded_devices_) {
    if (excluded.device.has_log) return &excluded;
  }
  return nullptr;
}

Status HealthAgent::get_probe_error() const {
  for (const health::DeviceReport& device : devices_.get_reports()) {
    if (!device.error().empty()) return absl::InternalError(device.error());
  }
  return {};
}

bool HealthAgent::can_restart_node() const {
  const auto& reports = devices_.get_reports();
  // A process cannot end while the kernel holds one of its writes.
  const auto blocks_restart = [&](const health::DeviceReport& device) {
    return health::is_device_stalled(device) && (device.has_log() || &device == &reports.front());
  };
  const auto is_usable = [&](const health::DeviceReport& device) {
    return health::is_device_working(device) && (device.has_store() || &device == &reports.front());
  };
  return std::ranges::none_of(reports, blocks_restart) && std::ranges::any_of(reports, is_usable);
}

std::vector<std::string> HealthAgent::list_stalled_devices() const {
  std::vector<std::string> directories;
  bool has_working_store_device = false;
  for (const health::DeviceReport& device : devices_.get_reports()) {
    has_working_store_device |= device.has_store() && health::is_device_working(device);
    if (health::is_device_stalled(device) && device.error().empty())
      directories.push_back(device.directory());
  }
  if (!has_working_store_device) directories.clear();
  return directories;
}

std::vector<std::string> HealthAgent::list_excludable_devices(Duration min_stall_duration) const {
  const auto has_long_stall = [&](const health::DeviceReport& device) {
    return device.has_store() && health::is_device_stalled(device) && device.error().empty() &&
           Duration(device.pending_ns()) >= min_stall_duration;
  };
  if (std::ranges::none_of(devices_.get_reports(), has_long_stall)) return {};
  return list_stalled_devices();
}

Task<Result<health::ExchangeResponse>> HealthAgent::handle_exchange(
    health::ExchangeRequest request) {
  context_.health.set_verdict(health::parse_verdict(request));
  blocked_services_.clear();
  for (const health::BlockedService& entry : request.blocked_services()) {
    if (NodeId{entry.node_id()} == context_.node_id) blocked_services_.insert(entry.service());
  }
  slow_directories_.clear();
  for (const health::SlowDevice& device : request.slow_devices()) {
    if (NodeId{device.node_id()} != context_.node_id) continue;
    slow_directories_[device.directory()] = Duration(device.peer_latency_ns());
  }
  auto response = health::encode_observations(context_.health.take_observations());
  response.mutable_devices()->Add(devices_.get_reports().begin(), devices_.get_reports().end());
  *response.mutable_link() = link_.add_sample(context_.runtime.get_monotonic_time(),
                                              traffic_.sent_bytes, traffic_.received_bytes);
  // Only the log is impaired: the store works without that device.
  if (const health::ExcludedDevice* const excluded = find_excluded_log_device()) {
    health::DeviceReport& report = *response.add_devices();
    report.set_directory(excluded->device.directory);
    report.set_has_log(true);
    report.set_error(excluded->fault);
  }
  if (store_fault_) {
    health::DeviceReport& report = *response.add_devices();
    report.set_has_store(true);
    report.set_error(store_fault_->description);
    report.set_pending_ns(
        (context_.runtime.get_monotonic_time() - store_fault_->start_time).count());
  }
  co_return response;
}

Task<Result<health::CompareResponse>> HealthAgent::handle_comparison(
    health::CompareRequest request) {
  const NodeId suspect_id{request.suspected_node_id()};
  health::CompareResponse response;
  VARVE_CO_ASSIGN_OR_RETURN(const Duration first_round_trip,
                            co_await measure_round_trip(suspect_id, screening_period));
  if (!health::is_latency_outlier(first_round_trip, {})) co_return response;

  std::vector<Task<Result<Duration>>> measurements;
  measurements.push_back(measure_round_trip(suspect_id, comparison_period));
  for (const uint32_t node_id : request.reference_node_ids()) {
    measurements.push_back(measure_round_trip(NodeId{node_id}, comparison_period));
  }
  const auto round_trips = co_await wait_for_all(std::move(measurements));
  VARVE_CO_RETURN_IF_ERROR(round_trips.front());
  response.set_is_slow(std::ranges::any_of(round_trips, [&](const Result<Duration>& reference) {
    return reference.ok() && health::is_latency_outlier(*round_trips.front(), *reference);
  }));
  response.set_round_trip_ns(round_trips.front()->count());
  co_return response;
}

Task<Result<health::ServiceProbeResponse>> HealthAgent::handle_service_probe(
    health::ServiceProbeRequest request) {
  if (NodeId{request.node_id()} != context_.node_id)
    co_return co_await meta::probe_services(context_, std::move(request));
  std::vector<Task<bool>> probes;
  probes.reserve(health::all_services.size());
  for (const health::Service service : health::all_services)
    probes.push_back(is_loop_responsive(service, Duration(request.timeout_ns())));
  const std::vector<bool> results = co_await wait_for_all(std::move(probes));
  health::ServiceProbeResponse response;
  for (size_t index = 0; index < results.size(); ++index) {
    if (results[index]) response.add_working_services(health::all_services[index]);
  }
  co_return response;
}

// Each interval includes the sleep, so a pause of the whole process counts too.
Task<bool> HealthAgent::is_loop_responsive(health::Service service, Duration period) {
  const Duration max_interval = period / 4;
  const MonotonicTime end_time = context_.runtime.get_monotonic_time() + period;
  for (MonotonicTime time = end_time - period; time < end_time;) {
    co_await sleep_for(ping_interval);
    const Status status = co_await run_with_timeout(max_interval, probe_loop_(service));
    const MonotonicTime previous_time = std::exchange(time, context_.runtime.get_monotonic_time());
    if (!status.ok() || time - previous_time > max_interval) co_return false;
  }
  co_return true;
}

// One loop can be busy with its own work, but a slow process or network delays all.
Task<bool> HealthAgent::ping_any_loop(NodeId node_id) {
  const meta::NodeRecord* const node = context_.membership.find_node(node_id);
  if (node == nullptr) co_return false;
  bool has_response = false;
  Condition is_ping_finished;
  const auto ping_loop = [&](std::string address) -> Task<> {
    if ((co_await context_.rpc.call(std::move(address), rpc::ping_method, {}, ping_timeout)).ok())
      has_response = true;
    is_ping_finished.notify_all();
  };
  TaskGroup pings;
  for (const std::string& address : {node->control_address(), node->log_address()}) {
    if (!address.empty()) pings.spawn(ping_loop(address));
  }
  while (!has_response && !pings.empty()) co_await is_ping_finished.wait();
  co_return has_response;
}

Task<Result<Duration>> HealthAgent::measure_round_trip(NodeId node_id, Duration period) {
  const MonotonicTime end_time = context_.runtime.get_monotonic_time() + period;
  Duration total_latency{};
  int ping_count = 0;
  do {
    const MonotonicTime send_time = context_.runtime.get_monotonic_time();
    if (!co_await ping_any_loop(node_id)) {
      co_return make_error(StatusCode::kUnavailable, "node_id={} does not respond", node_id);
    }
    total_latency += context_.runtime.get_monotonic_time() - send_time;
    ++ping_count;
    co_await sleep_until(std::min(send_time + ping_interval, end_time));
  } while (context_.runtime.get_monotonic_time() < end_time);
  co_return total_latency / ping_count;
}

}  // namespace varve::control
