#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "disk/catalog/catalog.h"
#include "disk/catalog/project_record.pb.h"
#include "disk/protocol/disk_activity.pb.h"

namespace varve::control {

inline constexpr const char* usage_key_prefix = "usage/";

// Keys have the project's id, so a later project of the same name starts at zero.
std::string get_usage_prefix(uint64_t project_id);

struct DiskSample {
  disk::DiskRecord record;
  std::vector<disk::SnapshotRecord> snapshots = {};
  // Absent if it is unknown, or if UsageLedger::needs_activity was false.
  std::optional<disk::DiskActivity> activity = {};
  bool is_removed = false;  // record is from disk/catalog/removed_disks.h.
};

// The usage of one project: a row for each disk and image, in pages of etcd. The byte-hours follow
// from the time and the rates of a page, so the pages of idle disks are not written.
// Invariants: no total decreases, and no request is counted twice. Every commit compares the first
// page, so of two nodes that have read the same pages only one changes any.
class UsageLedger {
 public:
  UsageLedger(UsageLedger&&) = default;
  UsageLedger& operator=(UsageLedger&&) = default;

  // entries are all keys below get_usage_prefix(project_id) at one revision.
  static Result<UsageLedger> parse(uint64_t project_id, std::span<const meta::KeyValue> entries);

  // False if sample's disk is unowned, and has not changed since its row was updated.
  bool needs_activity(const DiskSample& sample) const;
  // Before advance_time, this is the time of the last commit.
  WallTime get_update_time() const {
    return WallTime(Duration(pages_.empty() ? 0 : pages_.front().value.updated_at_ns()));
  }
  // Adds the byte-hours up to now.
  void advance_time(WallTime now);
  // samples are of all disks and removed disks at the revision of the pages. Applying one again
  // changes nothing, so a removed disk's key is deleted after the commit, and its row after that.
  void apply_samples(std::span<const DiskSample> samples, WallTime now);
  // kAborted if another node has changed the pages.
  Task<Status> commit_changes(meta::MetaStore& meta);

  // By disk id. The next change of the ledger invalidates them.
  std::vector<const disk::DiskUsageRow*> list_rows() const;
  // Includes the totals of the purged disks.
  disk::DiskUsageRow sum_rows() const;

 private:
  struct Page {
    disk::UsagePage value;
    meta::Revision revision{};
    bool has_changed = false;
  };
  struct RowPosition {
    size_t page_index = 0;
    disk::DiskUsageRow* row = nullptr;
  };

  explicit UsageLedger(uint64_t project_id) : project_id_(project_id) {}

  RowPosition add_row(const disk::DiskRecord& record, WallTime now);
  void remove_purged_rows(std::span<const DiskSample> samples);

  uint64_t project_id_;
  std::deque<Page> pages_;                                // By page index.
  absl::flat_hash_map<uint64_t, RowPosition> positions_;  // By disk id.
};

}  // namespace varve::control
