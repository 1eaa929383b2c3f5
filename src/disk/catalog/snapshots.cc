#include "disk/catalog/snapshots.h"

#include "base/safety_rule.h"
#include "disk/catalog/disk_point.h"
#include "disk/catalog/retention_holds.h"
#include "history/retention.h"
#include "meta/commit_batcher.h"
#include "meta/transaction_runner.h"
#include "runtime/combinators.h"

namespace varve::disk {
namespace {

constexpr size_t max_concurrent_removal_count = 256;

Status make_unknown_snapshot_error(const DiskRecord& disk, std::string_view name) {
  return make_error(StatusCode::kNotFound, "'{}' has no snapshot named '{}'", disk.name(), name);
}

// A shortening of the retention does not apply until its hold has ended.
void set_deleted(SnapshotRecord& snapshot, const DiskRecord& disk, meta::ClusterTime now) {
  const Duration retention(disk.settings().retention_ns());
  int64_t end_time_ns = (now.wall_time + retention).time_since_epoch().count();
  int64_t end_uptime_ns = (now.uptime + retention).count();
  for (const RetentionHold& hold : disk.retention_holds()) {
    end_time_ns = std::max(end_time_ns, hold.end_time_ns());
    end_uptime_ns = std::max(end_uptime_ns, hold.end_uptime_ns());
  }
  snapshot.set_is_deleted(true);
  snapshot.set_deleted_at_ns(now.wall_time.time_since_epoch().count());
  snapshot.set_end_time_ns(end_time_ns);
  snapshot.set_end_uptime_ns(end_uptime_ns);
}

bool has_expired(SnapshotRecord snapshot, const DiskRecord& disk, meta::ClusterTime now,
                 ExpiryState expiry_state) {
  if (!snapshot.is_deleted() || expiry_state == ExpiryState::suspended) return false;
  update_end_time(snapshot, disk);
  const meta::ClusterTime end_time{WallTime(Duration(snapshot.end_time_ns())),
                                   Duration(snapshot.end_uptime_ns())};
  return history::has_expired(end_time, now, {}) ||
         !is_rule_enforced("disk.deleted_snapshot_is_retained");
}

}  // namespace

std::string get_snapshot_key(DiskId disk_id, std::string_view name) {
  return fmt::format("{}{:016x}/{}", snapshot_key_prefix, disk_id, name);
}

void update_end_time(SnapshotRecord& snapshot, const DiskRecord& disk) {
  if (!snapshot.is_deleted() || !is_rule_enforced("disk.deleted_snapshot_follows_retention"))
    return;
  const WallTime end_time = get_retention_end(disk, WallTime(Duration(snapshot.deleted_at_ns())));
  const int64_t extension_ns =
      std::max<int64_t>(end_time.time_since_epoch().count() - snapshot.end_time_ns(), 0);
  snapshot.set_end_time_ns(snapshot.end_time_ns() + extension_ns);
  snapshot.set_end_uptime_ns(snapshot.end_uptime_ns() + extension_ns);
}

Task<Result<std::vector<SnapshotRecord>>> list_snapshots(meta::MetaStore& meta, DiskId disk_id) {
  VARVE_CO_ASSIGN_OR_RETURN(const meta::Revision revision, co_await read_current_revision(meta));
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult listing,
                            co_await meta.list(get_snapshot_key(disk_id, ""), revision));
  std::vector<SnapshotRecord> snapshots;
  for (const meta::KeyValue& entry : listing.entries) {
    VARVE_CO_ASSIGN_OR_RETURN(snapshots.emplace_back(),
                              parse_message<SnapshotRecord>(to_bytes(entry.value)));
  }
  std::ranges::sort(snapshots, {}, &SnapshotRecord::created_at_ns);
  co_return snapshots;
}

Task<Result<SnapshotRecord>> find_snapshot(meta::MetaStore& meta, DiskRecord disk,
                                           std::string name) {
  VARVE_CO_ASSIGN_OR_RETURN(const DiskName parsed, parse_disk_name(name));
  const DiskId disk_id{disk.id()};
  std::vector<std::string> keys{get_disk_key(disk_id), get_snapshot_key(disk_id, parsed.name)};
  VARVE_CO_ASSIGN_OR_RETURN(const auto values, co_await meta.get_current(std::move(keys)));
  // The snapshots of a removed disk are no roots, although their records may remain for a moment.
  if (!values[0].exists())
    co_return make_error(StatusCode::kNotFound, "'{}' has been purged", disk.name());
  VARVE_CO_ASSIGN_OR_RETURN(auto live, meta::parse_versioned<SnapshotRecord>(values[1]));
  if (live.exists() && parsed.matches(live.value.id())) co_return std::move(live.value);
  VARVE_CO_ASSIGN_OR_RETURN(auto snapshots, co_await list_snapshots(meta, disk_id));
  std::erase_if(snapshots, [&](const SnapshotRecord& snapshot) {
    return snapshot.name() != parsed.name || !parsed.matches(snapshot.id());
  });
  if (snapshots.empty()) co_return make_unknown_snapshot_error(disk, name);
  VARVE_CO_ASSIGN_OR_RETURN(const auto current_disk, meta::parse_versioned<DiskRecord>(values[0]));
  for (SnapshotRecord& snapshot : snapshots) update_end_time(snapshot, current_disk.value);
  co_return std::ranges::max(snapshots, {}, [](const SnapshotRecord& snapshot) {
    return std::pair(!snapshot.is_deleted(), snapshot.deleted_at_ns());
  });
}

