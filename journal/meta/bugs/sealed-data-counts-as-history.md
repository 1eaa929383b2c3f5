# The data of a sealed disk counted against the history quota

Date: 2027-01-10. Commit: d56fa9b3. Status: fixed.

**Found by** a model's [independent test](../../testing/measurements/independent-test-of-forced-recovery-and-changed-tests.md) of [the sealing of every disk](forced-recovery-reuses-sequences.md).

**How it showed.** A project with 50 MiB of live data, no history and `--max-history 32M` got `ENOSPC` after a forced recovery.

**Cause.** A sealed disk is deleted, and a deleted disk counts with all its data. But that data is the live data of the clone.

**Fix.** A sealed disk counts only with its history and its snapshots.

**Test.** `DataOfASealedDiskIsNoHistory`.

**Cost.** If the clone is purged, or the disk was already deleted when it was sealed, its data counts nowhere until it expires. Only an accepted loss leads there.
