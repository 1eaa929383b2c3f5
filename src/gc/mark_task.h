#pragma once

#include "gc/gc_messages.pb.h"
#include "gc/gc_options.h"
#include "meta/cluster/node_context.h"
#include "store/object_store.h"

namespace varve::gc {

// A worker's attempt at one task: performs its walks, sends their marks, saves their findings in
// etcd, and then sends the end markers. store reads from all nodes.
Task<Result<GcTaskResponse>> run_mark_task(meta::NodeContext context, store::ObjectStore& store,
                                           const GcOptions& options, GcTaskRequest request);

}  // namespace varve::gc
