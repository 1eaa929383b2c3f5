# `restore-many` is not atomic after its checks

Date: 2027-01-09. Commit: 83a367a. Status: fixed.

**Found** by the model that wrote the command. If a line failed after all were checked, the others stayed applied. That path had no test.

**Cause.** Each restore in place is a commit of its disk's owner, and an etcd transaction holds 128 operations, so no single commit covers a list.

**Fix.** The first failure, or SIGHUP, SIGINT or SIGTERM, stops the list, and the command reverts the applied lines. An earlier revert [discarded writes](restore-many-revert-discards-writes.md) and
[rewound running VMs](restore-many-revert-rewinds-readers.md), so this one is a change of its own, which older nodes refuse, and is conditional where it commits:

- In place, the owner requires that the restore is the last entry, and that its fence is still the newest attachment id. A release records that in `last_unattached_epoch`. After a takeover or handover nobody knows, and the revert is refused.
- A created disk is deleted only at epoch zero, so if it never had an owner. It is not purged, since its source state may have expired meanwhile. It stays if [a deleted disk has its name](revert-hides-deleted-disk.md).

Results are printed only when they are final, since a script could otherwise start a VM on a disk that was reported as restored and then reverted. Standard error has a provisional line for each applied one.

**Rejected.** Preparing all lines for one commit record: every owner would have to block a prepared disk until it learns the decision, also through an outage of etcd, and older owners cannot.

**Remaining.** A line stays applied, and is reported so, if its disk may have been opened or its revert fails. SIGKILL, a second SIGINT or the failure of the command's host reverts nothing.

At 6a6ba3d the changelog said that the command "restores nothing unless every line can be restored", while docs/cli.md said that a later failure leaves the other restores applied. Neither mentioned signals.

**Whether SIGKILL has a fix.** None within the command. One exists in the cluster, and was not attempted: store the checked list in etcd before the first line, and let the controller finish it.
A list of only `NEW_NAME=` lines could then always end applied, if its names were reserved and its states pinned. A line in place would be applied after the command has ended, and would fence or rewind a VM that
the operator has started since; skipping that line leaves the list partial again. So all or none also needs the rejected prepare phase, and a new cluster version.

**Repeating a killed list** was tried on real processes, with 45 lines in place and 45 that create disks. The repetition changed nothing, and named exactly the lines whose disks existed. Without those, the list completed, and all 90 disks had the right states.
docs/cli.md now describes that. Accepting the existing names instead was rejected: a disk does not record its source, so the command would report an unrelated disk as restored, and the released command refuses such a list.
A relative time cannot be kept either, since nothing outlasts the command.

**Tests.** `RevertRestoreTest`, `test_restore_many_applies_no_line_if_one_fails_after_the_checks`, `test_restore_many_keeps_a_disk_that_was_written_before_a_late_failure` and
`test_restore_many_leaves_a_disk_with_an_attached_reader_after_a_late_failure`. For signals, `test_interrupted_restore_many_reverts_its_lines`. Expected to fail: `test_restore_many_that_is_killed_applies_all_lines_or_none`.

**Cost.** One failed line now or a signal undoes the others, and an interrupted command exits with status 1 after its reverts. Results appear at the end. One new change, one owner operation and two optional fields. Speed was not measured.

**Fixed on 2027-01-10** by [operations and intents](../../disk/decisions/atomic-operations.md), which replace the reverts and their tests. The claim above that every owner must block a prepared disk was half right:
the hold is a field of the disk's record, so it needs no owner and survives one. `test_restore_many_that_is_killed_applies_all_lines_or_none` now passes.
