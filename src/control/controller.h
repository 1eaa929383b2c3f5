#pragma once

#include "control/change_journal.h"
#include "control/controller_election.h"
#include "control/disk_admin_proxy.h"
#include "control/failure_detector.h"
#include "control/status_collector.h"
#include "gc/gc_coordinator.h"
#include "meta/time/synchronized_clock.h"
#include "store/placement/partition_table.h"

namespace varve::control {

struct ControllerOptions {
  ElectionOptions election;
  FailureDetectorOptions failure_detector;
  Duration orphan_recovery_interval = 1s;
  Duration drain_interval = 1s;
  Duration balance_interval = 4s;
  Duration metrics_interval = 15s;
  Duration usage_estimate_interval = 5min;
  Duration record_cleanup_interval = 10min;
  Duration version_check_interval = 1s;
  store::BlockLayout block_layout = store::BlockLayout::replicas;
};

// Competes for the controller role, and while it has the role, performs the cluster's background
// tasks. Client I/O never waits for any of them. Thread: the control loop.
class Controller {
 public:
  struct Services {
    DiskAdminProxy disks;
    meta::SynchronizedClock& clock;
    StatusCollector& status_collector;
    ChangeJournal& journal;
    gc::GcCoordinator& gc_coordinator;
    history::HistoryContext& history;
  };

  Controller(meta::NodeContext context, Services services, ControllerOptions options);

  bool is_active() const { return election_.is_controller(); }
  NodeId get_holder_id() const { return election_.get_holder_id(); }

 private:
  Task<> run_leader_tasks();
  Task<> run_tasks_with_settings();
  Task<bool> is_in_outage();
  Task<Status> move_disks_off_draining_nodes();
  Task<Status> remove_obsolete_records();

  meta::NodeContext context_;
  Services services_;
  ControllerOptions options_;
  FailureDetector failure_detector_;
  ControllerElection election_;
  TaskGroup tasks_;
};

}  // namespace varve::control
