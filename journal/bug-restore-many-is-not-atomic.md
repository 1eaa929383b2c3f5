# `restore-many` is not atomic after its checks

**Found** by the model that wrote the command. If a line fails after all were checked, the others stay applied. That path had no test.

**Cause.** Each restore in place is a commit of its disk's owner, and an etcd transaction holds 128 operations, so no single commit covers a list.

**Fix.** None. An automatic revert of the other lines was built and removed again, since it [discarded writes](bug-restore-many-revert-discards-writes.md) and [rewound running VMs](bug-restore-many-revert-rewinds-readers.md).
It is also a second series of restores, which the same fault can stop. The command reports each line and how to undo it, which is now tested.

**Test.** `test_restore_many_reports_a_late_failure_and_how_to_undo_the_rest`; expected to fail: `test_restore_many_applies_no_line_if_one_fails_after_the_checks`.

**Cost.** None.
