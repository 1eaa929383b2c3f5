#include "sim_harness/fault_injector.h"

#include <absl/strings/match.h>
#include <spdlog/spdlog.h>

#include "disk/catalog/catalog.h"

namespace varve {

FaultInjector::FaultInjector(NodeCluster& cluster)
    : cluster_(cluster), random_(cluster.get_random()) {
  const FaultType all_types[] = {
      {"kill_node", &FaultInjector::kill_node},
      {"kill_at_bound", &FaultInjector::kill_at_bound, false, true},
      {"cut_power", &FaultInjector::cut_power},
      {"cut_all_power", &FaultInjector::cut_all_power},
      {"pause_node", &FaultInjector::pause_node},
      {"pause_loop", &FaultInjector::pause_loop},
      {"isolate_node", &FaultInjector::isolate_node},
      {"isolate_from_peers", &FaultInjector::isolate_from_peers},
      {"block_one_way", &FaultInjector::block_one_way},
      {"drop_large_packets", &FaultInjector::drop_large_packets},
      {"block_port", &FaultInjector::block_port},
      {"reset_connections", &FaultInjector::reset_connections},
      {"slow_down_disk", &FaultInjector::slow_down_disk},
      {"slow_down_network", &FaultInjector::slow_down_network},
      {"fill_disk", &FaultInjector::fill_disk},
      {"fill_all_disks", &FaultInjector::fill_all_disks},
      {"fill_to_60_percent", &FaultInjector::fill_to_60_percent},
      {"step_clock", &FaultInjector::step_clock},
      {"stop_clock", &FaultInjector::stop_clock},
      {"stop_etcd", &FaultInjector::stop_etcd},
      {"lose_etcd", &FaultInjector::lose_etcd},
      {"stall_change_streams", &FaultInjector::stall_change_streams},
      {"drain_node", &FaultInjector::drain_node},
      {"replace_node", &FaultInjector::replace_node, true},
      {"wipe_disk", &FaultInjector::wipe_disk, true},
      {"roll_back_disk", &FaultInjector::roll_back_disk, true},
      {"roll_back_disk_briefly", &FaultInjector::roll_back_disk_briefly, true},
      {"lose_store_file", &FaultInjector::lose_store_file, true},
      {"flip_bits", &FaultInjector::flip_bits, true},
      {"fail_disk", &FaultInjector::fail_disk, true},
  };
  const double probability = random_.draw_one_of({0.15, 0.4, 1.0});
  while (fault_types_.empty()) {
    for (FaultType type : all_types) {
      type.loses_node |= cluster_.is_unresponsive_node_lost();
      if (random_.draw_bool(probability)) fault_types_.push_back(type);
    }
  }
  draw_background_faults();
  tasks_.spawn(inject_faults());
  tasks_.spawn(track_repair());
}

Task<Status> FaultInjector::stop() {
  tasks_.cancel_all();
  co_await active_faults_.wait_until_empty();
  cluster_.enable_random_fault_points(false);
  cluster_.get_network().get_options() = {};
  cluster_.get_etcd().get_options() = {};
  co_return Status();
}

void FaultInjector::draw_background_faults() {
  cluster_.enable_random_fault_points(random_.draw_bool(0.7));
  simulator::SimulatedNetworkOptions& network = cluster_.get_network().get_options();
  network.latency.max = random_.draw_one_of<Duration>({100us, 1ms, 10ms});
  network.loss_probability = random_.draw_one_of({0.0, 0.0, 0.001, 0.02});
  network.reset_probability = random_.draw_one_of({0.0, 0.0, 0.0002, 0.002});
  network.short_read_probability = random_.draw_one_of({0.0, 0.05, 0.5});
  network.buffer_size = random_.draw_one_of({16 * kibibyte, mebibyte});
  simulator::SimulatedEtcdOptions& etcd = cluster_.get_etcd().get_options();
  etcd.latency.max = random_.draw_one_of<Duration>({1ms, 5ms, 40ms});
  etcd.stale_read_probability = random_.draw_one_of({0.0, 0.02, 0.2});
  etcd.commit_fault_probability = random_.draw_one_of({0.0, 0.01, 0.08});
}

Task<> FaultInjector::inject_faults() {
  const auto max_interval = random_.draw_one_of<Duration>({1s, 3s, 6s});
  while (true) {
    // Faults that follow each other closely interrupt the recovery from the first.
    co_await sleep_for(random_.draw_duration({0s, random_.draw_bool(0.3) ? 100ms : max_interval}));
    const FaultType type = random_.draw_element(fault_types_);
    // Two nodes that fail at the same moment leave no time for a fold or a repair in between.
    for (int count = random_.draw_bool(0.25) ? 2 : 1; count > 0; --count) {
      simulator::Host& host = type.prefers_owner ? draw_owner() : cluster_.draw_host();
      if (can_inject(type, host)) active_faults_.spawn(inject_fault(type, host));
    }
  }
}

simulator::Host& FaultInjector::draw_owner() {
  const auto streams =
      disk::parse_stream_records(cluster_.get_etcd().get_store().list(log::stream_key_prefix));
  std::vector<simulator::Host*> owners;
  for (const auto& [stream_id, stream] : streams.value()) {
    if (stream.value.is_fenced() || stream.value.has_idle_after_batch()) continue;
    for (size_t index = 0; index < cluster_.get_node_count(); ++index) {
      simulator::Host& host = cluster_.get_host(index);
      if (cluster_.get_node_id(host) == stream.value.node_id()) owners.push_back(&host);
    }
  }
  return owners.empty() ? cluster_.draw_host() : *random_.draw_element(owners);
}

bool FaultInjector::can_inject(const FaultType& type, const simulator::Host& host) const {
  if (faulty_hosts_.contains(host.get_name())) return false;
  return !type.loses_node || lost_hosts_.size() < 2 || lost_hosts_.contains(host.get_name());
}

Task<> FaultInjector::inject_fault(FaultType type, simulator::Host& host) {
  spdlog::info("fault begins: type={} host={}", type.name, host.get_name());
  ++fault_count_;
  faulty_hosts_.insert(host.get_name());
  if (type.loses_node) {
    lost_hosts_.insert(host.get_name());
    ++active_loss_count_;
    ++total_loss_count_;
  }
  co_await (this->*type.inject)(host);
  if (type.loses_node) --active_loss_count_;
  faulty_hosts_.erase(host.get_name());
  cluster_.start_node_if_stopped(host);
  spdlog::info("fault ends: type={} host={}", type.name, host.get_name());
}

Task<> FaultInjector::track_repair() {
  while (true) {
    co_await sleep_for(500ms);
    if (lost_hosts_.empty() || active_loss_count_ > 0) continue;
    const size_t loss_count = total_loss_count_;
    if ((co_await verify_repair()).ok() && loss_count == total_loss_count_) {
      spdlog::info("the lost nodes are repaired");
      lost_hosts_.clear();
      has_unscrubbed_corruption_ = false;
    }
  }
}

Task<Status> FaultInjector::verify_repair() {
  VARVE_CO_RETURN_IF_ERROR(co_await cluster_.check_health());
  // The health cannot account for corruption that nothing has read yet. Otherwise no scrub runs,
  // since its copy check would hide a fault of the repair.
  if (!has_unscrubbed_corruption_) co_return Status();
  VARVE_CO_RETURN_IF_ERROR(co_await cluster_.scrub());
  co_return co_await cluster_.check_health();
}

bool FaultInjector::is_registered(const simulator::Host& host) const {
  const std::string key = meta::get_node_key(NodeId{cluster_.get_node_id(host)});
  return cluster_.get_etcd().get_store().get(key).exists();
}

Task<> FaultInjector::apply_until_acknowledged(simulator::Host& host, admin::Change change) {
  while (!(co_await cluster_.apply_change(change)).ok()) {
    // After a power loss of all nodes, the change may need this one.
    cluster_.start_node_if_stopped(host);
    co_await sleep_for(500ms);
  }
}

Task<> FaultInjector::wait_for_fault_duration() {
  co_await sleep_for(
      random_.draw_duration({0s, random_.draw_one_of<Duration>({50ms, 1s, 2s, 7s})}));
}

Task<> FaultInjector::block_links(std::vector<simulator::LinkFilter> filters) {
  const simulator::SimulatedNetwork::BlockId id = cluster_.get_network().block(std::move(filters));
  co_await wait_for_fault_duration();
  cluster_.get_network().unblock(id);
}

void FaultInjector::end_process(simulator::Host& host) {
  random_.draw_bool(0.5) ? host.kill() : host.cut_power();
}

Task<> FaultInjector::kill_node(simulator::Host& host) {
  host.kill();
  return wait_for_fault_duration();
}

// No fold can reach a store, so the backlogs grow to their bound. The successor's is as full.
Task<> FaultInjector::kill_at_bound(simulator::Host& host) {
  constexpr uint16_t store_port = 7002;
  std::vector<simulator::SimulatedNetwork::BlockId> ids;
  ids.reserve(cluster_.get_node_count());
  for (size_t index = 0; index < cluster_.get_node_count(); ++index)
    ids.push_back(cluster_.get_network().block_port(cluster_.get_host(index), store_port));
  co_await sleep_for(random_.draw_duration({1s, 3s}));
  host.kill();
  for (const auto id : ids) cluster_.get_network().unblock(id);
  co_await wait_for_fault_duration();
}

Task<> FaultInjector::cut_power(simulator::Host& host) {
  host.cut_power();
  return wait_for_fault_duration();
}

Task<> FaultInjector::cut_all_power(simulator::Host& /*host*/) {
  for (size_t index = 0; index < cluster_.get_node_count(); ++index) {
    cluster_.get_host(index).cut_power();
  }
  for (size_t index = 0; index < cluster_.get_node_count(); ++index) {
    co_await sleep_for(random_.draw_duration({0s, 200ms}));
    simulator::Host& host = cluster_.get_host(index);
    if (!faulty_hosts_.contains(host.get_name())) cluster_.start_node_if_stopped(host);
  }
}

Task<> FaultInjector::pause_node(simulator::Host& host) {
  host.pause();
  co_await wait_for_fault_duration();
  host.resume();
}

Task<> FaultInjector::pause_loop(simulator::Host& host) {
  if (!host.is_running()) co_return;
  simulator::SimulatedRuntime& runtime = *random_.draw_element(host.get_runtimes());
  runtime.pause();
  co_await wait_for_fault_duration();
  runtime.resume();
}

Task<> FaultInjector::isolate_node(simulator::Host& host) {
  return block_links({{&host, nullptr}, {nullptr, &host}});
}

// Clients still reach the node.
Task<> FaultInjector::isolate_from_peers(simulator::Host& host) {
  return block_links(list_peer_links(host));
}

// Usually includes the links to etcd.
std::vector<simulator::LinkFilter> FaultInjector::list_peer_links(const simulator::Host& host) {
  std::vector<simulator::LinkFilter> filters;
  for (size_t index = 0; index < cluster_.get_node_count(); ++index) {
    const simulator::Host* peer = &cluster_.get_host(index);
    if (peer != &host) filters.insert(filters.end(), {{&host, peer}, {peer, &host}});
  }
  const simulator::Host* etcd = &cluster_.get_etcd().get_host();
  if (random_.draw_bool(0.7)) filters.insert(filters.end(), {{&host, etcd}, {etcd, &host}});
  return filters;
}

Task<> FaultInjector::block_one_way(simulator::Host& host) {
  const simulator::Host* peer = random_.draw_one_of<const simulator::Host*>(
      {nullptr, &cluster_.draw_host(), &cluster_.get_etcd().get_host(),
       &cluster_.get_driver().get_host()});
  return block_links({random_.draw_bool(0.5) ? simulator::LinkFilter{&host, peer}
                                             : simulator::LinkFilter{peer, &host}});
}

// This fault and block_port last long enough for the node's peers to detect them.
Task<> FaultInjector::drop_large_packets(simulator::Host& host) {
  const simulator::SimulatedNetwork::BlockId id = cluster_.get_network().drop_large_packets(host);
  co_await sleep_for(2s);
  co_await wait_for_fault_duration();
  cluster_.get_network().unblock(id);
}

Task<> FaultInjector::block_port(simulator::Host& host) {
  const simulator::SimulatedNetwork::BlockId id =
      cluster_.get_network().block_port(host, random_.draw_one_of({7000, 7001, 7002, 7003, 10809}));
  co_await sleep_for(2s);
  co_await wait_for_fault_duration();
  cluster_.get_network().unblock(id);
}

// It lasts long enough for the node to be found slow, and to hand over its disks.
Task<> FaultInjector::slow_down_network(simulator::Host& host) {
  cluster_.get_network().set_send_delay(host, {10ms, 80ms});
  co_await sleep_for(2s);
  co_await wait_for_fault_duration();
  cluster_.get_network().set_send_delay(host, {1us, 1us});
}

Task<> FaultInjector::reset_connections(simulator::Host& host) {
  cluster_.get_network().reset_connections({.source = &host});
  co_return;
}

Task<> FaultInjector::slow_down_disk(simulator::Host& host) {
  host.get_disk().get_options().stall_probability = random_.draw_one_of({0.05, 1.0});
  host.get_disk().get_options().stall_duration.max = random_.draw_one_of<Duration>({100ms, 2s});
  co_await wait_for_fault_duration();
  host.get_disk().get_options() = {};
}

Task<> FaultInjector::fill_disk(simulator::Host& host) {
  host.get_disk().get_options().capacity_bytes = host.get_disk().get_used_bytes();
  co_await wait_for_fault_duration();
  host.get_disk().get_options() = {};
}

// Only a part of the stores' reserves is left, for long enough that collection runs meanwhile.
Task<> FaultInjector::fill_all_disks(simulator::Host& /*host*/) {
  return limit_capacities(102, 118, 3s);
}

// Other faults then cause repairs and drains that may not fit.
Task<> FaultInjector::fill_to_60_percent(simulator::Host& /*host*/) {
  return limit_capacities(160, 175, 8s);
}

// The percentages are of each disk's used bytes.
Task<> FaultInjector::limit_capacities(uint64_t min_percent, uint64_t max_percent,
                                       Duration min_duration) {
  for (size_t index = 0; index < cluster_.get_node_count(); ++index) {
    simulator::SimulatedDisk& disk = cluster_.get_host(index).get_disk();
    disk.get_options().capacity_bytes =
        disk.get_used_bytes() * random_.draw_between(min_percent, max_percent) / 100;
  }
  co_await sleep_for(min_duration);
  co_await wait_for_fault_duration();
  for (size_t index = 0; index < cluster_.get_node_count(); ++index) {
    cluster_.get_host(index).get_disk().get_options().capacity_bytes =
        simulator::SimulatedDiskOptions().capacity_bytes;
  }
}

Task<> FaultInjector::step_clock(simulator::Host& host) {
  const auto distance = random_.draw_one_of<Duration>({100ms, 10s, 100h});
  host.step_wall_clock(random_.draw_bool(0.5) ? distance : -distance);
  co_await wait_for_fault_duration();
  if (random_.draw_bool(0.7)) host.step_wall_clock(-host.get_wall_clock_error());
}

// The node resumes without knowing that time has passed. If its clients reach it before its peers
// do, it has their requests and a lease that seems valid.
Task<> FaultInjector::stop_clock(simulator::Host& host) {
  const Duration pause_time = cluster_.get_time();
  host.pause();
  const bool is_isolated = random_.draw_bool(0.7);
  const simulator::SimulatedNetwork::BlockId id = cluster_.get_network().block(
      is_isolated ? list_peer_links(host) : std::vector<simulator::LinkFilter>());
  co_await wait_for_fault_duration();
  // Otherwise the power has been cut meanwhile.
  if (host.is_paused()) host.rewind_monotonic_clock(cluster_.get_time() - pause_time);
  host.resume();
  co_await sleep_for(random_.draw_duration({0s, 500ms}));
  cluster_.get_network().unblock(id);
}

Task<> FaultInjector::stop_etcd(simulator::Host& /*host*/) {
  const simulator::Host* etcd = &cluster_.get_etcd().get_host();
  return block_links({{etcd, nullptr}, {nullptr, etcd}});
}

// The other faults continue, so they interrupt recoveries, and keep nodes out of them.
Task<> FaultInjector::lose_etcd(simulator::Host& host) {
  const auto version =
      meta::parse_version_record(cluster_.get_etcd().get_store().get(meta::cluster_version_key));
  // Until its removal, a replaced node and its replacement count as two missing nodes.
  if (is_etcd_lost_ || active_replacement_count_ > 0 || !version.value().is_upgrade_complete())
    co_return;
  is_etcd_lost_ = true;
  cluster_.get_etcd().lose_data();
  while (is_etcd_lost_) {
    // cut_all_power does not restart the host of an active fault, and the recovery may need it.
    cluster_.start_node_if_stopped(host);
    co_await wait_for_fault_duration();
    const Status status = (co_await cluster_.recover_etcd(cluster_.draw_host())).status();
    spdlog::info("a recovery of etcd has ended: status={}", status);
    // The response of a recovery may have been lost.
    is_etcd_lost_ = !status.ok() && !absl::StartsWith(status.message(), "etcd needs no recovery");
  }
}

Task<> FaultInjector::stall_change_streams(simulator::Host& host) {
  cluster_.get_etcd().stall_change_streams(host);
  co_return;
}

Task<> FaultInjector::drain_node(simulator::Host& host) {
  if (!is_registered(host)) co_return;
  admin::Change change;
  change.set_drain_node(cluster_.get_node_id(host));
  if (absl::IsFailedPrecondition(co_await cluster_.apply_change(change))) co_return;
  co_await wait_for_fault_duration();
  change.set_cancel_drain(cluster_.get_node_id(host));
  co_await apply_until_acknowledged(host, change);
}

Task<> FaultInjector::replace_node(simulator::Host& host) {
  if (is_etcd_lost_ || !is_registered(host)) co_return;
  ++active_replacement_count_;
  admin::Change change;
  change.set_remove_node(cluster_.get_node_id(host));
  change.set_is_removal_forced(true);
  cluster_.assign_new_node_id(host);
  co_await wipe_disk(host);
  cluster_.start_node_if_stopped(host);
  co_await apply_until_acknowledged(host, change);
  --active_replacement_count_;
}

Task<> FaultInjector::wipe_disk(simulator::Host& host) {
  end_process(host);
  host.get_disk().wipe();
  return wait_for_fault_duration();
}

Task<> FaultInjector::roll_back_disk(simulator::Host& host) {
  const simulator::SimulatedDisk::Snapshot snapshot = host.get_disk().take_snapshot();
  co_await wait_for_fault_duration();
  end_process(host);
  host.get_disk().roll_back(snapshot);
  co_await wait_for_fault_duration();
}

// Every node that has seen the lost writes restarts too.
Task<> FaultInjector::roll_back_disk_briefly(simulator::Host& host) {
  const simulator::SimulatedDisk::Snapshot snapshot = host.get_disk().take_snapshot();
  co_await sleep_for(random_.draw_duration({1ms, 400ms}));
  host.kill();
  host.get_disk().roll_back(snapshot);
  co_await cut_all_power(host);
}

// No scrub follows, so the node must notice the loss at its start.
Task<> FaultInjector::lose_store_file(simulator::Host& host) {
  host.cut_power();
  simulator::SimulatedDisk& disk = host.get_disk();
  const std::vector<std::string> paths =
      disk.list_files(random_.draw_one_of<const char*>({"store/", "store/pack-"}));
  if (paths.empty()) co_return;
  simulator::SimulatedDisk::Snapshot snapshot = disk.take_snapshot();
  const std::string& path = random_.draw_element(paths);
  spdlog::info("a file is deleted or truncated: path={}", path);
  if (random_.draw_bool(0.5)) {
    snapshot.files.erase(path);
  } else {
    simulator::FileContents& contents = snapshot.files.at(path);
    contents.resize(random_.draw_word() % (contents.get_size() + 1));
    contents.sync(contents.get_sync_point());
  }
  disk.roll_back(snapshot);
  co_await wait_for_fault_duration();
}

Task<> FaultInjector::flip_bits(simulator::Host& host) {
  has_unscrubbed_corruption_ = true;
  const auto path_substring = random_.draw_one_of<const char*>({"", "log", "store"});
  for (int count = random_.draw_one_of({1, 5, 50}); count > 0; --count) {
    host.get_disk().flip_random_bit(path_substring);
  }
  co_await wait_for_fault_duration();
  // A restart makes the node find the damage to its log while it still counts as lost.
  host.kill();
}

Task<> FaultInjector::fail_disk(simulator::Host& host) {
  simulator::SimulatedDiskOptions& options = host.get_disk().get_options();
  *random_.draw_one_of({&options.write_error_probability, &options.sync_error_probability,
                        &options.read_error_probability}) = random_.draw_one_of({0.05, 1.0});
  co_await wait_for_fault_duration();
  options = {};
  // A node stops using a failed device until it is restarted.
  end_process(host);
}

}  // namespace varve
