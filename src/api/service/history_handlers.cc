// The methods that read or apply the history of a disk, and those on its snapshots.

#include "api/service/presentation.h"
#include "api/service/request_fields.h"
#include "base/parse.h"
#include "disk/catalog/disk_point.h"

namespace varve::api {
namespace {

Task<Result<Plan>> plan_restore(const Call& call, const v1::RestoreDiskRequest& request) {
  admin::Version source;
  source.set_name(call.scope_name(request.name()));
  VARVE_CO_ASSIGN_OR_RETURN(*source.mutable_point(), convert_point(call, request.point(), true));
  VARVE_CO_ASSIGN_OR_RETURN(const std::string new_name, convert_target(call, request.target()));
  if (!new_name.empty()) {
    admin::NewDisk disk;
    disk.set_name(new_name);
    *disk.mutable_version() = std::move(source);
    co_return Plan(make_creation(call, std::move(disk)));
  }
  disk::OperationRequest operation;
  *operation.mutable_restore_list()->add_members() = make_restore_member(source, "");
  operation.set_is_forced(request.target().force());
  co_return Plan(make_restore_operation(call, std::move(operation)));
}

Task<Status> render_restore(const ProjectScope& scope, const v1::RestoreDiskRequest& request,
                            const Outcome& outcome, v1::RestoredDisk& response) {
  if (request.target().has_as()) {
    *response.mutable_disk() = co_await present_created_disk(scope, outcome);
    co_return Status();
  }
  const disk::MemberResult& member = outcome.restores.members(0);
  *response.mutable_change() = present_restored_disk(member, scope.project_name);
  co_return co_await add_revocation_effects(
      scope, disk::format_qualified_name(member.name(), member.disk_id()),
      *response.mutable_change());
}

Task<Result<Plan>> plan_restores(const Call& call, const v1::RestoreDisksRequest& request) {
  disk::OperationRequest operation;
  operation.set_is_forced(request.force());
  for (const v1::Restore& restore : request.restores()) {
    const std::string prefix =
        fmt::format("restores[{}].", operation.restore_list().members_size());
    admin::Version source;
    source.set_name(call.scope_name(restore.name()));
    VARVE_CO_ASSIGN_OR_RETURN(*source.mutable_point(),
                              convert_point(call, restore.point(), true, prefix));
    v1::RestoreTarget target;
    if (restore.has_as()) target.set_as(restore.as());
    target.set_in_place(restore.in_place());
    VARVE_CO_ASSIGN_OR_RETURN(const std::string new_name, convert_target(call, target, prefix));
    *operation.mutable_restore_list()->add_members() = make_restore_member(source, new_name);
  }
  co_return Plan(make_restore_operation(call, std::move(operation)));
}

Task<Status> render_restores(const ProjectScope& scope, const v1::RestoreDisksRequest& /*request*/,
                             const Outcome& outcome, v1::RestoredDisks& response) {
  return present_restores(scope, outcome, response);
}

// The error of a step is stored without a field, so the range is checked before there is a step.
Task<Status> check_has_entries(const Call& call, admin::Range range) {
  const char* field = range.first().has_time_ns() ? "from_time" : "from_sequence";
  admin::Query query;
  *query.mutable_read_log()->mutable_range() = std::move(range);
  query.mutable_read_log()->set_max_count(1);
  const auto page = co_await call.run_query(std::move(query));
  if (page.ok() ? page->entries().empty() : absl::IsInvalidArgument(page.status()))
    co_return make_field_error(field, "the range holds no entry");
  co_return Status();  // The replay reports any other error itself.
}

Task<Result<Plan>> plan_replay(const Call& call, const v1::ReplayRequest& request) {
  admin::Change change;
  admin::Replay& replay = *change.mutable_replay();
  VARVE_CO_ASSIGN_OR_RETURN(
      *replay.mutable_source(),
      convert_range(call, request.name(), split_range(request.range()), true));
  VARVE_CO_RETURN_IF_ERROR(co_await check_has_entries(call, replay.source()));
  replay.set_target_name(call.scope_name(request.onto()));
  replay.set_is_forced(request.force());
  co_return Plan(std::move(change));
}

Task<Status> render_replay(const ProjectScope& scope, const v1::ReplayRequest& request,
                           const Outcome& outcome, v1::ChangedDisk& response) {
  response.set_name(request.onto());
  response.set_last_sequence(outcome.response.last_sequence());
  return add_revocation_effects(scope, scope.scope_name(request.onto()), response);
}

Task<Status> get_timeline(const Call& call, const v1::TimelineRequest& request,
                          v1::Timeline& response) {
  VARVE_CO_ASSIGN_OR_RETURN(
      const admin::Range range,
      convert_range(call, request.name(), split_range(request.range()), false));
  VARVE_CO_ASSIGN_OR_RETURN(const TimelineReport report,
                            co_await report_disk_timeline(
                                call.backend.run_query, range,
                                request.has_rows() ? request.rows() : default_timeline_row_count));
  response = present_disk_timeline(report);
  co_return Status();
}

Result<admin::Range> convert_request_range(const Call& call, const v1::HistoryRequest& request) {
  return convert_range(call, request.name(), split_range(request.range()),
                       /*are_ends_required=*/false);
}

Result<admin::Range> convert_request_range(const Call& call, const v1::DiffRequest& request) {
  auto [first, last] = split_range(request.range());
  if (request.has_from_snapshot()) first.set_snapshot(request.from_snapshot());
  if (request.has_to_snapshot()) last.set_snapshot(request.to_snapshot());
  return convert_range(call, request.name(), {first, last}, /*are_ends_required=*/true);
}

// A later page keeps the disk and the sequences that the first one has resolved.
template <typename Request>
Result<admin::ReadHistory> convert_history_request(const Call& call, const Request& request) {
  admin::ReadHistory result;
  result.set_max_count(get_page_size(request.page()));
  admin::Range& range = *result.mutable_range();
  if (request.page().page_token().empty()) {
    VARVE_ASSIGN_OR_RETURN(range, convert_request_range(call, request));
    return result;
  }
  VARVE_ASSIGN_OR_RETURN(const PageToken token, parse_page_token(request.page()));
  const std::string name = request.name().substr(0, request.name().find(':'));
  range.set_name(disk::format_qualified_name(call.scope_name(name), token.id()));
  range.mutable_first()->set_sequence(token.first_sequence());
  range.mutable_last()->set_sequence(token.last_sequence());
  if (!token.first_snapshot().empty()) range.mutable_first()->set_snapshot(token.first_snapshot());
  if (!token.last_snapshot().empty()) range.mutable_last()->set_snapshot(token.last_snapshot());
  result.set_first_offset(token.offset());
  return result;
}

template <typename Response>
Status set_next_page(const admin::QueryResponse& page, Response& response) {
  if (!page.has_next_cursor()) return {};
  const admin::HistoryCursor& cursor = page.next_cursor();
  VARVE_ASSIGN_OR_RETURN(const disk::DiskName name, disk::parse_disk_name(cursor.disk_name()));
  PageToken token;
  token.set_id(get_value(name.id.value_or(DiskId{})));
  token.set_first_sequence(cursor.first_sequence());
  token.set_last_sequence(cursor.last_sequence());
  token.set_offset(cursor.offset());
  token.set_first_snapshot(cursor.first_snapshot());
  token.set_last_snapshot(cursor.last_snapshot());
  response.set_next_page_token(format_page_token(token));
  return {};
}

Task<Status> read_log(const Call& call, const v1::HistoryRequest& request, v1::LogPage& response) {
  admin::Query query;
  VARVE_CO_ASSIGN_OR_RETURN(*query.mutable_read_log(), convert_history_request(call, request));
  VARVE_CO_ASSIGN_OR_RETURN(const auto page, co_await call.run_query(std::move(query)));
  for (const admin::LogEntry& entry : page.entries()) {
    v1::LogEntry& result = *response.add_entries();
    result.set_sequence(entry.sequence());
    result.set_time(format_time(WallTime(Duration(entry.time_ns()))));
    result.set_op(std::string(get_operation_name(entry.operation())));
    result.set_offset(entry.offset());
    result.set_length(entry.length());
  }
  co_return set_next_page(page, response);
}

Task<Status> read_diff(const Call& call, const v1::DiffRequest& request, v1::DiffPage& response) {
  admin::Query query;
  VARVE_CO_ASSIGN_OR_RETURN(*query.mutable_read_diff(), convert_history_request(call, request));
  VARVE_CO_ASSIGN_OR_RETURN(const auto page, co_await call.run_query(std::move(query)));
  for (const admin::Extent& extent : page.extents()) {
    v1::Extent& result = *response.add_extents();
    result.set_offset(extent.offset());
    result.set_length(extent.length());
  }
  co_return set_next_page(page, response);
}

Task<Status> list_snapshots(const Call& call, const v1::ListSnapshotsRequest& request,
                            v1::SnapshotList& response) {
  admin::Query query;
  query.set_list_snapshots(call.scope_name(request.disk()));
  VARVE_CO_ASSIGN_OR_RETURN(const auto result, co_await call.run_query(std::move(query)));
  std::vector<disk::SnapshotRecord> snapshots;
  for (const disk::SnapshotRecord& snapshot : result.snapshots()) {
    if (snapshot.is_deleted() == request.deleted()) snapshots.push_back(snapshot);
  }
  const auto get_key = [](const disk::SnapshotRecord& snapshot) {
    return fmt::format("{:020}{:016x}", snapshot.created_at_ns(), snapshot.id());
  };
  std::ranges::sort(snapshots, {}, get_key);
  co_return add_page(request.page(), snapshots, get_key, response, [&](const auto& snapshot) {
    *response.add_snapshots() = present_snapshot(snapshot);
  });
}

// Only NAME:ID selects a deleted one.
Task<Status> get_snapshot(const Call& call, const v1::SnapshotRequest& request,
                          v1::Snapshot& response) {
  admin::Query query;
  query.mutable_resolve_version()->set_name(call.scope_name(request.disk()));
  query.mutable_resolve_version()->mutable_point()->set_snapshot(request.name());
  VARVE_CO_ASSIGN_OR_RETURN(const auto result, co_await call.run_query(std::move(query)));
  const disk::SnapshotRecord& snapshot = result.snapshots(0);
  if (snapshot.is_deleted() && snapshot.name() == request.name()) {
    co_return make_error(StatusCode::kNotFound, "'{}' has no snapshot named '{}'",
                         snapshot.disk_name(), request.name());
  }
  response = present_snapshot(snapshot);
  co_return Status();
}

Task<Result<Plan>> plan_snapshot(const Call& call, const v1::CreateSnapshotRequest& request) {
  v1::Point point;
  if (request.has_sequence()) point.set_sequence(request.sequence());
  if (request.has_time()) point.set_time(request.time());
  admin::Change change;
  change.mutable_create_snapshot()->set_name(request.name());
  admin::Version& source = *change.mutable_create_snapshot()->mutable_version();
  source.set_name(call.scope_name(request.disk()));
  VARVE_CO_ASSIGN_OR_RETURN(*source.mutable_point(), convert_point(call, point, false));
  co_return Plan(std::move(change));
}

Task<Status> render_snapshot(const ProjectScope& /*scope*/,
                             const v1::CreateSnapshotRequest& /*request*/, const Outcome& outcome,
                             v1::Snapshot& response) {
  response = present_snapshot(outcome.response.snapshots(0));
  co_return Status();
}

Task<Result<Plan>> plan_snapshot_deletion(const Call& call, const v1::SnapshotRequest& request) {
  admin::Change change;
  change.mutable_delete_snapshot()->set_disk_name(call.scope_name(request.disk()));
  change.mutable_delete_snapshot()->set_name(request.name());
  co_return Plan(std::move(change));
}

}  // namespace

Task<Status> present_restores(const ProjectScope& scope, const Outcome& outcome,
                              v1::RestoredDisks& response) {
  for (const disk::MemberResult& member : outcome.restores.members()) {
    v1::ChangedDisk& disk = *response.add_disks() =
        present_restored_disk(member, scope.project_name);
    disk.set_may_be_unordered(member.may_be_unordered());
    if (member.last_sequence() == 0) continue;
    VARVE_CO_RETURN_IF_ERROR(co_await add_revocation_effects(
        scope, disk::format_qualified_name(member.name(), member.disk_id()), disk));
  }
  co_return Status();
}

void add_history_handlers(HandlerTable& table) {
  table.add_change("RestoreDisk", plan_restore, render_restore);
  table.add_change("RestoreDisks", plan_restores, render_restores);
  table.add_change("ReplayDisk", plan_replay, render_replay);
  table.add_query("GetTimeline", get_timeline);
  table.add_query("ReadLog", read_log);
  table.add_query("ReadDiff", read_diff);
  table.add_query("ListSnapshots", list_snapshots);
  table.add_query("GetSnapshot", get_snapshot);
  table.add_change("CreateSnapshot", plan_snapshot, render_snapshot);
  table.add_change("DeleteSnapshot", plan_snapshot_deletion, render_name<v1::SnapshotRequest>);
}

}  // namespace varve::api
