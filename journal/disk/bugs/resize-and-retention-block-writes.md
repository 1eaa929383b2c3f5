# A resize or a change of the retention blocked writes for a whole fold

Date: 2027-01-10. Commit: 3ff248bc. Status: fixed.

**Found by** a model that read the code while it fixed [the same stall in moves](move-blocked-writes-for-a-fold.md) (KI-132).

**Cause.** Both commands needed a disk without unfolded entries. They folded, blocked the writes, and folded again, which takes the entries of all disks of the stream in order.

**Fix.** Writes now wait only for one etcd commit.

- A shorter retention starts its hold at the last folded entry instead of the last one, so the unfolded states keep the former retention. A longer one never needed the fold.
- A resize commits the size in the disk's record, and then enters the log like a write. A later owner that finds the record larger than the entries logs it. A new client waits for its fold; the others keep their size anyway.

A fold of one disk ahead of its stream was not built: it does not converge while the disk writes faster than the store takes its blocks.

**Tests.** `ResizeDelaysNoWrite`, `ShorterRetentionDelaysNoWriteAndKeepsUnfoldedStates`, `InterruptedResizeTest`. `CommandBlocksWritesForAtMostThirtySeconds` now uses a forced restore instead of a resize.

**Cost.** The log has a new operation, from cluster version 4 on. A shortening keeps the states since the last fold for up to the age of that fold longer.

**What remains.** A forced restore still holds the writes of the clients that it is about to fence; without `--force` it has no writer. A resize takes the former path before version 4, and on a full store, whose reserve its fold must not use.
