#include "gc/erasure.h"

#include <absl/strings/numbers.h>
#include <fmt/ranges.h>

#include "base/safety_rule.h"
#include "gc/cycle_record.h"
#include "gc/damage_report.h"
#include "gc/erasure_messages.pb.h"
#include "gc/gc_protocol.h"
#include "gc/gc_requests.h"
#include "gc/owner_lookup.h"
#include "gc/unchecked_losses.h"
#include "log/log_protocol.h"
#include "log/stream_redundancy.h"
#include "meta/cluster/etcd_session.h"
#include "meta/gc_epoch.h"
#include "meta/transactions.h"
#include "runtime/combinators.h"
#include "store/controller/ledger_access.h"
#include "store/placement/redundancy.h"
#include "store/protocol/drop_list.h"

namespace varve::gc {

namespace {

constexpr Duration request_timeout = 5s;
constexpr Duration poll_interval = 500ms;
constexpr Duration fold_interval = 5s;

using AddressGetter = const std::string& (meta::NodeRecord::*)() const;

class Eraser {
 public:
  Eraser(meta::NodeContext context, CycleRunner run_cycle, ErasureOptions options)
      : context_(context), run_cycle_(std::move(run_cycle)), options_(options) {}

  Task<Status> erase_logs();
  Task<Result<uint64_t>> erase_stores();
  Task<Status> erase_unused_directories();

 private:
  // Yields true when the node is done, and false while it works.
  using Step = std::function<Task<Result<bool>>(NodeId, std::string address)>;

  Status check_nodes_are_up() const;
  // Repeats step on all nodes that have the address, through transient errors until the timeout.
  Task<Status> run_on_nodes(AddressGetter get_address, Step step);
  Task<Status> run_on_node(const Step& step, NodeId id, std::string address);
  Task<Status> begin_cycle(BeginErasureRequest request);
  // Returns how many stripes may still have garbage, or kAborted if the cycle was not exact.
  Task<Result<uint64_t>> run_exact_cycle(BeginErasureRequest request);
  Task<Status> check_cycle_was_undisturbed(GcSummary summary);
  Task<Status> erase_partitions(uint32_t first_partition, uint32_t end_partition);
  Task<Result<uint64_t>> erase_packs();
  // These fail if the unused directories at paths, of node id, may have the last copy of some data.
  Task<Status> check_log_is_unneeded(NodeId id, std::string paths);
  Task<Status> check_store_is_unneeded(std::string paths);

