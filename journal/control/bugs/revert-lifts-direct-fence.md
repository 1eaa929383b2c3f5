# The revert of `restore-many` lifted the fence of a direct client

Date: 2027-01-09. Commit: c2b90e2. Status: fixed.

**Found by** a model testing the revert on real processes.

**Symptom.** `restore-many --force` fenced a writer without a gateway, which read the restored state. Its relaying node was killed, a later line failed, and the line was reverted. The client reconnected, and its write was acknowledged.

**Cause.** The revert is a restore, which replaces the list of fenced direct connections with the open ones. Its condition covered only clients that attached after the fence, although a fenced one still reads.

**Fix.** A restore that finds an open attachment, or a writer that has not detached, allocates one more attachment id after its fence. The disk then counts as attached since the fence, also for later owners, so the revert
is refused and the line is reported as applied.

**Rejected.** Carrying the list through the revert, which would still change the disk under a client that has read the restored state.

**Tests.** `RefusesIfTheRestoreHasFencedAClient`, `RefusesIfTheRestoreHasFencedAWriterWhoseGatewayIsAway`, `test_restore_many_keeps_a_line_whose_restore_has_fenced_a_client`.

**Cost.** After a late failure, the lines of running VMs stay applied, each with its undo. No format or protocol changed.

The reverts and their tests were removed on 2027-01-10, since an [aborted operation](../../disk/decisions/atomic-operations.md) has nothing to revert.
