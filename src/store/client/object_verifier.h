#pragma once

#include "runtime/task_group.h"
#include "store/object_store.h"

namespace varve::store {

// Decompresses fetched objects and checks their hashes. The objects of one loop iteration form
// batches, because hashing 16 blocks together takes less than half the time of hashing each. A full
// batch goes to a worker; the rest costs the event loop less than the worker's wake-up would.
// Thread: owned by one event loop.
class ObjectVerifier {
 public:
  using Contents = std::vector<Result<Buffer>>;

  // Returns one element per object. No Buffer is a slice of a larger allocation.
  Task<Contents> verify_objects(std::span<const EncodedObject> objects);
  // Likewise, without waiting for other objects.
  static Contents verify_at_once(std::span<const EncodedObject> objects);

 private:
  struct Batch {
    std::vector<EncodedObject> objects;
    size_t size = 0;  // Uncompressed.
    std::optional<Contents> contents;
    Condition is_verified;
  };

  Task<> verify_batch(std::shared_ptr<Batch> batch);

  std::shared_ptr<Batch> open_batch_;
  TaskGroup tasks_;
};

}  // namespace varve::store
