#pragma once

#include "meta/cluster/node_context.h"
#include "store/placement/partition_table.h"

// Queries about objects, served by the owners of their partitions. Neither marks an object.
namespace varve::gc {

// An element of the result is false only if a node that has every mark of the cycle of epoch lacks
// that of the hash. The marks of puts and probes do not count. Nodes keep the marks from the end of
// the walk until the end of the cycle. error receives kUnavailable if no owner of a hash responds.
Task<std::vector<bool>> find_live_objects(meta::NodeContext context,
                                          const store::PartitionTable& table, GcEpoch epoch,
                                          std::vector<Hash> hashes, Status* error = nullptr);

// An element of the result is true if an owner has reported that it has the object.
Task<std::vector<bool>> find_stored_objects(meta::NodeContext context,
                                            const store::PartitionTable& table,
                                            std::vector<Hash> hashes);

// A plain read, so the result is a hint.
Task<Result<store::PartitionTable>> read_partition_table(meta::MetaStore& meta);

// Returns the partitions with outstanding repair, rebalancing or handoff.
Task<Result<store::PartitionSet>> list_pending_partitions(meta::MetaStore& meta);

// True if the table still has version, and no member has published a loss or a restart since.
Task<Result<bool>> is_store_unchanged(meta::MetaStore& meta, store::TableVersion version);

}  // namespace varve::gc
