# The revert of `restore-many` discarded acknowledged writes

**Found by** a model testing an unreleased fix for [a half-applied list](bug-restore-many-is-not-atomic.md), which reverted the other lines after a late failure.

**How it showed.** Clients wrote to disks that the command had reported as restored. The revert rewound 9 of 128 such writes. With `NEW_NAME=` it deleted 3 of 49 written disks.

**Cause.** The command compared `last_sequence` in a query, and then sent an unconditional restore or deletion.

**Fix.** The revert is removed, as the bug that it fixed loses nothing.

**Not built.** A condition that the owner checks while it holds the disk's writes. It needs a request that older owners refuse, a deletion that is conditional at the owner, and [a check for readers](bug-restore-many-revert-rewinds-readers.md).

**Test.** `test_restore_many_reports_a_late_failure_and_how_to_undo_the_rest`.

**Cost.** A late failure leaves the other lines applied, as in 0.2.0.
