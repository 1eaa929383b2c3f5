#include "health/verdict.h"

#include "health/device_monitor.h"

namespace varve::health {
namespace {

using NodeIdList = google::protobuf::RepeatedField<uint32_t>;

std::set<NodeId> parse_node_ids(const NodeIdList& values) {
  std::set<NodeId> node_ids;
  for (const uint32_t value : values) node_ids.insert(NodeId{value});
  return node_ids;
}

NodeIdList encode_node_ids(const std::set<NodeId>& node_ids) {
  NodeIdList values;
  for (const NodeId node_id : node_ids) values.Add(get_value(node_id));
  return values;
}

Duration compute_median_device_latency(const NodeReports& reports) {
  std::vector<Duration> latencies;
  for (const auto& [node_id, report] : reports) {
    for (const DeviceReport& device : report.devices()) latencies.emplace_back(device.latency_ns());
  }
  std::ranges::sort(latencies);
  return latencies.empty() ? Duration{} : latencies[latencies.size() / 2];
}

// A probe can queue behind a commit of several mebibytes, so the margin is wide.
bool is_device_slow(const DeviceReport& device, Duration median_latency) {
  return Duration(device.latency_ns()) > 10 * median_latency + 100ms;
}

}  // namespace

bool is_cluster_overloaded(const NodeReports& reports) {
  const size_t congested_count =
      std::ranges::count_if(reports, [](const auto& entry) { return entry.second.is_congested(); });
  return congested_count > std::max<size_t>(2, reports.size() / 4);
}

size_t get_max_slow_node_count(size_t node_count) { return std::max<size_t>(2, node_count / 16); }

ExchangeRequest compute_verdict(const NodeReports& reports, const std::set<NodeId>& slow_nodes) {
  ExchangeRequest verdict;
  std::set<NodeId> fenced_nodes;
  const Duration median_latency = compute_median_device_latency(reports);
  for (const auto& [node_id, report] : reports) {
    fenced_nodes.merge(parse_node_ids(report.recently_fenced_node_ids()));
    for (const DeviceReport& device : report.devices()) {
      if (is_device_slow(device, median_latency)) {
        SlowDevice& slow_device = *verdict.add_slow_devices();
        slow_device.set_node_id(get_value(node_id));
        slow_device.set_directory(device.directory());
        slow_device.set_peer_latency_ns(median_latency.count());
      } else if (is_device_working(device)) {
        continue;
      }
      if (device.has_log()) verdict.add_impaired_log_node_ids(get_value(node_id));
      if (device.has_store()) verdict.add_impaired_store_node_ids(get_value(node_id));
    }
  }
  *verdict.mutable_slow_node_ids() = encode_node_ids(slow_nodes);
  *verdict.mutable_recently_fenced_node_ids() = encode_node_ids(fenced_nodes);
  verdict.set_is_overloaded(is_cluster_overloaded(reports));
  return verdict;
}

ClusterVerdict parse_verdict(const ExchangeRequest& request) {
  return {.slow_nodes = parse_node_ids(request.slow_node_ids()),
          .impaired_log_nodes = parse_node_ids(request.impaired_log_node_ids()),
          .impaired_store_nodes = parse_node_ids(request.impaired_store_node_ids()),
          .recently_fenced_nodes = parse_node_ids(request.recently_fenced_node_ids()),
          .is_overloaded = request.is_overloaded()};
}

ExchangeResponse encode_observations(const Observations& observations) {
  ExchangeResponse response;
  *response.mutable_suspected_node_ids() = encode_node_ids(observations.suspected_nodes);
  *response.mutable_recently_fenced_node_ids() =
      encode_node_ids(observations.recently_fenced_nodes);
  response.set_is_congested(observations.is_congested);
  return response;
}

}  // namespace varve::health
