#pragma once

#include "history/checkpoint.h"
#include "history/extent_list.h"

namespace varve::history {

// An in-memory layer, of about 36 bytes per block.
struct OverlayRun {
  ExtentList extents;
  std::vector<Hash> hashes;  // By hash index.
};

// One version of a block map: the overlay's runs above a checkpoint's layers, each newest first.
// Copies share the runs.
struct MapStack {
  static MapStack from_checkpoint(const Checkpoint& checkpoint) {
    return {.size_bytes = checkpoint.size_bytes, .layers = checkpoint.layers};
  }

  uint64_t size_bytes = 0;
  std::vector<std::shared_ptr<const OverlayRun>> runs;
  std::vector<LayerReference> layers;
};

}  // namespace varve::history
