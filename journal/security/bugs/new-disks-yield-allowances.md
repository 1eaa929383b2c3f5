# New disks yielded allowances without bound

Date: 2027-01-10. Commit: a62b85d. Status: fixed.

**Found by** a model [using the API as a tenant](../../testing/measurements/review-of-usage-and-changed-tests.md).

**How it showed.** With a history quota of 8 MiB and a share of 0, six rounds of create, restore in place, write and delete raised the history from 40 to 232 MiB.

**Cause.** A restore in place gave each disk an allowance of its size. The limit of one per retention applied per disk, and disks are free to create.

**Fix.** The allowance is at most what the disk's own entries have stored. `create_disk_head` starts the totals at zero, so clones and restores under a new name get nothing either.
Refusing the allowance to disks that are newer than the verdict would need the verdict's start time, and would leave the disks that were created just before it.

Reading the function showed a second loop: shorten the retention, restore, and lengthen the retention again. The allowance then ended within seconds, and the next restore gave another.
It now ends no earlier than the holds that the shortening has left.

**Test.** `NewDiskOrCloneGetsNoAllowance`, `AllowanceIsAtMostWhatTheDiskHasStored` and `ShortenedRetentionYieldsNoSecondAllowance` in `tests/api`. Each failed before the fix.

**Cost.** A restricted disk that has stored less than its size gets a smaller allowance.
