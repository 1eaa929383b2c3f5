# A revocation waited for a dead watch

Date: 2027-01-09. Commit: 52412f0. Status: fixed.

**Found by** models testing the runtime and field use.

**How it showed.** A revoked client kept writing for ten minutes after a node's etcd watch had died silently, and for 5 s with one member paused.

**Cause.** Only the watch made a server read the grants again.

**Fix.** Each removal of a grant writes `last_revocation`. A server thread with granted connections reads that key every 400 ms, with hedging. It also reads its
grants every 10 s, since older nodes do not write the key.

**Rejected.** Polling the grants themselves that often costs an etcd write and one listing for each client.

**Test.** `NoticesARevocationDespiteADeadWatch` in `tests/control`.

**Cost.** 2.5 etcd reads a second for each such thread; the load was not measured.

This mechanism and its tests have been replaced by [recorded revocations](../decisions/grant-revocation.md).
