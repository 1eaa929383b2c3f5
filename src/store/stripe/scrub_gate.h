#pragma once

#include "base/result.h"
#include "runtime/condition.h"
#include "runtime/task.h"

namespace varve::store {

// Excludes the copies of a node's scrubs from the cycles of an erasure. A scrub cannot tell
// garbage from live records, and would copy it to a node that has already deleted it.
// Thread: owned by one event loop.
class ScrubGate {
 public:
  // Delays further steps. Returns false while a step is running.
  bool close() {
    is_closed_ = true;
    was_forced_open_ = false;
    return running_step_count_ == 0;
  }
  void open() {
    is_closed_ = false;
    has_opened_.notify_all();
  }
  // True if the timeout of a step has ended the last closure.
  bool was_forced_open() const { return was_forced_open_; }

  // Runs step once the gate is open, and opens it after timeout.
  Task<Status> run_step(Task<Status> step, Duration timeout);

 private:
  bool is_closed_ = false;
  bool was_forced_open_ = false;
  size_t running_step_count_ = 0;
  Condition has_opened_;
};

}  // namespace varve::store
