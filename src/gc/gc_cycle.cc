#include "gc/gc_cycle.h"

#include "base/safety_rule.h"
#include "gc/damage_report.h"
#include "gc/gc_protocol.h"
#include "gc/owner_lookup.h"
#include "gc/task_dispatcher.h"
#include "gc/work_records.h"
#include "store/protocol/durable_offset.h"

namespace varve::gc {

namespace {
// Saves of the stripe cursors are at least the cycle's age divided by this apart.
constexpr int cursor_saves_per_age = 100;
}  // namespace

GcCycle::GcCycle(meta::NodeContext context, store::ObjectStore& store, const GcOptions& options,
                 CycleRecordWriter& writer, GcStatus& status)
    : context_(context),
      options_(options),
      writer_(writer),
      status_(status),
      cycle_(writer.get_record().open_cycle()),
      summary_(cycle_.summary()),
      nodes_(context, options, summary_),
      planner_(store, options, cycle_.worker_count()) {
  completion_.set_epoch(summary_.epoch());
}

// A plain read could lack a finding. The save also shows that no successor has removed the work.
Task<Result<GcWorkRecord>> GcCycle::load_current_work() {
  VARVE_CO_RETURN_IF_ERROR(co_await writer_.save());
  const meta::Revision revision = is_rule_enforced("gc.read_work_at_own_revision")
                                      ? writer_.get_saved_revision()
                                      : meta::Revision{};
  co_return co_await load_work(context_.meta, GcEpoch{summary_.epoch()}, revision);
}

Task<Status> GcCycle::run_tasks(std::vector<MarkTask> tasks) {
  if (tasks.empty()) co_return Status();
  for (const MarkTask& task : tasks) completion_.add_task_ids(task.id);
  GcTaskRequest request;
  request.set_epoch(summary_.epoch());
  request.set_takeover_revision(get_value(writer_.get_takeover_revision()));
  *request.mutable_checked_partitions() = cycle_.checked_partitions();
  *request.mutable_accepted_partitions() = cycle_.accepted_partitions();
  TaskDispatcher dispatcher(context_, options_, nodes_, status_, std::move(request));
  VARVE_CO_ASSIGN_OR_RETURN(WalkErrors errors, co_await dispatcher.run_tasks(std::move(tasks)));
  walk_errors_.merge(errors);
  VARVE_CO_ASSIGN_OR_RETURN(work_, co_await load_current_work());
  co_return Status();
}

Task<Status> GcCycle::mark_objects() {
  status_.set_phase(GcPhase::marking, context_.runtime.get_monotonic_time());
  VARVE_CO_ASSIGN_OR_RETURN(work_, co_await load_current_work());
  walk_errors_ = co_await planner_.read_roots(work_.roots());
  summary_.set_reference_count(planner_.get_reference_count());
  // Without a damaged head the tasks differ, and serve only to find the other damaged disks.
  if (has_only_damage(walk_errors_))
    VARVE_CO_RETURN_IF_ERROR(co_await run_tasks(planner_.plan_roots()));
  if (has_only_damage(walk_errors_)) {
    VARVE_CO_RETURN_IF_ERROR(co_await run_tasks(planner_.plan_restored_layers(work_.findings())));
  }
  GcDamageReport& damage = *writer_.get_record().mutable_damage();
  update_damage_report(planner_, work_, walk_errors_, damage);
  for (GcDamageReport::Disk& disk : *damage.mutable_disks())
    disk.set_check_revision(summary_.requests().check_revision());
  co_return walk_errors_.empty() ? Status() : describe_walk_errors(planner_, walk_errors_);
}

Task<Status> GcCycle::complete_marks() {
  const auto complete_on_node = [this](NodeId /*id*/, std::string address) -> Task<Result<bool>> {
    VARVE_CO_RETURN_IF_ERROR(co_await context_.rpc.call_with_message<GcEmpty>(
        std::move(address), complete_marks_method, completion_, options_.request_timeout));
    co_return true;
  };
  co_return co_await nodes_.run_on_nodes(complete_on_node);
}

Task<Status> GcCycle::sweep_nodes() {
  status_.set_phase(GcPhase::sweeping, context_.runtime.get_monotonic_time());
  GcJobRequest request;
  request.set_epoch(summary_.epoch());
  request.set_is_thorough(cycle_.is_thorough());
  request.set_checks_all_locators(summary_.unrecoverable_fragment_count() > 0);
  VARVE_CO_ASSIGN_OR_RETURN(const store::PartitionSet pending_partitions,
                            co_await list_pending_partitions(context_.meta));
  std::map<NodeId, GcSweepResponse> responses;
  const auto sweep_node = [&](NodeId id, std::string address) -> Task<Result<bool>> {
    VARVE_CO_ASSIGN_OR_RETURN(
        const auto response,
        co_await context_.rpc.call_with_message<GcSweepResponse>(
            std::move(address), sweep_method, request, options_.request_timeout));
    if (response.is_finished()) responses[id] = response;
    co_return response.is_finished();
  };
  VARVE_CO_RETURN_IF_ERROR(co_await nodes_.run_on_nodes(sweep_node));

  store::PartitionSet swept_partitions, readable_partitions;
  store::PartitionSet intact_partitions = to_partition_set(cycle_.checked_partitions());
  for (const auto& [id, response] : responses) {
    summary_.add_swept_node_ids(get_value(id));
    summary_.set_swept_node_count(summary_.swept_node_count() + 1);
    // The warning also repeats the cycle, which reports the loss once those nodes are removed.
    if (response.undecodable_block_count() > 0) {
      summary_.add_warnings(
          fmt::format("node {} found block_count={} whose stripes need lost nodes", id,
                      response.undecodable_block_count()));
    }
    summary_.set_retained_object_count(summary_.retained_object_count() +
                                       response.retained_count());
    summary_.set_deleted_object_count(summary_.deleted_object_count() + response.deleted_count());
    summary_.set_deleted_bytes(summary_.deleted_bytes() + response.deleted_bytes());
    swept_partitions |= to_partition_set(response.swept_partitions());
    intact_partitions |= to_partition_set(response.intact_partitions());
    if (response.has_checked_all_locators())
      readable_partitions |= to_partition_set(response.intact_partitions());
  }
  // While objects are being copied, every holder may lack some. Checking such partitions would cost
  // a lookup for each of their references, so a later sweep decides.
  const store::PartitionSet incomplete_partitions = swept_partitions & ~intact_partitions;
  GcDamageReport& damage = *writer_.get_record().mutable_damage();
  damage.set_has_undecided_partitions((incomplete_partitions & pending_partitions).any());
  *damage.mutable_suspect_partitions() =
      to_partition_list(to_partition_set(damage.suspect_partitions()) |
                        (incomplete_partitions & ~pending_partitions));
  GcCycleRecord& record = writer_.get_record();
  record.clear_unverified_partitions();
  // Beside a full node, the records of a partition can stay spread over its fallback nodes.
  if (request.checks_all_locators())
    *record.mutable_unverified_partitions() = to_partition_list(~readable_partitions);
  if (damage.check_error().empty())
    readable_partitions |= to_partition_set(cycle_.checked_partitions());
  record.mutable_open_cycle()->set_has_all_live_blocks(readable_partitions.all() &&
                                                       damage.disks().empty());
  co_return Status();
}

// Each restart makes a collector or a coordinator repeat its part, by marks that show none of the
// garbage since. See journal/gc/bugs/stripes-keep-old-marks.md.
Task<bool> GcCycle::check_stripe_timeout() {
  const MonotonicTime now = context_.runtime.get_monotonic_time();
  const Duration timeout =
      std::max(options_.min_stripe_timeout, 2 * nodes_.estimate_max_duration());
  if (has_stripe_timeout_expired_ || !options_.schedule.is_automatic ||
      now < next_timeout_check_time_ ||
      get_age(context_, cycle_.sweep_summary().end_time_ns()) < timeout ||
      !is_rule_enforced("gc.disturbed_cycle_has_a_timeout")) {
    co_return has_stripe_timeout_expired_;
  }
  next_timeout_check_time_ = now + options_.poll_duration;
  const Result<meta::KeyValue> last_start = co_await context_.meta.get(store::last_start_key);
  const Result<store::PartitionTable> table = co_await read_partition_table(context_.meta);
  if ((last_start.ok() && std::cmp_greater(get_value(last_start->revision), summary_.epoch())) ||
      (table.ok() && get_value(table->version) > summary_.table_version())) {
    has_stripe_timeout_expired_ = true;
    writer_.get_record().mutable_open_cycle()->set_ends_early(true);
  }
  co_return has_stripe_timeout_expired_;
}

Task<Status> GcCycle::collect_stripes() {
  // The controller is a store node too, so its restart would lose both copies of its own cursor.
  auto& cursors = *writer_.get_record().mutable_open_cycle()->mutable_stripe_cursors();
  bool has_unsaved_cursor = false;
  MonotonicTime next_save_time;
  // Ending early is useful only if another cycle follows.
  const bool may_end_early = options_.schedule.is_automatic;
  const auto collect_on_node = [&](NodeId id, std::string address) -> Task<Result<bool>> {
    if (co_await check_stripe_timeout()) co_return true;
    const MonotonicTime now = context_.runtime.get_monotonic_time();
    if (now >= next_save_time && std::exchange(has_unsaved_cursor, false)) {
      next_save_time =
          now + std::max(options_.poll_duration,
                         get_age(context_, summary_.start_time_ns()) / cursor_saves_per_age);
      VARVE_CO_RETURN_IF_ERROR(co_await writer_.save());
    }
    const auto position =
        std::ranges::find(cursors, get_value(id), &GcOpenCycle::StripeCursor::node_id);
    GcOpenCycle::StripeCursor& entry = position == cursors.end() ? *cursors.Add() : *position;
    entry.set_node_id(get_value(id));
    GcJobRequest request = create_stripe_request();
    request.set_stripe_cursor(entry.cursor());
    VARVE_CO_ASSIGN_OR_RETURN(
        auto response,
        co_await context_.rpc.call_with_message<GcStripeResponse>(
            std::move(address), collect_stripes_method, request, options_.request_timeout));
    // Most nodes would be idle while the rest free little by old marks, so a new cycle frees more.
    if (may_end_early && !response.is_finished() && response.is_overdue() &&
        2 * std::ranges::count(cursors, UINT64_MAX, &GcOpenCycle::StripeCursor::cursor) >
            cursors.size()) {
      writer_.get_record().mutable_open_cycle()->set_ends_early(true);
      response.set_is_finished(true);
      response.set_error("space is short, and most nodes have finished");
    }
    record_stripe_response(id, response);
    entry.set_cursor(response.is_finished() ? UINT64_MAX
                                            : std::max(entry.cursor(), response.cursor()));
    has_unsaved_cursor |= entry.cursor() != request.stripe_cursor();
    co_return response.is_finished();
  };
  VARVE_CO_RETURN_IF_ERROR(co_await nodes_.run_on_returning_nodes(collect_on_node));
  std::set<uint32_t> failed_ids;
  for (const GcOpenCycle::StripeCursor& entry : cursors) {
    if (entry.cursor() != UINT64_MAX) failed_ids.insert(entry.node_id());
  }
  if (!failed_ids.empty() && !writer_.get_record().open_cycle().ends_early()) {
    if (has_unsaved_cursor) VARVE_CO_RETURN_IF_ERROR(co_await writer_.save());
    VARVE_CO_RETURN_IF_ERROR(co_await collect_stripes_of_nodes(std::move(failed_ids)));
  }
  if (has_stripe_timeout_expired_)
    summary_.add_warnings("faults have delayed the stripes, so the next cycle collects the rest");
  co_return Status();
}

// The groups of a node that fails during this step wait for the next cycle.
Task<Status> GcCycle::collect_stripes_of_nodes(std::set<uint32_t> failed_ids) {
  GcJobRequest request = create_stripe_request();
  request.mutable_replaced_node_ids()->Add(failed_ids.begin(), failed_ids.end());
  const auto collect_on_node = [&](NodeId id, std::string address) -> Task<Result<bool>> {
    if (co_await check_stripe_timeout()) co_return true;
    VARVE_CO_ASSIGN_OR_RETURN(
        const auto response,
        co_await context_.rpc.call_with_message<GcStripeResponse>(
            std::move(address), collect_stripes_method, request, options_.request_timeout));
    record_stripe_response(id, response);
    co_return response.is_finished();
  };
  co_return co_await nodes_.run_on_returning_nodes(collect_on_node);
}

GcJobRequest GcCycle::create_stripe_request() {
  GcJobRequest request;
  request.set_epoch(summary_.epoch());
  request.set_is_thorough(cycle_.is_thorough());
  request.set_table_version(summary_.table_version());
  request.set_has_all_live_blocks(writer_.get_record().open_cycle().has_all_live_blocks());
  return request;
}

void GcCycle::record_stripe_response(NodeId id, const GcStripeResponse& response) {
  summary_.set_deleted_bytes(summary_.deleted_bytes() + response.deleted_bytes());
  if (response.error().empty()) return;
  summary_.add_warnings(fmt::format("node {} kept stripes with garbage: {}", id, response.error()));
}

}  // namespace varve::gc
