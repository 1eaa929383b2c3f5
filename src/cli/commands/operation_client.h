#pragma once

#include "cli/output.h"
#include "cli/session.h"

// Runs operations, the changes of several disks that the cluster applies wholly or not at all.
namespace varve::cli {

std::string make_operation_id(Session& session);

// Returns the report once the operation is decided, also if the node that ran it has failed.
// SIGHUP, SIGINT and SIGTERM cancel the operation unless it has committed. After any error but
// kUnknown, nothing has been or will be changed.
Task<Result<disk::OperationReport>> wait_for_operation(Session& session, std::string id,
                                                       disk::OperationRequest request);
// Like wait_for_operation with a new id, but an abort is an error too.
Task<Result<disk::OperationResult>> run_operation(Session& session, disk::OperationRequest request);
Task<Result<disk::OperationReport>> read_operation(Session& session, std::string id);
// {"name", "last_sequence"}, and for a restore in place "undo".
Json convert_to_json(const Session& session, const disk::MemberResult& member);
// Returns one line per member, and the command that undoes the restores in place.
std::string format_operation_result(const disk::OperationResult& result);
// These warn of the disks whose common time holds only within the clock error.
void warn_of_unordered_disks(const std::vector<std::string>& names, bool is_json);
void warn_of_unordered_members(const disk::OperationResult& result, bool is_json);

}  // namespace varve::cli
