#pragma once

#include <set>

#include "disk/catalog/catalog.h"
#include "disk/io/disk_admission.h"
#include "disk/io/recovered_payloads.h"
#include "disk/io/request_meter.h"
#include "history/disk_history.h"
#include "runtime/semaphore.h"

namespace varve::disk {

// What a disk knows of one client connection.
struct OpenAttachment {
  Status close_reason;  // Not ok once the connection must close.
  Condition is_closed;
  bool has_written = false;
  bool is_resumable = false;  // The client is a gateway.
  std::string client_name;
  std::string client_address;
  uint64_t gateway_id = 0;
};

// A merge whose layers are stored, waiting for the fold that installs it.
struct FinishedMerge {
  history::MergeResult result;
  std::shared_ptr<store::ObjectWriter> writer;
};

// The valid transitions are serving <-> quiesced, and from either to closed, which is final.
enum class DiskState : uint8_t {
  serving,
  quiesced,  // An operation holds the writes back. Reads continue.
  closed,
};

// A disk for the time during which one stream owns it, under one epoch. Its contents are the block
// map of history, patched with the visible entries of unfolded. Thread: the stream's event loop.
class OwnedDisk {
 public:
  OwnedDisk(VersionedDisk initial_record, std::unique_ptr<history::DiskHistory> initial_history);

  DiskId get_id() const { return DiskId{record.value.id()}; }
  DiskEpoch get_epoch() const { return DiskEpoch{record.value.epoch()}; }
  const DiskSettings& get_settings() const { return record.value.settings(); }
  bool is_closed() const { return state_ == DiskState::closed; }
  bool accepts_writes() const { return state_ == DiskState::serving; }

  // True if no client would notice a change of owner.
  bool is_movable() const;
  // Of the newest attachment; zero if that is no gateway's.
  uint64_t get_gateway_id() const {
    return open_attachments.empty() ? 0 : open_attachments.rbegin()->second->gateway_id;
  }

  // Adds the entry that has the next sequence number.
  void append_entry(UnfoldedEntry entry);
  // Installs a head that has been published.
  void apply_update(history::HistoryUpdate update);
  std::optional<history::MergePlan> plan_merge() const;
  // True while a merge runs on a stack that has grown to twice its limit.
  bool is_merge_lagging() const;
  // Returns an id that is newer than that of every attachment so far.
  AttachmentId allocate_attachment_id();
  // Returns the timestamp for the next entry.
  WallTime get_next_timestamp(WallTime now) const { return std::max(now, last_timestamp); }

  void close_attachment(OpenAttachment& attachment, Status reason);
  // The caller holds operation_mutex. These have no effect on a closed disk.
  void block_writes() { change_state(DiskState::quiesced); }
  void unblock_writes() { change_state(DiskState::serving); }
  // Permanently stops serving the disk under this epoch.
  void close(const Status& reason);
  // Precedes the commit of a record that gives the disk up.
  void close_for_release();

  // While the stream is not fenced, only the owner writes the record.
  VersionedDisk record;
  std::unique_ptr<history::DiskHistory> history;
  UnfoldedEntries unfolded;
  RecoveredPayloads recovered;
  // As of the last entry, durable or not.
  history::AttachmentState attachment_state;
  WallTime last_timestamp;

  std::map<AttachmentId, OpenAttachment*> open_attachments;
  uint32_t attachment_count = 0;  // Under this epoch, closed ones included.
  // No newer attachment has written. Those of earlier epochs are unknown, so all of them count.
  AttachmentId newest_writer{};
  // Until then a gateway that has lost its connection may still be on its way here.
  MonotonicTime resumption_deadline = MonotonicTime::min();
  MonotonicTime last_use_time;
  DiskAdmission admission;
  // In the units of DiskLoad: since the last sample, and averaged per second.
  uint64_t unsampled_cost = 0;
  double cost_per_second = 0;
  RequestMeter read_meter;
  RequestMeter write_meter;

  // Held by the operation that changes the record or writes to the history past the log.
  Semaphore operation_mutex{1};
  // From the moment that a new head is being prepared until it is installed or dropped.
  bool is_head_changing = false;
  // As of the latest collection cycle; null before the first.
  std::shared_ptr<const std::set<uint64_t>> live_image_ids;
  bool is_merge_started = false;
  std::optional<FinishedMerge> finished_merge;

  // Notified when entries become visible or folded, writes are unblocked, or anything is closed.
  Condition changed;

 private:
  void change_state(DiskState next_state);

  DiskState state_ = DiskState::serving;
};

}  // namespace varve::disk
