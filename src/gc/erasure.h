#pragma once

#include <functional>
#include <set>

#include "gc/gc_records.pb.h"
#include "meta/cluster/node_context.h"

namespace varve::gc {

struct ErasureOptions {
  // A node with more objects holds their exact marks for a part of the partitions at a time, and
  // each part takes its own cycles. With eight parts, the marks take as much memory as the filters.
  uint64_t objects_per_part = 32'000'000;
  uint32_t max_part_count = 8;
  // Of each part. A stripe that a put uses during a cycle takes up to two more.
  size_t max_cycle_count = 6;
  // Of the whole erasure, which the start of a node makes void.
  size_t max_attempt_count = 3;
  // For the folds that free the log, and for a node that is repairing or does not respond.
  Duration timeout = 2min;
};

// Returns the record of a cycle that begins after the call.
using CycleRunner = std::function<Task<Result<GcCycleRecord>>()>;
// Folds the writes of every stream, whatever the max_fold_delay.
using FoldRunner = std::function<Task<Status>()>;
// Returns list_disks_with_shadowed_blocks for the current roots.
using DiskLister = std::function<Task<Result<std::set<std::string>>>()>;

// Removes from the files of every node all data that no root referred to at the call: it replaces
// the log's files, collects with exact marks, rewrites every stripe and pack that has garbage, and
// empties the UnusedDirectories. Returns the reclaimed bytes, or an error that names the nodes or
// the disks which may have kept some data.
Task<Result<uint64_t>> erase_garbage(meta::NodeContext context, CycleRunner run_cycle,
                                     FoldRunner run_folds, DiskLister list_shadowing_disks,
                                     ErasureOptions options = {});
// The part of erase_garbage that concerns the stores in use.
Task<Result<uint64_t>> erase_store_garbage(meta::NodeContext context, CycleRunner run_cycle,
                                           ErasureOptions options = {});

}  // namespace varve::gc
