#include "control/operation_submitter.h"

#include "control/change_journal.h"
#include "disk/catalog/operation_records.h"

namespace varve::control {
namespace {

constexpr int max_submission_count = 8;
constexpr Duration max_submission_age = ChangeJournalOptions().max_change_age;

Status make_unknown_outcome(std::string_view id, const Status& cause) {
  return make_error(StatusCode::kUnknown,
                    "{0}; operation {1} restores all of its disks or none, now or later: `varve "
                    "operation cancel {1}` ends it, and tells which",
                    cause, id);
}

}  // namespace

Task<Result<disk::OperationReport>> OperationSubmitter::run_operation(
    disk::OperationRequest request) {
  admin::Change change;
  change.mutable_run_operation()->set_operation_id(id_);
  *change.mutable_run_operation()->mutable_request() = std::move(request);
  return submit_until_decided(std::move(change), /*may_have_started=*/false);
}

Task<Result<disk::OperationReport>> OperationSubmitter::cancel_operation() {
  admin::Change change;
  change.set_cancel_operation(id_);
  return submit_until_decided(std::move(change), /*may_have_started=*/true);
}

Task<Result<disk::OperationReport>> OperationSubmitter::submit_until_decided(
    admin::Change change, bool may_have_started) {
  for (int submission_count = 1;; ++submission_count) {
    const Status status = (co_await admin_.apply_change_issued_at(change, issued_at_ns_)).status();
    may_have_started |= status.ok() || absl::IsUnknown(status);
    if (!may_have_started && !absl::IsAborted(status)) co_return status;
    const Result<int64_t> time_ns = co_await admin_.read_cluster_time_ns();
    Result<disk::OperationReport> report = co_await query_operation(admin_, id_);
    if (report.ok() && disk::is_decided(report->record())) co_return report;
    if (report.ok() && time_ns.ok()) issued_at_ns_ = *time_ns;
    if (!report.ok() && !absl::IsNotFound(report.status()))
      co_return make_unknown_outcome(id_, report.status());
    if (!report.ok() && time_ns.ok() && Duration(*time_ns - issued_at_ns_) > max_submission_age) {
      co_return make_error(StatusCode::kUnknown,
                           "operation {} has no record after this long, so it has either restored "
                           "all of its disks or none; `varve disk log` shows which",
                           id_);
    }
    if (submission_count == max_submission_count) co_return make_unknown_outcome(id_, status);
  }
}

Task<Result<disk::OperationReport>> query_operation(AdminClient& admin, std::string id) {
  admin::Query query;
  query.set_read_operation(std::move(id));
  VARVE_CO_ASSIGN_OR_RETURN(auto response, co_await admin.run_query(std::move(query)));
  co_return std::move(*response.mutable_operation());
}

}  // namespace varve::control