  meta::NodeContext context_;
  const CycleRunner run_cycle_;
  const ErasureOptions options_;
  std::map<NodeId, BeginErasureResponse> initial_states_;
};

Status Eraser::check_nodes_are_up() const {
  std::vector<NodeId> down_ids;
  for (const auto& [id, record] : context_.membership.get_nodes()) {
    if (!record.is_removed() && record.state() != meta::NODE_STATE_UP) down_ids.push_back(id);
  }
  if (down_ids.empty()) return {};
  return make_error(StatusCode::kFailedPrecondition,
                    "nodes that are down may keep purged data: node_ids=[{}]; start or remove them",
                    fmt::join(down_ids, ", "));
}

Task<Status> Eraser::run_on_node(const Step& step, NodeId id, std::string address) {
  MonotonicTime progress_time = context_.runtime.get_monotonic_time();
  while (true) {
    const Result<bool> is_done = co_await step(id, address);
    if (is_done.value_or(false)) co_return Status();
    const MonotonicTime now = context_.runtime.get_monotonic_time();
    if (is_done.ok()) {
      progress_time = now;
      continue;
    }
    if (absl::IsAborted(is_done.status()) || !is_transient_error(is_done.status()) ||
        now - progress_time >= options_.timeout || !check_nodes_are_up().ok()) {
      co_return is_done.status();
    }
    co_await sleep_for(poll_interval);
  }
}

Task<Status> Eraser::run_on_nodes(AddressGetter get_address, Step step) {
  VARVE_CO_RETURN_IF_ERROR(check_nodes_are_up());
  std::vector<NodeId> ids;
  std::vector<Task<Status>> tasks;
  for (const auto& [id, record] : context_.membership.get_nodes()) {
    if (record.is_removed() || (record.*get_address)().empty()) continue;
    ids.push_back(id);
    tasks.push_back(run_on_node(step, id, (record.*get_address)()));
  }
  const std::vector<Status> results = co_await wait_for_all(std::move(tasks));
  VARVE_CO_RETURN_IF_ERROR(check_nodes_are_up());
  std::vector<std::string> messages;
  bool may_repeat = true;
  for (size_t index = 0; index < ids.size(); ++index) {
    if (results[index].ok()) continue;
    messages.push_back(fmt::format("node {} may keep purged data: {}", ids[index], results[index]));
    may_repeat &= absl::IsAborted(results[index]);
  }
  if (messages.empty()) co_return Status();
  co_return make_error(may_repeat ? StatusCode::kAborted : StatusCode::kFailedPrecondition, "{}",
                       fmt::join(messages, "; "));
}

Task<Status> Eraser::erase_logs() {
  const uint64_t erasure_id = context_.runtime.get_random();
  const auto replace_files = [&](NodeId id, std::string address) -> Task<Result<bool>> {
    log::ReplaceFilesRequest request;
    request.set_node_id(get_value(id));
    request.set_erasure_id(erasure_id);
    VARVE_CO_ASSIGN_OR_RETURN(
        const auto response,
        co_await context_.rpc.call_with_message<log::ReplaceFilesResponse>(
            std::move(address), log::replace_files_method, request, request_timeout));
    if (response.old_file_count() == 0) co_return true;
    co_return make_error(StatusCode::kUnavailable, "file_count={} of its log have unfolded writes",
                         response.old_file_count());
  };
  co_return co_await run_on_nodes(&meta::NodeRecord::log_address, replace_files);
}

Task<Status> Eraser::begin_cycle(BeginErasureRequest request) {
  const auto begin_on_node = [&](NodeId id, std::string address) -> Task<Result<bool>> {
    VARVE_CO_ASSIGN_OR_RETURN(
        const auto response,
        co_await context_.rpc.call_with_message<BeginErasureResponse>(
            std::move(address), begin_erasure_method, request, request_timeout));
    initial_states_.try_emplace(id, response);
    co_return true;
  };
  // Repair would copy garbage from a node that has yet to delete it.
  const MonotonicTime deadline = context_.runtime.get_monotonic_time() + options_.timeout;
  while (true) {
    VARVE_CO_RETURN_IF_ERROR(check_nodes_are_up());
    VARVE_CO_ASSIGN_OR_RETURN(const auto pending, co_await list_pending_partitions(context_.meta));
    if (pending.none()) break;
    if (context_.runtime.get_monotonic_time() >= deadline) {
      co_return make_error(StatusCode::kFailedPrecondition,
                           "partition_count={} are being repaired or moved; erase when that ends",
                           pending.count());
    }
    co_await sleep_for(poll_interval);
  }
  co_return co_await run_on_nodes(&meta::NodeRecord::store_address, begin_on_node);
}

Task<Status> Eraser::check_cycle_was_undisturbed(GcSummary summary) {
  const MonotonicTime deadline = context_.runtime.get_monotonic_time() + options_.timeout;
  const auto is_undelivered = [&](const meta::KeyValue& entry) {
    const Result<store::DropList> list = store::DropList::parse(entry);
    return list.ok() && list->is_verdict && list->epoch <= GcEpoch{summary.epoch()};
  };
  while (true) {
    std::vector<std::string> keys{store::partition_table_key};
    VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult snapshot,
                              co_await context_.meta.get_current_snapshot(std::move(keys)));
    VARVE_CO_ASSIGN_OR_RETURN(const auto table, store::PartitionTable::parse(snapshot.entries[0]));
    if (get_value(table.version) != summary.table_version())
      co_return absl::AbortedError("the nodes have changed during the cycle");
    VARVE_CO_ASSIGN_OR_RETURN(
        const meta::ListResult lists,
        co_await context_.meta.list(store::drop_list_key_prefix, snapshot.revision));
    if (std::ranges::none_of(lists.entries, is_undelivered)) co_return Status();
    VARVE_CO_RETURN_IF_ERROR(check_nodes_are_up());
    if (context_.runtime.get_monotonic_time() >= deadline)
      co_return absl::AbortedError("a node has not dropped its fragments");
    co_await sleep_for(poll_interval);
  }
}

Task<Result<uint64_t>> Eraser::run_exact_cycle(BeginErasureRequest request) {
  VARVE_CO_RETURN_IF_ERROR(co_await begin_cycle(request));
  VARVE_CO_ASSIGN_OR_RETURN(const GcCycleRecord record, co_await run_cycle_());
  VARVE_CO_RETURN_IF_ERROR(get_failure(record));
  VARVE_CO_RETURN_IF_ERROR(co_await check_cycle_was_undisturbed(record.last_summary()));
  EndErasureRequest end_request;
  end_request.set_series_id(request.series_id());
  end_request.set_epoch(record.last_summary().epoch());
  uint64_t kept_stripe_count = 0;
  const auto end_on_node = [&](NodeId /*id*/, std::string address) -> Task<Result<bool>> {
    VARVE_CO_ASSIGN_OR_RETURN(
        const auto response,
        co_await context_.rpc.call_with_message<EndErasureResponse>(
            std::move(address), end_erasure_method, end_request, request_timeout));
    kept_stripe_count += response.kept_stripe_count();
    co_return true;
  };
  VARVE_CO_RETURN_IF_ERROR(co_await run_on_nodes(&meta::NodeRecord::store_address, end_on_node));
  co_return kept_stripe_count;
}

Task<Status> Eraser::erase_partitions(uint32_t first_partition, uint32_t end_partition) {
  BeginErasureRequest request;
  request.set_series_id(context_.runtime.get_random());
  request.set_first_partition(first_partition);
  request.set_end_partition(end_partition);
  std::string cause;
  for (size_t count = 0; count < options_.max_cycle_count; ++count) {
    const Result<uint64_t> kept_count = co_await run_exact_cycle(request);
    if (kept_count.ok() ? *kept_count == 0 : !absl::IsAborted(kept_count.status()))
      co_return kept_count.status();
    cause = kept_count.ok()
                ? fmt::format("stripe_count={} are in use or cannot be decoded", *kept_count)
                : std::string(kept_count.status().message());
    // An inexact cycle may have copied garbage into new stripes.
    if (!kept_count.ok()) request.set_series_id(context_.runtime.get_random());
  }
  co_return make_error(StatusCode::kFailedPrecondition,
                       "the erasure is incomplete after cycle_count={}: {}",
                       options_.max_cycle_count, cause);
}

Task<Result<uint64_t>> Eraser::erase_packs() {
  ErasePacksRequest request;
  request.set_job_id(context_.runtime.get_random());
  uint64_t reclaimed_bytes = 0;
  const auto erase_on_node = [&](NodeId id, std::string address) -> Task<Result<bool>> {
    VARVE_CO_ASSIGN_OR_RETURN(
        const auto response, co_await context_.rpc.call_with_message<ErasePacksResponse>(
                                 std::move(address), erase_packs_method, request, request_timeout));
    if (!response.is_finished()) co_return false;
    reclaimed_bytes +=
        subtract_saturating(response.reclaimed_bytes(), initial_states_[id].reclaimed_bytes());
    co_return true;
  };
  VARVE_CO_RETURN_IF_ERROR(co_await run_on_nodes(&meta::NodeRecord::store_address, erase_on_node));
  co_return reclaimed_bytes;
}

Task<Result<uint64_t>> Eraser::erase_stores() {
  VARVE_CO_RETURN_IF_ERROR(co_await begin_cycle({}));
  uint64_t part_count = 1;
  for (const auto& [id, state] : initial_states_)
    part_count = std::max(part_count, 1 + state.object_count() / options_.objects_per_part);
  part_count = std::min<uint64_t>(part_count, options_.max_part_count);
  for (uint64_t part = 0; part < part_count; ++part) {
    VARVE_CO_RETURN_IF_ERROR(
        co_await erase_partitions(store::partition_count * part / part_count,
                                  store::partition_count * (part + 1) / part_count));
  }
  co_return co_await erase_packs();
}

Task<Status> Eraser::check_log_is_unneeded(NodeId id, std::string paths) {
  VARVE_CO_RETURN_IF_ERROR(co_await context_.membership.refresh());
  std::vector<std::string> keys{meta::get_node_key(id)};
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult snapshot,
                            co_await context_.meta.get_current_snapshot(std::move(keys)));
  VARVE_CO_ASSIGN_OR_RETURN(const log::LogNodeRecords log_nodes,
                            co_await log::list_log_node_records(context_.meta, snapshot.revision));
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult streams,
                            co_await context_.meta.list(log::stream_key_prefix, snapshot.revision));
  for (const meta::KeyValue& entry : streams.entries) {
    VARVE_CO_ASSIGN_OR_RETURN(const auto stream, meta::parse_versioned<log::StreamRecord>(entry));
    const std::vector<NodeId> ids =
        log::find_impaired_holders(stream.value, context_.membership.get_nodes(), log_nodes);
    if (std::ranges::count(ids, id) == 0) continue;
    co_return make_error(StatusCode::kUnavailable,
                         "its former log in '{}' may have unfolded writes of key={}", paths,
                         entry.key);
  }
  co_return Status();
}

