#pragma once

#include <functional>
#include <optional>

#include "history/checkpoint.h"

// Decides which layers to merge. It performs no I/O. journal/history/decisions/map.md compares the
// alternatives.
namespace varve::history {

// With a limit of 10, slow random writes to a full 100 GiB disk retain 315 bytes each, not 290.
inline constexpr size_t max_layer_count = 12;
// An image has at most this many layers, which its clones never rewrite while it exists.
inline constexpr size_t max_image_layer_count = 4;

// Adjacent layers of a stack that are worth merging.
struct MergePlan {
  std::vector<LayerReference> inputs;
  // No layer lies below inputs, so the output needs no zero extents.
  bool is_bottom = false;
  // If set, the shadowed blocks of inputs are counted first, and inputs are merged only if those
  // exceed this fraction of their stored blocks. Otherwise the outputs are inputs with new counts.
  std::optional<double> min_shadowed_fraction;
};

struct IndexRange {
  size_t first_index = 0;
  size_t count = 0;
};

// Returns the adjacent elements, of at least two, whose sizes have the highest entropy. Merging
// them grows the layer that holds an average entry by the largest factor per byte written.
IndexRange choose_merge_range(std::span<const uint64_t> sizes);

using ImagePredicate = std::function<bool(DiskId image_id)>;

// Returns nothing if layers are shallow and mostly live. If has_history is false, the disk has been
// idle for its whole retention, and any shadowed block is worth a merge.
std::optional<MergePlan> choose_merge(std::span<const LayerReference> layers, bool has_history,
                                      const ImagePredicate& is_image_live);

}  // namespace varve::history
