#pragma once

#include "disk/state/rate_limiter.h"
#include "meta/meta_store.h"
#include "runtime/task_group.h"

namespace varve::disk {

// Applies a disk's rate limits to the past states of it that one stream serves. Any stream can
// serve them, so each that holds a pin of the disk gets an equal share. While requests arrive, the
// limits and the pins are read from etcd once a second. Thread: the stream's event loop.
class SnapshotRateLimiter {
 public:
  SnapshotRateLimiter(meta::MetaStore& meta, DiskId disk_id, StreamId stream_id);

  // Call it for each request.
  bool has_limits();
  Task<> wait_for_allowance(uint64_t byte_count);

 private:
  // limiter_ has the disk's whole limits, and a clock that runs share_count_ times slower. A change
  // of share_count_ thus applies to the requests that already wait.
  MonotonicTime get_share_time(MonotonicTime now) const;
  void set_share_count(int64_t share_count);
  Task<Status> load_limits();
  Task<> follow_limits();

  meta::MetaStore& meta_;
  const DiskId disk_id_;
  const StreamId stream_id_;
  DiskSettings settings_;
  int64_t share_count_ = 1;
  MonotonicTime base_time_ = Scheduler::get_current().get_monotonic_time();
  MonotonicTime base_share_time_ = base_time_;  // The clock of limiter_ up to base_time_.
  RateLimiter limiter_;
  bool has_tried_loading_ = false;
  Condition has_changed_;
  Condition has_request_;
  TaskGroup tasks_;
};

}  // namespace varve::disk
