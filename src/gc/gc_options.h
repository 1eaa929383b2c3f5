#pragma once

#include "base/units.h"

namespace varve::gc {

// When cycles start by themselves.
struct GcScheduleOptions {
  // Cycles run 16 to 32 times per retention, the cluster's default, within the next two bounds.
  Duration retention = 72h;
  Duration min_interval = 5s;
  Duration max_interval = 6h;
  // It also runs when the stored bytes have grown by both of these since the last one, when a
  // node's free space has halved, and when a node is full.
  double growth_ratio = 0.5;
  uint64_t min_growth_bytes = 4 * gibibyte;
  Duration usage_poll_interval = 5s;
};

struct GcOptions {
  // The least time between two epochs. Work that loses the race with one epoch has this long to
  // probe its objects and commit before the next.
  Duration min_epoch_interval = 3s;
  Duration request_timeout = 5s;
  // Of a request to a node, a mark task, and a cycle that a newer epoch has ended.
  size_t max_attempt_count = 3;
  Duration retry_delay = 200ms;
  // A node answers a request for a long job after this long; it is below request_timeout.
  Duration poll_duration = 1s;
  // A node stops a walk for which no coordinator has asked in this long.
  Duration abandon_timeout = 30s;

  size_t mark_tasks_per_worker = 4;
  size_t marks_per_batch = 4096;
  // Of one worker: the first while its event loop is otherwise idle, the second while it is busy.
  uint64_t idle_marks_per_second = 4'000'000;
  uint64_t busy_marks_per_second = 500'000;

  GcScheduleOptions schedule;
};

}  // namespace varve::gc
