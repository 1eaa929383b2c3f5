#pragma once

#include "api/service/handler_table.h"
#include "api/service/record_limits.h"
#include "api/service/records.pb.h"
#include "api/service/storage_allowance.h"
#include "meta/transactions.h"
#include "runtime/task_group.h"

namespace varve::api {

using VersionedApiOperation = meta::Versioned<ApiOperation>;

// An empty operation_id gives the prefix of the project's keys.
std::string get_api_operation_key(uint64_t project_id, std::string_view operation_id);

// Finishes operation. get_error returns error again, with its field and its HTTP status.
void set_outcome(ApiOperation& operation, const Status& error, WallTime time);
Status get_error(const ApiOperation& operation);

// Runs the recorded steps of the HTTP API's changes. Any number of nodes may run one operation at
// once: its record fixes the ChangeId of every attempt, and the change journal applies each id at
// most once and tells every node the same outcome.
// Invariant: nothing of an operation is applied after its record has an error.
// Thread: the event loop of backend.
class OperationExecutor {
 public:
  explicit OperationExecutor(const Backend& backend);

  // The result is never stale.
  Task<Result<VersionedApiOperation>> read_operation(std::string key);
  // Returns the record that key has afterwards, which is another unless it had expected_revision.
  Task<Result<VersionedApiOperation>> record_operation(std::string key, ApiOperation operation,
                                                       meta::Revision expected_revision);
  // Does nothing unless key has revision.
  Task<Status> remove_operation(std::string key, meta::Revision revision);
  // Runs operation in the background unless this node does already, or it is finished. Returns its
  // state once it is finished, or after timeout.
  Task<Result<ApiOperation>> run_operation(std::string key, VersionedApiOperation operation,
                                           Duration timeout);
  size_t count_running_operations(uint64_t project_id) const;
  StorageAllowance& get_allowance() { return allowance_; }
  RecordLimits& get_record_limits() { return record_limits_; }
  // Does nothing for an operation of the cluster's administrator.
  void charge_bytes(const ApiOperation& operation, size_t byte_count);

 private:
  Task<> execute_until_finished(std::string key, VersionedApiOperation operation);
  // Both return kUnavailable only while the outcome is open, and must then be called again.
  Task<Result<Outcome>> apply_step(const ApiOperation& operation, int step_index);
  Task<Result<ApiOperation>> try_finish(const std::string& key, VersionedApiOperation versioned);
  Task<Result<std::string>> render_response(const ApiOperation& operation, const Outcome& outcome);
  // Moves the end of a response that is too large for one value to further keys.
  Task<Status> store_continuations(std::string key, ApiOperation& operation);
  Task<Result<ApiOperation>> load_continuations(ApiOperation operation);
  Task<Result<admin::ChangeResponse>> apply_attempt(const ApiOperation& operation,
                                                    const admin::Change& change, int number);
  // Returns nothing if the restore has not begun.
  Task<Result<std::optional<disk::OperationReport>>> wait_for_restore(std::string operation_id);
  Task<> remove_old_operations_periodically();
  Task<Status> remove_old_operations();

  const Backend& backend_;
  StorageAllowance allowance_{backend_.context};
  RecordLimits record_limits_{backend_.context};
  std::map<std::string, Future<Result<ApiOperation>>> running_operations_;  // By key.
  TaskGroup tasks_;
};

}  // namespace varve::api
