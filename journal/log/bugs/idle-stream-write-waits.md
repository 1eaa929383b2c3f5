# The first write of an idle stream waits without etcd and one log node

Date: 2027-01-09. Commit: f7bf925. Status: limit.

**Found by** a model reading the documented limits, and shown by a model recording clients' requests.

**Symptom.** With etcd and one member down, that write waits until either returns. The health is `unavailable`, since etcd is.

**Why it must wait.** The idle mark in etcd lets a recovery end the log on any three replies. Take two executions in which the mark is set, all members A to E restart, and D and E stay down. In the first nothing was written.
In the second, A and etcd were down, a write was acknowledged on B to E, and B and C were rolled back by less than their high-water marks show. etcd and the replies of A, B and C are equal in both. The second has
two losses, so ending the log is wrong there. Hence either that write or the recovery of the first execution must wait, and the mark chooses the write.

**Rejected.** Dropping the mark, which makes every idle disk wait for a dead node after a power loss, a likelier fault. Four copies and four replies moves both waits to two down members, and needs a new cluster version, since an older recoverer accepts three.

**Tests.** `FirstWriteOfAnIdleStreamNeedsNeitherEtcdNorAllMembers`, expected to fail. `WriteAfterTheMarkSurvivesTwoUndetectedRollbacks` loses a write without the wait.

**Now a limit.** `docs/guarantees.md` states this behaviour, and `FirstWriteOfAnIdleStreamWaitsForEtcdWhileAMemberIsDown` asserts it in place of the expected failure: a test that expects the impossible invites a harmful fix.
