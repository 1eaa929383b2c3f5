#pragma once

#include "history/history_context.h"
#include "history/merge_policy.h"
#include "store/client/object_writer.h"

namespace varve::history {

// outputs read the same as plan.inputs, and hold no block hash that plan.inputs lack.
struct MergeResult {
  MergePlan plan;
  std::vector<LayerReference> outputs;
};

// Streams the inputs, in bounded memory and in time slices.
Task<Result<MergeResult>> merge_layers(HistoryContext& context, MergePlan plan,
                                       store::ObjectWriter& writer);

// Replaces the inputs of merge in layers, if they are still there.
void install_merge(const MergeResult& merge, std::vector<LayerReference>& layers);

}  // namespace varve::history