Task<Status> delete_snapshot(meta::MetaStore& meta, DiskId disk_id, std::string name,
                             meta::ClusterTime now, meta::OperationGuard guard) {
  VARVE_CO_ASSIGN_OR_RETURN(DiskName parsed, parse_disk_name(name));
  const std::string key = get_snapshot_key(disk_id, parsed.name);
  const auto move_record = [&](meta::Attempt& attempt) -> Task<Status> {
    VARVE_CO_ASSIGN_OR_RETURN(const auto disk,
                              co_await attempt.read_message<DiskRecord>(get_disk_key(disk_id)));
    VARVE_CO_ASSIGN_OR_RETURN(auto snapshot, co_await attempt.read_message<SnapshotRecord>(key));
    if (!snapshot.exists() || !parsed.matches(snapshot.value.id()))
      co_return attempt.may_be_repeated() ? Status()
                                          : make_unknown_snapshot_error(disk.value, name);
    // A repetition must not delete a later snapshot of that name.
    parsed.id = DiskId{snapshot.value.id()};
    set_deleted(snapshot.value, disk.value, now);
    attempt.remove(key);
    attempt.put_message(
        get_snapshot_key(disk_id, format_qualified_name(parsed.name, snapshot.value.id())),
        snapshot.value);
    co_return Status();
  };
  co_return (co_await meta::run_transaction(meta, {.guard = std::move(guard)}, move_record))
      .status();
}

Task<Status> move_snapshots(meta::MetaStore& meta, DiskId source_id, DiskId target_id,
                            meta::OperationGuard guard) {
  const std::string prefix = get_snapshot_key(source_id, "");
  VARVE_CO_ASSIGN_OR_RETURN(const meta::Revision revision, co_await read_current_revision(meta));
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult listing, co_await meta.list(prefix, revision));
  for (const meta::KeyValue& entry : listing.entries) {
    const std::vector<std::string> keys{
        entry.key, get_snapshot_key(target_id, entry.key.substr(prefix.size())),
        get_disk_key(source_id), get_disk_key(target_id)};
    const auto move_record = [&](meta::Attempt& attempt) -> Task<Status> {
      VARVE_CO_ASSIGN_OR_RETURN(const auto entries, co_await attempt.read_many(keys));
      // The snapshots of a removed disk are no roots, so their objects may be gone.
      if (!entries[0].exists() || entries[1].exists() || !entries[2].exists() ||
          !entries[3].exists()) {
        co_return Status();
      }
      VARVE_CO_ASSIGN_OR_RETURN(auto snapshot, meta::parse_versioned<SnapshotRecord>(entries[0]));
      snapshot.value.set_disk_id(get_value(target_id));
      attempt.remove(keys[0]);
      attempt.put_message(keys[1], snapshot.value);
      co_return Status();
    };
    VARVE_CO_RETURN_IF_ERROR(co_await meta::run_transaction(meta, {.guard = guard}, move_record));
  }
  co_return Status();
}

Task<Status> remove_expired_snapshots(meta::MetaStore& meta, meta::ClusterTime now) {
  VARVE_CO_ASSIGN_OR_RETURN(const meta::Revision revision, co_await read_current_revision(meta));
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult snapshots,
                            co_await meta.list(snapshot_key_prefix, revision));
  if (snapshots.entries.empty()) co_return Status();
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult disks,
                            co_await meta.list(disk_key_prefix, revision));
  VARVE_CO_ASSIGN_OR_RETURN(const ExpiryState expiry_state,
                            co_await read_expiry_state(meta, revision));
  std::vector<meta::Transaction> transactions;
  for (const meta::KeyValue& entry : snapshots.entries) {
    VARVE_CO_ASSIGN_OR_RETURN(const auto snapshot, meta::parse_versioned<SnapshotRecord>(entry));
    const std::string disk_key = get_disk_key(DiskId{snapshot.value.disk_id()});
    const auto found = std::ranges::equal_range(disks.entries, disk_key, {}, &meta::KeyValue::key);
    VersionedDisk disk;
    if (!found.empty()) {
      if (!snapshot.value.is_deleted()) continue;
      VARVE_CO_ASSIGN_OR_RETURN(disk, meta::parse_versioned<DiskRecord>(found.front()));
      if (!has_expired(snapshot.value, disk.value, now, expiry_state)) continue;
    }
    meta::Transaction& transaction = transactions.emplace_back();
    transaction.remove(entry.key, entry.revision);
    // The retention may be raised meanwhile. After a conflict, the next call decides again.
    if (is_rule_enforced("disk.snapshot_expiry_compares_disk"))
      transaction.require_revision(disk_key, disk.revision);
  }
  meta::CommitBatcher batcher(meta);
  co_return co_await for_each_concurrently(
      transactions.size(), max_concurrent_removal_count, [&](size_t index) -> Task<Status> {
        co_return get_status(co_await batcher.commit(std::move(transactions[index])));
      });
}

}  // namespace varve::disk
