# A reverted line of `restore-many` left a running client fenced

Date: 2027-01-09. Commit: c2b90e2. Status: fixed.

**Found by** a model testing the revert on real processes.

**Symptom.** A gateway's client had only read. An unforced list restored its disk, reverted it, and reported that no line stayed applied. The client's next write got `EPERM`.

**Cause.** A restore fences readers too, and no fence is ever lifted, so the revert could not undo the whole line.

**Fix.** A line whose restore fenced a client [is not reverted](revert-lifts-direct-fence.md), and is reported as applied. The owner does not know of a reader whose gateway is disconnected during the restore; that line is still reverted, and the reader stays fenced.

**Tests.** `RefusesIfTheRestoreHasFencedAClient`, `test_restore_many_keeps_a_line_whose_restore_has_fenced_a_client`.

**Cost.** That of the linked fix.

The reverts and their tests were removed on 2027-01-10, since an [aborted operation](../../disk/decisions/atomic-operations.md) has nothing to revert.
