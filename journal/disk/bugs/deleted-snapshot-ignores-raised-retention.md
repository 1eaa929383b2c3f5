# A deleted snapshot expired by the former retention after that was raised

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing restores and snapshots.

**Symptom.** `disk set --retention 30d`, the first step of a recovery, did not keep a snapshot that had been deleted before. It was the only copy of its state.

**Cause.** The deletion fixed the snapshot's end, and the removal compared only that.

**Fix.** The removal and every listing raise the end to that of the longest retention since the deletion. A retention hold now records its former retention, so a later shortening neither ends nor prolongs it.
The removal compares the disk's record, so it cannot overtake a raise.

**Tests.** `DeletedSnapshotStaysForTheLongestRetentionSinceItsDeletion`, `DelayedExpiryFailsAfterTheRetentionIsRaised`, `DeletedSnapshotEndsAfterTheLongestRetentionThatItHasHad`.

**Cost.** One optional field per hold. A controller of an earlier release still uses the stored end.
