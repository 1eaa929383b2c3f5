#include "gc/erasure.h"

#include <fmt/ranges.h>

#include "gc/erasure_messages.pb.h"
#include "gc/gc_protocol.h"
#include "gc/gc_requests.h"
#include "gc/owner_lookup.h"
#include "log/log_protocol.h"
#include "meta/transactions.h"
#include "runtime/combinators.h"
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

  meta::NodeContext context_;
  const CycleRunner run_cycle_;
  const ErasureOptions options_;
  std::map<NodeId, BeginErasureResponse> initial_states_;
};

Status Eraser::check_nodes_are_up() const {
  std::vector<NodeId> down_ids;
  for (const auto& [id, record] : context_.membership.get_nodes()) {
    const bool has_data = !record.store_address().empty() || !record.log_address().empty();
    if (has_data && !record.is_removed() && record.state() != meta::NODE_STATE_UP)
      down_ids.push_back(id);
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
                                     FoldRunner run_folds, ErasureOptions options) {
  Eraser eraser(context, std::move(run_cycle), options);
  TaskGroup folds;
  folds.spawn(fold_repeatedly(std::move(run_folds)));
  // A fold can still put the blocks of a purged disk, so the log comes first.
  VARVE_CO_RETURN_IF_ERROR(co_await eraser.erase_logs());
  folds.cancel_all();
  co_return co_await eraser.erase_stores();
}

Task<Result<uint64_t>> erase_store_garbage(meta::NodeContext context, CycleRunner run_cycle,
                                           ErasureOptions options) {
  Eraser eraser(context, std::move(run_cycle), options);
  co_return co_await eraser.erase_stores();
}

}  // namespace varve::gc
