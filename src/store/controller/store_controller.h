#pragma once

#include "meta/cluster/node_context.h"
#include "store/placement/store_status.h"

namespace varve::store {

struct ScrubSummary {
  uint64_t verified_object_count = 0;  // Over all copies.
  uint64_t verified_bytes = 0;
  uint64_t damaged_copy_count = 0;
  uint64_t restored_copy_count = 0;      // By the copy check; repair may have been faster.
  std::vector<std::string> node_errors;  // One line for each node that could not finish.
};

// The cluster-wide operations on the store. Any node may run them, also several nodes at once.

// Brings the partition table and the ledger up to date with context.membership and with the losses
// that nodes have reported. Creates the table once there are three store nodes. Stripes begin at
// cluster version 2.
Task<Status> update_partition_table(meta::NodeContext context,
                                    BlockLayout layout = BlockLayout::replicas);
// Calls update_partition_table whenever its inputs change, and never returns. The controller runs
// it while it holds that role.
Task<> maintain_partition_table(meta::NodeContext context, BlockLayout layout);

// Asks every store node, waiting at most timeout for each.
Task<Result<StoreStatus>> get_store_status(meta::NodeContext context, Duration timeout = 1s);

// Has every store node verify its packs, and then restore the copies that other nodes lack.
// run_cycle runs in between. Without its sweep, an owner that has kept garbage or a surplus record
// through a refill or a crash would have that restored too.
Task<Result<ScrubSummary>> scrub_store(meta::NodeContext context,
                                       std::function<Task<>()> run_cycle = {});

}  // namespace varve::store
