// The methods on groups.

#include <set>

#include "api/service/presentation.h"
#include "api/service/request_fields.h"
#include "base/project_name.h"

namespace varve::api {
namespace {

// An empty name selects all groups of the project.
Task<Result<admin::QueryResponse>> query_groups(const ProjectScope& scope, std::string_view name) {
  admin::Query query;
  query.set_list_groups(scope.scope_name(name));
  return scope.run_query(std::move(query));
}

Task<Status> list_groups(const Call& call, const v1::ListRequest& request,
                         v1::GroupList& response) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto result, co_await query_groups(call, ""));
  co_return add_page(
      request.page(), result.groups(),
      [](const admin::Group& group) { return std::string(get_local_name(group.name())); }, response,
      [&](const admin::Group& group) { *response.add_groups() = present_group(group); });
}

Task<Status> get_group(const Call& call, const v1::NameRequest& request, v1::Group& response) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto result, co_await query_groups(call, request.name()));
  response = present_group(result.groups(0));
  co_return Status();
}

template <admin::ChangeGroup::Action action>
Task<Result<Plan>> plan_change(const Call& call, const v1::ChangeGroupRequest& request) {
  admin::Change change;
  admin::ChangeGroup& group = *change.mutable_change_group();
  group.set_action(action);
  group.set_name(call.scope_name(request.name()));
  std::set<std::string> names;
  for (const std::string& name : request.disks()) {
    if (!names.insert(name.substr(0, name.find(':'))).second)
      co_return make_field_error("disks", fmt::format("'{}' is given twice", name));
    group.add_disk_names(call.scope_name(name));
  }
  co_return Plan(std::move(change));
}

Task<Status> render_change(const ProjectScope& scope, const v1::ChangeGroupRequest& request,
                           const Outcome& /*outcome*/, v1::Group& response) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto result, co_await query_groups(scope, request.name()));
  response = present_group(result.groups(0));
  co_return Status();
}

Task<Result<Plan>> plan_deletion(const Call& call, const v1::NameRequest& request) {
  admin::Change change;
  change.mutable_change_group()->set_action(admin::ChangeGroup::DELETE);
  change.mutable_change_group()->set_name(call.scope_name(request.name()));
  co_return Plan(std::move(change));
}

Task<Result<Plan>> plan_change_of_members(const Call& call, std::string group_name,
                                          admin::Change step) {
  Plan plan(std::move(step));
  if (call.principal.is_operator()) co_return plan;
  VARVE_CO_ASSIGN_OR_RETURN(const auto result, co_await query_groups(call, group_name));
  plan.group_member_count = result.groups(0).members_size();
  co_return plan;
}

Task<Result<Plan>> plan_snapshot(const Call& call, const v1::SnapshotGroupRequest& request) {
  admin::Change change;
  change.mutable_create_snapshot()->set_name(request.name());
  change.mutable_create_snapshot()->set_group_name(call.scope_name(request.group()));
  if (request.has_time()) {
    VARVE_CO_ASSIGN_OR_RETURN(const int64_t time_ns, convert_time(call, "time", request.time()));
    change.mutable_create_snapshot()->set_group_time_ns(time_ns);
  }
  co_return co_await plan_change_of_members(call, request.group(), std::move(change));
}

Task<Status> render_snapshot(const ProjectScope& /*scope*/, const v1::SnapshotGroupRequest& request,
                             const Outcome& outcome, v1::GroupSnapshot& response) {
  response = present_group_snapshot(request.group(), outcome.response);
  co_return Status();
}

Task<Result<Plan>> plan_snapshot_deletion(const Call& call,
                                          const v1::GroupSnapshotRequest& request) {
  VARVE_CO_ASSIGN_OR_RETURN(
      const std::vector<admin::Change> steps,
      co_await plan_group_snapshot_deletion(call.backend.run_query,
                                            call.scope_name(request.group()), request.name()));
  Plan plan;
  plan.steps = steps;
  co_return plan;
}

Task<Result<Plan>> plan_restore(const Call& call, const v1::RestoreGroupRequest& request) {
  v1::Point point;
  if (request.has_time()) point.set_time(request.time());
  if (request.has_snapshot()) point.set_snapshot(request.snapshot());
  admin::Version source;
  source.set_name(call.scope_name(request.name()));
  VARVE_CO_ASSIGN_OR_RETURN(*source.mutable_point(), convert_point(call, point, true));
  VARVE_CO_ASSIGN_OR_RETURN(const std::string new_name, convert_target(call, request.target()));
  disk::OperationRequest operation;
  *operation.mutable_restore_group() = make_restore_member(source, new_name);
  operation.set_is_forced(request.target().force());
  co_return co_await plan_change_of_members(call, request.name(),
                                            make_restore_operation(call, std::move(operation)));
}

Task<Status> render_restore(const ProjectScope& scope, const v1::RestoreGroupRequest& request,
                            const Outcome& outcome, v1::RestoredDisks& response) {
  response.set_name(request.target().has_as() ? request.target().as() : request.name());
  return present_restores(scope, outcome, response);
}

Task<Status> get_timeline(const Call& call, const v1::GroupTimelineRequest& request,
                          v1::GroupTimeline& response) {
  v1::Range times;
  if (request.has_from_time()) times.set_from_time(request.from_time());
  if (request.has_to_time()) times.set_to_time(request.to_time());
  VARVE_CO_ASSIGN_OR_RETURN(const admin::Range range,
                            convert_range(call, request.name(), split_range(times), false));
  VARVE_CO_ASSIGN_OR_RETURN(const TimelineReport report,
                            co_await report_group_timeline(
                                call.backend.run_query, range,
                                request.has_rows() ? request.rows() : default_timeline_row_count));
  response = present_group_timeline(report);
  co_return Status();
}

}  // namespace

void add_group_handlers(HandlerTable& table) {
  table.add_query("ListGroups", list_groups);
  table.add_query("GetGroup", get_group);
  table.add_change("CreateGroup", plan_change<admin::ChangeGroup::CREATE>, render_change);
  table.add_change("AddGroupDisks", plan_change<admin::ChangeGroup::ADD>, render_change);
  table.add_change("RemoveGroupDisks", plan_change<admin::ChangeGroup::REMOVE>, render_change);
  table.add_change("SetGroupDisks", plan_change<admin::ChangeGroup::SET>, render_change);
  table.add_change("DeleteGroup", plan_deletion, render_name<v1::NameRequest>);
  table.add_change("SnapshotGroup", plan_snapshot, render_snapshot);
  table.add_change("DeleteGroupSnapshot", plan_snapshot_deletion,
                   render_name<v1::GroupSnapshotRequest>);
  table.add_change("RestoreGroup", plan_restore, render_restore);
  table.add_query("GetGroupTimeline", get_timeline);
}

}  // namespace varve::api
