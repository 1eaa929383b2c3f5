#pragma once

#include "base/ids.h"
#include "history/tree_page.h"

namespace varve::history {

// Refers to an immutable, non-empty layer of a block map. Only tree affects what the map reads as;
// the other fields guide merging.
struct LayerReference {
  PageTree tree;
  uint64_t stored_block_count = 0;
  uint64_t extent_count = 0;
  // The stored blocks of this layer that newer layers were last measured to shadow.
  uint64_t shadowed_block_count = 0;
  // A bound on the blocks of older layers that this one shadows and that no measurement includes.
  uint64_t unmeasured_block_count = 0;
  // The image that shares this layer with its clones, or zero.
  DiskId image_id{};

  bool operator==(const LayerReference&) const = default;
};

// The contents of a disk at one point: a stack of layers, newest first.
struct Checkpoint {
  uint64_t size_bytes = 0;
  std::vector<LayerReference> layers;

  bool operator==(const Checkpoint&) const = default;
};

void write_checkpoint(ByteWriter& writer, const Checkpoint& checkpoint);
Checkpoint read_checkpoint(ByteReader& reader);

}  // namespace varve::history
