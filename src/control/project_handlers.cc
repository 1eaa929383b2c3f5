#include "control/project_handlers.h"

#include "control/admin_conversions.h"
#include "disk/catalog/catalog_index.h"
#include "disk/catalog/labels.h"
#include "disk/catalog/quota.h"
#include "meta/transaction_runner.h"
#include "runtime/combinators.h"

namespace varve::control {
namespace {

constexpr size_t max_concurrent_disk_count = 16;
constexpr uint32_t max_project_page_size = 10000;

void update_quota(const admin::ChangeProject& request, disk::Quota& quota) {
  if (request.has_max_disk_count()) quota.set_max_disk_count(request.max_disk_count());
  if (request.has_max_provisioned_bytes())
    quota.set_max_provisioned_bytes(request.max_provisioned_bytes());
  if (request.has_max_history_bytes()) quota.set_max_history_bytes(request.max_history_bytes());
  if (request.has_max_retention_ns()) quota.set_max_retention_ns(request.max_retention_ns());
  if (request.has_max_iops()) quota.set_max_iops(request.max_iops());
  if (request.has_max_bytes_per_second())
    quota.set_max_bytes_per_second(request.max_bytes_per_second());
}

Task<Status> lower_rate_limits(DiskAdminProxy disks, disk::DiskRecord record, disk::Quota quota,
                               meta::OperationGuard guard) {
  const disk::DiskSettings former = record.settings();
  disk::fit_rate_limits(record, quota);
  const disk::DiskSettings& settings = record.settings();
  disk::SettingsChange change{.only_fits_rate_limits = true};
  if (settings.max_iops() != former.max_iops()) change.max_iops = settings.max_iops();
  if (settings.max_bytes_per_second() != former.max_bytes_per_second())
    change.max_bytes_per_second = settings.max_bytes_per_second();
  if (!change.max_iops && !change.max_bytes_per_second) co_return Status();
  const Status status = co_await disks.call_on_admin_loop(
      &disk::DiskAdmin::change_settings, disk::format_qualified_name(record.name(), record.id()),
      change, guard);
  if (status.ok() || absl::IsNotFound(status)) co_return Status();
  co_return make_error(status.code(),
                       "the quota is set, but '{}' still has its former rate limits; repeat the "
                       "request: {}",
                       record.name(), status);
}

// Does nothing unless change_quota has recorded that the project's disks are to be fitted.
Task<Status> fit_disks_of_project(meta::MetaStore& meta, DiskAdminProxy disks,
                                  std::string project_name, meta::OperationGuard guard) {
  std::vector<std::string> keys{disk::unfitted_project_key_prefix + project_name,
                                disk::get_project_key(project_name)};
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult state,
                            co_await meta.get_current_snapshot(std::move(keys)));
  if (!state.entries[0].exists()) co_return Status();
  VARVE_CO_ASSIGN_OR_RETURN(const auto project,
                            meta::parse_versioned<disk::ProjectRecord>(state.entries[1]));
  const disk::DiskFilter filter{.project_name = project_name};
  VARVE_CO_ASSIGN_OR_RETURN(const auto page,
                            co_await disk::list_disk_page(meta, filter, state.revision));
  VARVE_CO_RETURN_IF_ERROR(co_await attempt_each_concurrently(
      page.records.size(), max_concurrent_disk_count, [&](size_t index) {
        return lower_rate_limits(disks, page.records[index], project.value.quota(), guard);
      }));
  co_return co_await disk::remove_unchanged_keys(meta, std::vector(1, state.entries[0]));
}

Task<Status> change_project(meta::NodeContext context, DiskAdminProxy disks,
                            admin::ChangeProject request, meta::OperationGuard guard) {
  if (request.is_creation()) {
    disk::ProjectRecord record;
    record.set_id(std::max<uint64_t>(context.runtime.get_random(), 1));
    record.set_name(request.name());
    record.set_created_at_ns(get_time_ns(context.get_cluster_time().wall_time));
    update_quota(request, *record.mutable_quota());
    co_return co_await disk::create_project(context.meta, std::move(record), std::move(guard));
  }
  const bool fits_disks = request.max_iops() != 0 || request.max_bytes_per_second() != 0;
  VARVE_CO_RETURN_IF_ERROR(co_await disk::change_quota(
      context.meta, request.name(), std::bind_front(update_quota, request), fits_disks, guard));
  if (!fits_disks) co_return Status();
  co_return co_await fit_disks_of_project(context.meta, disks, request.name(), guard);
}

// An image has no owner, so its record is changed directly.
Task<Status> change_image(meta::MetaStore& meta, admin::ChangeImage request,
                          meta::OperationGuard guard) {
  VARVE_CO_ASSIGN_OR_RETURN(const disk::VersionedDisk found,
                            co_await disk::find_live_disk(meta, request.name()));
  const std::string key = disk::get_disk_key(DiskId{found.value.id()});
  const auto change = [&](meta::Attempt& attempt) -> Task<Status> {
    VARVE_CO_ASSIGN_OR_RETURN(const bool is_first, co_await attempt.add_first_effect(guard, ""));
    if (!is_first) co_return Status();
    VARVE_CO_ASSIGN_OR_RETURN(auto image, co_await attempt.read_message<disk::DiskRecord>(key));
    if (!image.exists() || image.value.is_deleted() || !image.value.is_image())
      co_return make_error(StatusCode::kNotFound, "no image is named '{}'", request.name());
    disk::DiskSettings& settings = *image.value.mutable_settings();
    VARVE_CO_RETURN_IF_ERROR(disk::apply_label_change(settings, request.label_change()));
    if (request.has_is_published()) {
      settings.set_is_published(request.is_published());
      const std::string index_key = disk::get_published_image_key(image.value);
      request.is_published() ? attempt.put(index_key, key) : attempt.remove(index_key);
    }
    attempt.put_message(key, image.value);
    co_return Status();
  };
  co_return get_status(co_await meta::run_transaction(meta, {.guard = guard}, change));
}

Task<Result<admin::Project>> describe_project(meta::MetaStore& meta, std::string name) {
  VARVE_CO_ASSIGN_OR_RETURN(disk::VersionedProject record, co_await disk::read_project(meta, name));
  VARVE_CO_ASSIGN_OR_RETURN(const disk::ProjectUsage usage,
                            co_await disk::measure_project_usage(meta, name));
  admin::Project project;
  *project.mutable_record() = std::move(record.value);
  project.set_disk_count(usage.disk_count);
  project.set_provisioned_bytes(usage.provisioned_bytes);
  co_return project;
}

}  // namespace

