# Writes stopped on a small, nearly full cluster

Date: 2027-01-10. Commit: 7ec40c1f. Status: fixed.

**Found by** a model testing saturated devices (KI-66).

**Symptom.** Five nodes of 256 MiB held 330 MiB, with a retention of 2 s and random overwrites at 8 MiB/s. A quiet disk stalled for 47 s and 5.7 s in two runs.

**Cause.** Writes ran at full speed until the store was full. All then waited until a cycle had freed space.

**Fix.** The [formula that paces by the backlog](../decisions/pacing-writes.md) now also takes the space that a typical node has left for clients. Its threshold is 1 GiB, or half of a smaller capacity, and a write waits at most 750 ms for its turn.
It applies only to a stream with a disk whose history has begun to expire, or has a retention of at most a minute, and only while collection may free space. Otherwise it would merely postpone `ENOSPC`.
If the store still fills, disks within their guarantee continue on the backlog's reserve, which fits into the reserve of folds.

In the simulator, the longest write fell from 4.5 and 5.1 s to under 1 s, in 20 seeds of both layouts. One run of the real case, before the reserve was opened to quiet disks, had a longest stall of 2.6 s.

| not built | why, by calculation |
|---|---|
| Divide the free space among all threads of the cluster, as three copies | A lone writer of 500 MB/s would be slowed with 48 GB free per node. |
| Estimate the time until the store is full | The free space moves in steps of a fold, and falls while collection copies. |

**Not covered.** Collection copies before it drops, so it can fill the store itself. The real run logged seven such stalls, in which busy disks waited for up to 4.2 s.
On 13 rented nodes with 7 GiB each, an overload also still reached the limit twice, for about 3 s, while no cycle was running.
The threshold covers seconds of a large cluster's writes, whose cycles take hours.

**Tests.** `NoWriteWaitsASecondForCollection`, `QuietDiskContinuesWhileBusyOnesWaitForSpace`. Pacing keeps the former workload of `WritesWaitForCollection` from filling the store, so that test now makes its garbage by purging disks.

**Cost.** Below the threshold, a thread writes at most about an eighth of a node's free space per second, even if collection would have come in time. Nodes below 2 GiB are paced from half of their capacity on.
