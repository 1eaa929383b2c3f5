#pragma once

#include "control/admin.pb.h"
#include "control/disk_admin_proxy.h"
#include "history/history_context.h"
#include "meta/cluster/node_context.h"

namespace varve::control {

// Lists and describes disks for the admin API. Thread: the control loop.
class DiskInspector {
 public:
  DiskInspector(meta::NodeContext context, DiskAdminProxy disks, history::HistoryContext& history,
                size_t page_disk_count)
      : context_(context), disks_(disks), history_(history), page_disk_count_(page_disk_count) {}

  // Temporary disks are not listed.
  Task<Result<admin::QueryResponse>> list_disk_page(admin::ListDisks request);
  Task<Result<admin::QueryResponse>> list_busy_disks(admin::ListBusyDisks request);
  // Measuring the usage reads the addresses of much of the disk's map.
  Task<Result<admin::DiskDetails>> describe_disk(std::string name, bool measures_usage = false);
  Task<Result<admin::QueryResponse>> list_lost_streams();
  Task<Result<admin::QueryResponse>> report_attachments(std::string name);

 private:
  meta::NodeContext context_;
  DiskAdminProxy disks_;
  history::HistoryContext& history_;
  size_t page_disk_count_;
};

// Returns every disk and image that is not temporary, in no particular order.
Task<Result<std::vector<admin::Disk>>> read_all_disks(meta::MetaStore& meta);

}  // namespace varve::control
