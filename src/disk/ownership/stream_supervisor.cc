#include "disk/ownership/stream_supervisor.h"

#include <cmath>
#include <numeric>

#include "disk/catalog/floor_key.h"
#include "disk/state/backlog.h"

namespace varve::disk {

namespace {

constexpr double min_congested_fraction = 0.5;
constexpr Duration min_saturated_device_delay = 50ms;

// True if appends wait for the devices of most log nodes, and not for the network. Any other stream
// would use those devices too, and so do the etcd commits of a move, through the metadata journal.
bool are_most_log_devices_saturated(const ServerContext& context) {
  size_t log_node_count = 0;
  size_t saturated_count = 0;
  for (const auto& [node_id, node] : context.membership.get_nodes()) {
    if (node.log_address().empty() || node.state() != meta::NODE_STATE_UP) continue;
    ++log_node_count;
    const auto get_latency = [&](health::RequestKind kind) {
      return context.health.get_smoothed_latency(node_id, kind);
    };
    saturated_count += get_latency(health::RequestKind::append) >
                       2 * get_latency(health::RequestKind::ping) + min_saturated_device_delay;
  }
  return 2 * saturated_count > log_node_count;
}

}  // namespace

void StreamSupervisor::start() {
  if (!tasks_.empty()) return;
  get_write_latency_histogram();  // An alert needs its series before the first stream exists.
  tasks_.spawn(supervise_stream());
  tasks_.spawn(sample_load());
}

std::shared_ptr<OwnedStream> StreamSupervisor::find_stream() const {
  return stream_ != nullptr && !stream_->is_fenced() ? stream_ : nullptr;
}

Task<Result<std::shared_ptr<OwnedStream>>> StreamSupervisor::wait_for_stream(Duration timeout) {
  const MonotonicTime deadline = context_.get_deadline(timeout);
  start();
  while (find_stream() == nullptr) {
    if (!co_await changed_.wait_until(deadline)) {
      co_return absl::UnavailableError("this server waits for etcd and three log nodes");
    }
  }
  const std::shared_ptr<OwnedStream> stream = stream_;
  VARVE_CO_RETURN_IF_ERROR(co_await stream->wait_for_lease(deadline));
  co_return stream;
}

Task<> StreamSupervisor::supervise_stream() {
  context_.floor_key = co_await read_or_create_floor_key(context_.meta);
  while (true) {
    auto writer = co_await log::StreamWriter::create(context_, context_.thread_index,
                                                     context_.options.stream);
    stream_ = std::make_shared<OwnedStream>(context_, std::move(writer));
    changed_.notify_all();
    co_await stream_->wait_until_fenced();
    stream_ = nullptr;
  }
}

Task<> StreamSupervisor::sample_load() {
  constexpr Duration interval = 1s;
  constexpr Duration recently_slow_period = 5min;
  while (true) {
    const Duration initial_busy_time = context_.runtime.get_busy_time();
    co_await sleep_for(interval);
    const double interval_utilization =
        (context_.runtime.get_busy_time() - initial_busy_time) / 1.0s;
    utilization_ = std::midpoint(utilization_, std::min(interval_utilization, 1.0));
    size_t disk_count = 0;
    std::vector<DiskId> open_disk_ids;
    const bool is_congested = stream_ != nullptr && stream_->get_state().admission.is_congested();
    congested_fraction_ = std::lerp(congested_fraction_, is_congested ? 1.0 : 0.0, 0.2);
    if (is_congested) context_.health.record_congestion();
    if (congested_fraction_ > min_congested_fraction || context_.health.is_slow(context_.node_id))
      recently_slow_until_ = context_.get_deadline(recently_slow_period);
    if (stream_ != nullptr) {
      for (const auto& [disk_id, disk] : stream_->get_state().disks) {
        disk->load.sample_cost();
        ++disk_count;
        if (!disk->is_closed()) open_disk_ids.push_back(disk_id);
      }
    }
    context_.thread_assignment.report_load(context_.thread_index, utilization_, disk_count);
    context_.thread_assignment.report_disks(context_.thread_index, std::move(open_disk_ids));
  }
}

ThreadLoad StreamSupervisor::get_load() const {
  constexpr size_t max_listed_disk_count = 64;
  ThreadLoad load;
  load.set_utilization(utilization_);
  load.set_is_congested(congested_fraction_ > min_congested_fraction);
  load.set_was_recently_slow(context_.runtime.get_monotonic_time() < recently_slow_until_);
  if (stream_ == nullptr) return load;
  load.set_is_lagging(stream_->get_state().admission.is_lagging());
  std::vector<std::pair<double, DiskId>> movable_disks;
  std::set<uint64_t> gateway_ids;
  const bool may_move_disks = !load.is_congested() || !are_most_log_devices_saturated(context_);
  for (const auto& [disk_id, disk] : stream_->get_state().disks) {
    if (disk->is_closed()) continue;
    if (disk->attachments.get_gateway_id() != 0)
      gateway_ids.insert(disk->attachments.get_gateway_id());
    load.set_total_cost(load.total_cost() + disk->load.get_cost_per_second());
    if (may_move_disks && disk->attachments.are_all_resumable() &&
        disk->operation_mutex.get_used_count() == 0) {
      movable_disks.emplace_back(disk->load.get_cost_per_second(), disk_id);
    }
  }
  load.mutable_gateway_ids()->Add(gateway_ids.begin(), gateway_ids.end());
  std::ranges::sort(movable_disks, std::greater());
  movable_disks.resize(std::min(movable_disks.size(), max_listed_disk_count));
  for (const auto& [cost, disk_id] : movable_disks) {
    DiskLoad& disk = *load.add_movable_disks();
    disk.set_disk_id(get_value(disk_id));
    disk.set_cost(cost);
    disk.set_gateway_id(stream_->get_state().disks.at(disk_id)->attachments.get_gateway_id());
  }
  return load;
}

}  // namespace varve::disk
