#pragma once

#include <functional>

#include "runtime/runtime.h"
#include "runtime/task_group.h"
#include "store/object_store.h"

namespace varve::store {

// Merges concurrent puts of blocks, such as those of large writes, so that they share their
// look-ups, stripes and syncs. A put waits only while other batches are in flight, and then only
// briefly. Thread: owned by one event loop.
class PutBatcher {
 public:
  using PutFunction = std::function<Task<Status>(std::vector<EncodedObject>, GcEpoch)>;

  explicit PutBatcher(PutFunction put_batch) : put_batch_(std::move(put_batch)) {}

  // Cancelling it does not stop the put.
  Task<Status> put_blocks(std::vector<EncodedObject> blocks, GcEpoch gc_epoch);

 private:
  struct Batch {
    GcEpoch gc_epoch{};
    std::vector<EncodedObject> blocks;
    Future<Status> outcome;
  };

  Task<> run_batch(std::shared_ptr<Batch> batch);

  PutFunction put_batch_;
  std::shared_ptr<Batch> open_batch_;
  size_t running_count_ = 0;
  Condition has_changed_;
  TaskGroup tasks_;
};

}  // namespace varve::store
