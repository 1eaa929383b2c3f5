#pragma once

#include <deque>

#include "base/ids.h"
#include "base/units.h"

namespace varve::health {

// Consecutive measurements in which observers have found one node slow.
struct DelayEpisode {
  NodeId node_id{};
  int measurement_count = 0;
  Duration max_round_trip{};
  bool has_dominant_traffic = false;  // In the last measurement.
};

// The recent episodes of all nodes. A node is slow only if its episode is unlike those that an
// evacuation would not have helped. Performs no I/O and reads no clock.
class DelayHistory {
 public:
  // The episode ended too soon to repay an evacuation. Similar ones must then last twice as long.
  void add_transient_episode(DelayEpisode episode, MonotonicTime now);
  // If a similar delay appears on another node that has dominant traffic, it follows the disks.
  void add_evacuation(DelayEpisode episode, MonotonicTime now);

  bool is_node_slow(DelayEpisode episode, MonotonicTime now) const;

 private:
  struct Entry {
    DelayEpisode episode;
    bool is_transient = false;
    MonotonicTime time;
  };

  void add_entry(Entry entry);

  std::deque<Entry> entries_;
};

}  // namespace varve::health
