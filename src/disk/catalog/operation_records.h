#pragma once

#include "disk/catalog/catalog.h"
#include "disk/catalog/operation_record.pb.h"

// The etcd keys of operations, and the decision that commits or aborts one.
namespace varve::disk {

inline constexpr const char* operation_key_prefix = "operations/";
inline constexpr const char* operation_lease_key_prefix = "operation_leases/";

using VersionedOperation = meta::Versioned<OperationRecord>;

std::string get_operation_key(std::string_view operation_id);
std::string get_operation_lease_key(std::string_view operation_id);

bool is_decided(const OperationRecord& record);
void set_aborted(OperationRecord& record, const Status& cause);
// Returns kAborted, with the cause, if record is aborted.
Status get_abort_status(const OperationRecord& record);

// Returns the state COMMITTED or ABORTED. After it has waited for the operation's hold_timeout_ns,
// it aborts the operation. kAborted means that the operation's record has been removed, so that the
// caller's reference to it is stale.
Task<Result<OperationRecord::State>> wait_for_decision(meta::MetaStore& meta,
                                                       std::string operation_id);

// A request or a result can exceed etcd's limit on a value, so each is stored in parts.
enum class OperationPayload { request, result };

std::string get_payload_prefix(std::string_view operation_id);
std::string get_part_key(std::string_view operation_id, OperationPayload payload, size_t index);
// Returns one mutation per part, and at least one. No two fit into one transaction.
std::vector<meta::Transaction::Mutation> split_payload(std::string_view operation_id,
                                                       OperationPayload payload,
                                                       std::string_view bytes);
// Returns kNotFound if a part is absent.
Task<Result<std::string>> read_payload(meta::MetaStore& meta, std::string operation_id,
                                       OperationPayload payload, uint32_t part_count);

// Includes every change that has completed. Returns kNotFound for an unknown operation_id.
Task<Result<OperationReport>> read_operation_report(meta::MetaStore& meta,
                                                    std::string operation_id);

// The controller's removal of finished operations: after a day, or after an hour for all but the
// newest 1,000.
Task<Status> remove_old_operations(meta::MetaStore& meta, WallTime now);

}  // namespace varve::disk
