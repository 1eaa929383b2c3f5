# The revert of `restore-many` hid an earlier deleted disk from `undelete`

Date: 2027-01-09. Commit: c2b90e2. Status: fixed.

**Found by** a model testing the revert on real processes.

**Symptom.** `web` was deleted. A list with `web=source@0` failed late and was reverted. `disk undelete web` then returned the unused clone.

**Cause.** The revert deletes the clone, and a bare name denotes the latest deleted disk. Only names that were sources of the list were guarded.

**Fix.** The check notes each new name that a deleted disk or image has. Such a line stays applied and is reported so, and `undelete` refuses the name.

**Rejected.** Purging the clone, since its source state may have expired meanwhile.

**Test.** `test_revert_of_restore_many_hides_no_deleted_disk`.

**Cost.** If a reverted list is repeated and fails late again, the disks that both runs created stay, unless the first run's were purged. One more query for each such name.

The reverts and their tests were removed on 2027-01-10, since an [aborted operation](../../disk/decisions/atomic-operations.md) has nothing to revert.
