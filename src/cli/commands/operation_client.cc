#include "cli/commands/operation_client.h"

#include <fmt/ranges.h>

#include "api/json_codec.h"
#include "api/service/presentation.h"
#include "cli/interruption.h"
#include "control/operation_submitter.h"

namespace varve::cli {
namespace {

std::string format_undo_line(const disk::MemberResult& member) {
  return fmt::format("{}@{}", member.name(), member.last_sequence() - 1);
}

}  // namespace

std::string make_operation_id(Session& session) {
  return fmt::format("{:016x}", session.runtime.get_random());
}

Task<Result<disk::OperationReport>> wait_for_operation(Session& session, std::string id,
                                                       disk::OperationRequest request) {
  VARVE_CO_ASSIGN_OR_RETURN(const int64_t time_ns, co_await session.admin.read_cluster_time_ns());
  control::OperationSubmitter submitter(session.admin, std::move(id), time_ns);
  install_interruption_handlers();
  const ProgressLine progress("Restoring");
  std::optional<Result<disk::OperationReport>> report =
      co_await run_until_interrupted(submitter.run_operation(std::move(request)));
  if (report) co_return *std::move(report);
  co_return co_await submitter.cancel_operation();
}

Task<Result<disk::OperationResult>> run_operation(Session& session,
                                                  disk::OperationRequest request) {
  VARVE_CO_ASSIGN_OR_RETURN(
      const disk::OperationReport report,
      co_await wait_for_operation(session, make_operation_id(session), std::move(request)));
  VARVE_CO_RETURN_IF_ERROR(api::get_abort_cause(report.record()));
  co_return report.result();
}

Task<Result<disk::OperationReport>> read_operation(Session& session, std::string id) {
  return control::query_operation(session.admin, std::move(id));
}

Json convert_to_json(const Session& session, const disk::MemberResult& member) {
  return api::convert_to_json(api::present_restored_disk(member, session.project_name));
}

std::string format_operation_result(const disk::OperationResult& result) {
  std::vector<std::string> lines;
  std::string undo_list;
  for (const disk::MemberResult& member : result.members()) {
    lines.push_back(
        fmt::format("Restored {}; its last sequence is {}", member.name(), member.last_sequence()));
    if (member.last_sequence() == 0) continue;
    lines.back() += ", and its former state " + format_undo_line(member);
    undo_list += format_undo_line(member) + "\n";
  }
  if (!undo_list.empty())
    lines.push_back(
        fmt::format("To undo:\nvarve disk restore-many - --in-place <<EOF\n{}EOF", undo_list));
  return fmt::format("{}", fmt::join(lines, "\n"));
}

void warn_of_unordered_members(const disk::OperationResult& result, bool is_json) {
  std::vector<std::string> names;
  for (const disk::MemberResult& member : result.members()) {
    if (member.may_be_unordered()) names.push_back(member.name());
  }
  warn_of_unordered_disks(names, is_json);
}

void warn_of_unordered_disks(const std::vector<std::string>& names, bool is_json) {
  if (names.empty()) return;
  print_warning(
      is_json, fmt::format("'{}'{} had writes that no gateway's socket ordered, so the disks agree "
                           "on that time only within the error of the nodes' clocks",
                           names.front(),
                           names.size() > 1 ? fmt::format(" and {} more", names.size() - 1) : ""));
}

}  // namespace varve::cli
