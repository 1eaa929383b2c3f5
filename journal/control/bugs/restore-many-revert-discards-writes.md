# The revert of `restore-many` discarded acknowledged writes

Date: 2027-01-09. Commit: db9fff0. Status: fixed.

**Found by** a model testing an unreleased fix for [a half-applied list](restore-many-is-not-atomic.md), which reverted the other lines after a late failure.

**How it showed.** Clients wrote to disks that the command had reported as restored. The revert rewound 9 of 128 such writes. With `NEW_NAME=` it deleted 3 of 49 written disks.

**Cause.** The command compared `last_sequence` in a query, and then sent an unconditional restore or deletion.

**Fix.** That revert was removed. [Its successor](restore-many-is-not-atomic.md) has a condition that the owner checks as it blocks the disk's writes.

**Test.** `test_restore_many_keeps_a_disk_that_was_written_before_a_late_failure`.

**Cost.** A late failure leaves a written disk restored.

The reverts and their tests were removed on 2027-01-10, since an [aborted operation](../../disk/decisions/atomic-operations.md) has nothing to revert.
