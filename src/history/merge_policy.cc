#include "history/merge_policy.h"

#include <algorithm>
#include <cmath>

namespace varve::history {

namespace {

// A stack is measured when the first fraction may be shadowed, and merged if the second is. The
// gap between them spaces the measurements.
constexpr double measured_shadowed_fraction = 1.0 / 5;
constexpr double merged_shadowed_fraction = 1.0 / 6;

uint64_t estimate_layer_bytes(const LayerReference& layer) {
  return layer.stored_block_count * sizeof(Hash) + layer.extent_count * 2 + 128;
}

bool is_shared(const LayerReference& layer, const ImagePredicate& is_image_live) {
  return layer.image_id != DiskId{} && is_image_live(layer.image_id);
}

bool may_exceed_shadowed_fraction(std::span<const LayerReference> layers, double fraction) {
  double stored_count = 0;
  double shadowed_bound = 0;
  for (const LayerReference& layer : layers) {
    // The shadowed blocks of a deleted image were not counted while it existed.
    if (layer.image_id != DiskId{}) return true;
    stored_count += static_cast<double>(layer.stored_block_count);
    shadowed_bound += static_cast<double>(layer.shadowed_block_count);
    if (&layer != &layers.back()) {
      shadowed_bound += static_cast<double>(layer.unmeasured_block_count);
    }
  }
  return shadowed_bound > stored_count * fraction;
}

}  // namespace

IndexRange choose_merge_range(std::span<const uint64_t> sizes) {
  IndexRange best_range{0, sizes.size()};
  double best_entropy = 0;
  for (size_t first = 0; first + 1 < sizes.size(); ++first) {
    double total = 0;
    double weighted_logarithms = 0;
    for (size_t last = first; last < sizes.size(); ++last) {
      const auto size = static_cast<double>(sizes[last] + 1);
      total += size;
      weighted_logarithms += size * std::log(size);
      const double entropy = std::log(total) - weighted_logarithms / total;
      if (last > first && entropy > best_entropy) {
        best_entropy = entropy;
        best_range = {first, last - first + 1};
      }
    }
  }
  return best_range;
}

std::optional<MergePlan> choose_merge(std::span<const LayerReference> layers, bool has_history,
                                      const ImagePredicate& is_image_live) {
  size_t private_count = layers.size();
  while (private_count > 0 && is_shared(layers[private_count - 1], is_image_live)) --private_count;
  const size_t shared_count = std::min(layers.size() - private_count, max_image_layer_count);
  const auto private_layers = layers.first(private_count);
  const auto create_plan = [&](IndexRange range, std::optional<double> min_shadowed_fraction) {
    const auto inputs = layers.subspan(range.first_index, range.count);
    return MergePlan{{inputs.begin(), inputs.end()},
                     range.first_index + range.count == layers.size(),
                     min_shadowed_fraction};
  };

  if (private_count + shared_count > max_layer_count) {
    std::vector<uint64_t> sizes(private_count);
    std::ranges::transform(private_layers, sizes.begin(), estimate_layer_bytes);
    return create_plan(choose_merge_range(sizes), std::nullopt);
  }
  if (private_count >= 2 &&
      may_exceed_shadowed_fraction(private_layers, has_history ? measured_shadowed_fraction : 0)) {
    return create_plan({0, private_count}, has_history ? merged_shadowed_fraction : 0);
  }
  return std::nullopt;
}

}  // namespace varve::history
