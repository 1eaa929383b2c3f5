# The revert of `restore-many` rewound the disk of a running VM

Date: 2027-01-09. Commit: db9fff0. Status: fixed.

**Found by** a model testing an unreleased fix for [a half-applied list](restore-many-is-not-atomic.md), which reverted the other lines after a late failure.

**How it showed.** A VM attached to a restored disk and only read. After the revert it read the former state, and its first write got `EPERM`. With `NEW_NAME=` both got `EIO`.

**Cause.** The revert relied on the check for writers, and an attachment that has not written is none.

**Fix.** That revert was removed, and [its successor](restore-many-is-not-atomic.md) is refused after any attachment or takeover. A disk's head records only writers, so after a takeover no owner knows whether a reader is about to resume.

**Test.** `test_restore_many_leaves_a_disk_with_an_attached_reader_after_a_late_failure`.

**Cost.** A late failure leaves such a disk restored.

The reverts and their tests were removed on 2027-01-10, since an [aborted operation](../../disk/decisions/atomic-operations.md) has nothing to revert.
