// The methods that list, create, change and delete disks and images.

#include "api/service/image_upload.h"
#include "api/service/labels.h"
#include "api/service/presentation.h"
#include "api/service/request_fields.h"
#include "base/project_name.h"
#include "control/nbd_addresses.h"
#include "disk/catalog/catalog.h"
#include "disk/catalog/disk_point.h"
#include "disk/io/origin_table.h"

namespace varve::api {
namespace {

// selector is KEY=VALUE or KEY.
bool has_label(const admin::Disk& disk, std::string_view selector) {
  const size_t separator_index = selector.find('=');
  return std::ranges::any_of(disk.label_list().labels(), [&](const disk::Label& label) {
    return label.key() == selector.substr(0, separator_index) &&
           (separator_index == std::string_view::npos ||
            label.value() == selector.substr(separator_index + 1));
  });
}

template <typename Response>
Task<Status> list_page(const Call& call, admin::ListDisks filter,
                       const v1::ListDisksRequest& request, Response& response,
                       google::protobuf::RepeatedPtrField<v1::Disk>& disks) {
  VARVE_CO_ASSIGN_OR_RETURN(PageToken token, parse_page_token(request.page()));
  if (!filter.are_published()) filter.set_project_name(call.project_name);
  if (!token.name().empty())
    filter.set_after_name(filter.are_published() ? token.name() : call.scope_name(token.name()));
  filter.set_after_id(token.id());
  filter.set_omits_staging_disks(true);
  filter.set_are_deleted(request.deleted());
  filter.set_includes_activity(request.activity());
  filter.set_page_size(get_page_size(request.page()));
  admin::Query query;
  *query.mutable_list_disks() = filter;
  VARVE_CO_ASSIGN_OR_RETURN(const auto page, co_await call.run_query(std::move(query)));
  for (const admin::Disk& disk : page.disks()) {
    if (std::ranges::all_of(request.label(), std::bind_front(has_label, std::cref(disk))))
      *disks.Add() = present_disk(disk, request.activity());
    token.set_name(filter.are_published() ? disk.name() : std::string(get_local_name(disk.name())));
    token.set_id(disk.id());
  }
  if (page.has_more_disks()) response.set_next_page_token(format_page_token(token));
  co_return Status();
}

Task<Status> list_disks(const Call& call, const v1::ListDisksRequest& request,
                        v1::DiskList& response) {
  return list_page(call, {}, request, response, *response.mutable_disks());
}

Task<Status> list_images(const Call& call, const v1::ListDisksRequest& request,
                         v1::ImageList& response) {
  admin::ListDisks filter;
  filter.set_are_images(true);
  return list_page(call, filter, request, response, *response.mutable_images());
}

Task<Status> list_published_images(const Call& call, const v1::ListProjectsRequest& request,
                                   v1::ImageList& response) {
  admin::ListDisks filter;
  filter.set_are_published(true);
  v1::ListDisksRequest page_request;
  *page_request.mutable_page() = request.page();
  co_return co_await list_page(call, filter, page_request, response, *response.mutable_images());
}

// Only NAME:ID selects a deleted one.
template <bool is_image>
Task<Status> get_disk(const Call& call, const v1::DiskRequest& request, v1::Disk& response) {
  const std::string name = call.scope_name(request.name());
  VARVE_CO_ASSIGN_OR_RETURN(const DiskReport report,
                            co_await inspect_disk(call.backend.run_query, name));
  const admin::Disk& disk = report.details.disk();
  if (disk.is_image() != is_image || (disk.has_deleted_at_ns() && name == disk.name())) {
    co_return make_error(StatusCode::kNotFound, "no {} is named '{}'", is_image ? "image" : "disk",
                         name);
  }
  response = present_report(report, call.backend.tls != nullptr);
  co_return Status();
}

Task<Result<Plan>> plan_disk_creation(const Call& call, const v1::CreateDiskRequest& request) {
  if (!request.has_size_bytes() && !request.has_source())
    co_return make_field_error("size_bytes", "expected size_bytes, source or both");
  admin::NewDisk disk;
  disk.set_name(call.scope_name(request.name()));
  disk.set_size_bytes(request.size_bytes());
  if (request.has_source()) {
    VARVE_CO_ASSIGN_OR_RETURN(admin::Version source,
                              co_await resolve_source(call, request.source()));
    *disk.mutable_version() = std::move(source);
    disk.set_clone_size_bytes(request.size_bytes());
  }
  if (request.has_retention_seconds())
    disk.set_retention_ns(convert_seconds(request.retention_seconds()));
  disk.set_is_shared(request.shared());
  disk.set_max_iops(request.max_iops());
  disk.set_max_bytes_per_second(request.max_bytes_per_second());
  VARVE_CO_ASSIGN_OR_RETURN(*disk.mutable_label_list(), convert_labels(request.labels()));
  co_return Plan(make_creation(call, std::move(disk)));
}

Task<Result<Plan>> plan_image_creation(const Call& call, const v1::CreateImageRequest& request) {
  admin::NewDisk image;
  image.set_name(call.scope_name(request.name()));
  image.set_is_image(true);
  VARVE_CO_ASSIGN_OR_RETURN(*image.mutable_version(),
                            co_await resolve_source(call, request.source()));
  VARVE_CO_ASSIGN_OR_RETURN(*image.mutable_label_list(), convert_labels(request.labels()));
  co_return Plan(make_creation(call, std::move(image)));
}

template <typename Request>
Task<Status> render_creation(const ProjectScope& scope, const Request& /*request*/,
                             const Outcome& outcome, v1::Disk& response) {
  response = co_await present_created_disk(scope, outcome);
  co_return Status();
}

// A repeated step must not reach a later disk of that name.
Task<Result<std::string>> qualify_live_name(const Call& call, std::string name) {
  VARVE_CO_ASSIGN_OR_RETURN(
      const disk::VersionedDisk disk,
      co_await disk::find_live_disk(call.backend.context.meta, call.scope_name(name)));
  co_return disk::format_qualified_name(disk.value.name(), disk.value.id());
}

template <typename Request, typename Change>
Status add_label_change(const Request& request, Change& change) {
  if (request.has_new_labels()) {
    VARVE_ASSIGN_OR_RETURN(*change.mutable_label_change()->mutable_label_list(),
                           convert_labels(request.new_labels().labels()));
  }
  if (!request.has_label_changes()) return {};
  disk::LabelChange& labels = *change.mutable_label_change();
  *labels.mutable_removed_keys() = request.label_changes().remove_labels();
  VARVE_ASSIGN_OR_RETURN(*labels.mutable_added_label_list(),
                         convert_labels(request.label_changes().add_labels(), "add_labels"));
  return {};
}

Task<Result<Plan>> plan_disk_update(const Call& call, const v1::UpdateDiskRequest& request) {
  admin::ChangeSettings settings;
  if (request.has_retention_seconds())
    settings.set_retention_ns(convert_seconds(request.retention_seconds()));
  if (request.has_max_iops()) settings.set_max_iops(request.max_iops());
  if (request.has_max_bytes_per_second())
    settings.set_max_bytes_per_second(request.max_bytes_per_second());
  VARVE_CO_RETURN_IF_ERROR(add_label_change(request, settings));
  const bool changes_settings = settings.ByteSizeLong() > 0;
  VARVE_CO_ASSIGN_OR_RETURN(*settings.mutable_name(),
                            co_await qualify_live_name(call, request.name()));
  settings.set_refuses_shorter_retention(!call.principal.has_access(v1::ADMIN));
  // The step that cannot be undone comes last.
  Plan plan;
  if (changes_settings) *plan.steps.emplace_back().mutable_change_settings() = settings;
  if (request.has_size_bytes()) {
    admin::Resize& resize = *plan.steps.emplace_back().mutable_resize();
    resize.set_name(settings.name());
    resize.set_size_bytes(request.size_bytes());
  }
  co_return plan;
}

Task<Result<Plan>> plan_image_update(const Call& call, const v1::UpdateImageRequest& request) {
  if (request.has_published() && !call.principal.is_operator())
    co_return absl::PermissionDeniedError("only the cluster's administrator can publish an image");
  admin::Change change;
  admin::ChangeImage& image = *change.mutable_change_image();
  if (request.has_published()) image.set_is_published(request.published());
  VARVE_CO_RETURN_IF_ERROR(add_label_change(request, image));
  VARVE_CO_ASSIGN_OR_RETURN(*image.mutable_name(),
                            co_await qualify_live_name(call, request.name()));
  co_return Plan(std::move(change));
}

template <typename Request>
Task<Status> render_update(const ProjectScope& scope, const Request& request,
                           const Outcome& outcome, v1::Disk& response) {
  // A step has the name that no later disk can take.
  const admin::Change& step = outcome.last_step;
  std::string name = scope.scope_name(request.name());
  if (step.has_change_settings()) name = step.change_settings().name();
  if (step.has_resize()) name = step.resize().name();
  if (step.has_change_image()) name = step.change_image().name();
  VARVE_CO_ASSIGN_OR_RETURN(const auto details,
                            co_await describe_disk(scope.backend.run_query, name));
  response = present_details(details, scope.backend.tls != nullptr);
  co_return Status();
}

Plan plan_deletion(const Call& call, const std::string& name, bool is_image, bool is_forced) {
  admin::Change change;
  change.mutable_delete_disks()->add_names(call.scope_name(name));
  change.mutable_delete_disks()->set_is_image(is_image);
  change.mutable_delete_disks()->set_is_forced(is_forced);
  return Plan(std::move(change));
}

Task<Result<Plan>> plan_disk_deletion(const Call& call, const v1::DeleteDiskRequest& request) {
  co_return plan_deletion(call, request.name(), /*is_image=*/false, request.force());
}

Task<Status> render_disk_deletion(const ProjectScope& scope, const v1::DeleteDiskRequest& request,
                                  const Outcome& /*outcome*/, v1::ChangedDisk& response) {
  response.set_name(request.name());
  response.mutable_effects();
  // A deletion revokes every named attachment, so only an origin can have an effect to report.
  const std::string name = scope.scope_name(request.name());
  VARVE_CO_ASSIGN_OR_RETURN(const auto origins,
                            co_await disk::list_origin_records(scope.backend.context.meta, name));
  if (origins.empty()) co_return Status();
  co_return co_await add_revocation_effects(scope, name, response);
}

Task<Result<Plan>> plan_image_deletion(const Call& call, const v1::DiskRequest& request) {
  co_return plan_deletion(call, request.name(), /*is_image=*/true, /*is_forced=*/false);
}

// get_name selects the field of a Change that holds only a name.
template <std::string* (admin::Change::*get_name)()>
Task<Result<Plan>> plan_named_change(const Call& call, const v1::DiskRequest& request) {
  admin::Change change;
  *(change.*get_name)() = call.scope_name(request.name());
  co_return Plan(std::move(change));
}

}  // namespace

Task<v1::Disk> present_created_disk(const ProjectScope& scope, const Outcome& outcome) {
  const admin::Disk& disk = outcome.response.created_disk();
  admin::DiskDetails details;
  *details.mutable_disk() = disk;
  details.set_oldest_time_ns(disk.created_at_ns());
  details.set_last_time_ns(disk.created_at_ns());
  for (std::string& address :
       co_await control::rank_nbd_addresses(scope.backend.context, disk.id(), {}))
    details.add_nbd_addresses(std::move(address));
  co_return present_details(details, scope.backend.tls != nullptr);
}

void add_disk_handlers(HandlerTable& table) {
  using admin::Change;
  constexpr auto render_only_name = render_name<v1::DiskRequest>;
  table.add_query("ListDisks", list_disks);
  table.add_query("GetDisk", get_disk<false>);
  table.add_change("CreateDisk", plan_disk_creation, render_creation<v1::CreateDiskRequest>);
  table.add_change("UpdateDisk", plan_disk_update, render_update<v1::UpdateDiskRequest>);
  table.add_change("DeleteDisk", plan_disk_deletion, render_disk_deletion);
  table.add_change("UndeleteDisk", plan_named_change<&Change::mutable_undelete_disk>,
                   render_only_name);
  table.add_change("PurgeDisk", plan_named_change<&Change::mutable_purge_disk>, render_only_name);

  table.add_query("ListImages", list_images);
  table.add_query("ListPublishedImages", list_published_images);
  table.add_query("GetImage", get_disk<true>);
  table.add_change("CreateImage", plan_image_creation, render_creation<v1::CreateImageRequest>);
  table.add_change("UploadImage", plan_upload, render_creation<v1::UploadImageRequest>);
  table.add_change("UpdateImage", plan_image_update, render_update<v1::UpdateImageRequest>);
  table.add_change("DeleteImage", plan_image_deletion, render_only_name);
  table.add_change("UndeleteImage", plan_named_change<&Change::mutable_undelete_image>,
                   render_only_name);
  table.add_change("PurgeImage", plan_named_change<&Change::mutable_purge_image>, render_only_name);
}

}  // namespace varve::api
