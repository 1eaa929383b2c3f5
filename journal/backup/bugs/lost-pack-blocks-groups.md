# One lost pack kept all groups and quotas from being restored

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing the backup.

**How it showed.** The restore created no group and set no quota, however often it was repeated.

**Cause.** It returned at the first failed disk.

**Fix.** It creates each group whose members exist, and all projects, and then returns the error.

**Test.** `AFailedDiskStopsOnlyItsOwnGroup`, `test_repeated_restore_completes_a_group_and_ignores_labels`.

**Cost.** None.
