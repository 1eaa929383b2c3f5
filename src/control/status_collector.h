#pragma once

#include <map>
#include <set>

#include "control/status.pb.h"
#include "gc/gc_records.pb.h"
#include "log/stream_redundancy.h"
#include "meta/cluster/node_context.h"
#include "runtime/task_group.h"
#include "store/placement/store_status.h"

namespace varve::control {

struct StatusOptions {
  Duration probe_timeout = 1s;
  // A client of each single etcd member, by endpoint. They belong to the control loop.
  std::map<std::string, meta::MetaStore*> etcd_members;
  // Returns the control address of the controller, or an empty string.
  std::function<std::string()> find_controller_address = {};
};

struct CatalogTotals {
  uint64_t record_count = 0;  // Includes deleted and temporary disks.
  uint64_t logical_bytes = 0;
  uint64_t disk_count = 0;
  uint64_t image_count = 0;
};

struct ObservedStream {
  log::StreamRecord record;
  // Zero if its thread has created another stream since.
  meta::Revision creation_revision{};
  bool lacks_writer = false;  // The writer is fenced or has restarted.
};

struct LogRecords {
  std::vector<ObservedStream> streams;
  std::map<NodeId, meta::Revision> start_revisions;  // Of the last process of each node.
  log::LogNodeRecords log_nodes;
  // They may have unfolded entries, and their writers are fenced or have restarted.
  size_t orphaned_stream_count = 0;
};

// What one round of probes found.
struct ClusterObservation {
  std::map<NodeId, meta::NodeRecord> nodes;
  std::map<NodeId, admin::NodeReport> reports;  // Of the nodes that responded.
  std::map<std::string, bool> is_etcd_member_up;
  std::map<NodeId, std::string> start_errors;
  Result<store::StoreStatus> store;
  Result<CatalogTotals> catalog;
  Result<LogRecords> log;
  Status etcd_write_status;  // An error if etcd refuses puts, as it does at its quota.
  Result<gc::GcCycleRecord> collection = gc::GcCycleRecord();
  meta::Revision lost_block_revision{};  // Of meta::lost_block_key.
};

// Decides the health, and explains it. It is "ok" only if every node is up and any two could be
// lost now; "unavailable" if some disk cannot be read, written or folded.
admin::ClusterStatus summarize_cluster(const ClusterObservation& observation);

// Probes every node and etcd member at the time of the call. Thread: the control loop.
class StatusCollector {
 public:
  StatusCollector(meta::NodeContext context, StatusOptions options)
      : context_(context), options_(std::move(options)) {}

  Task<admin::ClusterStatus> collect_status();
  // Writes to etcd, so that the log's records are not stale.
  Task<Result<ClusterObservation>> observe_current_state();
  // The cached totals of the catalog, in the fields that they have in a status. Fails with
  // kNotFound for a catalog that is small enough to count for each status.
  Task<Result<admin::ClusterStatus>> report_large_catalog();

 private:
  // Reads the log's records at log_revision, unless that is zero.
  Task<ClusterObservation> observe_cluster(meta::Revision log_revision);
  Duration get_probe_timeout() const;
  Task<> probe_node(meta::NodeRecord node, ClusterObservation& observation);
  Task<> probe_etcd_member(std::string endpoint, ClusterObservation& observation);
  Task<> probe_mounts(ClusterObservation& observation);
  Task<> probe_store(ClusterObservation& observation);
  Task<> probe_etcd_writes(ClusterObservation& observation);
  Task<> probe_log(meta::Revision revision, ClusterObservation& observation);
  Task<> probe_collection(ClusterObservation& observation);
  Task<> probe_catalog(ClusterObservation& observation);
  MonotonicTime compute_cache_expiry_time() const;
  Task<> refresh_catalog_totals();
  Task<Result<CatalogTotals>> read_catalog_totals();

  meta::NodeContext context_;
  StatusOptions options_;
  // The totals of a large catalog are reused, and refreshed in the background.
  CatalogTotals cached_totals_;
  meta::Revision cached_revision_{};
  MonotonicTime cache_expiry_time_ = MonotonicTime::min();
  TaskGroup refresh_task_;
};

}  // namespace varve::control
