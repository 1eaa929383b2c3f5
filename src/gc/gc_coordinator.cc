#include "gc/gc_coordinator.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "gc/accepted_damage.h"
#include "gc/gc_cycle.h"
#include "gc/gc_protocol.h"
#include "gc/gc_requests.h"
#include "gc/owner_lookup.h"
#include "gc/unchecked_losses.h"
#include "gc/work_records.h"
#include "meta/forced_recovery.h"
#include "runtime/combinators.h"
#include "store/controller/ledger_access.h"

namespace varve::gc {

namespace {

prometheus::Counter& get_cycle_counter(bool is_successful) {
  return get_counter("varve_gc_cycles_total", "Collection cycles that this node coordinated",
                     {{"result", is_successful ? "ok" : "error"}});
}

GcWorkRecord create_work_record(const disk::DiskRoots& roots) {
  GcWorkRecord work;
  for (const Hash& hash : roots.table_hashes) work.add_roots()->set_hash(serialize_hash(hash));
  for (const auto& [hash, disk_name] : roots.heads) {
    GcRoot& root = *work.add_roots();
    root.set_hash(serialize_hash(hash));
    root.set_is_head(true);
    root.set_disk_name(disk_name);
  }
  return work;
}

void report_summary(const GcSummary& summary, const GcStatus& status) {
  const Duration end_time(summary.end_time_ns());
  const Duration duration = end_time - Duration(summary.start_time_ns());
  get_cycle_counter(true).Increment();
  get_counter("varve_gc_condemned_bytes_total", "Bytes of the copies that sweeps found unreachable")
      .Increment(static_cast<double>(summary.deleted_bytes()));
  get_gauge("varve_gc_last_duration_seconds", "Duration of the last successful cycle")
      .Set(duration / 1.0s);
  get_gauge("varve_gc_last_success_timestamp_seconds", "End of the last successful cycle")
      .Set(end_time / 1.0s);
  spdlog::info(
      "gc cycle ended gc_epoch={} references={} deleted_bytes={} duration_ms={} expiry_ms={} "
      "mark_ms={} sweep_ms={} warnings={}",
      summary.epoch(), summary.reference_count(), summary.deleted_bytes(), duration / 1ms,
      status.get_milliseconds(GcPhase::expiring), status.get_milliseconds(GcPhase::marking),
      status.get_milliseconds(GcPhase::sweeping), fmt::join(summary.warnings(), "; "));
}

}  // namespace

GcCoordinator::GcCoordinator(meta::NodeContext context, store::ObjectStore& store,
                             GcDiskCallbacks callbacks, GcOptions options)
    : context_(context), store_(store), callbacks_(std::move(callbacks)), options_(options) {
  // An alert on the increase of a counter misses the event that creates it.
  for (const bool is_successful : {false, true}) get_cycle_counter(is_successful);
}

int64_t GcCoordinator::get_time_ns() const {
  return context_.get_cluster_time().wall_time.time_since_epoch().count();
}

Task<Result<GcCycleRecord>> GcCoordinator::run_cycles(GcRequests requests, bool is_cycle_due,
                                                      bool needs_narrowing,
                                                      bool is_history_expired) {
  const absl::Cleanup reset_phase = [this] {
    status_.set_phase(GcPhase::idle, context_.runtime.get_monotonic_time());
  };
  CycleRecordWriter writer(context_.meta);
  VARVE_CO_RETURN_IF_ERROR(co_await writer.take_over());
  GcCycleRecord& record = writer.get_record();
  is_cycle_due |= has_new_request(requests, record);
  status_ = {};
  Status status =
      co_await meta::check_recovery_is_confirmed(context_.meta, context_.membership.get_revision());
  if (status.ok() && record.has_open_cycle()) status = co_await finish_cycle(writer);
  // The roots of a new cycle may no longer include the damaged ones.
  if (is_cycle_due && (status.ok() || is_damage(status))) {
    status = co_await begin_cycle(writer, requests, needs_narrowing, is_history_expired);
    if (status.ok()) status = co_await finish_cycle(writer);
  }
  if (status.ok()) co_return record;
  get_cycle_counter(false).Increment();
  spdlog::warn("gc cycle is suspended error={}", status);
  if (absl::IsAborted(status)) co_return status;
  GcFailure& failure = *record.mutable_failure();
  failure.set_code(status.raw_code());
  failure.set_message(std::string(status.message()));
  failure.set_time_ns(get_time_ns());
  *failure.mutable_requests() = requests;
  VARVE_CO_RETURN_IF_ERROR(co_await writer.save());
  co_return status;
}

Task<Status> GcCoordinator::begin_cycle(CycleRecordWriter& writer, const GcRequests& requests,
                                        bool needs_narrowing, bool is_history_expired) {
  const GcCycleRecord& record = writer.get_record();
  const GcRequests& served_requests = record.last_summary().requests();
  GcOpenCycle cycle;
  cycle.set_is_thorough(requests.collection_revision() > served_requests.collection_revision());
  cycle.set_is_sweeping(cycle.is_thorough() || options_.schedule.is_automatic || needs_narrowing);
  *cycle.mutable_checked_partitions() = requests.check_revision() > served_requests.check_revision()
                                            ? to_partition_list(~store::PartitionSet())
                                            : record.damage().suspect_partitions();
  GcSummary& summary = *cycle.mutable_summary();
  *summary.mutable_requests() = requests;

  status_ = {};
  status_.set_phase(GcPhase::waiting, context_.runtime.get_monotonic_time());
  const Duration epoch_age = get_age(context_, writer.get_epoch_start_time_ns());
  co_await sleep_for(std::max(options_.min_epoch_interval - epoch_age, Duration()));
  summary.set_start_time_ns(get_time_ns());
  status_.set_phase(GcPhase::expiring, context_.runtime.get_monotonic_time());
  // One unreachable owner must not stop the collection of everything else.
  if (!is_history_expired || cycle.is_thorough()) {
    if (const Status status = co_await callbacks_.expire_history(); !status.ok())
      summary.add_warnings(fmt::format("some history was not expired: {}", status));
  }
  VARVE_CO_ASSIGN_OR_RETURN(const auto placement, co_await store::read_current_ledger(context_));
  summary.set_table_version(get_value(placement.table.version));
  cycle.set_worker_count(placement.table.members.size());
  const store::PartitionSet unchecked_partitions = find_unchecked_losses(placement.ledger, record);
  *cycle.mutable_checked_partitions() =
      to_partition_list(to_partition_set(cycle.checked_partitions()) | unchecked_partitions);

  VARVE_CO_ASSIGN_OR_RETURN(const GcEpoch epoch, co_await writer.begin_epoch(get_time_ns()));
  summary.set_epoch(get_value(epoch));
  // From now on the nodes mark what running folds and merges put. The streams mark the rest.
  const UsageList usage = co_await read_usage(epoch, GcEpoch{});
  summary.set_initial_object_count(count_objects(usage));
  summary.set_unrecoverable_fragment_count(count_unrecoverable_fragments(usage));
  if (summary.unrecoverable_fragment_count() > 0) {
    *cycle.mutable_checked_partitions() =
        to_partition_list(to_partition_set(cycle.checked_partitions()) |
                          to_partition_set(record.unverified_partitions()));
  }
  VARVE_CO_ASSIGN_OR_RETURN(const disk::DiskRoots roots,
                            co_await callbacks_.list_roots(static_cast<meta::Revision>(epoch)));
  // A stream that is created later reads an epoch that is at least this one.
  for (const StreamId id : roots.stream_ids) cycle.add_unmarked_stream_ids(get_value(id));
  GcWorkRecord work = create_work_record(roots);
  VARVE_CO_RETURN_IF_ERROR(co_await apply_accepted_damage(context_.meta, work, cycle));
  VARVE_CO_RETURN_IF_ERROR(co_await save_work(context_.meta, epoch, std::move(work)));
  *writer.get_record().mutable_open_cycle() = std::move(cycle);
  // The end of this cycle clears unchecked_partitions, but only a conclusive check clears these.
  if (unchecked_partitions.any()) {
    *writer.get_record().mutable_damage()->mutable_suspect_partitions() = to_partition_list(
        to_partition_set(record.damage().suspect_partitions()) | unchecked_partitions);
  }
  co_return co_await writer.save();
}

Task<Status> GcCoordinator::finish_cycle(CycleRecordWriter& writer) {
  GcCycleRecord& record = writer.get_record();
  VARVE_CO_ASSIGN_OR_RETURN(const auto table, co_await read_partition_table(context_.meta));
  const bool collects_stripes = record.open_cycle().is_sweeping() && !table.groups.empty();
  if (!record.open_cycle().has_sweep_summary()) {
    VARVE_CO_RETURN_IF_ERROR(co_await mark_and_sweep(writer, status_));
  }
  GcSummary summary = record.open_cycle().sweep_summary();
  if (collects_stripes) {
    status_.set_phase(GcPhase::sweeping, context_.runtime.get_monotonic_time());
    GcCycle cycle(context_, store_, options_, writer, status_);
    bool is_cycle_over = false;
    Condition has_changed;
    TaskGroup deferred_sweeps;
    deferred_sweeps.spawn(sweep_deferred_nodes(writer, is_cycle_over, has_changed));
    VARVE_CO_RETURN_IF_ERROR(co_await cycle.collect_stripes());
    is_cycle_over = true;
    has_changed.notify_all();
    co_await deferred_sweeps.wait_until_empty();
    summary = record.open_cycle().sweep_summary();
    summary.set_has_ended_early(record.open_cycle().ends_early());
    summary.set_deleted_bytes(summary.deleted_bytes() + cycle.get_summary().deleted_bytes());
    for (const std::string& warning : cycle.get_summary().warnings()) {
      if (std::ranges::count(summary.warnings(), warning) == 0) summary.add_warnings(warning);
    }
  }

  const GcEpoch epoch{summary.epoch()};
  *summary.mutable_final_usage() = co_await read_usage(epoch, GcEpoch{});
  summary.set_end_time_ns(get_time_ns());
  *record.mutable_last_summary() = summary;
  record.clear_open_cycle();
  record.clear_failure();
  VARVE_CO_RETURN_IF_ERROR(co_await writer.save());
  status_.set_phase(GcPhase::idle, context_.runtime.get_monotonic_time());
  report_summary(summary, status_);
  if (has_found_all_objects(record)) {
    // After a failure, the schedule starts another cycle.
    (co_await store::record_reference_check(context_.meta,
                                            store::TableVersion{summary.table_version()}))
        .IgnoreError();
  }
  // The schedule repeats the first of these, and the next cycle the second. After an early end, the
  // collectors use the marks until the next epoch begins.
  if (!summary.has_ended_early()) co_await read_usage(epoch, epoch);
  (co_await remove_work(context_.meta, epoch)).IgnoreError();
  (co_await remove_unused_acceptance(context_.meta, epoch, record.damage())).IgnoreError();
  co_return Status();
}

Task<Status> GcCoordinator::mark_and_sweep(CycleRecordWriter& writer, GcStatus& status) {
  GcOpenCycle& record = *writer.get_record().mutable_open_cycle();
  GcCycle cycle(context_, store_, options_, writer, status);
  // A failed server delays the first of these, and a failed store node the second.
  std::vector<Task<Status>> steps;
  steps.push_back(mark_logs(writer));
  steps.push_back(cycle.mark_objects());
  for (const Status& result : co_await wait_for_all(std::move(steps)))
    VARVE_CO_RETURN_IF_ERROR(result);
  VARVE_CO_RETURN_IF_ERROR(co_await cycle.complete_marks());
  if (record.is_sweeping()) VARVE_CO_RETURN_IF_ERROR(co_await cycle.sweep_nodes());
  const GcSummary& summary = cycle.get_summary();
  // A node that had swept may be down now.
  if (summary.swept_node_count() < record.sweep_summary().swept_node_count()) co_return Status();
  const int64_t end_time_ns =
      record.has_sweep_summary() ? record.sweep_summary().end_time_ns() : get_time_ns();
  *record.mutable_sweep_summary() = summary;
  record.mutable_sweep_summary()->set_end_time_ns(end_time_ns);
  record.mutable_summary()->set_reference_count(summary.reference_count());
  co_return co_await writer.save();
}

Task<> GcCoordinator::sweep_deferred_nodes(CycleRecordWriter& writer, const bool& is_cycle_over,
                                           Condition& has_changed) {
  // A node that has lost the marks of its puts refuses every attempt.
  for (size_t attempt_count = 0; attempt_count < options_.max_attempt_count && !is_cycle_over;) {
    const auto swept_ids = writer.get_record().open_cycle().sweep_summary().swept_node_ids();
    if (swept_ids.size() == std::ssize(list_store_addresses(context_.membership))) break;
    const auto has_swept = [&](const GcUsage& node) {
      return std::ranges::count(swept_ids, node.node_id()) > 0;
    };
    const UsageList usage = co_await read_usage(GcEpoch{}, GcEpoch{});
    if (writer.get_record().open_cycle().ends_early()) break;  // The next cycle starts at once.
    if (std::ranges::all_of(usage, has_swept)) {
      if (!is_cycle_over) co_await has_changed.wait_for(options_.poll_duration);
      continue;
    }
    ++attempt_count;
    GcStatus status;
    // The summary already warns of these nodes.
    (co_await mark_and_sweep(writer, status)).IgnoreError();
  }
}

// Saves its progress, since under frequent faults all streams may never respond at once.
Task<Status> GcCoordinator::mark_logs(CycleRecordWriter& writer) {
  constexpr size_t max_concurrent_stream_count = 256;
  GcOpenCycle& cycle = *writer.get_record().mutable_open_cycle();
  auto& unmarked_ids = *cycle.mutable_unmarked_stream_ids();
  const std::vector ids(unmarked_ids.begin(), unmarked_ids.end());
  Semaphore save_mutex(1);
  int saved_count = unmarked_ids.size();
  const auto mark_stream = [&](size_t index) -> Task<Status> {
    VARVE_CO_RETURN_IF_ERROR(co_await callbacks_.mark_unfolded_blocks(
        GcEpoch{cycle.summary().epoch()}, StreamId{ids[index]}));
    unmarked_ids.erase(std::ranges::find(unmarked_ids, ids[index]));
    const Semaphore::Permit lock = co_await save_mutex.acquire();
    if (std::exchange(saved_count, unmarked_ids.size()) == unmarked_ids.size()) co_return Status();
    co_return co_await writer.save();
  };
  co_return co_await for_each_concurrently(ids.size(), max_concurrent_stream_count, mark_stream);
}

Task<Result<GcEstimate>> GcCoordinator::estimate_cycle() {
  const Status expiry_status = co_await callbacks_.expire_history();  // A cycle would report it.
  VARVE_CO_ASSIGN_OR_RETURN(const auto roots, co_await callbacks_.list_roots(meta::Revision{}));
  GcWorkRecord work = create_work_record(roots);
  GcOpenCycle unused_cycle;
  VARVE_CO_RETURN_IF_ERROR(co_await apply_accepted_damage(context_.meta, work, unused_cycle));
  const uint64_t object_count = count_objects(co_await read_usage(GcEpoch{}, GcEpoch{}));
  MarkPlanner planner(store_, options_, /*worker_count=*/1);
  const WalkErrors errors = co_await planner.read_roots(work.roots());
  if (!errors.empty()) co_return errors.begin()->second;
  co_return GcEstimate{planner.get_reference_count(), object_count, expiry_status.ok()};
}

Task<UsageList> GcCoordinator::read_usage(GcEpoch epoch, GcEpoch ended_epoch) {
  GcUsageRequest request;
  request.set_epoch(get_value(epoch));
  request.set_ended_epoch(get_value(ended_epoch));
  std::vector<Task<Result<GcUsage>>> calls;
  for (const auto& [id, address] : list_store_addresses(context_.membership)) {
    calls.push_back(context_.rpc.call_with_message<GcUsage>(address, get_usage_method, request,
                                                            options_.poll_duration));
  }
  UsageList usage;
  for (Result<GcUsage>& response : co_await wait_for_all(std::move(calls))) {
    if (response.ok()) usage.Add(*std::move(response));
  }
  co_return usage;
}

uint64_t GcCoordinator::count_objects(const UsageList& usage) const {
  uint64_t object_count = 0;
  for (const GcUsage& node : usage) object_count += node.object_count();
  return object_count * list_store_addresses(context_.membership).size() /
         std::max(usage.size(), 1);
}

}  // namespace varve::gc
