#include "disk/operations/history_expiry.h"

#include <spdlog/spdlog.h>

#include <set>

#include "base/project_name.h"
#include "base/safety_rule.h"
#include "base/staging_name.h"
#include "disk/catalog/catalog.h"
#include "disk/catalog/retention_holds.h"
#include "disk/operations/disk_sealing.h"
#include "disk/operations/loss_acceptance.h"
#include "disk/protocol/owner_protocol.h"
#include "history/expiry.h"
#include "history/history_queries.h"
#include "history/stored_merge.h"
#include "meta/forced_recovery.h"
#include "meta/gc_epoch.h"
#include "meta/transaction_runner.h"
#include "runtime/combinators.h"

namespace varve::disk {

namespace {

// Folds of all streams at once would saturate the network of a large cluster.
constexpr size_t min_concurrent_stream_count = 32;
constexpr size_t concurrent_stream_divisor = 8;
constexpr size_t max_concurrent_disk_count = 16;
// From its last write. A restore waits for its bucket, and takes long to fill its disk again.
constexpr Duration import_disk_lifetime = 1min;
constexpr Duration restore_disk_lifetime = 1h;
constexpr Duration scan_pause_per_disk = 5ms;
// begin_pass fails during a suspension, and precedes every change.
constexpr ExpiryState expiry_state = ExpiryState::active;

// What is common to all disks of one pass.
struct ExpiryPass {
  GcEpoch gc_epoch{};
  std::set<uint64_t> live_image_ids;

