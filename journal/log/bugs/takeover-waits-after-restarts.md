# A takeover waits for one member after two others have restarted

Date: 2027-01-09. Commit: f7bf925. Status: limit.

**Found by** a model reading the documented limits. A model recording clients' requests showed that a crash of three nodes is enough.

**Symptom.** Three of five members crash, and two return. The stream's disks wait until the third returns, is removed, or is lost after `lost_after`. The health is `unavailable`, and names the node.

**Why it must wait.** Call the members A to E, with A down, and B and C restarted. None of B to E has the next batch. Two histories give exactly these replies:

1. The batch was never sent.
2. It was acknowledged on A, B and C, and B and C were rolled back by less than their high-water marks show.

The second has only two losses, so the write must survive, and only A has it. Ending the log is wrong in the second history, and no reply tells them apart. In general, with k copies of five and r replies of which two
may have forgotten, a copy is certain only if k + r ≥ 8. So three copies need five replies, or three from members that have not restarted.

**Rejected.** A fourth copy of every write only moves the wait to two down members, and stops writes without two of five nodes. Publishing the high-water mark before each acknowledgement puts etcd on the write path. No local
record can prove that a restart was no rollback, since it is rolled back too.

**Tests.** `RecoveryDoesNotWaitForOneOfThreeCrashedMembers`, expected to fail. `SurvivesTwoRollbacksThatNoHighWaterMarkDetects` loses a write without the wait, and `HealthIsUnavailableWhileADiskWaitsForALogNode` checks the health.

**Now a limit.** `docs/guarantees.md` states this behaviour, and `RecoveryWaitsForOneOfThreeCrashedMembers` asserts it in place of the expected failure: a test that expects the impossible invites a harmful fix.