Task<Status> Eraser::check_store_is_unneeded(std::string paths) {
  VARVE_CO_ASSIGN_OR_RETURN(const store::LedgerSnapshot snapshot,
                            co_await store::read_current_ledger(context_));
  VARVE_CO_ASSIGN_OR_RETURN(const auto cycle,
                            co_await meta::get_versioned<GcCycleRecord>(context_.meta, cycle_key));
  if (!may_have_lost_objects(snapshot.table, snapshot.ledger) && has_found_all_objects(cycle.value))
    co_return Status();
  co_return make_error(StatusCode::kFailedPrecondition,
                       "its former store in '{}' may have objects that the cluster has lost; "
                       "delete those files to give them up",
                       paths);
}

Task<Status> Eraser::erase_unused_directories() {
  std::map<NodeId, uint64_t> approved_process_ids;
  const auto erase_on_node = [&](NodeId id, std::string address) -> Task<Result<bool>> {
    const meta::NodeRecord* const record = context_.membership.find_node(id);
    if (record != nullptr && record->supported_version() < get_value(meta::ClusterVersion::v4))
      co_return true;
    UnusedDirectoriesRequest request;
    request.set_deleting_process_id(approved_process_ids[id]);
    VARVE_CO_ASSIGN_OR_RETURN(
        const auto response,
        co_await context_.rpc.call_with_message<UnusedDirectoriesResponse>(
            std::move(address), unused_directories_method, request, request_timeout));
    if (response.log_paths().empty() && response.store_paths().empty()) co_return true;
    if (response.process_id() == request.deleting_process_id()) co_return false;
    const std::string log_paths = fmt::to_string(fmt::join(response.log_paths(), "', '"));
    const std::string store_paths = fmt::to_string(fmt::join(response.store_paths(), "', '"));
    if (!log_paths.empty()) VARVE_CO_RETURN_IF_ERROR(co_await check_log_is_unneeded(id, log_paths));
    if (!store_paths.empty())
      VARVE_CO_RETURN_IF_ERROR(co_await check_store_is_unneeded(store_paths));
    approved_process_ids[id] = response.process_id();
    co_return false;
  };
  co_return co_await run_on_nodes(&meta::NodeRecord::control_address, erase_on_node);
}

