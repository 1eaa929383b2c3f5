#include "disk/operations/snapshot_creation.h"

#include "base/parse.h"
#include "base/safety_rule.h"
#include "disk/catalog/groups.h"
#include "disk/catalog/history_quota.h"
#include "disk/catalog/retry.h"
#include "disk/catalog/snapshots.h"
#include "disk/operations/cut.h"
#include "disk/operations/disk_activity.h"
#include "disk/operations/fold_reserve.h"
#include "history/history_queries.h"
#include "meta/gc_epoch.h"
#include "meta/transaction_runner.h"
#include "runtime/combinators.h"

namespace varve::disk {
namespace {

Status make_snapshot_conflict(const DiskRecord& disk, std::string_view name) {
  return make_error(StatusCode::kAlreadyExists, "'{}' already has a snapshot named '{}'",
                    disk.name(), name);
}

// Precedes the cut, so that a request which must fail holds no write.
Task<Status> check_can_add_snapshot(ServerContext& context, const DiskRecord& disk,
                                    std::string name) {
  VARVE_CO_RETURN_IF_ERROR(validate_name(name));
  VARVE_CO_RETURN_IF_ERROR(co_await context.membership.check_upgrade_is_complete(
      meta::ClusterVersion::v3, "a snapshot"));
  if (disk.is_deleted())
    co_return make_error(StatusCode::kFailedPrecondition, "'{}' is deleted", disk.name());
  VARVE_CO_ASSIGN_OR_RETURN(const auto snapshots,
                            co_await list_snapshots(context.meta, DiskId{disk.id()}));
  for (const SnapshotRecord& snapshot : snapshots) {
    if (!snapshot.is_deleted() && snapshot.name() == name)
      co_return make_snapshot_conflict(disk, name);
  }
  if (snapshots.size() < max_snapshot_count_per_disk) co_return Status();
  co_return make_error(StatusCode::kFailedPrecondition,
                       "'{}' has {} snapshots, which is the limit; a deleted one counts until the "
                       "disk's retention has passed",
                       disk.name(), snapshots.size());
}

// The snapshots that one command creates. They share their id.
class SnapshotSet {
 public:
  SnapshotSet(DiskServer& server, std::string name) : server_(server) {
    common_fields_.set_id(std::max<uint64_t>(context_.runtime.get_random(), 1));
    common_fields_.set_name(std::move(name));
  }

  void add_disk(DiskRecord disk, DiskPoint point, bool may_be_unordered = false) {
    sources_.push_back({std::move(disk), std::move(point), may_be_unordered});
  }

  Task<Result<std::vector<SnapshotRecord>>> publish(meta::OperationGuard guard) {
    // An attempt then needs no fold, so it fits between two collection cycles.
    VARVE_CO_RETURN_IF_ERROR(co_await for_each_concurrently(
        sources_.size(), sources_.size(), [&](size_t index) -> Task<Status> {
          Source& source = sources_[index];
          VARVE_CO_ASSIGN_OR_RETURN(const ResolvedVersion version,
                                    co_await server_.resolve_version(source.disk, source.point));
          source.point = version.get_fixed_point();
          co_return Status();
        }));
    VARVE_CO_RETURN_IF_ERROR(co_await wait_for_folds_of_failed_owners(context_));
    common_fields_.set_created_at_ns(
        context_.get_cluster_time().wall_time.time_since_epoch().count());
    co_return co_await retry_with_backoff(context_.options.operation_timeout,
                                          [&](bool) { return try_publish(guard); });
  }

 private:
  struct Source {
    DiskRecord disk;
    DiskPoint point;
    bool may_be_unordered = false;
  };

  // The head has one state, with the sequence number that it has in the disk.
  Task<Result<SnapshotRecord>> write_snapshot(const Source& source, store::ObjectWriter& writer) {
    VARVE_CO_ASSIGN_OR_RETURN(const ResolvedVersion version,
                              co_await server_.resolve_version(source.disk, source.point));
    history::DiskHead head;
    history::Interval& interval = head.open_interval;
    VARVE_CO_ASSIGN_OR_RETURN(interval.checkpoint,
                              convert_missing_to_conflict(co_await history::write_checkpoint_at(
                                  context_.history, version.head, version.sequence, writer)));
    interval.start.sequence = version.sequence;
    VARVE_CO_ASSIGN_OR_RETURN(interval.start.totals,
                              convert_missing_to_conflict(co_await read_totals(
                                  context_.history, version.head, version.sequence)));
    interval.start.timestamp = WallTime(Duration(common_fields_.created_at_ns()));
    head.size_bytes = interval.checkpoint.size_bytes;
    head.set_last_position(interval.start);
    head.set_oldest_position(interval.start);

    SnapshotRecord snapshot = common_fields_;
    snapshot.set_disk_id(source.disk.id());
    snapshot.set_disk_name(source.disk.name());
    snapshot.set_head(serialize_hash(writer.add_object(head.encode())));
    snapshot.set_sequence(get_value(version.sequence));
    snapshot.set_size_bytes(head.size_bytes);
    snapshot.set_private_bytes(summarize_head(head).private_bytes());
    snapshot.set_changed_bytes(count_changed_bytes(head.totals));
    snapshot.set_last_restore_sequence(source.disk.last_restore_sequence());
    snapshot.set_may_be_unordered(source.may_be_unordered || version.may_be_unordered);
    co_return snapshot;
  }

