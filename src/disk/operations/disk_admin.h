#pragma once

#include <optional>

#include "disk/balance/isolation_planner.h"
#include "disk/balance/orphan_recovery.h"
#include "disk/catalog/disk_record.pb.h"
#include "disk/catalog/disk_roots.h"
#include "disk/operations/attachment_admin.h"
#include "disk/operations/cut.h"
#include "disk/operations/disk_creator.h"
#include "disk/operations/disk_deletion.h"
#include "disk/operations/disk_sealing.h"
#include "disk/operations/entry_range.h"
#include "disk/operations/loss_acceptance.h"
#include "disk/operations/operation_runner.h"
#include "disk/operations/snapshot_creation.h"
#include "disk/state/server_context.h"

namespace varve::disk {

struct DiskListing {
  DiskRecord record;
  std::optional<NodeId> owner;
};

struct DiskDescription {
  DiskListing listing;
  SequenceNumber last_sequence{};  // Includes every acknowledged write.
  SequenceNumber oldest_sequence{};
  WallTime oldest_timestamp;
  WallTime last_timestamp;
  Hash head_hash;  // Of the folded state, for history queries.
};

struct SettingsChange {
  std::optional<Duration> retention;
  std::optional<uint64_t> max_iops;
  std::optional<uint64_t> max_bytes_per_second;
  std::optional<LabelChange> labels = {};
  bool only_fits_rate_limits = false;  // As in OwnerRequest::ChangeSettings.
  bool refuses_shorter_retention = false;
  std::optional<bool> is_excluded_from_backup = {};
};

// Administrative operations on any disk of the cluster, from any node. Each reaches the owner if it
// needs to, taking the disk over if the owner has failed. Where a live disk has no such name, the
// operations that only read history accept the most recently deleted disk of that name.
// A change returns kCancelled, and commits nothing more, once its guard has ended.
// Thread: the event loop of server.
class DiskAdmin {
 public:
  explicit DiskAdmin(DiskServer& server);

  Task<Result<DiskRecord>> create_disk(NewDisk disk, meta::OperationGuard guard = {}) {
    return creator_.create_disk(std::move(disk), std::move(guard));
  }
  Task<Result<DiskDescription>> describe_disk(std::string name);
  Task<Result<ResolvedRange>> resolve_range(std::string name, EntryRange range) {
    return resolve_entry_range(server_, std::move(name), range);
  }

  // Nothing pins the head of the result.
  Task<Result<ResolvedVersion>> resolve_version(DiskVersion version);
  Task<Result<std::vector<CutPoint>>> select_cut(std::vector<DiskRecord> disks,
                                                 std::optional<WallTime> time) {
    return disk::select_cut(server_, std::move(disks), time);
  }

  // Each returns the disk's last sequence afterwards.
  Task<Result<SequenceNumber>> restore_in_place(DiskVersion version, bool is_forced,
                                                meta::OperationGuard guard = {});
  Task<Result<SequenceNumber>> replay_entries(std::string source_name, EntryRange range,
                                              std::string target_name, bool is_forced = false,
                                              meta::OperationGuard guard = {}) {
    return replay_entry_range(server_, std::move(source_name), range, std::move(target_name),
                              is_forced, std::move(guard));
  }
  Task<Result<SequenceNumber>> resize_disk(std::string name, uint64_t size_bytes,
                                           meta::OperationGuard guard = {});

  Task<Status> change_settings(std::string name, SettingsChange change,
                               meta::OperationGuard guard = {});
  Task<Status> move_disk(std::string name, NodeId node_id, meta::OperationGuard guard = {});
  Task<Status> delete_disk(std::string name, bool is_forced = false,
                           meta::OperationGuard guard = {}) {
    VARVE_CO_ASSIGN_OR_RETURN(VersionedDisk disk, co_await find_live_disk(context_.meta, name));
    co_return co_await delete_found_disk(std::move(disk), is_forced, std::move(guard));
  }
  Task<Status> delete_found_disk(VersionedDisk disk, bool is_forced, meta::OperationGuard guard) {
    return disk::delete_disk(server_, std::move(disk), is_forced, std::move(guard));
  }
  Task<Status> undelete_disk(std::string name, meta::OperationGuard guard = {}) {
    return disk::undelete_disk(context_, std::move(name), std::move(guard));
  }
  Task<Status> purge_disk(std::string name, meta::OperationGuard guard = {}) {
    return disk::purge_disk(context_, std::move(name), std::move(guard));
  }

