#pragma once

#include <set>

#include "store/placement/store_status.h"

namespace varve::store {

// Returns the nodes whose removal may be the third loss of a partition, or exceed the parity of a
// stripe group. nodes has the members of table and the lost nodes that may still return.
// A restart may be a rollback, so it counts against a usable node until that has compared its
// objects. It does not count against an unusable one, which cannot compare them.
Result<std::set<NodeId>> find_last_copy_holders(const PartitionTable& table,
                                                const std::map<NodeId, StoreNodeStatus>& nodes);

}  // namespace varve::store