Task<Result<admin::ChangeResponse>> apply_project_change(meta::NodeContext context,
                                                         DiskAdminProxy disks, admin::Change change,
                                                         meta::OperationGuard guard) {
  VARVE_CO_RETURN_IF_ERROR(co_await context.membership.check_upgrade_is_complete(
      meta::ClusterVersion::v3, "changing a project, a token or an image"));
  admin::ChangeResponse response;
  if (change.has_change_project()) {
    VARVE_CO_RETURN_IF_ERROR(
        co_await change_project(context, disks, change.change_project(), guard));
  } else if (change.has_delete_project()) {
    VARVE_CO_RETURN_IF_ERROR(
        co_await disk::delete_project(context.meta, change.delete_project(), guard));
  } else if (change.has_issue_token()) {
    disk::TokenRecord& token = *change.mutable_issue_token();
    token.set_created_at_ns(get_time_ns(context.get_cluster_time().wall_time));
    VARVE_CO_ASSIGN_OR_RETURN(*response.mutable_token(),
                              co_await disk::add_token(context.meta, token, guard));
  } else if (change.has_revoke_token()) {
    const admin::TokenName& token = change.revoke_token();
    VARVE_CO_RETURN_IF_ERROR(
        co_await disk::remove_token(context.meta, token.project_name(), token.name(), guard));
  } else {
    VARVE_CO_RETURN_IF_ERROR(co_await change_image(context.meta, change.change_image(), guard));
  }
  co_return response;
}

Task<Status> finish_project_changes(meta::MetaStore& meta, DiskAdminProxy disks) {
  const std::string prefix = disk::unfitted_project_key_prefix;
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult hints, co_await meta.list(prefix));
  Status status = co_await disk::remove_remains_of_deleted_projects(meta);
  for (const meta::KeyValue& entry : hints.entries)
    status.Update(co_await fit_disks_of_project(meta, disks, entry.key.substr(prefix.size()), {}));
  co_return status;
}

Task<Result<admin::QueryResponse>> run_project_query(meta::MetaStore& meta, admin::Query query) {
  admin::QueryResponse response;
  if (query.has_describe_project()) {
    VARVE_CO_ASSIGN_OR_RETURN(*response.add_projects(),
                              co_await describe_project(meta, query.describe_project()));
  } else if (query.has_list_tokens()) {
    VARVE_CO_ASSIGN_OR_RETURN(const auto tokens,
                              co_await disk::list_tokens(meta, query.list_tokens()));
    response.mutable_tokens()->Add(tokens.begin(), tokens.end());
  } else {
    const admin::ListProjects& request = query.list_projects();
    VARVE_CO_ASSIGN_OR_RETURN(
        auto records,
        co_await disk::list_projects(meta, request.after_name(),
                                     std::clamp(request.page_size(), 1U, max_project_page_size)));
    for (disk::ProjectRecord& record : records)
      *response.add_projects()->mutable_record() = std::move(record);
  }
  co_return response;
}

Task<Status> check_settings_fit_quota(meta::MetaStore& meta, std::string disk_name,
                                      disk::SettingsChange change) {
  if (!change.retention && !change.max_iops && !change.max_bytes_per_second) co_return Status();
  VARVE_CO_ASSIGN_OR_RETURN(
      const disk::VersionedProject project,
      co_await disk::read_project(meta, std::string(get_project_name(disk_name))));
  Status status;
  if (change.retention)
    status.Update(disk::check_retention(project.value, change.retention->count()));
  if (change.max_iops) status.Update(disk::check_max_iops(project.value, *change.max_iops));
  if (change.max_bytes_per_second)
    status.Update(disk::check_max_bytes_per_second(project.value, *change.max_bytes_per_second));
  co_return status;
}

}  // namespace varve::control
