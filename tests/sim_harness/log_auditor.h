#pragma once

#include "sim_harness/workload_state.h"

namespace varve {

// Reads the log of every disk before its entries expire. While it cannot, it fails the etcd
// transactions that advance the cluster's uptime, which is a legal fault that delays expiry.
// Otherwise an outage would leave the checker too little to identify unacknowledged writes.
class LogAuditor {
 public:
  // retention is the shortest of all disks.
  LogAuditor(WorkloadState& state, Duration retention);
  ~LogAuditor() { state_.cluster.get_etcd().set_commit_hook({}); }

 private:
  Duration get_safe_uptime() const;
  simulator::CommitFault filter_commit(const meta::Transaction& transaction) const;
  Task<> audit_periodically();

  WorkloadState& state_;
  Duration retention_;
  Duration max_uptime_;
  TaskGroup tasks_;
};

}  // namespace varve
