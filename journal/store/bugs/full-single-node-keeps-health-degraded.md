# A full node that is alone in the second failure domain keeps the health `degraded`

Date: 2027-01-09. Commit: 5d22c84. Status: limit.

**Found by** a model testing [the fix for stripes in one failure domain](stripes-depend-on-one-failure-domain.md).

**Symptom.** Both cases have domains of four nodes and one. Neither showed a wrong byte or a refused write, but the documented upgrade loop, which waits for `ok`, never ends.

- With stripes on equal nodes that were 36% or 43% full, the upgrade began to turn them into copies. The status said "that fits", the single node was full within a minute, and the health stayed `degraded`. That fix introduced this case.
- With copies and a full single node, the health was `ok` until another node restarted. Then 3,000 partitions had "fewer than three live copies" to the end of the run. The previous release does the same.

**Cause.** The single node owns every partition, so it must hold a copy of every block, while the estimate used the free space of the whole cluster.
The second case was not traced. Presumably a restarted node counts as compared only once all owners have its objects, and the full one accepts none.

**What changed.** If that node is full, or smaller than the unique bytes, the status names it and says to add a node to its domain, and it no longer says "that fits".

**What remains.** The conversion still starts, and the health stays `degraded` until that domain gets more space or data is deleted. In the first case that is accurate, since the blocks do depend on one domain.
Skipping a conversion that cannot finish would save the space, but protect no block. It was not tried, for lack of time.

**Tests.** `StatusNamesASingleNodeThatCannotHoldEveryBlock`. `RestartBesideAFullSingleNodeLeavesNoPartitionUnderReplicated` is expected to fail; it shows the second case, and the first has no test of its own.

**Cost.** None in speed, format or protocol.

**The second case is fixed.** The presumption was right: every restart made the holders copy their recent objects to all owners, and the full one refused them.
With [durable offsets](../decisions/durable-offsets.md) an intact restart causes no repair, and the test passes. The first case remains, and its `degraded` is accurate.
