#pragma once

#include <set>

#include "disk/catalog/catalog.h"

namespace varve::disk {

class DiskServer;

// The controller's part of failover: it finds the streams whose writer is gone or alone lacks etcd,
// has live servers take over the disks that no client asked for, and deletes the streams and pins
// that are left.
class OrphanRecovery {
 public:
  explicit OrphanRecovery(DiskServer& server) : server_(server) {}

  // Advances the work by one step; call it about once a second.
  Task<Status> run_pass();

 private:
  Task<std::set<StreamId>> find_orphaned_streams(const StreamRecords& streams);
  Task<bool> is_stream_orphaned(StreamId stream_id, log::StreamRecord stream);
  Task<Status> recover_stream(StreamId stream_id, const CatalogSnapshot& catalog);
  Task<Status> assign_disk(DiskId disk_id, NodeId node_id);

  DiskServer& server_;
  // When each stream's writer first failed to respond.
  std::map<StreamId, MonotonicTime> unresponsive_start_times_;
  // Since when each writer has lacked etcd, while this node has reached it.
  std::map<StreamId, MonotonicTime> etcd_outage_start_times_;
  MonotonicTime listing_time_;  // Of the last pass that reached etcd.
  MonotonicTime next_catalog_read_time_ = MonotonicTime::min();
  size_t next_node_index_ = 0;
};

}  // namespace varve::disk
