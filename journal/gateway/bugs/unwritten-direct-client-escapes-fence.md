# A fenced direct client escaped if it had only read since reconnecting

Date: 2027-01-09. Commit: aa15983. Status: fixed.

**Found by** a model testing the change that lets a process keep its attachment.

**Symptom.** A QEMU without a gateway wrote, reconnected and read. A forced restore fenced it. After another restart of its node, it overwrote the restore.

**Cause.** The restore listed only the direct connections that had themselves written.

**Fix.** If the disk has a direct writer whose connection is lost, the restore lists every open direct connection. A listed connection that is still open stays listed by the next restore.

**Test.** `test_fenced_direct_client_that_has_only_read_since_reconnecting_stays_fenced`.

**Cost.** In that case the loss of a mere reader's connection also makes new direct clients wait for another restore or a gateway's write. No format changed.
