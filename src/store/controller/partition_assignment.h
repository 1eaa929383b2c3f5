#pragma once

#include <set>

#include "store/placement/partition_table.h"

namespace varve::store {

// Changes as few owners of table as it can, so that each partition has three of table.members, in
// as many failure domains as exist, and each member's share follows its capacity. A draining member
// owns nothing unless fewer than three others remain. Versions are left unchanged.
// A member of full_ids gains a partition only if no other can own it.
// Thread: any; it is pure computation, of some tens of milliseconds for 200 members.
void assign_partitions(PartitionTable& table, const std::set<NodeId>& full_ids = {});

// Partitions and stripe groups whose repair or handoff cannot end while members of full_ids own
// them.
struct BlockedPartitions {
  PartitionSet partitions;
  std::set<std::pair<GroupIndex, NodeId>> group_members;
  std::set<NodeId> full_ids;
  std::set<NodeId> target_ids;  // The members that have space for them.
};

// Replaces each full owner of those partitions with a target, if the failure domains allow one.
void move_blocked_partitions(PartitionTable& table, const BlockedPartitions& blocked);

}  // namespace varve::store
