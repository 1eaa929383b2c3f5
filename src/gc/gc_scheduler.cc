#include "gc/gc_scheduler.h"

#include <spdlog/spdlog.h>

#include "gc/cycle_nodes.h"
#include "gc/gc_protocol.h"
#include "gc/gc_requests.h"
#include "gc/unchecked_losses.h"
#include "meta/transaction_runner.h"
#include "store/controller/ledger_access.h"
#include "store/placement/space_budget.h"

namespace varve::gc {

namespace {
constexpr Duration transient_retry_delay = 1s;
// Writes may be waiting for the next cycle.
constexpr Duration full_node_poll_interval = 1s;
constexpr Duration damage_retry_delay = 1min;
// Estimates take at most a fifth of the time.
constexpr int pause_per_estimate_duration = 4;
}  // namespace

GcScheduler::GcScheduler(meta::NodeContext context, GcCoordinator& coordinator)
    : context_(context),
      coordinator_(coordinator),
      options_(coordinator.get_options().schedule),
      request_watcher_(context.meta, request_key_prefix,
                       [this](const auto& entries) { requests_ = parse_requests(entries); }) {
  const int64_t time_ns = context.get_cluster_time().wall_time.time_since_epoch().count();
  initial_summary_.set_start_time_ns(time_ns);
  initial_summary_.set_end_time_ns(time_ns);
  tasks_.spawn(run_schedule());
}

Task<> GcScheduler::run_schedule() {
  while (true) {
    const std::string known_requests = requests_.SerializeAsString();
    Duration delay = options_.usage_poll_interval;
    // The coordinator logs and records its errors, and the next iteration tries again.
    if (context_.membership.is_upgrade_complete(meta::ClusterVersion::v3)) {
      (co_await publish_space_expectation()).IgnoreError();
      if (is_transient_error(co_await run_due_cycles()))
        delay = std::min(delay, transient_retry_delay);
      (co_await publish_space_expectation()).IgnoreError();
      if (std::exchange(was_space_short_, false) ||
          (placement_.has_full_nodes() && placement_.may_collection_free_space())) {
        delay = std::min(delay, full_node_poll_interval);
      }
    }
    if (!std::exchange(has_cycle_ended_early_, false) &&
        requests_.SerializeAsString() == known_requests) {
      co_await request_watcher_.wait_for_change(delay);
    }
  }
}

bool GcScheduler::lacks_space() const {
  return store::lacks_nodes_with_space(placement_, context_.membership,
                                       /*counts_down_nodes=*/false);
}

// The key exists before the nodes are full, so that no write fails while this loop reacts.
Task<Status> GcScheduler::publish_space_expectation() {
  if (!lacks_space()) {
    shortage_time_.reset();
    is_garbage_exhausted_ = false;
  } else if (!shortage_time_) {
    shortage_time_ = context_.runtime.get_monotonic_time();
  }
  const bool is_expected = options_.is_automatic && !is_garbage_exhausted_;
  if (is_expected == placement_.may_collection_free_space()) co_return Status();
  const auto update_key = [&](meta::Attempt& attempt) -> Task<Status> {
    VARVE_CO_ASSIGN_OR_RETURN(const meta::KeyValue entry,
                              co_await attempt.read(store::expected_space_key));
    if (is_expected && !entry.exists()) attempt.put(store::expected_space_key, "1");
    if (!is_expected && entry.exists()) attempt.remove(store::expected_space_key);
    co_return Status();
  };
  co_return (co_await meta::run_transaction(context_.meta, {}, update_key)).status();
}

Task<Status> GcScheduler::run_due_cycles() {
  VARVE_CO_ASSIGN_OR_RETURN(const GcCycleRecord record, co_await read_cycle_record(context_.meta));
  std::string_view reason;
  bool is_history_expired = false;
  if (!has_new_request(requests_, record)) {
    const bool is_damaged = is_damage(get_failure(record));
    const Duration retry_delay = is_damaged ? damage_retry_delay : Duration();
    if (get_age(context_, record.failure().time_ns()) < retry_delay) co_return Status();
    if (!record.has_open_cycle()) {
      VARVE_CO_ASSIGN_OR_RETURN(reason, co_await find_reason(record, is_history_expired));
      if (reason.empty()) co_return Status();
    } else if (is_damaged && options_.is_automatic &&
               get_age(context_, record.open_cycle().summary().start_time_ns()) >
                   options_.retention / 2) {
      reason = "damage";  // The damaged history may have expired.
    }
  }
  if (!reason.empty()) spdlog::info("gc cycle is due reason={}", reason);
  // The marks of an earlier cycle keep what has become garbage since.
  const bool is_conclusive =
      !record.has_open_cycle() && shortage_time_ &&
      context_.runtime.get_monotonic_time() >= *shortage_time_ + get_shortage_timeout(options_);
  const auto result = co_await coordinator_.run_cycles(
      requests_, !reason.empty(), reason == narrowing_reason, is_history_expired);
  was_space_short_ = reason == free_space_reason;
  has_cycle_ended_early_ = result.ok() && result->last_summary().has_ended_early();
  if (result.ok() && may_free_more_space(result->last_summary())) {
    shortage_time_.reset();
  } else if (result.ok() && is_conclusive) {
    is_garbage_exhausted_ = true;
  }
  co_return result.status();
}

Task<Result<std::string_view>> GcScheduler::find_reason(const GcCycleRecord& record,
                                                        bool& is_history_expired) {
  const GcEpoch epoch{record.last_summary().epoch()};
  const bool keeps_marks = options_.is_automatic && record.last_summary().has_ended_early();
  const UsageList usage = co_await coordinator_.read_usage(epoch, keeps_marks ? GcEpoch{} : epoch);
  VARVE_CO_ASSIGN_OR_RETURN(const auto ledger, co_await store::read_recorded_ledger(context_.meta));
  if (find_unchecked_losses(ledger, record).any() || has_unrecorded_check(ledger, record))
    co_return "check";
  if (!options_.is_automatic) {
    const Duration age = get_age(context_, record.last_summary().end_time_ns());
    // Drains and repairs wait for it.
    if (age >= options_.min_interval && std::ranges::any_of(usage, &GcUsage::needs_narrowing))
      co_return narrowing_reason;
    // The health is degraded until they are checked. That cycle sweeps nothing.
    co_return record.damage().disks().empty() &&
            is_check_due(record.damage(), age >= damage_retry_delay)
        ? "check"
        : "";
  }
  if (record.has_failure()) co_return "retry";
  // Writes are waiting, so a pause between cycles would gain them nothing.
  if (lacks_space() && !is_garbage_exhausted_) co_return "full";
  if (initial_summary_.final_usage_size() < usage.size()) {
    *initial_summary_.mutable_final_usage() = usage;
  }
  const GcSummary& summary = record.has_last_summary() ? record.last_summary() : initial_summary_;
  const GcBaseline baseline{get_age(context_, summary.end_time_ns()), summary, record.damage()};
  const bool has_lost_copies =
      record.damage().has_undecided_partitions() ||
      std::ranges::any_of(placement_.get_table()->entries, [&](const store::PartitionEntry& entry) {
        return get_value(std::max(entry.loss_version, entry.restart_version)) >
               summary.table_version();
      });
  const std::string_view reason = find_immediate_reason(options_, baseline, usage, has_lost_copies);
  const MonotonicTime start_time = context_.runtime.get_monotonic_time();
  const Duration interval = get_estimate_interval(options_);
  if (!reason.empty() || baseline.age < interval || start_time < next_estimate_time_)
    co_return reason;

  const Result<GcEstimate> estimate = co_await coordinator_.estimate_cycle();
  const MonotonicTime end_time = context_.runtime.get_monotonic_time();
  next_estimate_time_ = std::max(start_time + interval,
                                 end_time + pause_per_estimate_duration * (end_time - start_time));
  if (is_damage(estimate.status())) co_return "damage";
  VARVE_CO_RETURN_IF_ERROR(estimate);
  is_history_expired = estimate->is_history_expired;
  const std::string_view estimated_reason = find_estimated_reason(options_, baseline, *estimate);
  // The pause bounds the cost of the estimates that start no cycle.
  if (!estimated_reason.empty()) next_estimate_time_ = end_time;
  co_return estimated_reason;
}

}  // namespace varve::gc
