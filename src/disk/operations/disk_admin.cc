#include "disk/operations/disk_admin.h"

#include <fmt/ranges.h>

#include "disk/balance/disk_mover.h"
#include "disk/catalog/quota.h"
#include "disk/catalog/retry.h"
#include "disk/catalog/snapshots.h"
#include "disk/fold/unfolded_marking.h"
#include "disk/operations/fold_reserve.h"
#include "disk/operations/history_expiry.h"
#include "history/history_queries.h"

namespace varve::disk {

DiskAdmin::DiskAdmin(DiskServer& server)
    : server_(server), context_(server.get_context()), creator_(server), orphan_recovery_(server) {}

Task<Result<DiskDescription>> DiskAdmin::describe_disk(std::string name) {
  VARVE_CO_ASSIGN_OR_RETURN(const VersionedDisk disk,
                            co_await find_live_or_deleted_disk(context_.meta, name));
  co_return co_await retry_with_backoff(context_.options.operation_timeout,
                                        [&](bool) { return try_describe_disk(disk.value); });
}

Task<Result<DiskDescription>> DiskAdmin::try_describe_disk(DiskRecord record) {
  VARVE_CO_ASSIGN_OR_RETURN(const PublishedHead published,
                            co_await read_published_head(context_.meta, context_.store, record));
  VARVE_CO_ASSIGN_OR_RETURN(const history::DiskHead head,
                            convert_missing_to_conflict(co_await history::load_disk_head(
                                context_.history, published.head_hash)));
  DiskDescription description{{.record = published.record.value},
                              head.last_sequence,
                              head.oldest_sequence,
                              head.oldest_timestamp,
                              head.last_timestamp,
                              published.head_hash};
  if (published.record.value.owner_stream_id() == 0) co_return description;

  OwnerRequest request = make_owner_request(DiskId{record.id()});
  request.mutable_describe();
  VARVE_CO_ASSIGN_OR_RETURN(const OwnerResponse response,
                            convert_missing_to_conflict(co_await server_.call_owner(request)));
  description.listing.owner = NodeId{response.node_id()};
  description.last_sequence = SequenceNumber{response.last_sequence()};
  description.last_timestamp = WallTime(Duration(response.last_timestamp_ns()));
  co_return description;
}

Task<Result<ResolvedVersion>> DiskAdmin::resolve_version(DiskVersion version) {
  VARVE_CO_ASSIGN_OR_RETURN(const VersionedDisk disk,
                            co_await find_live_or_deleted_disk(context_.meta, version.name));
  co_return co_await server_.resolve_version(disk.value, version.point);
}

Task<Result<SequenceNumber>> DiskAdmin::restore_in_place(DiskVersion version, bool is_forced,
                                                         meta::OperationGuard guard) {
  // The owner restores only from the disk's own history, from which that state may have expired.
  if (std::holds_alternative<SnapshotPoint>(version.point))
    co_return absl::InvalidArgumentError("a restore of a snapshot in place needs an operation");
  VARVE_CO_ASSIGN_OR_RETURN(const DiskRecord record,
                            co_await find_writable_disk(context_.meta, version.name));
  VARVE_CO_ASSIGN_OR_RETURN(const ResolvedVersion resolved,
                            co_await server_.resolve_version(record, version.point));
  VARVE_CO_RETURN_IF_ERROR(co_await wait_for_folds_of_failed_owners(context_));
  OwnerRequest request = make_owner_request(DiskId{record.id()}, guard);
  request.mutable_restore()->set_sequence(get_value(resolved.sequence));
  request.mutable_restore()->set_is_forced(is_forced);
  VARVE_CO_ASSIGN_OR_RETURN(const OwnerResponse response, co_await server_.call_owner(request));
  co_return SequenceNumber{response.last_sequence()};
}

Task<Result<SequenceNumber>> DiskAdmin::resize_disk(std::string name, uint64_t size_bytes,
                                                    meta::OperationGuard guard) {
  VARVE_CO_RETURN_IF_ERROR(check_disk_size(size_bytes));
  VARVE_CO_ASSIGN_OR_RETURN(const DiskRecord record,
                            co_await find_writable_disk(context_.meta, name));
  VARVE_CO_RETURN_IF_ERROR(co_await wait_for_folds_of_failed_owners(context_));
  OwnerRequest request = make_owner_request(DiskId{record.id()}, guard);
  request.mutable_resize()->set_size_bytes(size_bytes);
  meta::KeyValue reservation;
  if (size_bytes > get_provisioned_bytes(record)) {
    VARVE_CO_ASSIGN_OR_RETURN(reservation,
                              co_await reserve_disk(context_.meta, record.name(), size_bytes,
                                                    Growth::larger_disk, guard));
  }
  VARVE_CO_ASSIGN_OR_RETURN(const OwnerResponse response, co_await server_.call_owner(request));
  co_await release_reservation(context_.meta, std::move(reservation));
  co_return SequenceNumber{response.last_sequence()};
}

Task<Status> DiskAdmin::change_settings(std::string name, SettingsChange change,
                                        meta::OperationGuard guard) {
  VARVE_CO_ASSIGN_OR_RETURN(const DiskRecord record,
                            co_await find_writable_disk(context_.meta, name));
  OwnerRequest request = make_owner_request(DiskId{record.id()}, guard);
  OwnerRequest::ChangeSettings& settings = *request.mutable_change_settings();
  if (change.retention) settings.set_retention_ns(change.retention->count());
  if (change.max_iops) settings.set_max_iops(*change.max_iops);
  if (change.max_bytes_per_second) settings.set_max_bytes_per_second(*change.max_bytes_per_second);
  if (change.labels) *settings.mutable_label_change() = *change.labels;
  if (change.is_excluded_from_backup)
    settings.set_is_excluded_from_backup(*change.is_excluded_from_backup);
  settings.set_only_fits_rate_limits(change.only_fits_rate_limits);
  settings.set_refuses_shorter_retention(change.refuses_shorter_retention);
  co_return (co_await server_.call_owner(request)).status();
}

Task<Status> DiskAdmin::move_disk(std::string name, NodeId node_id, meta::OperationGuard guard) {
  VARVE_CO_ASSIGN_OR_RETURN(const DiskRecord record,
                            co_await find_writable_disk(context_.meta, name));
  const auto send_probe = [&] {
    return call_server_node<ProbeResponse>(context_, node_id, probe_method, ProbeRequest(),
                                           5 * context_.options.owner_timeout);
  };
  Result<ProbeResponse> probe = co_await send_probe();
  // The first request after the node's power loss only discovers that the connection is gone.
  if (absl::IsUnavailable(probe.status())) probe = co_await send_probe();
  if (!probe.ok()) {
    co_return make_error(StatusCode::kFailedPrecondition, "cannot move '{}' to node {}: {}", name,
                         node_id, probe.status());
  }
  co_return co_await move_disk_to_node(server_, DiskId{record.id()}, node_id, guard);
}

Task<Status> DiskAdmin::discard_disk(std::string name, meta::OperationGuard guard) {
  VARVE_CO_ASSIGN_OR_RETURN(const DiskName parsed, parse_disk_name(name));
  VARVE_CO_ASSIGN_OR_RETURN(const CatalogSnapshot catalog, co_await read_catalog(context_.meta));
  std::vector<std::string> qualified_names;
  DiskId disk_id{};
  for (const auto& [record, revision] : catalog.disks) {
    if (record.name() != parsed.name || !parsed.matches(record.id())) continue;
    qualified_names.push_back(format_qualified_name(record.name(), record.id()));
    disk_id = DiskId{record.id()};
  }
  if (qualified_names.empty())
    co_return make_error(StatusCode::kNotFound, "no disk or image is named '{}'", name);
  if (qualified_names.size() > 1) {
    co_return make_error(StatusCode::kFailedPrecondition,
                         "'{}' may be any of {}; pass the one that `varve cluster scrub` names",
                         name, fmt::join(qualified_names, ", "));
  }
  co_return co_await discard_disk_record(context_, disk_id, guard);
}

Task<Status> DiskAdmin::recover_orphans() { return orphan_recovery_.run_pass(); }

Task<Status> DiskAdmin::balance_load() { return balance_disk_load(server_, isolation_planner_); }

Task<Status> DiskAdmin::mark_log(GcEpoch gc_epoch, StreamId stream_id) {
  return mark_unfolded_blocks(context_, gc_epoch, stream_id);
}

Task<Status> DiskAdmin::expire_history() {
  Status status = co_await expire_all_history(context_, expiry_mutex_);
  status.Update(co_await remove_expired_snapshots(context_.meta, context_.get_cluster_time()));
  co_return status;
}

Task<Status> DiskAdmin::expire_unowned_history() {
  return disk::expire_unowned_history(context_, expiry_mutex_);
}

}  // namespace varve::disk
