#pragma once

#include <set>

#include "base/safety_rule.h"
#include "disk/catalog/catalog.h"
#include "disk/state/attachment_table.h"
#include "disk/state/disk_admission.h"
#include "disk/state/fold_failure.h"
#include "disk/state/latency_meter.h"
#include "disk/state/load_meter.h"
#include "disk/state/merge_state.h"
#include "disk/state/recovered_payloads.h"
#include "history/disk_history.h"
#include "meta/cluster_clock.h"
#include "runtime/semaphore.h"

namespace varve::disk {

using FloorLeads = google::protobuf::RepeatedPtrField<FloorLead>;

struct ReadTotals {
  uint64_t request_count = 0;
  uint64_t byte_count = 0;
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
  // An operation of several disks holds this one until its decision; see intents.h.
  bool is_held() const { return record.value.has_hold() && !is_closed(); }
  bool accepts_writes() const {
    return state_ == DiskState::serving && holding_cut_ids.empty() &&
           (!is_held() || !is_rule_enforced("disk.hold_blocks_writes"));
  }

  // Adds the entry that has the next sequence number.
  void append_entry(UnfoldedEntry entry);
  // Installs a head that has been published.
  void apply_update(history::HistoryUpdate update);
  // From the moment that a new head is being prepared until it is installed or dropped.
  bool is_head_changing() const { return is_head_changing_; }
  void begin_head_change() { is_head_changing_ = true; }
  void end_head_change();

  // As of the latest collection cycle. Until the first call, every image counts as live.
  void set_live_image_ids(std::shared_ptr<const std::set<uint64_t>> ids) {
    live_image_ids_ = std::move(ids);
  }
  std::optional<history::MergePlan> plan_merge() const;
  // True while a merge runs on a stack that has grown to twice its limit.
  bool is_merge_lagging() const;

  // Of the last entry, durable or not.
  WallTime get_last_timestamp() const { return last_timestamp_; }
  // No later entry of this epoch gets a timestamp below timestamp.
  void raise_min_timestamp(WallTime timestamp) {
    min_timestamp_ = std::max(min_timestamp_, timestamp);
  }
  // Returns the timestamp for the next entry.
  WallTime issue_timestamp(const meta::ClusterClock& clock, MonotonicTime now);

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
  // Notified when entries become visible or folded, writes are unblocked, or anything is closed.
  Condition changed;
  AttachmentTable attachments;
  DiskAdmission admission;
  LoadMeter load;
  LatencyMeter latency;
  // With those of this epoch. The record may lag behind them.
  ReadTotals reads{record.value.read_count(), record.value.read_bytes()};
  MergeState merge;
  FoldFailure fold_failure;
  std::set<uint64_t> holding_cut_ids;  // Writes wait for the second passes of these cuts.
  FloorLeads floor_leads = record.value.floor_leads();  // The record may lag behind them.
  bool is_lead_write_queued = false;
  // Held by the operation that changes the record or writes to the history past the log.
  Semaphore operation_mutex{1};

 private:
  void change_state(DiskState next_state);

  DiskState state_ = DiskState::serving;
  bool is_head_changing_ = false;
  WallTime last_timestamp_;
  WallTime min_timestamp_;
  MonotonicTime next_clock_report_time_ = MonotonicTime::min();
  std::shared_ptr<const std::set<uint64_t>> live_image_ids_;
};

}  // namespace varve::disk
