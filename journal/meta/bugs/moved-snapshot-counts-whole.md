# A snapshot that moved to the clone of a sealed disk counted whole

Date: 2027-01-10. Commit: d56fa9b3. Status: fixed.

**Found by** a model's [independent test](../../testing/measurements/independent-test-of-forced-recovery-and-changed-tests.md) of [the sealing of every disk](forced-recovery-reuses-sequences.md).

**How it showed.** A project with one snapshot of unchanged data got `ENOSPC` after a forced recovery, even once the sealed disk had expired.

**Cause.** The quota counts a snapshot with the bytes changed since, by a difference of totals. The clone's totals began at zero, so it was marked as restored, and a snapshot before a restore counts whole.

**Fix.** A clone that continues the numbering also continues the totals of stored blocks and zeroed bytes, and the sequence of the last restore. The billed totals still begin at zero.

**Test.** `MovedSnapshotCountsWithItsOverwrittenBlocks`.

**Cost.** None at run time. No caller passes `first_sequence` to `create_disk_head` any more, so that parameter can be removed.
