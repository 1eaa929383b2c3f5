#pragma once

#include "api/router.h"
#include "api/service/operation_executor.h"
#include "api/service/project_limiter.h"

namespace varve::api {

// One authorized request.
struct Exchange {
  const Endpoint& endpoint;
  const Call& call;
  const Message& request;
  uint64_t project_id = 0;
  ProjectLimiter* limiter = nullptr;  // Null for the cluster's administrator.
};

// Finds or creates the record of one request for a change.
// Invariant: every response to a request with an Idempotency-Key comes from that key's record,
// unless it asks the client to repeat the request, or refuses its credential.
class OperationStarter {
 public:
  // key is the record's key in etcd.
  OperationStarter(OperationExecutor& operations, const Exchange& exchange, std::string key);

  // The result has steps to run, or is finished.
  Task<Result<VersionedApiOperation>> find_or_start_operation();
  // Empty unless that result is the record of this request's plan.
  const std::string& get_secret() const { return secret_; }

 private:
  // The result can be the record of another request.
  Task<Result<VersionedApiOperation>> start_operation();
  Task<Status> admit_change();
  Task<Result<Plan>> make_plan();
  // Records that this request is reading the body. It replaces an earlier attempt that still does,
  // which then cannot publish its image.
  Task<Result<VersionedApiOperation>> claim_upload();
  // claim is the record that these replace, which need not exist.
  Task<Result<VersionedApiOperation>> record_plan(Plan plan, VersionedApiOperation claim);
  Task<Result<VersionedApiOperation>> record_refusal(Status error, VersionedApiOperation claim);
  Task<Result<VersionedApiOperation>> record_operation(ApiOperation operation,
                                                       meta::Revision expected_revision);
  // Fails unless operation is the record of an equal request.
  Task<Status> check_is_repetition(const ApiOperation& operation);

  ApiOperation make_operation() const;
  bool is_own(const ApiOperation& operation) const;
  bool is_upload() const { return exchange_.endpoint.route.method() == "PUT"; }

  OperationExecutor& operations_;
  const Exchange& exchange_;
  const Call& call_ = exchange_.call;
  const meta::NodeContext& context_ = call_.backend.context;
  const std::string key_;
  const std::string request_digest_;
  const bool has_idempotency_key_ = call_.http_request.find_header("idempotency-key") != nullptr;
  bool has_begun_upload_ = false;
  std::string body_digest_;  // Of an upload that has been read to its end.
  std::string secret_;
};

// Returns 32 hexadecimal digits.
std::string hash_text(std::string_view text);

}  // namespace varve::api
