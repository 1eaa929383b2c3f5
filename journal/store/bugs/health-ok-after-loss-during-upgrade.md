# During an upgrade, the health was `ok` after a real loss

Date: 2027-01-10. Commit: c9a4ca6. Status: open.

**Found** by reading, and shown by a model testing recovery: with one node on de1f7e8, three stores were emptied, and the health was `ok`.

**Cause.** The first start after cluster version 2 reports a loss as a precaution, and no check of references runs before version 3. So that the upgrade could continue, the status excused every suspected loss while any node was older.

**Fix.** A node records whether its last loss was that precaution. A suspicion is excused only before version 3, and only if an owner has had the partition since such a start. A read that has found a block missing is never excused.

**Tests.** `OnlyLossesThatAreNoPrecautionAreSuspectedAsReal`, `SuspectedLossDegradesTheHealthDuringAnUpgrade`.

**Cost.** One field of `InventoryRecord`. After a real loss, the operator has to continue the upgrade at the health `degraded`, since only its end starts the check.

**Still open.** The finder's script passed once with this fix, but showed the bug again on d6f7602: ten statuses were `ok`, without any wait reason, while an export failed. The cause is not established. Check first which release answered the status, and whether the loss reached a report at all. No test shows it yet.
