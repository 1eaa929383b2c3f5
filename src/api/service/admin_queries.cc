#include "api/service/admin_queries.h"

#include "disk/catalog/disk_point.h"
#include "disk/catalog/operation_records.h"

namespace varve::api {

Task<Result<admin::DiskDetails>> describe_disk(QueryFunction run_query, std::string name) {
  admin::Query query;
  query.set_describe_disk(std::move(name));
  VARVE_CO_ASSIGN_OR_RETURN(auto response, co_await run_query(std::move(query)));
  co_return std::move(*response.mutable_details());
}

Task<Result<disk::AttachmentReport>> query_attachments(QueryFunction run_query,
                                                       std::string disk_name) {
  admin::Query query;
  query.set_report_attachments(std::move(disk_name));
  const Result<admin::QueryResponse> response = co_await run_query(std::move(query));
  // A node of cluster version 2 has neither named attachments nor origins.
  if (absl::IsUnimplemented(response.status())) co_return disk::AttachmentReport();
  VARVE_CO_RETURN_IF_ERROR(response.status());
  co_return response->attachment_report();
}

Task<Result<DiskReport>> inspect_disk(QueryFunction run_query, std::string name) {
  admin::Query query;
  query.set_measure_disk(std::move(name));
  VARVE_CO_ASSIGN_OR_RETURN(auto response, co_await run_query(std::move(query)));
  DiskReport report{.details = std::move(*response.mutable_details())};
  VARVE_CO_ASSIGN_OR_RETURN(report.attachments,
                            co_await query_attachments(run_query, report.details.qualified_name()));
  co_return report;
}

Task<Result<std::vector<admin::Change>>> plan_group_snapshot_deletion(QueryFunction run_query,
                                                                      std::string group_name,
                                                                      std::string snapshot_name) {
  admin::Query query;
  query.set_list_groups(group_name);
  VARVE_CO_ASSIGN_OR_RETURN(const auto listing, co_await run_query(query));
  std::vector<admin::Change> changes;
  for (const admin::GroupMember& member : listing.groups(0).members()) {
    if (member.state() == admin::GroupMember::PURGED) continue;
    query.set_list_snapshots(disk::format_qualified_name(member.name(), member.disk_id()));
    VARVE_CO_ASSIGN_OR_RETURN(const auto response, co_await run_query(query));
    for (const disk::SnapshotRecord& snapshot : response.snapshots()) {
      if (snapshot.is_deleted() || snapshot.name() != snapshot_name) continue;
      admin::DeleteSnapshot& deletion = *changes.emplace_back().mutable_delete_snapshot();
      deletion.set_disk_name(query.list_snapshots());
      deletion.set_name(disk::format_qualified_name(snapshot.name(), snapshot.id()));
    }
  }
  if (!changes.empty()) co_return changes;
  co_return make_error(StatusCode::kNotFound, "no disk of group '{}' has a snapshot named '{}'",
                       group_name, snapshot_name);
}

Status get_abort_cause(const disk::OperationRecord& record) {
  const Status status = disk::get_abort_status(record);
  const auto code = static_cast<StatusCode>(record.status_code());
  // The outcome of the operation is known, even if that of one of its steps was not.
  return status.ok() || code == StatusCode::kUnknown ? status : Status(code, status.message());
}

disk::RestoreMember make_restore_member(const admin::Version& source, const std::string& new_name) {
  disk::RestoreMember member;
  member.set_source_name(source.name());
  member.set_new_name(new_name);
  const admin::Point& point = source.point();
  if (point.has_sequence()) member.set_sequence(point.sequence());
  if (point.has_time_ns()) member.set_time_ns(point.time_ns());
  if (point.has_snapshot()) member.set_snapshot(point.snapshot());
  return member;
}

}  // namespace varve::api
