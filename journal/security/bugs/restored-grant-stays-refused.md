# A restored grant did not help a VM that once had two nodes

Date: 2027-01-09. Commit: 7e24946. Status: fixed.

**Found by** a model testing the gateway with QEMU processes that have two nodes of one disk.

**Symptom.** After `client revoke`, a reconnection and `client grant`, writes got `EPERM` after every further reconnection.

**Cause.** An attachment that was kept for several connections and marked as failed was never resumed again, so nothing cleared the mark.

**Fix.** Now [the first handshake resumes the writer's attachment](../../gateway/bugs/new-node-takes-writer-attachment.md), which asks the owner anew.

**Tests.** `test_restored_grant_serves_a_process_that_had_two_connections`.

**Cost.** None.
