# A sealed disk's history expired by a retention whose increase was lost

Date: 2027-01-10. Commit: d56fa9b3. Status: fixed.

**Found by** a model's [independent test](../../testing/measurements/independent-test-of-forced-recovery-and-changed-tests.md) of [the sealing of every disk](forced-recovery-reuses-sequences.md).

**How it showed.** The administrator repeated a longer retention after a forced recovery. The states from before the recovery still expired by the shorter one.

**Cause.** Those states belong to the sealed disk, and `disk set` reaches only the clone.

**Fix.** `recover --confirm` first raises each sealed disk's retention to its clone's. Nothing expires before that command. Only an owner may write an owned record, so it waits up to 20 s for the release of a sealed disk.

**Test.** `ConfirmationGivesASealedDiskTheLongerRetentionOfItsClone`.

**Cost.** The confirmation reads one more record per clone. It finds the sealed disk by the label `recovered-from`, within the clone's project. So it skips a clone that lacks the label (KI-136, open), because it was removed or the disk already had the maximum number of labels. A later `disk set` changes only the clone.
