# SIGTERM did not end `restore-many` during an outage of etcd

Date: 2027-01-09. Commit: f4497e0. Status: fixed.

**Found** by a model testing the fixes of `restore-many`. With 400 lines applied it ran for 171 s. Commit c2b90e2 caused it.

**Cause.** The revert of each line waited for its own timeout.

**Fix.** After a signal, the first revert without an answer ends the reverts. The other lines are reported as applied. The same case now takes 53 s.

**Test.** `test_sigterm_ends_restore_many_during_an_etcd_outage`.

**Cost.** Those lines stay applied even if the outage ends soon.

The reverts and their tests were removed on 2027-01-10, since an [aborted operation](../../disk/decisions/atomic-operations.md) has nothing to revert.
