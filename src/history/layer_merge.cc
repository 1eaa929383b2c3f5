#include "history/layer_merge.h"

#include "base/metrics.h"
#include "base/safety_rule.h"
#include "history/layer_writer.h"
#include "history/map_scanner.h"

namespace varve::history {

namespace {

uint64_t sum_counter(std::span<const LayerReference> layers, uint64_t LayerReference::* counter) {
  uint64_t sum = 0;
  for (const LayerReference& layer : layers) sum += layer.*counter;
  return sum;
}

// Returns layers with exact counts of the blocks that they shadow in each other.
Task<Result<std::vector<LayerReference>>> measure_layers(HistoryContext& context,
                                                         std::vector<LayerReference> layers) {
  for (LayerReference& layer : layers) {
    layer.shadowed_block_count = layer.stored_block_count;
    layer.unmeasured_block_count = 0;
    layer.image_id = {};
  }
  for (MapScanner scanner(context, {.layers = layers}, ScanMode::addresses_only);
       !scanner.is_done();) {
    VARVE_CO_ASSIGN_OR_RETURN(const std::vector<Extent> extents, co_await scanner.read_batch());
    for (const Extent& extent : extents) {
      if (extent.is_zero) continue;
      layers[extent.source_index].shadowed_block_count -= extent.get_block_count();
    }
  }
  co_return layers;
}

// The blocks that the merge dropped are no longer shadowed, whether measured or not.
void inherit_counts(std::span<const LayerReference> inputs, LayerReference& output) {
  const uint64_t dropped_count =
      sum_counter(inputs, &LayerReference::stored_block_count) - output.stored_block_count;
  const uint64_t shadowed_count = sum_counter(inputs, &LayerReference::shadowed_block_count);
  output.shadowed_block_count = subtract_saturating(shadowed_count, dropped_count);
  output.unmeasured_block_count = std::min(
      output.unmeasured_block_count, sum_counter(inputs, &LayerReference::unmeasured_block_count));
}

}  // namespace

Task<Result<MergeResult>> merge_layers(HistoryContext& context, MergePlan plan,
                                       store::ObjectWriter& writer) {
  static prometheus::Counter& merged_block_counter =
      get_counter("varve_history_merged_blocks_total", "Block hashes written by layer merges");
  std::vector<LayerReference> inputs = plan.inputs;
  if (plan.min_shadowed_fraction) {
    VARVE_CO_ASSIGN_OR_RETURN(inputs, co_await measure_layers(context, std::move(inputs)));
    const uint64_t shadowed_count = sum_counter(inputs, &LayerReference::shadowed_block_count);
    const uint64_t stored_count = sum_counter(inputs, &LayerReference::stored_block_count);
    if (static_cast<double>(shadowed_count) <=
        static_cast<double>(stored_count) * *plan.min_shadowed_fraction) {
      co_return MergeResult{std::move(plan), std::move(inputs)};
    }
  }
  VARVE_CO_ASSIGN_OR_RETURN(
      std::optional<LayerReference> output,
      co_await write_layer(context, {.layers = inputs}, plan.is_bottom, writer));
  MergeResult result{.plan = std::move(plan)};
  if (output) {
    inherit_counts(inputs, *output);
    merged_block_counter.Increment(static_cast<double>(output->stored_block_count));
    result.outputs.push_back(*output);
  }
  co_return result;
}

void install_merge(const MergeResult& merge, std::vector<LayerReference>& layers) {
  auto inputs = std::ranges::find_end(layers, merge.plan.inputs);
  if (inputs.empty() || (merge.plan.is_bottom && inputs.end() != layers.end())) {
    // A restore replaced the stack during the merge: the outputs would bring back undone writes.
    if (is_rule_enforced("history.merge_inputs_in_stack")) return;
    inputs = {layers.begin(), layers.end()};
  }
  layers.insert(layers.erase(inputs.begin(), inputs.end()), merge.outputs.begin(),
                merge.outputs.end());
}

}  // namespace varve::history
