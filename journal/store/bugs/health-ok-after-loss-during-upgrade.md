# During an upgrade, the health was `ok` after a real loss

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found** by reading, and shown by a model testing recovery: with one node on de1f7e8, three stores were emptied, and the health was `ok`.

**First cause.** The first start after cluster version 2 reports a loss as a precaution, and no check of references runs before version 3. So that the upgrade could continue, the status excused every suspected loss while any node was older.
Now a node records whether its last loss was that precaution. A suspicion is excused only before version 3, and only if an owner has had the partition since such a start.

**Second cause.** With that fix, the finder's script still showed the bug in 10 of 22 runs. The guess that a node of de1f7e8 had answered was wrong: both releases said `ok`.
Of ten runs whose table was decoded, the five with the bug had a `lost_copy_count` of at most 2, and the others had 3.
A loss that is published between the controller's read and its commit is older than the new table, so it looks counted. de1f7e8 prevents that with the key `store/last_loss_report`.
The ledger replaced that key, but exists only from version 3. So the loss was also forgotten after the upgrade, until a read or a cycle missed a block.

**Three more, found by reading.** A later loss restarts the count, and the upgrade of an emptied node is such a loss. A node that was upgraded during its refill counted as an intact owner.
On a large cluster, a stripe can lose more members than its parity although no partition has lost three owners.

**Fix.** Before version 3, a starting store writes that key again, and the controller compares it. With a table that counts a loss which may be real, the controller writes `gc/requests/lost_block`, which only a check ends.
From then on no count of three restarts, because nodes of de1f7e8 know nothing else. A refilling node's precaution is not recorded as one.

**Result.** The script passed 10 of 10 runs from de1f7e8, and 5 of 5 from c9a4ca6, which has the ledger.

**Tests.** `LossThatIsPublishedDuringAnUpdateOfTheTableCounts`, `RealLossOutlastsTheUpgradeOfAnOwner` and the others of `PreviousReleaseTest`; `SuspectedLossDegradesTheHealthDuringAnUpgrade`.

**Cost.** One field of `InventoryRecord`. After a real loss, the operator has to continue the upgrade at the health `degraded`, since only its end starts the check.

**Not covered.** As in de1f7e8, damage that a running node reports in that same moment is not counted before version 3, and its own status does not see losses that only a stripe has.
If a controller of de1f7e8 counted the loss, and an emptied node is upgraded before that controller's check ends, upgraded nodes excuse it until the last upgrade.
