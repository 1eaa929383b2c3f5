# A second restore to the same state counted the whole disk toward the history quota

Date: 2027-01-10. Commit: 0fc34cbd. Status: fixed.

**Found by** a model testing the fix of [uncounted restores](history-quota-ignores-restores.md). No release has it.

**Symptom.** After two restores to one state, with writes of 4 KiB, `snapshot_bytes` was the disk's 48 MiB, and writes got `ENOSPC`.

**Cause.** The second restore replaced the entry of the first, and kept its source. A restore then seemed to lie between that source and the oldest state.

**Fix.** Each restore has an entry, whose source is the last retained restore to the same state. Without a restore after that source, it counts at most with the writes since.

**Tests.** `RepeatedRestoresToOneStateCountOnlyTheWritesBetweenThem`, `RestoreToAnOldestStateThatIsARestoreCountsOnlyTheLaterWrites`.

**Cost.** Such a restore reads one more page of the history.
