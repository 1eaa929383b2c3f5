#include "api/service/operation_executor.h"

#include "api/api_error.h"
#include "api/router.h"
#include "base/safety_rule.h"
#include "control/change_effects.h"
#include "disk/catalog/operation_records.h"
#include "disk/catalog/retry.h"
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
constexpr size_t max_response_part_size = 512 * kibibyte;

// Whether another attempt at change may follow one that has ended with error.
bool can_repeat(const admin::Change& change, const Status& error) {
  if (control::is_unapplied(error)) return true;
  // A restore without a record has not begun. A creation has an unknown outcome only before cluster
  // version 4, and its id makes a repetition harmless while its disk exists.
  return absl::IsUnknown(error) && (change.has_run_operation() || change.has_create_disks());
}

Status make_open_outcome(const Status& cause) { return absl::UnavailableError(cause.message()); }

}  // namespace

std::string get_api_operation_key(uint64_t project_id, std::string_view operation_id) {
  return fmt::format("{}{:016x}/{}", key_prefix, project_id, operation_id);
}

void set_outcome(ApiOperation& operation, const Status& error, WallTime time) {
  // The status 503 would ask for a repetition, which can only return this outcome.
  const bool is_transient = is_transient_error(error);
  operation.set_status_code(is_transient ? static_cast<int>(StatusCode::kAborted)
                                         : error.raw_code());
  operation.set_status_message(std::string(error.message()));
  operation.set_error_field(get_error_field(error));
  if (!error.ok() && !is_transient) operation.set_error_http_status(get_http_status(error));
  operation.set_finished_at_ns(time.time_since_epoch().count());
  operation.clear_request();
  operation.clear_steps();
  operation.clear_cleanup();
}

Status get_error(const ApiOperation& operation) {
  Status error(static_cast<StatusCode>(operation.status_code()), operation.status_message());
  if (operation.error_http_status() != 0)
    error = attach_http_status(std::move(error), operation.error_http_status());
  return attach_field(std::move(error), operation.error_field());
}

OperationExecutor::OperationExecutor(const Backend& backend) : backend_(backend) {
  tasks_.spawn(remove_old_operations_periodically());
}

Task<Result<VersionedApiOperation>> OperationExecutor::read_operation(std::string key) {
  return disk::read_record<ApiOperation>(backend_.context.meta, std::move(key),
                                         disk::ReadMode::current);
}

Task<Result<VersionedApiOperation>> OperationExecutor::record_operation(
    std::string key, ApiOperation operation, meta::Revision expected_revision) {
  meta::Transaction transaction;
  transaction.put(std::move(key), expected_revision, operation.SerializeAsString());
  VARVE_CO_ASSIGN_OR_RETURN(
      const meta::CommitResult result,
      co_await meta::commit_transaction(backend_.context.meta, {}, std::move(transaction)));
  if (!result.is_applied)
    co_return meta::parse_versioned<ApiOperation>(result.current_values.front());
  charge_bytes(operation, operation.ByteSizeLong());
  co_return VersionedApiOperation{std::move(operation), result.revision};
}

Task<Status> OperationExecutor::remove_operation(std::string key, meta::Revision revision) {
  meta::Transaction transaction;
  transaction.remove(std::move(key), revision);
  co_return get_status(
      co_await meta::commit_transaction(backend_.context.meta, {}, std::move(transaction)));
}

Task<Result<ApiOperation>> OperationExecutor::run_operation(std::string key,
                                                            VersionedApiOperation operation,
                                                            Duration timeout) {
  if (operation.value.finished_at_ns() == 0 && !operation.value.is_receiving_body()) {
    const auto [entry, is_new] = running_operations_.try_emplace(key);
    const Future<Result<ApiOperation>> result = entry->second;
    if (is_new) tasks_.spawn(execute_until_finished(std::move(key), operation));
    operation.value =
        (co_await run_with_timeout(timeout, result.wait_for_value())).value_or(operation.value);
  }
  co_return co_await load_continuations(std::move(operation.value));
}

