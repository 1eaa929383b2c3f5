#pragma once

#include "history/layer_merge.h"

namespace varve::history {

// True for a merge of a disk without history, whose shadowed blocks then become garbage at once.
inline bool can_free_blocks(const MergePlan& plan) { return plan.min_shadowed_fraction == 0.0; }

// Like merge_layers, and flushes writer.
inline Task<Result<MergeResult>> store_merge(HistoryContext& context, MergePlan plan,
                                             store::ObjectWriter& writer) {
  VARVE_CO_ASSIGN_OR_RETURN(MergeResult result,
                            co_await merge_layers(context, std::move(plan), writer));
  VARVE_CO_RETURN_IF_ERROR(co_await writer.flush());
  co_return result;
}

}  // namespace varve::history
