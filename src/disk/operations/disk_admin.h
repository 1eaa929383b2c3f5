#pragma once

#include <optional>

#include "disk/catalog/disk_point.h"
#include "disk/catalog/disk_roots.h"
#include "disk/disk_record.pb.h"
#include "disk/operations/loss_acceptance.h"
#include "disk/ownership/isolation_planner.h"
#include "disk/ownership/orphan_recovery.h"
#include "disk/server_context.h"
#include "meta/commit_batcher.h"

namespace varve::disk {

class DiskServer;
struct ResolvedVersion;

struct NewDisk {
  std::string name;
  DiskSettings settings;
  bool is_image = false;
  bool is_temporary = false;
  // A size in bytes for an empty disk, or the state to clone.
  std::variant<uint64_t, DiskVersion> source;
};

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
};

// An inclusive range of entries. A time as first selects the entries at or after it, and as last
// those at or before it. LatestPoint leaves that end open.
struct EntryRange {
  DiskPoint first;
  DiskPoint last;
};

// A range of entries, resolved against a head that contains all of them.
struct ResolvedRange {
  Hash head_hash;
  SequenceNumber first_sequence{};
  SequenceNumber last_sequence{};  // Below first_sequence if the range is empty.
};

// Administrative operations on any disk of the cluster, from any node. Each reaches the owner if it
// needs to, taking the disk over if the owner has failed. Where a live disk has no such name, the
// operations that only read history accept the most recently deleted disk of that name.
// Thread: the event loop of server.
class DiskAdmin {
 public:
  explicit DiskAdmin(DiskServer& server);

  Task<Result<DiskRecord>> create_disk(NewDisk disk);
  Task<Result<DiskDescription>> describe_disk(std::string name);
  // Has the owner fold, so that history/history_queries.h can serve the whole range.
  Task<Result<ResolvedRange>> resolve_range(std::string name, EntryRange range);

  // Fails as a restore in place, a replay or a deletion does without is_forced.
  Task<Status> check_no_writer(std::string name);
  // Each returns the disk's last sequence afterwards.
  Task<Result<SequenceNumber>> restore_in_place(DiskVersion version, bool is_forced);
  Task<Result<SequenceNumber>> replay_entries(std::string source_name, EntryRange range,
                                              std::string target_name, bool is_forced = false);
  Task<Result<SequenceNumber>> resize_disk(std::string name, uint64_t size_bytes);

  Task<Status> change_settings(std::string name, SettingsChange change);
  Task<Status> move_disk(std::string name, NodeId node_id);
  // A temporary disk is dropped at once; a disk or an image stays restorable for its retention.
  Task<Status> delete_disk(std::string name, bool is_forced = false);
  Task<Status> undelete_disk(std::string name);
  Task<Status> purge_disk(std::string name);

  // After more than two losses: see disk/loss_acceptance.h.
  Task<Result<std::vector<LostStream>>> list_lost_streams() { return find_lost_streams(context_); }
  Task<Status> accept_loss(StreamId stream_id) { return end_lost_stream(context_, stream_id); }
  Task<Status> discard_disk(std::string name);

  // For the controller. Folds and releases the disks of fenced streams and of streams whose writer
  // has been unresponsive for seconds, then deletes the streams and pins that nothing needs.
  Task<Status> recover_orphans();
  // For the controller. Moves disks off busy server threads.
  Task<Status> balance_load();
  // For the controller, before a collection cycle. Flushes and expires every disk for which that is
  // due, and drops deleted disks whose retention has ended.
  Task<Status> expire_history();
  // Marks, for the cycle of gc_epoch, the blocks that only a stream's log refers to.
  Task<Status> mark_log(GcEpoch gc_epoch, StreamId stream_id);

 private:
  Task<Result<DiskRecord>> find_writable_disk(std::string name);
  Task<Result<history::Checkpoint>> write_initial_checkpoint(NewDisk& disk,
                                                             store::ObjectWriter& writer);
  Task<Status> try_create_disk(NewDisk& disk, DiskRecord& record);
  Task<Result<DiskDescription>> try_describe_disk(DiskRecord record);
  Task<Status> check_replay_range(const ResolvedVersion& source, SequenceNumber first_sequence,
                                  const DiskRecord& target);
  Task<Status> try_delete_disk(DiskId disk_id, bool is_forced);

  DiskServer& server_;
  ServerContext& context_;
  OrphanRecovery orphan_recovery_;
  IsolationPlanner isolation_planner_;
  meta::CommitBatcher creations_{context_.meta};
};

}  // namespace varve::disk
