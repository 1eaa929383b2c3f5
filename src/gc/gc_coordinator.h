#pragma once

#include <functional>

#include "disk/catalog/disk_roots.h"
#include "gc/gc_schedule.h"
#include "gc/gc_status.h"
#include "meta/node_context.h"
#include "runtime/semaphore.h"

namespace varve::gc {

// What a cycle needs from the disk layer. Both are called on the coordinator's event loop.
struct GcDiskCallbacks {
  std::function<Task<Status>()> expire_history;  // DiskAdmin::expire_history.
  std::function<Task<Result<disk::DiskRoots>>(meta::Revision)>
      list_roots;  // DiskAdmin::mark_log_and_list_roots.
};

// Drives garbage collection through the GcService of every store node. Several coordinators may run
// at once: each cycle has its own epoch, and a newer epoch ends an older cycle. Cancelling a call
// at any point is safe. Thread: one event loop.
class GcCoordinator {
 public:
  GcCoordinator(meta::NodeContext context, GcDiskCallbacks callbacks, GcOptions options = {});

  // Waits for a whole cycle that starts after this call: expiry, marking, sweeping and compaction.
  // A node that is down keeps its garbage, which is a warning and not an error.
  Task<Result<GcSummary>> run_cycle();
  // Runs cycles as options.schedule says, and never returns. The controller runs it while it holds
  // that role.
  Task<> run_schedule();
  const GcStatus& get_status() const { return status_; }

 private:
  Task<Status> run_phases();
  Task<Result<GcEpoch>> begin_epoch();
  Task<UsageByNode> read_usage();
  void set_phase(GcPhase phase);
  void record_result(const Status& result, Duration duration);

  meta::NodeContext context_;
  GcDiskCallbacks callbacks_;
  GcOptions options_;
  GcStatus status_;
  Semaphore cycle_mutex_{1};
  uint64_t started_cycle_count_ = 0;
  uint64_t last_successful_cycle_number_ = 0;
  MonotonicTime last_end_time_;
  GcBaseline baseline_;
};

}  // namespace varve::gc