// Returns the incarnation of each node that has a log or a store.
Task<Result<std::map<NodeId, meta::Revision>>> read_incarnations(meta::NodeContext context) {
  VARVE_CO_RETURN_IF_ERROR(co_await context.membership.refresh());
  std::vector<std::string> keys{meta::gc_epoch_key};
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult snapshot,
                            co_await context.meta.get_current_snapshot(std::move(keys)));
  VARVE_CO_ASSIGN_OR_RETURN(
      const meta::ListResult listing,
      co_await context.meta.list(std::string(meta::incarnation_key_prefix), snapshot.revision));
  std::map<NodeId, meta::Revision> incarnations;
  for (const meta::KeyValue& entry : listing.entries) {
    uint32_t id = 0;
    if (!absl::SimpleAtoi(entry.key.substr(meta::incarnation_key_prefix.size()), &id)) continue;
    const meta::NodeRecord* const record = context.membership.find_node(NodeId{id});
    if (record == nullptr || !record->store_address().empty() || !record->log_address().empty())
      incarnations[NodeId{id}] = entry.revision;
  }
  co_return incarnations;
}

// A new process may have other devices, other roles or older files than the one that took part in
// the earlier steps. So attempt is repeated until no node has started during it, and while it
// yields kAborted.
Task<Result<uint64_t>> repeat_until_undisturbed(meta::NodeContext context, ErasureOptions options,
                                                std::function<Task<Result<uint64_t>>()> attempt) {
  uint64_t reclaimed_bytes = 0;
  std::string cause;
  for (size_t count = 0; count < options.max_attempt_count; ++count) {
    VARVE_CO_ASSIGN_OR_RETURN(auto initial_incarnations, co_await read_incarnations(context));
    const Result<uint64_t> result = co_await attempt();
    if (absl::IsAborted(result.status())) {
      cause = std::string(result.status().message());
      continue;
    }
    VARVE_CO_RETURN_IF_ERROR(result.status());
    reclaimed_bytes += *result;
    VARVE_CO_ASSIGN_OR_RETURN(const auto incarnations, co_await read_incarnations(context));
    std::vector<NodeId> started_ids;
    for (const auto& [id, revision] : incarnations) {
      if (initial_incarnations[id] != revision) started_ids.push_back(id);
    }
    if (started_ids.empty() || !is_rule_enforced("gc.erasure_spans_no_start"))
      co_return reclaimed_bytes;
    cause = fmt::format("nodes that have started meanwhile may keep purged data: node_ids=[{}]",
                        fmt::join(started_ids, ", "));
  }
  co_return make_error(StatusCode::kFailedPrecondition,
                       "the erasure is incomplete after attempt_count={}: {}",
                       options.max_attempt_count, cause);
}

