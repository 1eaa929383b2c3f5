#pragma once

#include "runtime/runtime.h"
#include "store/pack/index_format.h"
#include "store/placement/partition_inventory.h"

// The order in which a node repairs its partitions. These types perform no I/O.
namespace varve::store {

// The targets of a partition's objects are its owner slots, and this one for a handoff to all.
inline constexpr size_t handoff_target = copy_count;
inline constexpr size_t target_count = copy_count + 1;

// A part of one partition. Every holder checks every range, since none is known to be complete. The
// owners take a range in different passes, so the first sends its objects and the others only
// probe.
struct RepairRange {
  bool is_done(size_t target) const { return !cursors[target]; }

  KeyRange keys;
  uint32_t pass = 0;
  // The sort key at which each target resumes. Every probe keeps its object through one collection
  // cycle, so a retry must not start over.
  std::array<std::optional<uint64_t>, target_count> cursors;
  // Until this time, an owner slot that had no space is not asked again while its node is full.
  std::array<std::optional<MonotonicTime>, copy_count> space_retry_times;
  // Set while a handoff goes on past objects that a full owner lacks, in order to drop the others.
  // It then returns to this sort key.
  std::optional<uint64_t> refused_cursor;
};

// The unfinished work of one node in one partition.
struct PartitionRepair {
  // Splits the partition, in which node id has about object_count objects, into ranges.
  void plan_ranges(PartitionIndex partition, const PartitionEntry& entry, NodeId id,
                   uint64_t object_count);
  bool is_done(size_t target) const;
  // Estimates the share of the partition's bytes that this node has yet to send.
  double estimate_remaining_fraction() const;

  TableVersion table_version{};    // The node is synchronized with it once the work is done.
  uint64_t last_write_number = 0;  // The work includes the writes through this one.
  uint32_t lost_copy_count = 0;    // Zero for rebalancing.
  bool is_owner = false;
  uint64_t byte_count = 0;  // An estimate.
  std::vector<RepairRange> ranges;
};
using PartitionRepairs = std::map<PartitionIndex, PartitionRepair>;

struct RangeReference {
  PartitionIndex partition = 0;
  size_t range_index = 0;
};

// Returns all ranges in groups of equal priority and pass, the partitions with the fewest copies
// first. Within a group, each node id has an order of its own.
std::vector<std::vector<RangeReference>> order_ranges(const PartitionRepairs& repairs, NodeId id);

}  // namespace varve::store
