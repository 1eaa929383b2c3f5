#include "cli/commands/operation_client.h"

#include <fmt/ranges.h>

#include <atomic>
#include <csignal>

#include "api/json_codec.h"
#include "api/service/presentation.h"
#include "disk/catalog/operation_records.h"
#include "runtime/combinators.h"

namespace varve::cli {
namespace {

constexpr int max_submission_count = 8;
constexpr Duration signal_poll_interval = 20ms;

// A signal handler takes no context.
std::atomic<bool> is_interrupted = false;

// A second SIGINT ends the process. The other signals are often sent twice, as by timeout(1).
void install_interruption_handlers() {
  for (const int signal_number : {SIGHUP, SIGINT, SIGTERM}) {
    struct sigaction action{};
    ::sigaction(signal_number, nullptr, &action);
    if (action.sa_handler == SIG_IGN) continue;  // By the parent, such as nohup.
    action.sa_handler = [](int) { is_interrupted = true; };
    action.sa_flags = static_cast<int>(SA_RESTART | (signal_number == SIGINT ? SA_RESETHAND : 0));
    ::sigaction(signal_number, &action, nullptr);
  }
}

Status make_unknown_outcome(std::string_view id, const Status& cause) {
  return make_error(StatusCode::kUnknown,
                    "{0}; operation {1} restores all of its disks or none, now or later: `varve "
                    "operation cancel {1}` ends it, and tells which",
                    cause, id);
}

// The id makes a repetition harmless, so a change with an unknown outcome is sent again.
Task<Result<disk::OperationReport>> submit_until_decided(Session& session, std::string id,
                                                         admin::Change change,
                                                         bool may_have_started) {
  for (int submission_count = 1;; ++submission_count) {
    const Status status = (co_await session.admin.apply_change(change)).status();
    may_have_started |= status.ok() || absl::IsUnknown(status);
    if (!may_have_started && !absl::IsAborted(status)) co_return status;
    Result<disk::OperationReport> report = co_await read_operation(session, id);
    if (report.ok() && disk::is_decided(report->record())) co_return report;
    if (!report.ok() && !absl::IsNotFound(report.status()))
      co_return make_unknown_outcome(id, report.status());
    if (submission_count == max_submission_count) co_return make_unknown_outcome(id, status);
  }
}

std::string format_undo_line(const disk::MemberResult& member) {
  return fmt::format("{}@{}", member.name(), member.last_sequence() - 1);
}

}  // namespace

std::string make_operation_id(Session& session) {
  return fmt::format("{:016x}", session.runtime.get_random());
}

Task<Result<disk::OperationReport>> wait_for_operation(Session& session, std::string id,
                                                       disk::OperationRequest request) {
  install_interruption_handlers();
  const ProgressLine progress("Restoring");
  admin::Change change;
  change.mutable_run_operation()->set_operation_id(id);
  *change.mutable_run_operation()->mutable_request() = std::move(request);
  std::optional<Result<disk::OperationReport>> report;
  Condition is_done;
  TaskGroup submission;
  submission.spawn(store_result(
      submit_until_decided(session, id, change, /*may_have_started=*/false), report, is_done));
  while (!report && !is_interrupted) co_await is_done.wait_for(signal_poll_interval);
  if (report) co_return *std::move(report);
  submission.cancel_all();
  change.set_cancel_operation(id);
  co_return co_await submit_until_decided(session, id, change, /*may_have_started=*/true);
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
  admin::Query query;
  query.set_read_operation(std::move(id));
  VARVE_CO_ASSIGN_OR_RETURN(auto response, co_await session.admin.run_query(std::move(query)));
  co_return std::move(*response.mutable_operation());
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