  std::optional<history::MergePlan> plan_merge(const history::DiskHistory& history) const {
    return history.plan_merge([this](DiskId id) { return live_image_ids.contains(get_value(id)); });
  }
};

// It does not depend on a new head, for which a full store may have no space.
bool has_deletion_expired(const DiskRecord& record, const history::DiskHead& head,
                          meta::ClusterTime now) {
  if (!record.is_deleted() || has_active_hold(record, now, expiry_state)) return false;
  Duration retention(record.settings().retention_ns());
  meta::ClusterTime end_time{WallTime(Duration(record.deleted_at_ns())),
                             Duration(record.deleted_at_uptime_ns())};
  if (head.oldest_sequence != head.last_sequence) {
    // Entries from before a shortening of the retention keep their own.
    retention =
        std::max(retention, head.retention_schedule.get_retention(get_next(head.oldest_sequence)));
    end_time.wall_time = std::max(end_time.wall_time, head.last_timestamp);
    end_time.uptime = std::max(end_time.uptime, head.open_interval.last_uptime);
  }
  return now.wall_time - end_time.wall_time > retention && now.uptime - end_time.uptime > retention;
}

Task<Status> drop_disk(ServerContext& context, VersionedDisk disk) {
  if (disk.value.is_sealed() && is_rule_enforced("disk.needed_sealed_disk_is_kept")) {
    VARVE_CO_ASSIGN_OR_RETURN(const bool is_needed, co_await is_sealed_disk_needed(
                                                        context.meta, DiskId{disk.value.id()}));
    if (is_needed) co_return Status();
  }
  co_return (co_await try_drop_disk(context.meta, std::move(disk), context.get_cluster_time(),
                                    context.membership.get_cluster_version()))
      .status();
}

Task<Result<Hash>> write_head(const history::DiskHistory& history, history::HistoryChange change,
                              store::ObjectWriter& writer) {
  VARVE_CO_ASSIGN_OR_RETURN(const history::HistoryUpdate update,
                            co_await history.prepare_update(std::move(change), writer));
  VARVE_CO_RETURN_IF_ERROR(co_await writer.prepare_publication());
  co_return update.head_hash;
}

// Returns the hash of the head after one flush, merge and expiry; zero if none is due.
Task<Result<Hash>> write_maintained_head(ServerContext& context, const ExpiryPass& pass,
                                         const history::DiskHistory& history,
                                         history::HistoryChange change) {
  store::ObjectWriter writer(context.store, pass.gc_epoch);
  if (std::optional<history::MergePlan> plan = pass.plan_merge(history)) {
    VARVE_CO_ASSIGN_OR_RETURN(
        change.merge, co_await history::merge_layers(context.history, std::move(*plan), writer));
  } else if (!history.is_maintenance_due(change.now, change.retention)) {
    co_return Hash{};
  }
  co_return co_await write_head(history, std::move(change), writer);
}

// Like write_maintained_head, but if the store is too full for that, it only expires history, or
// once none is left, merges away the blocks that are shadowed.
Task<Result<Hash>> write_next_head(ServerContext& context, const ExpiryPass& pass,
                                   const history::DiskHistory& history, const DiskRecord& record) {
  const meta::ClusterTime now = context.get_cluster_time();
  history::HistoryChange change{.attachments = history.get_head().attachments,
                                .now = now,
                                .retention = get_retention_policy(record, now, expiry_state)};
  const Result<Hash> head_hash = co_await write_maintained_head(context, pass, history, change);
  if (!absl::IsResourceExhausted(head_hash.status())) co_return head_hash;
  store::ObjectWriter writer(context.store, pass.gc_epoch);
  if (!history.has_expired_history(now, change.retention)) {
    std::optional<history::MergePlan> plan = pass.plan_merge(history);
    if (!plan || !can_free_blocks(*plan)) co_return head_hash;
    store::ObjectWriter merge_writer(context.store, pass.gc_epoch);
    merge_writer.use_merge_reserve();
    VARVE_CO_ASSIGN_OR_RETURN(
        change.merge, co_await store_merge(context.history, std::move(*plan), merge_writer));
    writer.add_stored_objects(merge_writer.get_stored_hashes());
  }
  writer.use_expiry_reserve();
  change.defers_checkpoint = true;
  co_return co_await write_head(history, std::move(change), writer);
}

// The comparison of disk's revision shows that its head was a root throughout.
Task<Status> maintain_unowned_disk(ServerContext& context, VersionedDisk disk,
                                   const ExpiryPass& pass) {
  constexpr int max_step_count = 8;
  DiskRecord& record = disk.value;
  for (int step_count = 0; step_count < max_step_count; ++step_count) {
    VARVE_CO_ASSIGN_OR_RETURN(const Hash head_hash, parse_hash(record.head()));
    VARVE_CO_ASSIGN_OR_RETURN(
        const auto history,
        co_await history::DiskHistory::open(context.history, head_hash, context.options.history));
    if (has_deletion_expired(record, history->get_head(), context.get_cluster_time())) {
      co_return co_await drop_disk(context, std::move(disk));
    }
    if (record.is_image()) break;  // A merge would copy the layers that its clones share.
    VARVE_CO_ASSIGN_OR_RETURN(const Hash new_head_hash,
                              co_await write_next_head(context, pass, *history, record));
    if (new_head_hash.is_zero()) break;

    record.set_head(serialize_hash(new_head_hash));
    meta::Transaction transaction;
    transaction.put(get_disk_key(DiskId{record.id()}), disk.revision, record.SerializeAsString());
    meta::require_gc_epoch(transaction, pass.gc_epoch);
    VARVE_CO_ASSIGN_OR_RETURN(const meta::CommitResult result,
                              co_await meta::commit_transaction(context.meta, {}, transaction));
    if (!result.is_applied) break;
    disk.revision = result.revision;
  }
  co_return Status();
}

// Its owner keeps a deleted disk until all entries are folded, for which a full store may have no
// space. The holds cover any longer retention that the unfolded entries have had.
Task<Status> drop_owned_disk_if_expired(ServerContext& context, DiskRecord record) {
  VARVE_CO_ASSIGN_OR_RETURN(PublishedHead published,
                            co_await read_published_head(context.meta, context.store, record));
  VARVE_CO_ASSIGN_OR_RETURN(const history::DiskHead head,
                            co_await history::load_disk_head(context.history, published.head_hash));
  if (!has_deletion_expired(published.record.value, head, context.get_cluster_time())) {
    co_return Status();
  }
  VARVE_CO_RETURN_IF_ERROR(co_await fence_owner(context, published.record.value));
  co_return co_await drop_disk(context, std::move(published.record));
}

// record is temporary and unowned. Its creator's connection would keep it owned, except for the
// time that it takes to connect again, or to publish the disk after the last write.
Task<bool> is_abandoned(ServerContext& context, const DiskRecord& record) {
  if (record.is_deleted()) co_return true;
  // Before cluster version 4, a restore's disk is in the project of the restored one.
  const bool is_restore = get_local_name(record.name()).starts_with(restore_name_prefix);
  Duration lifetime = is_restore ? restore_disk_lifetime : import_disk_lifetime;
  WallTime time{Duration(record.created_at_ns())};
  const auto head =
      co_await history::load_disk_head(context.history, parse_hash(record.head()).value_or(Hash()));
  if (head.ok()) time = std::max(time, head->last_timestamp);
  if (!head.ok()) lifetime = restore_disk_lifetime;
  co_return context.get_cluster_time().wall_time - time > lifetime;
}

Task<Status> expire_disk(ServerContext& context, const VersionedDisk& disk,
                         const ExpiryPass& pass) {
  const DiskRecord& record = disk.value;
  if (record.owner_stream_id() != 0 && record.is_deleted() && context.store.is_full()) {
    co_return co_await drop_owned_disk_if_expired(context, record);
  }
  if (record.owner_stream_id() != 0 || record.has_hold() ||
      (record.is_image() && !record.is_deleted()))
    co_return Status();
  if (!record.is_temporary()) co_return co_await maintain_unowned_disk(context, disk, pass);
  if (co_await is_abandoned(context, record)) co_return co_await drop_disk(context, disk);
  co_return Status();
}

Task<Status> maintain_stream(ServerContext& context, const log::StreamRecord& stream,
                             const ExpiryPass& pass) {
  const meta::NodeRecord* node = context.membership.find_node(NodeId{stream.node_id()});
  if (stream.is_fenced() || node == nullptr || node->state() != meta::NODE_STATE_UP)
    co_return Status();
  MaintenanceRequest request;
  request.set_thread_index(stream.thread_index());
  request.mutable_live_image_ids()->Add(pass.live_image_ids.begin(), pass.live_image_ids.end());
  // The request may wait for two gradual folds.
  co_return (co_await call_server_node<MaintenanceResponse>(context, NodeId{stream.node_id()},
                                                            maintenance_method, request,
                                                            2 * context.options.orphan_timeout))
      .status();
}

// Fills in pass, and returns the catalog for it.
Task<Result<CatalogSnapshot>> begin_pass(ServerContext& context, ExpiryPass& pass) {
  VARVE_CO_ASSIGN_OR_RETURN(pass.gc_epoch, co_await meta::read_gc_epoch(context.meta));
  VARVE_CO_ASSIGN_OR_RETURN(CatalogSnapshot catalog, co_await read_catalog(context.meta));
  VARVE_CO_RETURN_IF_ERROR(
      co_await meta::check_recovery_is_confirmed(context.meta, catalog.revision));
  for (const auto& [record, revision] : catalog.disks) {
    if (record.is_image()) pass.live_image_ids.insert(record.id());
  }
  co_return catalog;
}

// A head that cannot be read is left to the collection cycle, which reports it.
Task<bool> has_expired_unowned_history(ServerContext& context, const DiskRecord& record) {
  if (record.owner_stream_id() != 0 || (record.is_image() && !record.is_deleted())) co_return false;
  if (record.is_temporary()) co_return co_await is_abandoned(context, record);
  const Result<Hash> head_hash = parse_hash(record.head());
  if (!head_hash.ok()) co_return false;
  const auto head = co_await history::load_disk_head(context.history, *head_hash);
  const meta::ClusterTime now = context.get_cluster_time();
  co_return head.ok() &&
      (has_deletion_expired(record, *head, now) ||
       history::has_expired_interval(*head, now, get_retention_policy(record, now, expiry_state)));
}

// The result is only a hint. The pauses bound the rate of reads from etcd and from the store.
Task<Result<std::set<uint64_t>>> find_expired_unowned_disks(ServerContext& context) {
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult listing,
                            co_await context.meta.list(disk_key_prefix));
  std::set<uint64_t> ids;
  for (const meta::KeyValue& entry : listing.entries) {
    VARVE_CO_ASSIGN_OR_RETURN(const VersionedDisk disk, meta::parse_versioned<DiskRecord>(entry));
    if (co_await has_expired_unowned_history(context, disk.value)) ids.insert(disk.value.id());
    co_await sleep_for(scan_pause_per_disk);
  }
  co_return ids;
}

}  // namespace

