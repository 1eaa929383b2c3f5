# Three short rollbacks shorten the log unnoticed

Date: 2027-01-09. Commit: f7bf925. Status: limit.

**Found by** a model reading the documented limits.

**Symptom.** All three holders of a batch are rolled back to within 2 s of their high-water marks, and the writer and the other members restart. Recovery ends the log before the batch, and reports no loss.

**Why no fix exists.** Let the writer be cut off from etcd and from members D and E. It must still acknowledge, so only A, B and C record the write. In one execution they do, are rolled back to just before it, and every process restarts.
In another the power fails just before the write. All devices and etcd are then equal in both. The second has no loss and must recover by itself, so the first recovers in the same way.

**Rejected.** A record on a fourth member or in etcd before each acknowledgement stops writes without etcd and two nodes. Making it optional puts a fourth device's latency into every write, and leaves the executions above.
Members that have not restarted do remember the last acknowledged batch, and recovery then waits.

**Test.** `ThreeShortRollbacksAreNoticed`, expected to fail.

**Now a limit.** `docs/guarantees.md` states this behaviour, and `TwoShortRollbacksLoseNothingButAThirdShortensTheLog` asserts it in place of the expected failure: a test that expects the impossible invites a harmful fix.
