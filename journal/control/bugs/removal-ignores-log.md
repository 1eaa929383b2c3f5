# `node remove` and `node drain --wait` ignored the log

Date: 2027-01-09. Commit: f7bf925. Status: fixed.

**Found by** two models, testing the operator's tools and the log.

**Symptom.** After a server's crash or removal, and before the takeover, three members of its segment were reported as drained and were removed. Up to 20 of 20 acknowledged writes were lost.

**Cause.** Both commands looked only at the store and at owned disks.

**Fix.** A node is drained only once no unfolded segment names it. A removal is refused if a segment that names the node, with the stream's extra holders, has two other holders that are
removed, unresponsive, without a working log, or restarted. Against an unresponsive node, a restart counts only with a loss mark, as for [the store](removal-during-refill.md).
The guard first puts `read_barrier`, and lists the streams at that revision, since a plain read can be stale.

**Rejected.** Refusing every node that a segment names: open segments name every running log node.

**Tests.** `ConsecutiveRemovalsKeepUnfoldedWrites`, `RemovalGuardTest`, `NodeIsDrainedOnlyOnceNoUnfoldedSegmentNamesIt`.

**Cost.** A drain also waits for one fold of each stream, or for the takeover of a dead server's. One etcd put per attempted removal. Not measured.
