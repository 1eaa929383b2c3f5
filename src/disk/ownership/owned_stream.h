#pragma once

#include "disk/fold/fold_pipeline.h"
#include "disk/ownership/disk_handover.h"
#include "disk/ownership/history_quota_enforcer.h"
#include "disk/state/server_status.h"
#include "meta/commit_batcher.h"

namespace varve::disk {

// A stream and the disks that it owns, from its creation until it is fenced. Attachments and
// operations share ownership of it, so that it outlives them. Thread: one server thread.
class OwnedStream {
 public:
  OwnedStream(ServerContext& context, std::unique_ptr<log::StreamWriter> writer);

  StreamId get_id() const { return state_.writer->get_id(); }
  bool is_fenced() const { return state_.writer->is_fenced(); }
  StreamState& get_state() { return state_; }
  FoldPipeline& get_fold_pipeline() { return fold_pipeline_; }
  DiskHandover& get_handover() { return handover_; }
  const HistoryQuotaEnforcer& get_history_quota() const { return history_quota_; }
  void add_to_status(DiskServerStatus& status) const;
  // task is cancelled when the stream is destroyed, so it must not share ownership of the stream.
  void spawn(Task<> task) { tasks_.spawn(std::move(task)); }

  // Returns null unless the stream serves the disk.
  std::shared_ptr<OwnedDisk> find_disk(DiskId disk_id) const;
  // Makes this stream the owner under disk->record, whose revision is still that of the record
  // that it replaces. kAborted means that the record has changed or the stream is fenced.
  Task<Status> acquire_disk(std::shared_ptr<OwnedDisk> disk);
  // Replaces the record of disk. The caller holds disk.operation_mutex.
  Task<Status> update_record(OwnedDisk& disk, DiskRecord record,
                             meta::Transaction transaction = {});
  // Stops serving disk, which has no unfolded entry, and replaces its record with an unowned copy
  // of record that holds its head. The caller holds disk.operation_mutex.
  Task<Status> release_disk(OwnedDisk& disk, DiskRecord record, meta::Transaction transaction = {});

  // Sequences an entry of disk and appends it to the log.
  SequenceNumber append_entry(OwnedDisk& disk, log::EntryHeader header, ByteSpan payload,
                              log::WriteClass write_class);

  bool has_lease() const { return state_.writer->has_lease(); }
  // kUnavailable after the deadline or once the stream is fenced.
  Task<Status> wait_for_lease(MonotonicTime deadline);
  // True if the stream had no successor at this call. It gives up once the lease has expired.
  Task<bool> confirm_ownership();
  Task<> wait_until_fenced();

 private:
  Task<> fetch_gc_epoch();
  Task<> follow_expiry_state();
  Task<> follow_log_progress();
  void persist_detachment(OwnedDisk& disk, SessionId id);
  Task<> maintain_records();
  Task<> release_or_update_disk(std::shared_ptr<OwnedDisk> disk, Semaphore::Permit operation_lock);
  bool is_release_due(const OwnedDisk& disk) const;

  StreamState state_;
  FoldPipeline fold_pipeline_{state_};
  meta::CommitBatcher committer_;
  DiskHandover handover_{state_, fold_pipeline_};
  HistoryQuotaEnforcer history_quota_{state_};
  size_t acquiring_disk_count_ = 0;
  Condition log_progressed_;
  Condition became_fenced_;
  Condition record_may_be_outdated_;
  TaskGroup tasks_;
};

// A disk together with the stream that owns it on this thread.
struct LocalDisk {
  std::shared_ptr<OwnedStream> stream;
  std::shared_ptr<OwnedDisk> disk;
};

}  // namespace varve::disk
