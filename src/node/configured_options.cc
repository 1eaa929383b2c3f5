#include "node/configured_options.h"

#include "node/cache_sizes.h"
#include "node/data_directory.h"
#include "node/device_registry.h"
#include "node/process_restart.h"

namespace varve::node {
namespace {

constexpr uint64_t min_log_capacity_bytes = 256 * mebibyte;

meta::NodeRecord make_node_record(const NodeConfig& node, uint64_t capacity_bytes) {
  meta::NodeRecord record;
  record.set_id(get_value(node.id));
  record.set_failure_domain(node.failure_domain.empty() ? get_node_name(node.id)
                                                        : node.failure_domain);
  record.set_capacity_bytes(capacity_bytes);
  record.set_control_address(node.get_address(Service::control));
  if (node.has_role("log")) record.set_log_address(node.get_address(Service::log));
  if (node.has_role("store")) record.set_store_address(node.get_address(Service::store));
  if (node.has_role("server")) {
    record.set_server_address(node.get_address(Service::server));
    record.set_nbd_address(node.get_address(Service::nbd));
  }
  return record;
}

}  // namespace

Result<NodeOptions> make_node_options(const ClusterConfig& config, const DeviceSelection& devices,
                                      uint32_t server_thread_count) {
  const NodeConfig& node = devices.get_node();
  VARVE_ASSIGN_OR_RETURN(const uint64_t capacity_bytes, measure_capacity(node));
  const CacheSizes caches =
      compute_cache_sizes(config.cache_bytes, measure_memory_bytes(), server_thread_count);
  NodeOptions options{.cluster_id = config.cluster_id,
                      .record = make_node_record(node, capacity_bytes),
                      .object_cache_bytes = caches.object_bytes};
  for (const NodeConfig& peer : config.nodes) {
    if (peer.id != node.id)
      options.peer_control_addresses.push_back(peer.get_address(Service::control));
  }
  options.store.local_store.index_cache_bytes = caches.index_bytes;
  options.disk.history_cache_bytes = caches.map_bytes_per_server_thread;
  options.control.history_cache_bytes = caches.control_map_bytes;
  options.log.directory = node.get_log_directory();
  VARVE_ASSIGN_OR_RETURN(const uint64_t log_limit_bytes, measure_log_capacity_limit(node));
  options.log.capacity_bytes =
      std::min(std::clamp(capacity_bytes / 2, min_log_capacity_bytes, options.log.capacity_bytes),
               log_limit_bytes);
  options.store.local_store.directories = node.get_store_directories();
  options.store.local_store.capacity_limit_bytes = node.capacity_bytes;
  for (const Path& directory : node.list_device_directories())
    options.devices.push_back(describe_device(node, directory));
  options.excluded_devices = devices.get_excluded_devices();
  options.unused_directories = find_unused_directories(node);
  options.unused_directories.has_excluded_device = !options.excluded_devices.empty();
  options.store.has_excluded_device = std::ranges::any_of(
      options.excluded_devices, [](const auto& excluded) { return excluded.device.has_store; });
  // A recovery would not wait for a node without a log address.
  if (options.is_log_excluded()) options.record.set_log_address(node.get_address(Service::log));
  options.clock.configured_node_count = config.nodes.size();
  options.min_restart_uptime = get_min_restart_uptime();
  options.disk.max_fold_delay = config.max_fold_delay;
  if (config.has_low_write_latency) options.disk.stream.max_batch_delay = 0s;
  options.nbd.max_connections = config.max_nbd_connection_count;
  options.control.policy = {.default_retention = config.retention,
                            .allow_purge = config.allow_purge};
  options.control.controller.failure_detector.lost_after = config.lost_after;
  Duration& max_time_without_etcd = options.disk.stream.max_time_without_etcd;
  max_time_without_etcd = std::max(max_time_without_etcd, config.lost_after);
  options.control.gc.schedule.is_automatic = config.gc_interval != 0s;
  options.control.controller.block_layout =
      config.has_erasure_coding ? store::BlockLayout::stripes : store::BlockLayout::replicas;
  options.control.gc.recompression_age = config.recompression_age;
  gc::GcScheduleOptions& schedule = options.control.gc.schedule;
  schedule.retention = config.retention;
  schedule.max_interval = std::max(config.gc_interval, schedule.min_interval);
  // A cycle starts at a poll, and with a short retention a late cycle leaves much garbage.
  schedule.usage_poll_interval = std::clamp<Duration>(config.retention / 256, 1s, 5s);
  return options;
}

}  // namespace varve::node
