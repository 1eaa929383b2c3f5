#pragma once

#include "runtime/task_group.h"
#include "store/engine/mark_filter.h"

namespace varve::store {

// Combines the look-ups that arrive while one is running, since each sends requests to every node.
// Thread: owned by one event loop.
class LivenessBatcher {
 public:
  explicit LivenessBatcher(LiveBlockFinder finder) : finder_(std::move(finder)) {}

  // As LiveBlockFinder.
  Task<std::vector<bool>> find_live_blocks(std::vector<Hash> hashes);

 private:
  struct Batch {
    std::vector<Hash> hashes;
    std::optional<std::vector<bool>> is_live;
    Condition is_finished;
  };

  Task<> run_batches();

  const LiveBlockFinder finder_;
  std::shared_ptr<Batch> next_batch_;
  TaskGroup tasks_;
};

}  // namespace varve::store
