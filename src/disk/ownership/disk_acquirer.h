#pragma once

#include "disk/catalog/stream_table.h"
#include "disk/ownership/hold_resolver.h"
#include "disk/ownership/owned_stream.h"

namespace varve::disk {

// Makes a stream of this thread the owner of a disk that is unowned, or whose owner the caller has
// decided to fence. The work continues if the caller is cancelled.
class DiskAcquirer {
 public:
  DiskAcquirer(ServerContext& context, HoldResolver& holds) : context_(context), holds_(holds) {}

  // Joins the acquisition of the same disk if one is running. kAborted means that record is stale.
  // If may_decline, a failed owner's disk with a large backlog can be left to another successor.
  // Returns the node that has acquired the disk, or that should.
  Task<Result<NodeId>> acquire_disk(std::shared_ptr<OwnedStream> stream, VersionedDisk record,
                                    bool may_decline);
  // Loads the history that a takeover will need, unless the owner folds again.
  void prefetch_history(const DiskRecord& record, const log::StreamRecord& owner);
  bool is_recovering(StreamId stream_id) const { return recoveries_.contains({stream_id}); }
  // Recovers a stream that owns disks. After a failure the status reports them as unavailable.
  Task<Status> recover_stream(StreamId stream_id);
  void add_to_status(DiskServerStatus& status) const;

 private:
  struct FencedOwner {
    std::shared_ptr<log::RecoveredStream> log;
    StreamTable table;
  };
  // A stream to fence, or the batches that a stream has handed over if first_batch is not zero.
  struct EntrySource {
    StreamId stream_id{};
    BatchNumber first_batch{};
    BatchNumber last_batch{};

    auto operator<=>(const EntrySource&) const = default;
  };
  struct StreamEntries {
    std::shared_ptr<log::RecoveredStream> log;
    std::vector<log::RecoveredEntry> entries;
  };
  struct FailedRecovery {
    Status status;
    MonotonicTime expiry_time;
  };
  using Recovery = Future<Result<std::shared_ptr<const FencedOwner>>>;

  Task<> run_acquisition(std::shared_ptr<OwnedStream> stream, VersionedDisk record,
                         bool may_decline, Future<Result<NodeId>> result);
  Task<Result<NodeId>> load_and_acquire(std::shared_ptr<OwnedStream> stream, VersionedDisk record,
                                        bool may_decline);
  Task<NodeId> select_successor(const OwnedDisk& disk, StreamId failed_stream_id);
  // Loads the disk's head and its unfolded entries, and derives its next record.
  Task<Result<std::shared_ptr<OwnedDisk>>> load_disk(VersionedDisk record);
  // Returns whether the stream has any entry that disk lacked.
  Task<Result<bool>> adopt_recovered_entries(OwnedDisk& disk, FencedStream& fenced_stream,
                                             const StreamEntries& stream);
  Task<> read_stream_entries(FencedStream fenced_stream, DiskId disk_id,
                             Future<Result<StreamEntries>> result);
  // The history of a disk whose owner is being checked. Its head is immutable, so the acquisition
  // can use it if the owner has published no other.
  struct Prefetch {
    std::optional<Hash> head_hash;
    std::unique_ptr<history::DiskHistory> history;
    Future<bool> is_finished;
  };

  Task<> run_prefetch(DiskRecord record, Hash root, std::shared_ptr<Prefetch> prefetch);
  Task<Result<std::unique_ptr<history::DiskHistory>>> open_history(DiskId disk_id, Hash head_hash);

  // The disks of one stream share its recovery.
  Task<Result<std::shared_ptr<const FencedOwner>>> recover_owner(EntrySource source);
  Task<> run_recovery(EntrySource source, Recovery recovery);
  Task<Result<std::shared_ptr<const FencedOwner>>> load_owner(EntrySource source);

  ServerContext& context_;
  HoldResolver& holds_;
  std::map<DiskId, Future<Result<NodeId>>> acquisitions_;
  // A disk is declined once, since the other successor may be unable to acquire it.
  std::map<DiskId, StreamId> declined_disks_;
  std::map<DiskId, std::shared_ptr<Prefetch>> prefetches_;
  std::map<EntrySource, Recovery> recoveries_;
  std::map<StreamId, FailedRecovery> failures_;
  std::shared_ptr<log::PayloadReadWindow> read_window_ = std::make_shared<log::PayloadReadWindow>();
  TaskGroup tasks_;
};

}  // namespace varve::disk
