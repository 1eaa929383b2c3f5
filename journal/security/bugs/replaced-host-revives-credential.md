# Replacing a host revived a revoked credential

Date: 2027-01-09. Commit: c3d68a0. Status: fixed.

**Found by** a model reviewing the fix that [publishes revocations](added-node-accepts-revoked-credential.md).

**How it showed.** A credential was revoked in the file of node 1 alone. That host was replaced with the administrator's copy of `nodes/1`, and after the next
rolling restart every node accepted the credential.

**Cause.** At each start a node overwrote its list in etcd with that of its file.

**Fix.** A node only adds names. Having each node republish the names that it has learned would also work, but then no deletion in etcd could undo a mistake.

**Test.** `NodeThatStartsWithoutANameDoesNotWithdrawIt` in `tests/control`.

**Cost.** Removing a name from the files no longer restores its credential. That now also needs `etcdctl`.
