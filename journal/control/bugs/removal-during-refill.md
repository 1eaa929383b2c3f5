# `node remove` deleted last copies while two nodes were refilled

Date: 2027-01-09. Commit: f7bf925. Status: fixed.

**Found by** two models, testing the operator's tools and stripes.

**Symptom.** Two nodes started with empty directories. `node remove` accepted a third, running node before their refill had ended, and 31 to 48 of 48 reads then failed for good.

**Cause.** The guard counted only nodes that sent no report. It also skipped a node without a report, even if that node was only paused.

**Fix.** `find_last_copy_holders` counts the losses of each partition and stripe group, from the table and the reports that the health uses: unusable holders, reported
losses, and those that the table has recorded and is still repairing. A removal that may be the third is refused, also if the state cannot be read.

- A restart may be a rollback, so it blocks the removal of a running node until the comparison has ended. So do members that have yet to compare a stripe group.
- Neither counts against an unresponsive node, since no comparison can end while it is down. Removing one or two dead nodes after a power loss therefore needs no option.
- `--force` removes an unresponsive node regardless. It has no effect on a running one, which can still copy its data.

**Rejected.** Refusing whenever a partition is under-replicated: it would forbid removing the second of two dead nodes.

**Limits.** The count errs upwards: one node that loses data twice while another is down counts twice. The table keeps only the count of a partition's latest repair, so with
more than two losses, a dead node that alone had some data might be removed without `--force` once later losses have replaced that count in each of its partitions. Two simulated attempts to show that were still refused. A coordinator of an older release keeps its old guard.

**Tests.** `NodeRemovalTest`, in the simulator with both layouts.

**Cost.** The third dead node needs `--force`. A running node cannot be removed for some seconds after any restart. One optional field in the admin request. Not measured otherwise.
