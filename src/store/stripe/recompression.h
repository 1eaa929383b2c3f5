#pragma once

#include "runtime/semaphore.h"
#include "store/object_store.h"

namespace varve::store {

// Replaces the LZ4 encodings of long-lived blocks with zstd's, which are a quarter smaller and take
// five times as long to decode. See journal/store/decisions/recompression.md.
// Thread: owned by one event loop.
class Recompressor {
 public:
  // blocks have been verified. Those that zstd would hardly shrink stay as they are.
  Task<> recompress_blocks(std::span<EncodedObject> blocks);

 private:
  // Large writes and folds need the worker threads too.
  Semaphore job_slots_{2};
};

}  // namespace varve::store
