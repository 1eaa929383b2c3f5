# Beside a lost node, a takeover or read waits for paused nodes

Date: 2027-01-09. Commit: f7bf925. Status: limit.

**Found by** a model reading the documented limits, and shown by a model recording clients' requests.

**Symptom.** One node is wiped and two are paused. A takeover waits for one of the two, although three nodes run. The health is not `ok`, and names the nodes.

**Why it must wait.** In one execution the next batch was never sent. In another it was acknowledged on exactly those three while the other two were cut off, so its only copies are on the paused nodes.
The running nodes and etcd are equal in both, and the second has one loss, so ending the log is wrong. The same holds for an object. For a read, the only other answer is `EIO`, which a guest takes for lost data although it is intact.

**Test.** `RecoveryDoesNotWaitForPausedMembersBesideALostOne`, expected to fail.

**Now a limit.** `docs/guarantees.md` states this behaviour, and `RecoveryWaitsForPausedMembersBesideALostOne` asserts it in place of the expected failure: a test that expects the impossible invites a harmful fix.
