#pragma once

#include "control/admin.pb.h"
#include "control/diff_cache.h"
#include "control/disk_admin_proxy.h"
#include "history/disk_head.h"
#include "history/history_context.h"

namespace varve::control {

// Serves the admin API's queries about history from the store, so that they cost the server
// threads nothing but a fold. Thread: the control loop.
class HistoryReader {
 public:
  HistoryReader(DiskAdminProxy disks, history::HistoryContext& history, size_t log_page_entry_count)
      : disks_(disks), history_(history), log_page_entry_count_(log_page_entry_count) {}

  Task<Result<admin::QueryResponse>> read_log_page(admin::ReadHistory request);
  Task<Result<admin::QueryResponse>> read_diff_page(admin::ReadHistory request);
  Task<Result<admin::QueryResponse>> read_timeline_buckets(admin::ReadTimeline request);
  // A sequence is returned as it is; whoever uses it checks it against the window.
  Task<Result<uint64_t>> resolve_point(std::string name, admin::Point point);

 private:
  using PageReader = std::function<Task<Result<admin::QueryResponse>>(admin::HistoryCursor)>;

  Task<Result<history::DiskHead>> load_head(admin::HistoryCursor cursor);
  Task<Result<admin::HistoryCursor>> open_cursor(std::string name, disk::EntryRange range);
  // Repeats read_page with the disk's current head if that of cursor has been collected.
  Task<Result<admin::QueryResponse>> read_with_cursor(admin::HistoryCursor cursor,
                                                      PageReader read_page);
  Task<Result<admin::QueryResponse>> read_entries(size_t max_entry_count,
                                                  admin::HistoryCursor cursor);
  Task<Result<admin::QueryResponse>> read_extents(size_t max_extent_count,
                                                  admin::HistoryCursor cursor);
  // Returns the page at cursor. compare computes it unless an earlier page has.
  Task<Result<admin::QueryResponse>> read_cached_diff(
      admin::HistoryCursor cursor, size_t max_extent_count,
      std::function<Task<Result<history::DiffPage>>()> compare);
  // One or both ends of range are snapshots.
  Task<Result<admin::QueryResponse>> read_snapshot_diff(admin::Range range, uint64_t offset,
                                                        size_t max_extent_count);
  Task<Result<admin::QueryResponse>> read_buckets(admin::HistoryCursor cursor,
                                                  admin::ReadTimeline request);
  Task<Result<WallTime>> read_entry_time(history::DiskHead head, uint64_t sequence);

  DiskAdminProxy disks_;
  history::HistoryContext& history_;
  size_t log_page_entry_count_;
  DiffCache diff_cache_;
};

}  // namespace varve::control
