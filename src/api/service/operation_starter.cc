#include "api/service/operation_starter.h"

#include <nlohmann/json.hpp>

#include "api/api_error.h"
#include "api/service/image_upload.h"
#include "base/hash.h"
#include "http/http_server.h"
#include "runtime/combinators.h"

namespace varve::api {
namespace {

constexpr Duration etcd_timeout = 15s;

// Does not depend on the order of the fields, or on whitespace.
std::string compute_request_digest(const Exchange& exchange) {
  const Endpoint& endpoint = exchange.endpoint;
  const uint64_t body_size = exchange.call.http_request.content_length.value_or(0);
  return hash_text(fmt::format("{} {} {}", endpoint.method.name(),
                               endpoint.has_json_body() ? 0 : body_size,
                               format_json(convert_to_json(exchange.request))));
}

size_t count_changed_disks(const Message& request) {
  const auto* restores = dynamic_cast<const v1::RestoreDisksRequest*>(&request);
  return restores == nullptr ? 1 : restores->restores_size();
}

Status make_reused_key_error() {
  return attach_http_status(
      make_field_error("Idempotency-Key", "it has been used for another request"), 422);
}

Status make_replaced_upload_error() {
  return absl::UnavailableError(
      "another upload with this Idempotency-Key has replaced this one; repeat the request to get "
      "its result");
}

}  // namespace

std::string hash_text(std::string_view text) {
  const Hash hash = compute_hash(to_bytes(text));
  return fmt::format("{:016x}{:016x}", hash.get_word(0), hash.get_word(1));
}

OperationStarter::OperationStarter(OperationExecutor& operations, const Exchange& exchange,
                                   std::string key)
    : operations_(operations),
      exchange_(exchange),
      key_(std::move(key)),
      request_digest_(compute_request_digest(exchange)) {}

// Few requests are repetitions, and recording one finds its first record without an extra read.
Task<Result<VersionedApiOperation>> OperationStarter::find_or_start_operation() {
  Result<VersionedApiOperation> record = co_await start_operation();
  if (!record.ok() && has_idempotency_key_ && !has_begun_upload_) {
    // A repetition is not subject to the limits.
    VARVE_CO_ASSIGN_OR_RETURN(auto first_record, co_await operations_.read_operation(key_));
    if (first_record.exists() && !first_record.value.is_receiving_body())
      record = std::move(first_record);
  }
  if (record.ok() && !is_own(record->value))
    VARVE_CO_RETURN_IF_ERROR(co_await check_is_repetition(record->value));
  co_return record;
}

Task<Result<VersionedApiOperation>> OperationStarter::start_operation() {
  VARVE_CO_RETURN_IF_ERROR(co_await admit_change());
  VersionedApiOperation claim;
  if (is_upload() && has_idempotency_key_) {
    VARVE_CO_ASSIGN_OR_RETURN(claim, co_await claim_upload());
    if (claim.exists() && !is_own(claim.value)) co_return claim;
  }
  has_begun_upload_ = is_upload();
  Result<Plan> plan = co_await make_plan();
  if (!plan.ok()) co_return co_await record_refusal(plan.status(), std::move(claim));
  co_return co_await record_plan(*std::move(plan), std::move(claim));
}

Task<Result<Plan>> OperationStarter::make_plan() {
  const Handler& handler =
      HandlerTable::get_instance().get_handler(exchange_.endpoint.method.name());
  VARVE_CO_ASSIGN_OR_RETURN(Plan plan, co_await handler.plan(call_, exchange_.request));
  if (call_.principal.is_operator()) co_return plan;
  for (const admin::Change& step : plan.steps)
    VARVE_CO_RETURN_IF_ERROR(
        co_await operations_.get_record_limits().check_step(call_.project_name, step));
  co_return plan;
}

Task<Status> OperationStarter::admit_change() {
  VARVE_CO_RETURN_IF_ERROR(co_await context_.membership.check_upgrade_is_complete(
      meta::ClusterVersion::v3, "a change through the HTTP API"));
  if (exchange_.limiter == nullptr) co_return Status();
  VARVE_CO_RETURN_IF_ERROR(exchange_.limiter->admit_change(
      context_.runtime.get_monotonic_time(), count_changed_disks(exchange_.request),
      operations_.count_running_operations(exchange_.project_id)));
  co_return co_await operations_.get_allowance().admit_change(call_.project_name);
}

Task<Result<VersionedApiOperation>> OperationStarter::claim_upload() {
  VARVE_CO_ASSIGN_OR_RETURN(VersionedApiOperation former,
                            co_await operations_.read_operation(key_));
  // An older node would take a claim for an operation without steps.
  if (!context_.membership.has_version(meta::ClusterVersion::v4)) co_return former;
  while (!former.exists() ||
         (former.value.is_receiving_body() && former.value.request_digest() == request_digest_)) {
    ApiOperation operation = make_operation();
    operation.set_is_receiving_body(true);
    *operation.mutable_cleanup() = make_staging_disk_deletion(call_);
    VARVE_CO_ASSIGN_OR_RETURN(VersionedApiOperation current,
                              co_await record_operation(std::move(operation), former.revision));
    // The former attempt's staging disk counts toward the quota.
    if (is_own(current.value) && former.exists())
      (co_await apply_new_change(call_, former.value.cleanup())).IgnoreError();
    former = std::move(current);
    if (is_own(former.value)) break;
  }
  co_return former;
}

Task<Result<VersionedApiOperation>> OperationStarter::record_plan(Plan plan,
                                                                  VersionedApiOperation claim) {
  body_digest_ = plan.body_digest;
  ApiOperation operation = make_operation();
  operation.set_request(exchange_.request.SerializeAsString());
  operation.mutable_steps()->Add(plan.steps.begin(), plan.steps.end());
  if (plan.cleanup) *operation.mutable_cleanup() = *plan.cleanup;
  operation.set_body_digest(body_digest_);
  VARVE_CO_ASSIGN_OR_RETURN(VersionedApiOperation record,
                            co_await record_operation(std::move(operation), claim.revision));
  if (!is_own(record.value)) {
    if (plan.cleanup) (co_await apply_new_change(call_, *plan.cleanup)).IgnoreError();
    co_return record;
  }
  secret_ = std::move(plan.secret);
  const size_t disk_count = std::max(
      {count_changed_disks(exchange_.request), plan.steps.size(), plan.group_member_count});
  operations_.charge_bytes(record.value, disk_count * StorageAllowance::bytes_per_changed_disk);
  co_return record;
}

Task<Result<VersionedApiOperation>> OperationStarter::record_refusal(Status error,
                                                                     VersionedApiOperation claim) {
  if (!has_idempotency_key_) co_return error;
  if (is_transient_error(error) || absl::IsUnauthenticated(error)) {
    // A claim that remains is replaced by the repetition.
    if (claim.exists()) {
      (co_await run_with_timeout(etcd_timeout, operations_.remove_operation(key_, claim.revision)))
          .IgnoreError();
    }
    co_return error;
  }
  ApiOperation operation = make_operation();
  set_outcome(operation, error, context_.get_cluster_time().wall_time);
  co_return co_await record_operation(std::move(operation), claim.revision);
}

Task<Result<VersionedApiOperation>> OperationStarter::record_operation(
    ApiOperation operation, meta::Revision expected_revision) {
  Result<VersionedApiOperation> record = co_await run_with_timeout(
      etcd_timeout, operations_.record_operation(key_, std::move(operation), expected_revision));
  if (record.ok()) co_return record;
  co_return make_error(StatusCode::kUnavailable,
                       "cannot record the change, so it has not begun: {}", record.status());
}

Task<Status> OperationStarter::check_is_repetition(const ApiOperation& operation) {
  if (operation.method_name().empty()) co_return make_replaced_upload_error();
  if (operation.request_digest() != request_digest_) co_return make_reused_key_error();
  if (operation.is_receiving_body()) co_return make_replaced_upload_error();
  if (operation.body_digest().empty()) co_return Status();
  if (!has_begun_upload_) {
    VARVE_CO_ASSIGN_OR_RETURN(body_digest_, co_await compute_body_digest(call_));
  }
  if (body_digest_.empty()) co_return make_replaced_upload_error();
  co_return body_digest_ == operation.body_digest() ? Status() : make_reused_key_error();
}

ApiOperation OperationStarter::make_operation() const {
  ApiOperation operation;
  operation.set_method_name(exchange_.endpoint.method.name());
  operation.set_project_name(call_.project_name);
  operation.set_peer_name(call_.principal.name);
  operation.set_is_from_token(!call_.principal.is_operator());
  operation.set_request_digest(request_digest_);
  operation.mutable_first_change_id()->set_nonce(call_.nonce);
  operation.mutable_first_change_id()->set_issued_at_ns(
      context_.get_cluster_time().wall_time.time_since_epoch().count());
  return operation;
}

bool OperationStarter::is_own(const ApiOperation& operation) const {
  return operation.has_first_change_id() && operation.first_change_id().nonce() == call_.nonce;
}

}  // namespace varve::api