Task<Status> expire_unowned_history(ServerContext& context, Semaphore& pass_mutex) {
  VARVE_CO_ASSIGN_OR_RETURN(const std::set<uint64_t> ids,
                            co_await find_expired_unowned_disks(context));
  if (ids.empty()) co_return Status();
  const Semaphore::Permit lock = co_await pass_mutex.acquire();
  ExpiryPass pass;
  VARVE_CO_ASSIGN_OR_RETURN(CatalogSnapshot catalog, co_await begin_pass(context, pass));
  std::erase_if(catalog.disks,
                [&](const VersionedDisk& disk) { return !ids.contains(disk.value.id()); });
  co_return co_await attempt_each_concurrently(
      catalog.disks.size(), max_concurrent_disk_count,
      [&](size_t index) { return expire_disk(context, catalog.disks[index], pass); });
}

Task<Status> expire_all_history(ServerContext& context, Semaphore& pass_mutex) {
  const Semaphore::Permit lock = co_await pass_mutex.acquire();
  ExpiryPass pass;
  VARVE_CO_ASSIGN_OR_RETURN(const CatalogSnapshot catalog, co_await begin_pass(context, pass));
  std::vector<const log::StreamRecord*> streams;
  for (const auto& [stream_id, stream] : catalog.streams) streams.push_back(&stream.value);

  Status status = co_await attempt_each_concurrently(
      streams.size(),
      std::max(min_concurrent_stream_count, streams.size() / concurrent_stream_divisor),
      [&](size_t index) { return maintain_stream(context, *streams[index], pass); });
  status.Update(co_await attempt_each_concurrently(
      catalog.disks.size(), max_concurrent_disk_count,
      [&](size_t index) { return expire_disk(context, catalog.disks[index], pass); }));
  if (!status.ok()) spdlog::warn("some history was not expired error={}", status);
  // On a full cluster, the failure explains why a cycle frees nothing.
  co_return context.store.is_full() ? status : Status();
}

}  // namespace varve::disk
