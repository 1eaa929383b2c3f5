#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "control/admin.pb.h"
#include "disk/catalog/disk_record.pb.h"
#include "history/history_context.h"
#include "meta/cluster/node_context.h"

namespace varve::control {

// Sets the activity of disks, with one request per owning node and one object read per unowned
// disk. It takes no disk over, and leaves out what it cannot learn in time. Thread: the control
// loop.
class ActivityCollector {
 public:
  ActivityCollector(meta::NodeContext context, history::HistoryContext& history)
      : context_(context), history_(history) {}

  // disk must stay valid until collect_activities returns.
  void add_disk(admin::Disk& disk, const disk::DiskRecord& record);
  Task<> collect_activities();

 private:
  Task<> query_owner(NodeId node_id, disk::ActivityRequest request);
  Task<> read_heads();
  Task<> add_shares_of_removed_images();

  meta::NodeContext context_;
  history::HistoryContext& history_;
  std::vector<admin::Disk*> disks_;
  std::map<NodeId, disk::ActivityRequest> requests_;         // By owner.
  absl::flat_hash_map<uint64_t, admin::Disk*> owned_disks_;  // By id.
  std::vector<std::pair<admin::Disk*, Hash>> unread_heads_;
};

// Returns the disks with recent requests or a restriction, each with only its id, owner and
// activity. Adds a warning for each server that does not respond.
Task<std::vector<admin::Disk>> collect_busy_disks(
    meta::NodeContext context, google::protobuf::RepeatedPtrField<std::string>& warnings);

}  // namespace varve::control
