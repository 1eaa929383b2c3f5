#pragma once

#include <map>

#include "base/buffer.h"
#include "store/placement/partition_table.h"

namespace varve::store {

// Whole fragments of one stripe, or the same byte range of each.
using FragmentMap = std::map<FragmentIndex, Buffer>;

// Returns the fragments of target_indexes under the systematic Cauchy Reed-Solomon code. It both
// encodes and decodes. Returns kDataLoss unless sources has code.data_count elements of one size.
// Thread: any; it is pure computation.
Result<std::vector<Buffer>> compute_fragments(StripeCode code, const FragmentMap& sources,
                                              std::span<const FragmentIndex> target_indexes);

inline Result<Buffer> compute_fragment(StripeCode code, const FragmentMap& sources,
                                       FragmentIndex target_index) {
  VARVE_ASSIGN_OR_RETURN(auto fragments, compute_fragments(code, sources, {&target_index, 1}));
  return std::move(fragments.front());
}

}  // namespace varve::store