  Task<Result<std::vector<SnapshotRecord>>> try_publish(const meta::OperationGuard& guard) {
    VARVE_CO_ASSIGN_OR_RETURN(const GcEpoch gc_epoch, co_await meta::read_gc_epoch(context_.meta));
    store::ObjectWriter writer(context_.store, gc_epoch);
    std::vector<SnapshotRecord> snapshots(sources_.size());
    VARVE_CO_RETURN_IF_ERROR(co_await for_each_concurrently(
        sources_.size(), sources_.size(), [&](size_t index) -> Task<Status> {
          VARVE_CO_ASSIGN_OR_RETURN(snapshots[index],
                                    co_await write_snapshot(sources_[index], writer));
          co_return Status();
        }));
    VARVE_CO_RETURN_IF_ERROR(co_await writer.prepare_publication());
    meta::TransactionScope scope{.guard = guard};
    // The source may have expired, and a later cycle has not seen the new heads.
    if (is_rule_enforced("disk.snapshot_requires_gc_epoch")) scope.gc_epoch = gc_epoch;
    VARVE_CO_RETURN_IF_ERROR(co_await meta::run_transaction(
        context_.meta, std::move(scope),
        [&](meta::Attempt& attempt) { return put_snapshots(attempt, snapshots); }));
    co_return snapshots;
  }

  Task<Status> put_snapshots(meta::Attempt& attempt, const std::vector<SnapshotRecord>& snapshots) {
    const std::string deleted_name =
        format_qualified_name(common_fields_.name(), common_fields_.id());
    std::vector<std::string> keys;
    for (const SnapshotRecord& snapshot : snapshots) {
      keys.push_back(get_snapshot_key(DiskId{snapshot.disk_id()}, snapshot.name()));
      keys.push_back(get_snapshot_key(DiskId{snapshot.disk_id()}, deleted_name));
    }
    VARVE_CO_ASSIGN_OR_RETURN(const auto values, co_await attempt.read_many(keys));
    Status conflict;
    for (size_t index = 0; index < values.size(); ++index) {
      if (!values[index].exists()) continue;
      VARVE_CO_ASSIGN_OR_RETURN(const auto existing,
                                meta::parse_versioned<SnapshotRecord>(values[index]));
      // An earlier attempt was applied.
      if (existing.value.id() == common_fields_.id()) co_return Status();
      conflict = make_snapshot_conflict(sources_[index / 2].disk, common_fields_.name());
    }
    VARVE_CO_RETURN_IF_ERROR(conflict);
    for (size_t index = 0; index < snapshots.size(); ++index)
      attempt.put_message(keys[2 * index], snapshots[index]);
    co_return Status();
  }

  DiskServer& server_;
  ServerContext& context_ = server_.get_context();
  SnapshotRecord common_fields_;
  std::vector<Source> sources_;
};

}  // namespace

Task<Result<SnapshotRecord>> create_disk_snapshot(DiskServer& server, DiskVersion source,
                                                  std::string name, meta::OperationGuard guard) {
  ServerContext& context = server.get_context();
  VARVE_CO_ASSIGN_OR_RETURN(DiskRecord disk,
                            co_await find_writable_disk(context.meta, source.name));
  VARVE_CO_RETURN_IF_ERROR(co_await check_can_add_snapshot(context, disk, name));
  SnapshotSet snapshots(server, std::move(name));
  snapshots.add_disk(std::move(disk), std::move(source.point));
  VARVE_CO_ASSIGN_OR_RETURN(auto records, co_await snapshots.publish(std::move(guard)));
  co_return std::move(records.front());
}

Task<Result<std::vector<SnapshotRecord>>> create_group_snapshot(DiskServer& server,
                                                                std::string group_name,
                                                                std::string name,
                                                                std::optional<WallTime> time,
                                                                meta::OperationGuard guard) {
  ServerContext& context = server.get_context();
  VARVE_CO_ASSIGN_OR_RETURN(const Group group, co_await read_group(context.meta, group_name));
  const std::vector<DiskRecord>& disks = group.members;
  VARVE_CO_RETURN_IF_ERROR(co_await for_each_concurrently(
      disks.size(), disks.size(),
      [&](size_t index) { return check_can_add_snapshot(context, disks[index], name); }));
  VARVE_CO_ASSIGN_OR_RETURN(const std::vector<CutPoint> points,
                            co_await select_cut(server, disks, time));
  SnapshotSet snapshots(server, std::move(name));
  for (size_t index = 0; index < disks.size(); ++index)
    snapshots.add_disk(disks[index], points[index].sequence, points[index].may_be_unordered);
  co_return co_await snapshots.publish(std::move(guard));
}

}  // namespace varve::disk
