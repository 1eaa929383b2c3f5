#pragma once

#include <functional>

#include "disk/catalog/disk_roots.h"
#include "gc/cycle_record.h"
#include "gc/gc_schedule.h"
#include "gc/gc_status.h"
#include "meta/cluster/node_context.h"

namespace varve::gc {

// What a cycle needs from the disk layer. All are called on the coordinator's event loop.
struct GcDiskCallbacks {
  std::function<Task<Status>()> expire_history;
  std::function<Task<Status>(GcEpoch, StreamId)> mark_unfolded_blocks;
  // At a revision, or the latest if that is zero.
  std::function<Task<Result<disk::DiskRoots>>(meta::Revision)> list_roots;
};

// Begins cycles, and drives them through the GcService of every store node. Several coordinators
// may run at once: the one that started last continues the cycle, and the others get kAborted.
// Cancelling a call at any point is safe. Thread: one event loop; one call at a time.
class GcCoordinator {
 public:
  GcCoordinator(meta::NodeContext context, store::ObjectStore& store, GcDiskCallbacks callbacks,
                GcOptions options = {});

  // Finishes the open cycle, if there is one. Then runs a whole new one if is_cycle_due, or if
  // requests has one that is new. The outcome goes into the GcCycleRecord, which is returned. A
  // node that is down keeps its garbage, which is a warning and not an error. With
  // needs_narrowing the new cycle sweeps even if the schedule is not automatic. With
  // is_history_expired, a scheduled cycle relies on the expiry of a preceding estimate_cycle.
  Task<Result<GcCycleRecord>> run_cycles(GcRequests requests, bool is_cycle_due,
                                         bool needs_narrowing = false,
                                         bool is_history_expired = false);
  // Expires history, and reads the heads.
  Task<Result<GcEstimate>> estimate_cycle();
  // Returns the usage of the nodes that respond.
  Task<UsageList> read_usage(GcEpoch epoch, GcEpoch ended_epoch);
  const GcOptions& get_options() const { return options_; }
  const GcStatus& get_status() const { return status_; }

 private:
  Task<Status> begin_cycle(CycleRecordWriter& writer, const GcRequests& requests,
                           bool needs_narrowing, bool is_history_expired);
  Task<Status> finish_cycle(CycleRecordWriter& writer);
  // Marks and sweeps on the nodes that have not done so, and saves the cycle's sweep_summary.
  Task<Status> mark_and_sweep(CycleRecordWriter& writer, GcStatus& status);
  // Repeats that for the nodes that have returned, until is_cycle_over.
  Task<> sweep_deferred_nodes(CycleRecordWriter& writer, const bool& is_cycle_over,
                              Condition& has_changed);
  Task<Status> mark_logs(CycleRecordWriter& writer);
  // Counts a node that is absent from usage as an average one.
  uint64_t count_objects(const UsageList& usage) const;
  int64_t get_time_ns() const;

  meta::NodeContext context_;
  store::ObjectStore& store_;
  GcDiskCallbacks callbacks_;
  GcOptions options_;
  GcStatus status_;
};

}  // namespace varve::gc
