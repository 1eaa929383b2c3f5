#include "api/service/operation_executor.h"

#include "api/router.h"
#include "base/safety_rule.h"
#include "disk/catalog/operation_records.h"
#include "meta/transaction_runner.h"
#include "runtime/combinators.h"

namespace varve::api {
namespace {

constexpr const char* key_prefix = "api_operations/";
constexpr int max_attempt_count = 4;  // Per step.
constexpr Duration retry_delay = 200ms;
// After this long without a definite outcome, the next request for the operation resumes it.
constexpr Duration outage_timeout = 5min;
constexpr Duration removal_interval = 5min;
// The change journal keeps its records as long, and refuses an id that it may have forgotten.
constexpr Duration record_lifetime = 1h;
constexpr Duration unfinished_record_lifetime = 24h;
constexpr size_t removal_page_size = 100;

// Whether applying change again, after it may have been applied, leads to the same result.
bool is_repeatable(const admin::Change& change) {
  return change.has_create_disks() || change.has_run_operation() || change.has_resize() ||
         change.has_change_settings() || change.has_change_image() || change.has_issue_token();
}

Status make_open_outcome(const Status& cause) { return absl::UnavailableError(cause.message()); }

}  // namespace

std::string get_api_operation_key(uint64_t project_id, std::string_view operation_id) {
  return fmt::format("{}{:016x}/{}", key_prefix, project_id, operation_id);
}

OperationExecutor::OperationExecutor(const Backend& backend) : backend_(backend) {
  tasks_.spawn(remove_old_operations_periodically());
}

Task<Result<VersionedApiOperation>> OperationExecutor::read_operation(std::string key) {
  return disk::read_record<ApiOperation>(backend_.context.meta, std::move(key),
                                         disk::ReadMode::current);
}

Task<Result<VersionedApiOperation>> OperationExecutor::record_operation(std::string key,
                                                                        ApiOperation operation) {
  meta::Transaction transaction;
  transaction.put(std::move(key), meta::Revision{}, operation.SerializeAsString());
  VARVE_CO_ASSIGN_OR_RETURN(
      const meta::CommitResult result,
      co_await meta::commit_transaction(backend_.context.meta, {}, std::move(transaction)));
  if (result.is_applied) co_return VersionedApiOperation{std::move(operation), result.revision};
  co_return meta::parse_versioned<ApiOperation>(result.current_values.front());
}

Task<ApiOperation> OperationExecutor::run_operation(std::string key,
                                                    VersionedApiOperation operation,
                                                    Duration timeout) {
  if (operation.value.finished_at_ns() != 0) co_return std::move(operation.value);
  const auto [entry, is_new] = running_operations_.try_emplace(key);
  const Future<Result<ApiOperation>> result = entry->second;
  if (is_new) tasks_.spawn(execute_until_finished(std::move(key), operation));
  co_return (co_await run_with_timeout(timeout, result.wait_for_value())).value_or(operation.value);
}

size_t OperationExecutor::count_running_operations(uint64_t project_id) const {
  const std::string prefix = get_api_operation_key(project_id, "");
  return std::distance(running_operations_.lower_bound(prefix),
                       running_operations_.lower_bound(prefix + '\x7f'));
}

Task<> OperationExecutor::execute_until_finished(std::string key, VersionedApiOperation operation) {
  Runtime& runtime = backend_.context.runtime;
  const MonotonicTime deadline = runtime.get_monotonic_time() + outage_timeout;
  Result<ApiOperation> result = co_await try_finish(key, operation);
  while (!result.ok() && runtime.get_monotonic_time() < deadline) {
    co_await sleep_for(retry_delay);
    result = co_await try_finish(key, operation);
  }
  running_operations_.extract(key).mapped().set_value(std::move(result));
}

Task<Result<admin::ChangeResponse>> OperationExecutor::apply_attempt(const ApiOperation& operation,
                                                                     const admin::Change& change,
                                                                     int number) {
  admin::ChangeRequest request;
  *request.mutable_id() = operation.first_change_id();
  // Otherwise a node that resumes the operation would apply its steps again.
  request.mutable_id()->set_nonce(is_rule_enforced("api.record_fixes_change_ids")
                                      ? request.id().nonce() + number
                                      : backend_.context.runtime.get_random());
  *request.mutable_change() = change;
  return backend_.apply_change(std::move(request), operation.peer_name());
}

Task<Result<std::optional<disk::OperationReport>>> OperationExecutor::wait_for_restore(
    std::string operation_id) {
  while (true) {
    auto report = co_await disk::read_operation_report(backend_.context.meta, operation_id);
    if (absl::IsNotFound(report.status())) co_return std::nullopt;
    if (!report.ok()) co_return make_open_outcome(report.status());
    if (disk::is_decided(report->record())) co_return *std::move(report);
    co_await sleep_for(retry_delay);  // The controller resumes it.
  }
}

Task<Result<Outcome>> OperationExecutor::apply_step(const ApiOperation& operation, int step_index) {
  const admin::Change& change = operation.steps(step_index);
  Status first_error;
  for (int attempt_index = 0;; ++attempt_index) {
    Result<admin::ChangeResponse> response =
        co_await apply_attempt(operation, change, step_index * max_attempt_count + attempt_index);
    if (absl::IsUnavailable(response.status())) co_return response.status();
    if (change.has_run_operation()) {
      VARVE_CO_ASSIGN_OR_RETURN(auto report,
                                co_await wait_for_restore(change.run_operation().operation_id()));
      if (report) {
        const Status cause = get_abort_cause(report->record());
        if (!cause.ok())
          co_return absl::IsUnavailable(cause) ? absl::AbortedError(cause.message()) : cause;
        co_return Outcome{.restores = std::move(*report->mutable_result())};
      }
      if (response.ok()) co_return absl::UnknownError("the record of the restore has expired");
    }
    if (response.ok()) co_return Outcome{.response = *std::move(response)};
    // A later refusal does not show that the interrupted attempt had no effect.
    first_error.Update(response.status());
    if (!absl::IsUnknown(response.status()) || !is_repeatable(change) ||
        attempt_index + 1 == max_attempt_count) {
      co_return first_error;
    }
  }
}

Task<Result<ApiOperation>> OperationExecutor::try_finish(const std::string& key,
                                                         VersionedApiOperation versioned) {
  ApiOperation& operation = versioned.value;
  const Endpoint* endpoint = find_endpoint(operation.method_name());
  if (endpoint == nullptr) co_return absl::UnavailableError("only a newer release has its method");
  Result<Outcome> outcome = Outcome();
  for (int index = 0; index < operation.steps_size() && outcome.ok(); ++index)
    outcome = co_await apply_step(operation, index);
  if (absl::IsUnavailable(outcome.status())) co_return outcome.status();
  if (operation.has_cleanup())
    (co_await apply_attempt(operation, operation.cleanup(), -1)).IgnoreError();

  if (outcome.ok()) {
    const std::unique_ptr<Message> request = endpoint->create_request();
    const std::unique_ptr<Message> response = endpoint->create_response();
    request->ParseFromString(operation.request());
    const ProjectScope scope{backend_, operation.project_name()};
    const Handler& handler = HandlerTable::get_instance().get_handler(operation.method_name());
    co_await handler.render(scope, *request, *outcome, *response);
    operation.set_response(response->SerializeAsString());
  }
  operation.set_status_code(outcome.status().raw_code());
  operation.set_status_message(std::string(outcome.status().message()));
  operation.set_finished_at_ns(
      backend_.context.get_cluster_time().wall_time.time_since_epoch().count());
  operation.clear_request();
  operation.clear_steps();
  operation.clear_cleanup();
  // The change journal has every outcome, so a node that resumed the operation would succeed too.
  if (outcome.ok()) running_operations_.at(key).set_value(operation);
  meta::Transaction transaction;
  transaction.put(key, versioned.revision, operation.SerializeAsString());
  VARVE_CO_ASSIGN_OR_RETURN(
      const meta::CommitResult result,
      co_await meta::commit_transaction(backend_.context.meta, {}, std::move(transaction)));
  if (result.is_applied || !result.current_values.front().exists()) co_return operation;
  co_return parse_message<ApiOperation>(to_bytes(result.current_values.front().value));
}

Task<> OperationExecutor::remove_old_operations_periodically() {
  while (true) {
    co_await sleep_for(removal_interval);
    if (co_await backend_.is_controller()) (co_await remove_old_operations()).IgnoreError();
  }
}

Task<Status> OperationExecutor::remove_old_operations() {
  meta::MetaStore& meta = backend_.context.meta;
  for (std::string after_key;;) {
    VARVE_CO_ASSIGN_OR_RETURN(
        const meta::ListResult page,
        co_await meta.list_page(key_prefix, after_key, removal_page_size, {}));
    const WallTime now = backend_.context.get_cluster_time().wall_time;
    meta::Transaction transaction;
    for (const meta::KeyValue& entry : page.entries) {
      VARVE_CO_ASSIGN_OR_RETURN(const auto operation,
                                parse_message<ApiOperation>(to_bytes(entry.value)));
      const WallTime expiry_time =
          operation.finished_at_ns() != 0
              ? WallTime(Duration(operation.finished_at_ns())) + record_lifetime
              : WallTime(Duration(operation.first_change_id().issued_at_ns())) +
                    unfinished_record_lifetime;
      if (now > expiry_time) transaction.remove(entry.key, entry.revision);
    }
    if (!transaction.mutations.empty())
      VARVE_CO_RETURN_IF_ERROR(co_await meta::commit_transaction(meta, {}, std::move(transaction)));
    if (page.entries.size() < removal_page_size) co_return Status();
    after_key = page.entries.back().key;
  }
}

}  // namespace varve::api
