#include "sim_harness/simulation.h"

#include <spdlog/spdlog.h>

#include "base/metrics.h"
#include "runtime/combinators.h"
#include "sim_harness/admin_workload.h"
#include "sim_harness/disk_audit.h"
#include "sim_harness/fault_injector.h"
#include "sim_harness/io_workload.h"
#include "sim_harness/log_auditor.h"

namespace varve {
namespace {

// Bounds each step after the faults have ended.
constexpr Duration liveness_timeout = 90s;
constexpr size_t max_restored_entry_count = 40;

// The counters belong to the process, so they include earlier runs.
std::map<std::string, uint64_t> read_stripe_counters() {
  std::map<std::string, uint64_t> counts;
  for (const prometheus::MetricFamily& family : get_metrics_registry().Collect()) {
    std::string_view name = family.name;
    if (!name.starts_with("varve_store_") || !name.ends_with("_total")) continue;
    name.remove_prefix(std::strlen("varve_store_"));
    name.remove_suffix(std::strlen("_total"));
    if (name.find("stripe") == name.npos && name.find("fragment") == name.npos) continue;
    for (const prometheus::ClientMetric& metric : family.metric) {
      const std::string label = metric.label.empty() ? "" : "." + metric.label.front().value;
      counts[std::string(name) + label] = static_cast<uint64_t>(metric.counter.value);
    }
  }
  return counts;
}

class Simulation {
 public:
  Simulation(uint64_t seed, std::optional<store::BlockLayout> layout)
      : cluster_(seed, layout), state_(cluster_) {}

  Result<SimulationReport> run() {
    std::map<std::string, uint64_t> initial_counts = read_stripe_counters();
    std::optional<Status> status;
    Condition is_done;
    TaskGroup main_task;
    main_task.spawn(store_result(run_phases(), status, is_done));
    cluster_.run_until([&] { return status || !state_.failure.ok(); }, 1h);
    VARVE_RETURN_IF_ERROR(state_.failure);
    VARVE_RETURN_IF_ERROR(status.value_or(absl::DeadlineExceededError("the simulation hangs")));
    VARVE_ASSIGN_OR_RETURN(report_.checked, check_observations(state_));
    report_.has_stripes =
        cluster_.get_options().control.controller.block_layout == store::BlockLayout::stripes;
    report_.stripe_counts = read_stripe_counters();
    for (auto& [name, count] : report_.stripe_counts) count -= initial_counts[name];
    report_.no_space_reply_count = state_.no_space_reply_count;
    report_.event_count = cluster_.get_event_count();
    report_.trace_digest = cluster_.get_trace_digest();
    return report_;
  }

 private:
  Task<Status> run_phases() {
    VARVE_CO_RETURN_IF_ERROR(co_await retry("start", [&] { return cluster_.check_health(); }));
    VARVE_CO_RETURN_IF_ERROR(co_await create_disks());
    std::optional<LogAuditor> auditor(std::in_place, state_, retention_);
    VARVE_CO_RETURN_IF_ERROR(co_await run_safety_phase());
    spdlog::info("the liveness phase begins");
    VARVE_CO_RETURN_IF_ERROR(co_await retry_on_live_disks("I/O", exercise_disk));
    VARVE_CO_RETURN_IF_ERROR(co_await retry_on_live_disks("extending retention", freeze_window));
    auditor.reset();
    VARVE_CO_RETURN_IF_ERROR(co_await retry("repair", [&] { return cluster_.check_health(); }));
    // Corruption that nothing has read yet is a loss that the health cannot know of. Only then is a
    // scrub run, since its copy check would also hide a fault of the repair.
    if (has_unscrubbed_corruption_) {
      VARVE_CO_RETURN_IF_ERROR(co_await retry("scrub", [&] { return cluster_.scrub(); }));
      VARVE_CO_RETURN_IF_ERROR(co_await retry("repair", [&] { return cluster_.check_health(); }));
    }
    VARVE_CO_RETURN_IF_ERROR(co_await retry("collection", [&] { return collect_garbage(); }));
    // Cold caches make the last reads depend on what the store really has.
    cluster_.restart_all_nodes();
    if (state_.random.draw_bool(0.6)) VARVE_CO_RETURN_IF_ERROR(co_await destroy_two_nodes());
    VARVE_CO_RETURN_IF_ERROR(co_await retry_on_live_disks("reading the log", audit_log));
    co_return co_await retry_on_live_disks(
        "restoring", [](WorkloadState& state, TrackedDisk& disk) {
          return read_retained_states(state, disk, max_restored_entry_count);
        });
  }

