# `restore-many` is not atomic after its checks

**Found** by the model that wrote the command. If a line failed after all were checked, the others stayed applied. That path had no test.

**Cause.** Each restore in place is a commit of its disk's owner, and an etcd transaction holds 128 operations, so no single commit covers a list.

**Fix.** The first failure stops the list, and the command reverts the applied lines. An earlier revert [discarded writes](bug-restore-many-revert-discards-writes.md) and
[rewound running VMs](bug-restore-many-revert-rewinds-readers.md), so this one is a change of its own, which older nodes refuse, and is conditional where it commits:

- In place, the owner requires that the restore is the last entry, and that its fence is still the newest attachment id. A release records that in `last_unattached_epoch`. After a takeover or handover nobody knows, and the revert is refused.
- A created disk is deleted only at epoch zero, so if it never had an owner. It is not purged, since its source state may have expired meanwhile. It stays if its name is a source in the list, since it would hide that deleted disk from the next attempt.

Results are printed only when they are final, since a script could otherwise start a VM on a disk that was reported as restored and then reverted. Standard error has a provisional line for each applied one.

**Rejected.** Preparing all lines for one commit record: every owner would have to block a prepared disk until it learns the decision, also through an outage of etcd, and older owners cannot.

**Remaining.** A line stays applied, and is reported so, if its disk may have been opened or its revert fails. A command that is killed reverts nothing; a node that took over the list would apply changes after the command has ended.

**Tests.** `RevertRestoreTest`, `test_restore_many_applies_no_line_if_one_fails_after_the_checks`, `test_restore_many_keeps_a_disk_that_was_written_before_a_late_failure` and
`test_restore_many_leaves_a_disk_with_an_attached_reader_after_a_late_failure`. Expected to fail: `test_restore_many_that_is_killed_applies_all_lines_or_none`.

**Cost.** One failed line now undoes the others, and clients that `--force` has fenced stay fenced. Results appear at the end. One new change, one owner operation and two optional fields. Speed was not measured.
