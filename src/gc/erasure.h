#pragma once

#include <functional>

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
  // For the folds that free the log, and for a node that is repairing or does not respond.
  Duration timeout = 2min;
};

// Returns the record of a cycle that begins after the call.
using CycleRunner = std::function<Task<Result<GcCycleRecord>>()>;
// Folds the writes of every stream, whatever the max_fold_delay.
using FoldRunner = std::function<Task<Status>()>;

// Removes from the files of every node all data that no root referred to at the call: it replaces
// the log's files, collects with exact marks, and rewrites every stripe and pack that has garbage.
// Returns the reclaimed bytes, or an error that names the nodes which may have kept some data.
Task<Result<uint64_t>> erase_garbage(meta::NodeContext context, CycleRunner run_cycle,
                                     FoldRunner run_folds, ErasureOptions options = {});
// The part of erase_garbage that follows the replacement of the log's files.
Task<Result<uint64_t>> erase_store_garbage(meta::NodeContext context, CycleRunner run_cycle,
                                           ErasureOptions options = {});

}  // namespace varve::gc
