# A node that was full when it left blocked the narrowing of stripes

Date: 2027-01-09. Commit: 58d97ac. Status: fixed.

**Found** by a model testing stripes.

**Symptom.** After a full node was removed or drained, every cycle warned that a node was too full for narrowing. Redundancy never returned, and the drain never ended.

**Cause.** Only the node itself deletes its key in `store/full/`, and every key counted.

**Fix.** Only members of the table that are not draining count.

**Tests.** `FullNodeThatLeavesDoesNotBlockNarrowing`.

**Cost.** None.