  // Changes of several disks: see operation_runner.h.
  Task<Result<OperationRecord>> run_operation(std::string id, OperationRequest request,
                                              meta::OperationGuard guard = {}) {
    return operations_.run_operation(std::move(id), std::move(request), std::move(guard));
  }
  Task<Result<OperationRecord>> cancel_operation(std::string id, meta::OperationGuard guard = {}) {
    return operations_.cancel_operation(std::move(id), std::move(guard));
  }
  Task<Status> resume_operations() { return operations_.resume_abandoned_operations(); }

  Task<Result<SnapshotRecord>> create_snapshot(DiskVersion source, std::string name,
                                               meta::OperationGuard guard = {}) {
    return create_disk_snapshot(server_, std::move(source), std::move(name), std::move(guard));
  }
  Task<Result<std::vector<SnapshotRecord>>> snapshot_group(std::string group_name, std::string name,
                                                           meta::OperationGuard guard = {},
                                                           std::optional<WallTime> time = {}) {
    return create_group_snapshot(server_, std::move(group_name), std::move(name), time,
                                 std::move(guard));
  }

  // See attachment_admin.h.
  Task<Result<exports::AttachmentName>> attach_disk(std::string name, OwnerRequest::Attach request,
                                                    meta::OperationGuard guard = {}) {
    VARVE_CO_ASSIGN_OR_RETURN(DiskRecord record, co_await find_writable_disk(context_.meta, name));
    co_return co_await attach_found_disk(std::move(record), std::move(request), std::move(guard));
  }
  Task<Result<exports::AttachmentName>> attach_found_disk(DiskRecord record,
                                                          OwnerRequest::Attach request,
                                                          meta::OperationGuard guard) {
    return create_named_attachment(server_, std::move(record), std::move(request),
                                   std::move(guard));
  }
  Task<Result<NamedAttachment>> detach_disk(exports::AttachmentName name, bool is_forced,
                                            meta::OperationGuard guard = {}) {
    return remove_named_attachment(server_, std::move(name), is_forced, std::move(guard));
  }
  Task<Result<AttachmentReport>> report_attachments(std::string name) {
    return disk::report_attachments(server_, std::move(name));
  }
  Task<Result<std::vector<std::string>>> unblock_origins(std::string name, std::string origin,
                                                         meta::OperationGuard guard = {}) {
    return disk::unblock_origins(server_, std::move(name), std::move(origin), std::move(guard));
  }

  // After more than two losses: see loss_acceptance.h.
  Task<Result<std::vector<LostStream>>> list_lost_streams() { return find_lost_streams(context_); }
  Task<Status> accept_losses(std::vector<StreamId> stream_ids, bool are_hosts_off,
                             meta::OperationGuard guard = {}) {
    return end_lost_streams(context_, std::move(stream_ids), are_hosts_off, std::move(guard));
  }
  Task<Result<std::optional<DiskRecord>>> create_recovery_clone(RecoveryClone clone,
                                                                std::string name,
                                                                meta::OperationGuard guard = {}) {
    return disk::create_recovery_clone(context_, creator_, std::move(clone), std::move(name),
                                       std::move(guard));
  }
  Task<Result<bool>> discard_disk_with_lost_head(DiskId id, meta::OperationGuard guard = {}) {
    return disk::discard_disk_with_lost_head(context_, id, std::move(guard));
  }
  Task<Status> discard_disk(std::string name, meta::OperationGuard guard = {});

  // For the controller. Folds and releases the disks of fenced streams and of streams whose writer
  // has been unresponsive for seconds, then deletes the streams and pins that nothing needs.
  Task<Status> recover_orphans();
  // For the controller. Moves disks off busy server threads.
  Task<Status> balance_load();
  // For the controller, before a collection cycle. Flushes and expires every disk for which that is
  // due, and drops deleted disks and snapshots whose retention has ended.
  Task<Status> expire_history();
  // For the controller, between cycles. Owners expire their own disks.
  Task<Status> expire_unowned_history();
  // Marks, for the cycle of gc_epoch, the blocks that only a stream's log refers to.
  Task<Status> mark_log(GcEpoch gc_epoch, StreamId stream_id);

 private:
  Task<Result<DiskDescription>> try_describe_disk(DiskRecord record);

  DiskServer& server_;
  ServerContext& context_;
  DiskCreator creator_;
  OrphanRecovery orphan_recovery_;
  IsolationPlanner isolation_planner_;
  Semaphore expiry_mutex_{1};
  OperationRunner operations_{server_};
};

}  // namespace varve::disk