  // A health of "ok" promises that any two nodes can be lost for good, unfolded writes included.
  Task<Status> destroy_two_nodes() {
    VARVE_CO_RETURN_IF_ERROR(co_await retry_on_live_disks("I/O after a restart", exercise_disk));
    VARVE_CO_RETURN_IF_ERROR(co_await retry("restart", [&] { return cluster_.check_health(); }));
    for (int count = 0; count < 2;) {
      simulator::Host& host = cluster_.draw_host();
      if (!host.is_running()) continue;
      spdlog::info("destroying host={}", host.get_name());
      // Refused connections spare the clients the timeouts that a power loss would cost them.
      host.kill();
      ++count;
    }
    co_return co_await retry_on_live_disks("I/O without two nodes", exercise_disk);
  }

  Task<Status> create_disks() {
    simulator::Random& random = state_.random;
    retention_ = random.draw_one_of<Duration>({1s, 2s, 5s, long_retention});
    for (uint64_t count = random.draw_between(1, 3); count > 0; --count) {
      admin::NewDisk disk;
      disk.set_size_bytes(random.draw_one_of({8, 32, 128}) * block_size +
                          random.draw_one_of({0, 0, 512, 777}));
      disk.set_retention_ns(retention_.count());
      disk.set_is_shared(random.draw_bool(0.15));
      VARVE_CO_ASSIGN_OR_RETURN(TrackedDisk * tracked, co_await create_tracked_disk(state_, disk));
      start_disk_clients(state_, *tracked);
    }
    co_return Status();
  }

  Task<Status> run_safety_phase() {
    bool is_stopping = false;
    FaultInjector faults(cluster_);
    TaskGroup admin_tasks;
    TaskGroup background_tasks;
    for (int index = 0; index < 2; ++index)
      admin_tasks.spawn(run_admin_workload(state_, is_stopping));
    background_tasks.spawn(collect_periodically());
    co_await sleep_for(state_.random.draw_one_of({10s, 20s, 40s}));
    is_stopping = true;
    VARVE_CO_RETURN_IF_ERROR(co_await retry("ending the faults", [&] { return faults.stop(); }));
    report_.fault_count = faults.get_fault_count();
    has_unscrubbed_corruption_ = faults.has_unscrubbed_corruption();
    const Status status = co_await retry("an administrative operation", [&]() -> Task<Status> {
      co_await admin_tasks.wait_until_empty();
      co_return Status();
    });
    for (TrackedDisk& disk : state_.disks) disk.clients.cancel_all();
    co_return status;
  }

  Task<> collect_periodically() {
    const auto max_interval = state_.random.draw_one_of<Duration>({300ms, 2s, 10s});
    while (true) {
      co_await sleep_for(state_.random.draw_duration({0s, max_interval}));
      const Status status = co_await collect_garbage();
      if (!status.ok()) spdlog::debug("collection failed: error={}", status);
    }
  }

  Task<Status> collect_garbage() {
    admin::Query query;
    query.mutable_collect_garbage();
    VARVE_CO_ASSIGN_OR_RETURN(const auto response, co_await cluster_.get_admin().run_query(query));
    report_.reclaimed_bytes += response.reclaimed_bytes();
    co_return Status();
  }

  static Task<Status> freeze_window(WorkloadState& state, TrackedDisk& disk) {
    if (disk.is_image) co_return Status();
    admin::Change change;
    change.mutable_change_settings()->set_name(disk.get_name());
    change.mutable_change_settings()->set_retention_ns(long_retention.count());
    co_return co_await state.cluster.apply_change(change);
  }

  // Repeats attempt until it succeeds, for at most liveness_timeout.
  Task<Status> retry(std::string step_name, std::function<Task<Status>()> attempt) {
    const Duration deadline = state_.get_time() + liveness_timeout;
    Status last_error;
    while (state_.get_time() < deadline) {
      const Status status = co_await run_with_timeout(deadline - state_.get_time(), attempt());
      if (status.ok()) co_return status;
      spdlog::debug("retrying: step={} error={}", step_name, status);
      if (last_error.ok() || state_.get_time() < deadline) last_error = status;
      co_await sleep_for(300ms);
    }
    const Status health = co_await run_with_timeout(10s, cluster_.check_health());
    co_return make_error(StatusCode::kDeadlineExceeded, "no progress in {}: {}; {}", step_name,
                         last_error, health);
  }

  Task<Status> retry_on_live_disks(std::string step_name,
                                   Task<Status> (*attempt)(WorkloadState&, TrackedDisk&)) {
    for (TrackedDisk& disk : state_.disks) {
      if (disk.is_retired) continue;
      VARVE_CO_RETURN_IF_ERROR(
          co_await retry(fmt::format("{} on disk={}", step_name, disk.get_name()),
                         [&] { return attempt(state_, disk); }));
    }
    co_return Status();
  }

  NodeCluster cluster_;
  WorkloadState state_;
  Duration retention_{};
  bool has_unscrubbed_corruption_ = false;
  SimulationReport report_;
};

}  // namespace

Result<SimulationReport> run_simulation(uint64_t seed, std::optional<store::BlockLayout> layout) {
  return Simulation(seed, layout).run();
}

}  // namespace varve
