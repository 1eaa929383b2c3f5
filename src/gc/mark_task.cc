#include "gc/mark_task.h"

#include "base/metrics.h"
#include "base/safety_rule.h"
#include "gc/mark_sender.h"
#include "gc/reference_checker.h"
#include "gc/work_records.h"
#include "runtime/combinators.h"

namespace varve::gc {

namespace {

constexpr size_t max_concurrent_walk_count = 32;
// Of all walks of a task. Each leaf can have a mebibyte of objects in memory.
constexpr size_t max_concurrent_leaf_count = 64;

Task<Status> run_walk(ReferenceChecker::Scope& scope, MarkSender& sender, const GcWalk& walk,
                      const store::PartitionSet& accepted_partitions, Semaphore& leaf_slots,
                      GcWorkRecord& work) {
  const auto add_finding = [&](GcFinding finding) {
    finding.set_source(walk.source());
    finding.set_first_key(walk.first_key());
    *work.add_findings() = std::move(finding);
  };
  ReferenceChecker checker(scope, sender);
  ObjectWalker walker(scope.store, checker, walk, leaf_slots, accepted_partitions);
  const Status status = co_await walker.mark_objects();
  if (GcFinding finding = co_await checker.finish(); finding.ByteSizeLong() > 0) {
    add_finding(std::move(finding));
  }
  if (walker.get_missing_page_count() > 0) {
    GcFinding finding;
    // A failed walk is counted by its error, which a later attempt withdraws if the page returns.
    if (status.ok()) finding.set_missing_object_count(walker.get_missing_page_count());
    *finding.mutable_missing_page_partitions() =
        to_partition_list(walker.get_missing_page_partitions());
    add_finding(std::move(finding));
  }
  for (const auto& [layer, block_count] : walker.get_restored_layers()) {
    GcFinding finding;
    finding.set_restored_layer(layer);
    finding.set_restored_block_count(block_count);
    add_finding(std::move(finding));
  }
  co_return status;
}

}  // namespace

Task<Result<GcTaskResponse>> run_mark_task(meta::NodeContext context, store::ObjectStore& store,
                                           const GcOptions& options, GcTaskRequest request) {
  ReferenceChecker::Scope scope{.context = context,
                                .store = store,
                                .epoch = GcEpoch{request.epoch()},
                                .partitions = to_partition_set(request.checked_partitions())};
  if (scope.partitions.any()) {
    VARVE_CO_ASSIGN_OR_RETURN(scope.table, co_await read_partition_table(context.meta));
  }
  MarkSender sender(context.rpc, options, request);
  const store::PartitionSet accepted_partitions = to_partition_set(request.accepted_partitions());
  GcWorkRecord work;
  GcTaskResponse response;
  Semaphore leaf_slots(max_concurrent_leaf_count);
  const auto run_indexed_walk = [&](size_t index) -> Task<Status> {
    const GcWalk& walk = request.walks(static_cast<int>(index));
    const Status status =
        co_await run_walk(scope, sender, walk, accepted_partitions, leaf_slots, work);
    if (status.ok()) co_return status;
    GcWalkError& error = *response.add_errors();
    error.set_source(walk.source());
    error.set_code(status.raw_code());
    error.set_message(std::string(status.message()));
    // The other walks go on after damage, so that every damaged disk is reported.
    co_return is_damage(status) ? Status() : status;
  };
  (co_await for_each_concurrently(request.walks_size(), max_concurrent_walk_count,
                                  run_indexed_walk))
      .IgnoreError();

  // A successor of the coordinator does not repeat a task whose end markers the nodes have, so only
  // these records tell it of the restored layers.
  Task<Status> save = save_work(context.meta, GcEpoch{request.epoch()}, std::move(work));
  TaskGroup unawaited_tasks;
  if (is_rule_enforced("gc.findings_precede_end_markers")) {
    VARVE_CO_RETURN_IF_ERROR(co_await save);
  } else {
    const auto ignore_error = [](Task<Status> task) -> Task<> { (co_await task).IgnoreError(); };
    unawaited_tasks.spawn(ignore_error(std::move(save)));
  }
  if (!response.errors().empty()) co_return response;
  response = co_await sender.finish();
  get_counter("varve_gc_marks_total", "Object references found by this node's walks")
      .Increment(static_cast<double>(response.mark_count()));
  co_return response;
}

}  // namespace varve::gc
