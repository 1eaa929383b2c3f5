#include "disk/operations/operation_runner.h"

#include <spdlog/spdlog.h>

#include "base/parse.h"
#include "disk/catalog/retry.h"
#include "disk/operations/operation_steps.h"
#include "disk/operations/restore_sources.h"
#include "meta/transaction_runner.h"
#include "runtime/combinators.h"

namespace varve::disk {
namespace {

constexpr Duration lease_renewal_interval = 500ms;
constexpr Duration lease_timeout = 3s;
constexpr Duration min_poll_interval = 5ms;
constexpr Duration max_poll_interval = 50ms;
constexpr Duration finish_retry_delay = 1s;
// Bounds the pause of the held disks if executors keep failing.
constexpr uint32_t max_execution_count = 5;

Status check_request(const OperationRequest& request) {
  const size_t member_count = request.restore_list().members_size();
  if (request.has_restore_group() ||
      (member_count > 0 && member_count <= max_operation_member_count)) {
    return {};
  }
  return make_error(StatusCode::kInvalidArgument, "an operation has 1 to {} disks, not {}",
                    max_operation_member_count, member_count);
}

std::string compute_request_digest(OperationRequest request) {
  request.clear_new_disk_settings();
  return serialize_hash(compute_hash(to_bytes(request.SerializeAsString())));
}

int64_t get_current_time_ns(const ServerContext& context) {
  return context.get_cluster_time().wall_time.time_since_epoch().count();
}

}  // namespace

std::string OperationRunner::make_lease() const {
  OperationLease lease;
  lease.set_node_id(get_value(context_.node_id));
  lease.set_nonce(context_.runtime.get_random());
  return lease.SerializeAsString();
}

Task<Result<OperationRecord>> OperationRunner::run_operation(std::string id,
                                                             OperationRequest request,
                                                             meta::OperationGuard guard) {
  VARVE_CO_RETURN_IF_ERROR(validate_name(id));
  VARVE_CO_RETURN_IF_ERROR(check_request(request));
  VARVE_CO_RETURN_IF_ERROR(co_await context_.membership.check_upgrade_is_complete(
      meta::ClusterVersion::v3, "an atomic restore"));
  VARVE_CO_RETURN_IF_ERROR(co_await start_operation(id, std::move(request), std::move(guard)));
  co_return co_await wait_for_outcome(std::move(id));
}

Task<Status> OperationRunner::start_operation(std::string id, OperationRequest request,
                                              meta::OperationGuard guard) {
  auto parts = split_payload(id, OperationPayload::request, request.SerializeAsString());
  OperationRecord record;
  record.set_request_digest(compute_request_digest(request));
  record.set_request_part_count(parts.size());
  record.set_started_at_ns(get_current_time_ns(context_));
  record.set_execution_count(1);
  meta::Transaction transaction;
  transaction.put(get_operation_key(id), meta::Revision{}, record.SerializeAsString());
  // Its nonce tells an earlier copy of this transaction from another node's start.
  transaction.put(get_operation_lease_key(id), meta::Revision{}, make_lease());
  transaction.mutations.push_back(std::move(parts.front()));
  VARVE_CO_ASSIGN_OR_RETURN(
      const meta::CommitResult result,
      co_await meta::commit_transaction(context_.meta, {.guard = std::move(guard)},
                                        std::move(transaction)));
  if (result.is_applied) {
    executions_.spawn(execute_with_lease(std::move(id), {std::move(record), result.revision},
                                         result.revision, std::move(request)));
    co_return Status();
  }
  VARVE_CO_ASSIGN_OR_RETURN(const VersionedOperation existing,
                            meta::parse_versioned<OperationRecord>(result.current_values.front()));
  const std::string& digest = existing.value.request_digest();
  if (digest.empty() || digest == record.request_digest()) co_return Status();
  co_return make_error(StatusCode::kInvalidArgument, "operation '{}' has another request", id);
}

Task<Result<OperationRecord>> OperationRunner::cancel_operation(std::string id,
                                                                meta::OperationGuard guard) {
  VARVE_CO_RETURN_IF_ERROR(validate_name(id));
  const auto abort = [&](VersionedOperation& operation) {
    if (is_decided(operation.value)) return Status();
    set_aborted(operation.value, absl::CancelledError("the operation was cancelled"));
    if (!operation.exists()) {
      operation.value.set_is_finished(true);
      operation.value.set_started_at_ns(get_current_time_ns(context_));
      operation.value.set_finished_at_ns(operation.value.started_at_ns());
    }
    return Status();
  };
  VARVE_CO_RETURN_IF_ERROR(co_await meta::update_message<OperationRecord>(
      context_.meta, {.guard = std::move(guard)}, get_operation_key(id), abort));
  // The executor would notice the abort only at its next transaction.
  VARVE_CO_RETURN_IF_ERROR(co_await take_over(id, std::nullopt));
  co_return co_await wait_for_outcome(std::move(id));
}

Task<OperationRecord> OperationRunner::wait_for_outcome(std::string id) {
  const std::vector<std::string> keys{get_operation_key(id), get_operation_lease_key(id)};
  LeaseObservation observation;
  std::optional<OperationRecord> decided;
  MonotonicTime deadline = MonotonicTime::max();
  for (Duration interval = min_poll_interval; context_.runtime.get_monotonic_time() < deadline;
       interval = std::min(interval + min_poll_interval, max_poll_interval)) {
    co_await sleep_for(interval);
    const auto values = co_await context_.meta.get_many(keys);
    if (!values.ok()) continue;
    auto operation = meta::parse_versioned<OperationRecord>(values->front());
    if (operation.ok() && is_decided(operation->value)) {
      decided = std::move(operation->value);
      if (decided->is_finished()) break;
      deadline = std::min(deadline, context_.get_deadline(context_.options.operation_timeout));
    }
    (co_await take_over_if_abandoned(id, values->back().revision, observation)).IgnoreError();
  }
  co_return *std::move(decided);
}

Task<Status> OperationRunner::resume_abandoned_operations() {
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult leases,
                            co_await context_.meta.list(operation_lease_key_prefix));
  std::map<std::string, LeaseObservation> previous = std::exchange(observations_, {});
  Status status;
  for (const meta::KeyValue& lease : leases.entries) {
    const std::string id = lease.key.substr(std::strlen(operation_lease_key_prefix));
    status.Update(co_await take_over_if_abandoned(id, lease.revision, previous[id]));
    observations_[id] = previous[id];
  }
  co_return status;
}

