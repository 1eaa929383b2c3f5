#include "gc/gc_coordinator.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "base/metrics.h"
#include "gc/gc_cycle.h"
#include "meta/gc_epoch.h"
#include "meta/transactions.h"
#include "runtime/combinators.h"

namespace varve::gc {

namespace {

// Returns how long ago the epoch of record began, between zero and max_age.
Duration get_epoch_age(const meta::NodeContext& context, const GcEpochRecord& record,
                       Duration max_age) {
  const WallTime start_time{Duration(record.start_time_ns())};
  return std::clamp(context.get_cluster_time().wall_time - start_time, Duration(), max_age);
}

prometheus::Counter& get_cycle_counter(bool is_successful) {
  return get_counter("varve_gc_cycles_total", "Collection cycles that this node coordinated",
                     {{"result", is_successful ? "ok" : "error"}});
}

}  // namespace

GcCoordinator::GcCoordinator(meta::NodeContext context, GcDiskCallbacks callbacks,
                             GcOptions options)
    : context_(context), callbacks_(std::move(callbacks)), options_(options) {
  // An alert on the increase of a counter misses the event that creates it.
  for (const bool is_successful : {false, true}) get_cycle_counter(is_successful);
}

void GcCoordinator::set_phase(GcPhase phase) {
  status_.phase = phase;
  get_gauge("varve_gc_phase", "0 idle, 1 waiting, 2 expiring, 3 marking, 4 sweeping")
      .Set(static_cast<double>(phase));
}

Task<Result<GcEpoch>> GcCoordinator::begin_epoch() {
  VARVE_CO_ASSIGN_OR_RETURN(const auto previous, co_await meta::get_versioned<GcEpochRecord>(
                                                     context_.meta, meta::gc_epoch_key));
  const Duration interval = options_.min_epoch_interval;
  co_await sleep_for(interval - get_epoch_age(context_, previous.value, interval));
  GcEpochRecord record;
  record.set_cycle_id(context_.runtime.get_random());
  record.set_start_time_ns(context_.get_cluster_time().wall_time.time_since_epoch().count());
  meta::Transaction transaction;
  transaction.put(meta::gc_epoch_key, previous.revision, record.SerializeAsString());
  // An ambiguous commit that lands later only begins an epoch in which nothing is swept.
  VARVE_CO_ASSIGN_OR_RETURN(const meta::CommitResult result,
                            co_await context_.meta.commit(std::move(transaction)));
  if (result.is_applied) co_return static_cast<GcEpoch>(result.revision);
  co_return make_error(StatusCode::kAborted, "another cycle began after revision={}",
                       previous.revision);
}

Task<Status> GcCoordinator::run_phases() {
  GcSummary& summary = status_.progress;
  set_phase(GcPhase::expiring);
  // One unreachable owner must not stop the collection of everything else.
  if (const Status status = co_await callbacks_.expire_history(); !status.ok()) {
    summary.warnings.push_back(fmt::format("some history was not expired: {}", status));
  }
  set_phase(GcPhase::waiting);
  VARVE_CO_ASSIGN_OR_RETURN(summary.epoch, co_await begin_epoch());
  set_phase(GcPhase::marking);
  VARVE_CO_ASSIGN_OR_RETURN(disk::DiskRoots roots, co_await callbacks_.list_roots(
                                                       static_cast<meta::Revision>(summary.epoch)));
  GcCycle cycle(context_, options_, summary);
  VARVE_CO_RETURN_IF_ERROR(co_await cycle.mark_objects(std::move(roots)));
  set_phase(GcPhase::sweeping);
  co_return co_await cycle.sweep_nodes();
}

void GcCoordinator::record_result(const Status& result, Duration duration) {
  status_.last_error = result;
  last_end_time_ = context_.runtime.get_monotonic_time();
  baseline_ = {.duration = duration, .has_failed = !result.ok()};
  get_cycle_counter(result.ok()).Increment();
  if (!result.ok()) {
    spdlog::warn("gc cycle failed gc_epoch={} error={}", status_.progress.epoch, result);
    return;
  }
  GcSummary& summary = status_.last_summary.emplace(status_.progress);
  summary.duration = duration;
  last_successful_cycle_number_ = started_cycle_count_;
  get_counter("varve_gc_condemned_bytes_total", "Bytes of the copies that sweeps found unreachable")
      .Increment(static_cast<double>(summary.deleted_bytes));
  get_gauge("varve_gc_last_duration_seconds", "Duration of the last successful cycle")
      .Set(std::chrono::duration<double>(duration).count());
  get_gauge("varve_gc_last_success_timestamp_seconds", "End of the last successful cycle")
      .Set(std::chrono::duration<double>(context_.get_cluster_time().wall_time.time_since_epoch())
               .count());
  spdlog::info(
      "gc cycle ended gc_epoch={} roots={} marks={} condemned_bytes={} duration_ms={} warnings={}",
      summary.epoch, summary.root_count, summary.mark_count, summary.deleted_bytes, duration / 1ms,
      fmt::join(summary.warnings, "; "));
}

Task<Result<GcSummary>> GcCoordinator::run_cycle() {
  const uint64_t earlier_cycle_count = started_cycle_count_;
  const Semaphore::Permit permit = co_await cycle_mutex_.acquire();
  if (last_successful_cycle_number_ > earlier_cycle_count) co_return *status_.last_summary;
  const absl::Cleanup reset_phase = [this] { set_phase(GcPhase::idle); };
  ++started_cycle_count_;
  const MonotonicTime start_time = context_.runtime.get_monotonic_time();
  Status result;
  for (size_t attempt_count = 0; attempt_count < options_.max_attempt_count; ++attempt_count) {
    status_.progress = {};
    result = co_await run_phases();
    if (!absl::IsAborted(result)) break;
  }
  record_result(result, context_.runtime.get_monotonic_time() - start_time);
  VARVE_CO_RETURN_IF_ERROR(result);
  co_return *status_.last_summary;
}

Task<UsageByNode> GcCoordinator::read_usage() {
  const std::map<NodeId, std::string> addresses = list_store_addresses(context_.membership);
  std::vector<Task<Result<GcUsage>>> calls;
  calls.reserve(addresses.size());
  for (const auto& [id, address] : addresses) {
    calls.push_back(context_.rpc.call_with_message<GcUsage>(address, gc_get_usage_method, GcEmpty(),
                                                            options_.poll_duration));
  }
  const std::vector<Result<GcUsage>> responses = co_await wait_for_all(std::move(calls));
  UsageByNode usage;
  auto response = responses.begin();
  for (const auto& [id, address] : addresses) {
    if (response->ok()) usage[id] = **response;
    ++response;
  }
  co_return usage;
}

Task<> GcCoordinator::run_schedule() {
  // The interval continues from the last epoch, whichever node began it.
  const auto epoch = co_await meta::get_versioned<GcEpochRecord>(context_.meta, meta::gc_epoch_key);
  last_end_time_ = context_.runtime.get_monotonic_time();
  if (epoch.ok() && epoch->exists()) {
    last_end_time_ -= get_epoch_age(context_, epoch->value, options_.schedule.max_interval);
  }
  while (true) {
    const UsageByNode usage = co_await read_usage();
    baseline_.usage.insert(usage.begin(), usage.end());  // Keeps the first reading of each node.
    baseline_.age = context_.runtime.get_monotonic_time() - last_end_time_;
    const std::string_view reason = find_cycle_reason(options_.schedule, baseline_, usage);
    if (reason.empty() || status_.phase != GcPhase::idle) {
      co_await sleep_for(options_.schedule.usage_poll_interval);
      continue;
    }
    spdlog::info("gc cycle is due reason={}", reason);
    (co_await run_cycle()).IgnoreError();  // record_result has logged it, and schedules a retry.
  }
}

}  // namespace varve::gc
