#pragma once

#include "store/client/fragment_client.h"

namespace varve::store {

// Moves to the front of copies the data_count sources from which to decode one fragment of the
// group. A node that is in several of the groups that changed with this one is drawn less often, so
// that all nodes send about the same bytes without coordination. random_value is uniform.
// Thread: any; it is pure computation.
void select_repair_sources(const PartitionTable& table, const StripeGroup& group,
                           uint64_t random_value, std::span<FragmentCopy> copies);

}  // namespace varve::store