// A write can reach an old file after a fold, until its log node has switched files. Errors show
// as files that stay.
Task<> fold_repeatedly(FoldRunner run_folds) {
  for (Duration delay = poll_interval;; delay = fold_interval) {
    co_await sleep_for(delay);
    (co_await run_folds()).IgnoreError();
  }
}

}  // namespace

Task<Result<uint64_t>> erase_garbage(meta::NodeContext context, CycleRunner run_cycle,
                                     FoldRunner run_folds, DiskLister list_shadowing_disks,
                                     ErasureOptions options) {
  std::set<std::string> disk_names;
  const auto attempt = [&]() -> Task<Result<uint64_t>> {
    Eraser eraser(context, run_cycle, options);
    TaskGroup folds;
    folds.spawn(fold_repeatedly(run_folds));
    // A fold can still put the blocks of a purged disk, so the log comes first.
    VARVE_CO_RETURN_IF_ERROR(co_await eraser.erase_logs());
    folds.cancel_all();
    // The list must precede the cycles, and follow the expiry that they would perform.
    const Status status = co_await run_folds();
    if (is_transient_error(status)) co_return absl::AbortedError(status.message());
    VARVE_CO_RETURN_IF_ERROR(status);
    VARVE_CO_ASSIGN_OR_RETURN(disk_names, co_await list_shadowing_disks());
    VARVE_CO_ASSIGN_OR_RETURN(const uint64_t reclaimed_bytes, co_await eraser.erase_stores());
    VARVE_CO_RETURN_IF_ERROR(co_await eraser.erase_unused_directories());
    if (disk_names.empty()) co_return reclaimed_bytes;
    VARVE_CO_ASSIGN_OR_RETURN(disk_names, co_await list_shadowing_disks());
    if (disk_names.empty()) co_return absl::AbortedError("disks have merged their layers");
    co_return reclaimed_bytes;
  };
  const Result<uint64_t> result = co_await repeat_until_undisturbed(context, options, attempt);
  if (!result.ok() || disk_names.empty()) co_return result;
  co_return make_error(
      StatusCode::kFailedPrecondition,
      "the block maps of {} may keep overwritten or trimmed blocks that no retained state shows; "
      "all other purged and expired data has been erased",
      format_disk_names(disk_names, /*omitted_count=*/0));
}

Task<Result<uint64_t>> erase_store_garbage(meta::NodeContext context, CycleRunner run_cycle,
                                           ErasureOptions options) {
  const auto attempt = [&]() -> Task<Result<uint64_t>> {
    Eraser eraser(context, run_cycle, options);
    co_return co_await eraser.erase_stores();
  };
  co_return co_await repeat_until_undisturbed(context, options, attempt);
}

}  // namespace varve::gc
