#pragma once

#include <deque>

#include "health/verdict.h"

// Tells a node whose link is full of its own traffic from one that is slow. Performs no I/O.

namespace varve::health {

// Derives the rates of a node's report from the counters of its process.
class LinkMeter {
 public:
  LinkReport add_sample(MonotonicTime now, uint64_t sent_bytes, uint64_t received_bytes);

 private:
  struct Sample {
    MonotonicTime time;
    uint64_t sent_bytes = 0;
    uint64_t received_bytes = 0;
  };

  std::deque<Sample> samples_;
  uint64_t peak_rate_ = 0;  // Since peak_start_time_.
  uint64_t previous_peak_rate_ = 0;
  MonotonicTime peak_start_time_;
};

// True if the node transfers more than most others, and near the highest rate that it or they have
// reached. Its delay is then a queue of its own bytes, which would follow its disks to any node.
bool is_link_busy(const NodeReports& reports, NodeId node_id);
// True if the node transfers far more than most others, and enough to fill a slow link.
bool has_dominant_traffic(const NodeReports& reports, NodeId node_id);

}  // namespace varve::health
