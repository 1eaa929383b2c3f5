# One removal and two empty nodes left the health `ok`

Date: 2027-01-09. Commit: 43591f6. Status: fixed.

**Found** by a model testing the reports of lost data. One holder of an object was removed and the other two started empty. The health was `ok` while reads failed, if those starts closely followed the removal, or if both nodes were drained before it.

**Causes.** An update of the table [passed a loss](removal-misses-concurrent-loss.md) that was published between its read and its commit. The later correction counts only members, so beside a removal `lost_copy_count` stayed at 2.
And only the inventory's entries recorded which nodes had reported a loss, so a drain erased that record.

**Fix.** A start that reports a loss writes `store/last_loss_report` in the same transaction, and the table's update compares that key. A running node's reports of damaged copies do not, since they could abort every update.
The inventory keeps `released_loss_version`, with which a node counts for each partition that has lost three copies, also after it has dropped the role `store`.

**Test.** `RemovalThatPrecedesTwoReportsCountsAsThreeLosses`, `ReportedLossesOfDrainedNodesCountBesideARemoval`.

**Cost.** One key and one optional field. Repeated losses of two nodes can cause one needless check of references once another node has released a partition after a loss. Not measured.
