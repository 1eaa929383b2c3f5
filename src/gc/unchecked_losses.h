#pragma once

#include "gc/gc_records.pb.h"
#include "meta/cluster/node_context.h"
#include "store/placement/store_status.h"

namespace varve::gc {

// Returns the partitions that may have lost every copy of an object since the last cycle of record
// began. The next cycle checks their references.
store::PartitionSet find_unchecked_losses(const store::StoreStatus& status,
                                          const GcCycleRecord& record);

// Like find_unchecked_losses. It asks the store nodes only if table has such a loss.
Task<Result<store::PartitionSet>> read_unchecked_losses(meta::NodeContext context,
                                                        const store::PartitionTable& table,
                                                        const GcCycleRecord& record);

}  // namespace varve::gc
