#pragma once

#include <set>

#include "store/controller/partition_assignment.h"

namespace varve::store {

// table is the successor of previous. Adds the stripe groups that table.members call for, if
// table.layout is stripes, and reassigns as few fragment indexes as it can, so that each member's
// share follows its capacity. An index for which no other node qualifies keeps its departed or
// draining node. A member of full_ids gains one only if the failure domains leave no other choice.
// Each of blocked.group_members gives way to a target, if the failure domains allow one.
// Invariant: no group is removed or changes its code, because stripe ids refer to
// both. Thread: any; it is pure computation.
void assign_stripe_groups(const PartitionTable& previous, PartitionTable& table,
                          const std::set<NodeId>& full_ids = {},
                          const BlockedPartitions& blocked = {});

}  // namespace varve::store
