#pragma once

#include "disk/io/rate_limiter.h"
#include "meta/meta_store.h"
#include "runtime/task_group.h"

namespace varve::disk {

// Applies a disk's rate limits to the past states of it that one stream serves. Any stream can
// serve them, so each that holds a pin of the disk gets an equal share. While requests arrive, the
// limits and the pins are read from etcd once a second. Thread: the stream's event loop.
class SnapshotRateLimiter {
 public:
  SnapshotRateLimiter(meta::MetaStore& meta, DiskId disk_id);

  // Call it for each request.
  bool has_limits();
  Task<> wait_for_allowance(uint64_t byte_count);

 private:
  Task<Status> load_limits();
  Task<> follow_limits();

  meta::MetaStore& meta_;
  const DiskId disk_id_;
  DiskSettings settings_;
  uint64_t share_count_ = 1;
  RateLimiter limiter_;
  bool has_tried_loading_ = false;
  Condition has_changed_;
  Condition has_request_;
  TaskGroup tasks_;
};

}  // namespace varve::disk