void OperationExecutor::charge_bytes(const ApiOperation& operation, size_t byte_count) {
  if (operation.is_from_token()) allowance_.charge_bytes(operation.project_name(), byte_count);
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
  Status error;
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
        co_return Outcome{
            .last_step = change, .response = {}, .restores = std::move(*report->mutable_result())};
      }
      if (response.ok()) co_return absl::UnknownError("the record of the restore has expired");
    }
    if (response.ok()) co_return Outcome{.last_step = change, .response = *std::move(response)};
    // A later refusal does not show that an attempt with an unknown outcome had no effect.
    if (!absl::IsUnknown(error) || change.has_run_operation()) error = response.status();
    if (!can_repeat(change, response.status()) || attempt_index + 1 == max_attempt_count)
      co_return error;
  }
}

Task<Result<std::string>> OperationExecutor::render_response(const ApiOperation& operation,
                                                             const Outcome& outcome) {
  const Endpoint& endpoint = *find_endpoint(operation.method_name());
  const std::unique_ptr<Message> request = endpoint.create_request();
  const std::unique_ptr<Message> response = endpoint.create_response();
  request->ParseFromString(operation.request());
  const ProjectScope scope{backend_, operation.project_name()};
  const Handler& handler = HandlerTable::get_instance().get_handler(operation.method_name());
  const Status status = co_await handler.render(scope, *request, outcome, *response);
  if (status.ok()) co_return response->SerializeAsString();
  if (disk::is_retryable_error(status)) co_return make_open_outcome(status);
  co_return make_error(StatusCode::kUnknown,
                       "the change has been applied, but its result cannot be read: {}", status);
}

Task<Status> OperationExecutor::store_continuations(std::string key, ApiOperation& operation) {
  // An older node would return only the first part.
  if (operation.response().size() <= max_response_part_size ||
      !backend_.context.membership.has_version(meta::ClusterVersion::v4)) {
    co_return Status();
  }
  for (size_t offset = max_response_part_size; offset < operation.response().size();
       offset += max_response_part_size) {
    ApiOperation part;
    part.set_finished_at_ns(operation.finished_at_ns());
    part.set_response(operation.response().substr(offset, max_response_part_size));
    std::string part_key = fmt::format("{}/{:016x}", key, backend_.context.runtime.get_random());
    charge_bytes(operation, part.ByteSizeLong());
    VARVE_CO_RETURN_IF_ERROR(co_await record_operation(part_key, std::move(part), {}));
    operation.add_continuation_keys(std::move(part_key));
  }
  operation.mutable_response()->resize(max_response_part_size);
  co_return Status();
}

Task<Result<ApiOperation>> OperationExecutor::load_continuations(ApiOperation operation) {
  for (const std::string& key : operation.continuation_keys()) {
    VARVE_CO_ASSIGN_OR_RETURN(const VersionedApiOperation part, co_await read_operation(key));
    if (!part.exists())
      co_return absl::UnknownError("the change has been applied, but its response has expired");
    operation.mutable_response()->append(part.value.response());
  }
  co_return operation;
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

  Result<std::string> response = "";
  if (outcome.ok()) response = co_await render_response(operation, *outcome);
  if (absl::IsUnavailable(response.status())) co_return response.status();
  set_outcome(operation, outcome.ok() ? response.status() : outcome.status(),
              backend_.context.get_cluster_time().wall_time);
  operation.set_response(std::move(response).value_or(""));
  // The audit record or the operation of a step has most of its result too.
  charge_bytes(operation, operation.response().size());
  VARVE_CO_RETURN_IF_ERROR(co_await store_continuations(key, operation));
  // Another node may render another response, so only the stored one is returned.
  VARVE_CO_ASSIGN_OR_RETURN(VersionedApiOperation stored,
                            co_await record_operation(key, operation, versioned.revision));
  co_return stored.exists() ? std::move(stored.value) : std::move(operation);
}

Task<> OperationExecutor::remove_old_operations_periodically() {
  while (true) {
    co_await sleep_for(removal_interval);
    if (!co_await backend_.is_controller()) continue;
    (co_await remove_old_operations()).IgnoreError();
    (co_await allowance_.remove_full_buckets()).IgnoreError();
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
