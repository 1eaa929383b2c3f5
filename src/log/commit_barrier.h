#pragma once

#include <memory>

#include "base/units.h"

namespace varve::log {

// Holds a log node's commit until the batches of one tick have arrived. A group is the periodic
// batches that arrive within max_wait of its first. It is expected to be as large as the previous
// group of that batch's stream, so a stream that is out of phase, or has stopped, delays one
// commit. Performs no I/O and reads no clock. Thread: one event loop.
class CommitBarrier {
 public:
  static constexpr Duration max_wait = 500us;

  struct Group {
    MonotonicTime deadline;
    size_t expected_batch_count = 1;
    size_t batch_count = 0;
  };

  // Returns when the commit should start. stream_group is the state of the batch's stream.
  MonotonicTime record_arrival(std::shared_ptr<Group>& stream_group, MonotonicTime now) {
    if (group_ == nullptr || now >= group_->deadline || group_ == stream_group) {
      group_ =
          std::make_shared<Group>(now + max_wait, stream_group ? stream_group->batch_count : 1);
    }
    stream_group = group_;
    return ++group_->batch_count < group_->expected_batch_count ? group_->deadline : now;
  }

 private:
  std::shared_ptr<Group> group_;
};

}  // namespace varve::log
