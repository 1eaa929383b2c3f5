#include "control/snapshot_handlers.h"

#include "control/admin_conversions.h"
#include "disk/catalog/snapshots.h"

namespace varve::control {

Task<Result<admin::ChangeResponse>> create_snapshot(DiskAdminProxy disks,
                                                    admin::CreateSnapshot request,
                                                    meta::OperationGuard guard) {
  admin::ChangeResponse response;
  if (request.has_group_name()) {
    std::optional<WallTime> time;
    if (request.has_group_time_ns()) time = WallTime(Duration(request.group_time_ns()));
    VARVE_CO_ASSIGN_OR_RETURN(
        const auto snapshots,
        co_await disks.call_on_admin_loop(&disk::DiskAdmin::snapshot_group, request.group_name(),
                                          request.name(), guard, time));
    response.mutable_snapshots()->Add(snapshots.begin(), snapshots.end());
  } else {
    VARVE_CO_ASSIGN_OR_RETURN(*response.add_snapshots(),
                              co_await disks.call_on_admin_loop(&disk::DiskAdmin::create_snapshot,
                                                                convert_version(request.version()),
                                                                request.name(), guard));
  }
  co_return response;
}

Task<Status> delete_snapshot(meta::NodeContext context, admin::DeleteSnapshot request,
                             meta::OperationGuard guard) {
  VARVE_CO_ASSIGN_OR_RETURN(
      const disk::VersionedDisk disk,
      co_await disk::find_live_or_deleted_disk(context.meta, request.disk_name()));
  co_return co_await disk::delete_snapshot(context.meta, DiskId{disk.value.id()}, request.name(),
                                           context.get_cluster_time(), std::move(guard));
}

Task<Status> list_snapshots(meta::MetaStore& meta, std::string disk_name,
                            admin::QueryResponse& response) {
  VARVE_CO_ASSIGN_OR_RETURN(const disk::VersionedDisk disk,
                            co_await disk::find_live_or_deleted_disk(meta, std::move(disk_name)));
  VARVE_CO_ASSIGN_OR_RETURN(const auto snapshots,
                            co_await disk::list_snapshots(meta, DiskId{disk.value.id()}));
  for (const disk::SnapshotRecord& snapshot : snapshots)
    disk::update_end_time(*response.add_snapshots() = snapshot, disk.value);
  co_return Status();
}

Task<Status> resolve_snapshot(meta::MetaStore& meta, admin::Version version,
                              admin::QueryResponse& response) {
  VARVE_CO_ASSIGN_OR_RETURN(const disk::VersionedDisk disk,
                            co_await disk::find_live_or_deleted_disk(meta, version.name()));
  VARVE_CO_ASSIGN_OR_RETURN(
      *response.add_snapshots(),
      co_await disk::find_snapshot(meta, disk.value, version.point().snapshot()));
  response.set_sequence(response.snapshots(0).sequence());
  co_return Status();
}

}  // namespace varve::control