Task<Status> OperationRunner::take_over_if_abandoned(std::string id, meta::Revision lease_revision,
                                                     LeaseObservation& observation) {
  const MonotonicTime now = context_.runtime.get_monotonic_time();
  if (lease_revision == meta::Revision{}) co_return Status();
  if (lease_revision > observation.revision) observation = {lease_revision, now};
  if (now - observation.first_time < lease_timeout) co_return Status();
  spdlog::info("event=operation_abandoned operation_id={}", id);
  co_return co_await take_over(std::move(id), observation.revision);
}

Task<Status> OperationRunner::take_over(std::string id,
                                        std::optional<meta::Revision> lease_revision) {
  const std::string key = get_operation_key(id);
  const std::string lease_key = get_operation_lease_key(id);
  VersionedOperation operation;
  const auto replace_executor = [&](meta::Attempt& attempt) -> Task<Status> {
    VARVE_CO_ASSIGN_OR_RETURN(const meta::KeyValue lease, co_await attempt.read(lease_key));
    if (!lease.exists() || lease.revision != lease_revision.value_or(lease.revision))
      co_return Status();
    VARVE_CO_ASSIGN_OR_RETURN(operation, co_await attempt.read_message<OperationRecord>(key));
    OperationRecord& record = operation.value;
    if (!is_decided(record) && record.execution_count() == max_execution_count) {
      set_aborted(record, make_error(StatusCode::kUnavailable,
                                     "{} nodes have failed while running it", max_execution_count));
    }
    record.set_execution_count(record.execution_count() + 1);
    attempt.put_message(key, record);
    attempt.put(lease_key, make_lease());
    co_return Status();
  };
  VARVE_CO_ASSIGN_OR_RETURN(const meta::Revision revision,
                            co_await meta::run_transaction(context_.meta, {}, replace_executor));
  if (revision == meta::Revision{}) co_return Status();
  executions_.spawn(
      execute_with_lease(std::move(id), {std::move(operation.value), revision}, revision, {}));
  co_return Status();
}

Task<> OperationRunner::execute_with_lease(std::string id, VersionedOperation operation,
                                           meta::Revision lease_revision,
                                           std::optional<OperationRequest> request) {
  std::optional<Status> result;
  Condition is_done;
  TaskGroup tasks;
  tasks.spawn(store_result(renew_lease(id, lease_revision), result, is_done));
  tasks.spawn(store_result(execute(id, std::move(operation), std::move(request)), result, is_done));
  while (!result) co_await is_done.wait();
}

Task<Status> OperationRunner::renew_lease(std::string id, meta::Revision revision) {
  while (true) {
    co_await sleep_for(lease_renewal_interval);
    meta::Transaction transaction;
    transaction.put(get_operation_lease_key(id), revision, make_lease());
    VARVE_CO_ASSIGN_OR_RETURN(
        const meta::CommitResult result,
        co_await meta::commit_transaction(context_.meta, {}, std::move(transaction)));
    if (!result.is_applied) co_return Status();
    revision = result.revision;
  }
}

Task<Status> OperationRunner::execute(std::string id, VersionedOperation operation,
                                      std::optional<OperationRequest> request) {
  if (!is_decided(operation.value)) {
    OperationExecution execution(server_, id, std::move(operation));
    const Status status = co_await prepare_and_commit(execution, std::move(request));
    if (!status.ok()) {
      set_aborted(execution.get_record(), status);
      // This fails if another node has decided the operation or taken it over.
      (co_await execution.change_state(OperationRecord::ABORTED)).IgnoreError();
    }
  }
  for (Status previous_status;; co_await sleep_for(finish_retry_delay)) {
    const Status status = co_await finish_operation(server_, id);
    if (status.ok() || absl::IsCancelled(status)) co_return status;
    if (status != std::exchange(previous_status, status))
      spdlog::warn("cannot finish operation_id={} error={}", id, status);
  }
}

}  // namespace varve::disk
