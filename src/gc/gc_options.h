#pragma once

#include "base/units.h"

namespace varve::gc {

// When cycles start by themselves.
struct GcScheduleOptions {
  bool is_automatic = true;  // Otherwise only requests start them.
  // History is expired and the garbage estimated 16 times per retention, the cluster's default,
  // within the next two bounds.
  Duration retention = 72h;
  Duration min_interval = 5s;
  Duration max_interval = 6h;
  // A cycle starts once it would take at most this many marks per object that it is expected to
  // free, which in a steady state is per write. journal/gc/decisions/collection-schedule.md has the
  // trade-off.
  uint64_t max_marks_per_garbage_object = 10;
  // A cycle of fewer marks costs little more than the estimate, and runs in its place.
  uint64_t negligible_mark_count = 100'000;
  // A cycle also starts when the live bytes have grown by both of these since the last one, when a
  // node's free space has halved, and when a node is full.
  double growth_ratio = 0.5;
  uint64_t min_growth_bytes_per_node = gibibyte;
  Duration usage_poll_interval = 5s;
};

struct GcOptions {
  // The least time between two epochs. Work that loses the race with one epoch has this long to
  // probe its objects and commit before the next.
  Duration min_epoch_interval = 3s;
  Duration request_timeout = 3s;
  // Of a task whose walk fails, before the cycle is suspended.
  size_t max_attempt_count = 3;
  Duration retry_delay = 200ms;
  // A node responds to a request for a long job after this long; it is below request_timeout.
  Duration poll_duration = 1s;
  // A node stops a task for which no coordinator has asked in this long.
  Duration abandon_timeout = 30s;
  // Each step of a cycle waits for a failed node for a quarter of the cycle's age, within these
  // bounds.
  Duration min_node_timeout = 2s;
  Duration max_node_timeout = 30min;
  // After a fault, a cycle collects stripes for twice as long as an undisturbed cycle can take, or
  // for this long if that is more. The next one then continues with fresh marks.
  Duration min_stripe_timeout = 15s;

  // A fault costs the running tasks, so each is a small part of a worker's marks. But a small task
  // has too few walks to overlap their round trips.
  uint64_t tasks_per_worker = 32;
  uint64_t min_marks_per_task = 64 * 1024;  // For each 32 workers.
  uint64_t max_marks_per_task = 64 * 1024 * 1024;
  size_t marks_per_batch = 4096;
  // Of one worker. It bounds the work that subscribers receive.
  uint64_t max_marks_per_second = 4'000'000;

  // As StripeCollection::recompression_age.
  Duration recompression_age = 12h;

  GcScheduleOptions schedule;
};

}  // namespace varve::gc
