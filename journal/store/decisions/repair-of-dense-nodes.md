# Repairing dense nodes

Date: 2027-01-10. Commit: f6504aec. Status: current.

**Problem.** A busy node [read at most 120 MB/s](repair-rate.md) to decode lost fragments. Among 64 nodes of 200 TB with 8+3, each must read 25 TB, which computes to 59 h, and to more on the busiest.
A node that returned empty received all its data itself, which computed to 120 h.

## The rate

`RepairPacer` aims at four hours. It takes the lost node to be as large as its own, which gives 1.76 GB/s in that cluster, and never aims below 120 MB/s. The window of bytes in flight grows with the rate.

Twice a second it compares the latency of the node's log appends with their mean over the two minutes before the repair. The latency is the smoothed value plus four deviations, as a median over the peers.
Above 1.25 times, the rate falls by a fifth, and otherwise it rises by a tenth. It stays above a quarter of the target, because a daily peak of the load would otherwise stop the repair.
Stripes that lack two fragments are still repaired at full speed.

| option | verdict |
|---|---|
| A setting | Rejected. The right value follows the stored bytes, which grow. |
| The histogram of the disks' write latency | Rejected. It is global to a process, so the simulator's nodes would share it, and it includes waits for a tenant's own limits. |
| No lower bound | Rejected, as above. At the bound the repair takes 16 h. |

**Evidence.** Only models: in `RepairPacerTest`, a repair without effect on the latency takes 4.0 h, and one whose latency reaches the limit at 1 GB/s settles above 0.8 GB/s, at a mean ratio of at most 1.25.
Neither the rate nor the p99 was measured on real processes, since the machine had a load average above 100.

**Still open.** Whether a node reaches 1.76 GB/s with [the device's window](../../runtime/decisions/work-conserving-device.md) is unmeasured. The repair of locators has no pacer, and a node without the server role has no latency to follow.

## A node that returns empty

A node that starts without any object says so in its loss report. The controller then **vacates** it: the table gives it a capacity of one byte, so the other nodes take its partitions and groups, and repair them as after any loss.
Once the ledger has no debt of its lost data, it gets its capacity back, and an ordinary rebalancing fills it.

This moves the data twice, so it needs 16 nodes, a capacity of 4 TiB, and a forecast that the others have the space even after another loss. It ends early if another node leaves.

| option | verdict |
|---|---|
| Treat the node as draining | Rejected. A draining member can force the narrowing of stripes, and the status would report a drain that nobody began. |
| Decide from the ledger's debts alone | Rejected. A short rollback also gives a node a debt in every partition, although it has nearly all its data. |
| Decide from the record of refills | Rejected. It also lists a node with one replaced device of twelve. |

**Tests.** `VacatedMemberTest`, in the simulator. No run has had nodes of that size.
