// The methods on the cluster, projects and tokens.

#include "api/service/presentation.h"
#include "api/service/request_fields.h"

namespace varve::api {
namespace {

Task<Status> get_cluster(const Call& call, const v1::ClusterRequest& /*request*/,
                         v1::Cluster& response) {
  admin::Query query;
  query.mutable_get_status();
  VARVE_CO_ASSIGN_OR_RETURN(const auto result, co_await call.run_query(query));
  const admin::ClusterStatus& status = result.status();
  if (status.lacks_disk_totals() || status.lacks_store_totals())
    co_return absl::UnavailableError("cannot read the cluster's totals from etcd");
  response.set_id(call.backend.cluster_id);
  response.set_health(status.health());
  response.set_capacity_bytes(status.capacity_bytes());
  response.set_stored_bytes(status.stored_bytes());
  response.set_available_bytes(status.available_bytes());
  response.set_logical_bytes(status.logical_bytes());
  response.set_disk_count(status.disk_count());
  response.set_default_retention_seconds(result.default_retention_ns() / 1e9);
  co_return Status();
}

Task<Status> list_projects(const Call& call, const v1::ListProjectsRequest& request,
                           v1::ProjectList& response) {
  VARVE_CO_ASSIGN_OR_RETURN(const PageToken token, parse_page_token(request.page()));
  admin::Query query;
  query.mutable_list_projects()->set_after_name(token.name());
  query.mutable_list_projects()->set_page_size(get_page_size(request.page()) + 1);
  VARVE_CO_ASSIGN_OR_RETURN(const auto result, co_await call.run_query(query));
  co_return add_page(
      request.page(), result.projects(),
      [](const admin::Project& project) { return project.record().name(); }, response,
      [&](const admin::Project& project) { *response.add_projects() = present_project(project); });
}

Task<Status> read_project(const ProjectScope& scope, std::string name, v1::Project& response) {
  admin::Query query;
  query.set_describe_project(std::move(name));
  VARVE_CO_ASSIGN_OR_RETURN(const auto result, co_await scope.run_query(query));
  response = present_project(result.projects(0));
  co_return Status();
}

Task<Status> get_project(const Call& call, const v1::ProjectRequest& request,
                         v1::Project& response) {
  return read_project(call, request.project(), response);
}

Task<Status> get_usage(const Call& call, const v1::ListRequest& request, v1::Usage& response) {
  VARVE_CO_ASSIGN_OR_RETURN(PageToken token, parse_page_token(request.page()));
  admin::Query query;
  query.mutable_read_usage()->set_project_name(call.project_name);
  query.mutable_read_usage()->set_after_id(token.id());
  query.mutable_read_usage()->set_page_size(get_page_size(request.page()));
  VARVE_CO_ASSIGN_OR_RETURN(const auto result, co_await call.run_query(query));
  response = present_usage(call.project_name, result.usage());
  if (result.usage().has_more_rows()) {
    token.set_id(result.usage().rows().rbegin()->disk_id());
    response.set_next_page_token(format_page_token(token));
  }
  co_return Status();
}

Plan plan_project_change(const std::string& name, const v1::Quota& quota, bool is_creation) {
  admin::Change change;
  admin::ChangeProject& project = *change.mutable_change_project();
  project.set_name(name);
  project.set_is_creation(is_creation);
  if (quota.has_max_disks()) project.set_max_disk_count(quota.max_disks());
  if (quota.has_max_size_bytes()) project.set_max_provisioned_bytes(quota.max_size_bytes());
  if (quota.has_max_history_bytes()) project.set_max_history_bytes(quota.max_history_bytes());
  if (quota.has_max_retention_seconds())
    project.set_max_retention_ns(convert_seconds(quota.max_retention_seconds()));
  if (quota.has_max_iops()) project.set_max_iops(quota.max_iops());
  if (quota.has_max_bytes_per_second())
    project.set_max_bytes_per_second(quota.max_bytes_per_second());
  return Plan(std::move(change));
}

Task<Result<Plan>> plan_creation(const Call& /*call*/, const v1::ChangeProjectRequest& request) {
  co_return plan_project_change(request.name(), request.quota(), /*is_creation=*/true);
}

Task<Status> render_creation(const ProjectScope& scope, const v1::ChangeProjectRequest& request,
                             const Outcome& /*outcome*/, v1::Project& response) {
  return read_project(scope, request.name(), response);
}

Task<Result<Plan>> plan_update(const Call& /*call*/, const v1::UpdateProjectRequest& request) {
  co_return plan_project_change(request.project(), request.quota(), /*is_creation=*/false);
}

Task<Status> render_update(const ProjectScope& scope, const v1::UpdateProjectRequest& request,
                           const Outcome& /*outcome*/, v1::Project& response) {
  return read_project(scope, request.project(), response);
}

Task<Result<Plan>> plan_deletion(const Call& /*call*/, const v1::ProjectRequest& request) {
  admin::Change change;
  change.set_delete_project(request.project());
  co_return Plan(std::move(change));
}

Task<Status> render_deletion(const ProjectScope& /*scope*/, const v1::ProjectRequest& request,
                             const Outcome& /*outcome*/, v1::Name& response) {
  response.set_name(request.project());
  co_return Status();
}

Task<Status> list_tokens(const Call& call, const v1::ListRequest& request,
                         v1::TokenList& response) {
  admin::Query query;
  query.set_list_tokens(call.project_name);
  VARVE_CO_ASSIGN_OR_RETURN(const auto result, co_await call.run_query(query));
  co_return add_page(
      request.page(), result.tokens(), [](const disk::TokenRecord& token) { return token.name(); },
      response,
      [&](const disk::TokenRecord& token) { *response.add_tokens() = present_token(token); });
}

// A token cannot issue one that may do more, or do it for longer.
Status restrict_to_issuer(disk::TokenRecord& token, const disk::TokenRecord& issuer) {
  if (token.allows_attach() && !issuer.allows_attach())
    return absl::PermissionDeniedError("only a token that allows attaching can issue another");
  if (token.expires_at_ns() == 0) token.set_expires_at_ns(issuer.expires_at_ns());
  if (issuer.expires_at_ns() == 0 || token.expires_at_ns() <= issuer.expires_at_ns()) return {};
  return absl::PermissionDeniedError("a token cannot issue one that expires later than itself");
}

Task<Result<Plan>> plan_issue(const Call& call, const v1::IssueTokenRequest& request) {
  const auto role = parse_role(request.role());
  if (!role.ok()) co_return make_field_error("role", std::string(role.status().message()));
  disk::TokenRecord token;
  token.set_project_name(call.project_name);
  token.set_name(request.name());
  token.set_role(*role);
  token.set_allows_attach(request.allow_attach());
  if (request.has_expires_at()) {
    VARVE_CO_ASSIGN_OR_RETURN(const int64_t time_ns,
                              convert_time(call, "expires_at", request.expires_at()));
    if (WallTime(Duration(time_ns)) <= call.backend.context.get_cluster_time().wall_time)
      co_return make_field_error("expires_at", "it is in the past");
    token.set_expires_at_ns(time_ns);
  }
  if (call.principal.token)
    VARVE_CO_RETURN_IF_ERROR(restrict_to_issuer(token, *call.principal.token));
  Plan plan;
  plan.secret = generate_token(token);
  *plan.steps.emplace_back().mutable_issue_token() = std::move(token);
  co_return plan;
}

Task<Status> render_issue(const ProjectScope& /*scope*/, const v1::IssueTokenRequest& /*request*/,
                          const Outcome& outcome, v1::Token& response) {
  response = present_token(outcome.response.token());
  co_return Status();
}

Task<Result<Plan>> plan_revocation(const Call& call, const v1::NameRequest& request) {
  admin::Change change;
  change.mutable_revoke_token()->set_project_name(call.project_name);
  change.mutable_revoke_token()->set_name(request.name());
  co_return Plan(std::move(change));
}

}  // namespace

void add_project_handlers(HandlerTable& table) {
  table.add_query("GetCluster", get_cluster);
  table.add_query("ListProjects", list_projects);
  table.add_query("GetProject", get_project);
  table.add_change("CreateProject", plan_creation, render_creation);
  table.add_change("UpdateProject", plan_update, render_update);
  table.add_change("DeleteProject", plan_deletion, render_deletion);
  table.add_query("GetUsage", get_usage);
  table.add_query("ListTokens", list_tokens);
  table.add_change("IssueToken", plan_issue, render_issue);
  table.add_change("RevokeToken", plan_revocation, render_name<v1::NameRequest>);
}

}  // namespace varve::api
