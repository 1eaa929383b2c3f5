# A full transaction was not guarded

Date: 2027-01-09. Commit: e69aacf. Status: fixed.

**Found** by a model reading the fences of replaced processes and foreign etcd members, and shown in the simulator.

**Cause.** Each transaction of a node also compares its incarnation and etcd's identity, unless it already has etcd's limit of 128 comparisons.
Merged updates of disk records, handovers, the partition table and the trimming of the audit log could reach that limit, so a replaced process could commit them.

**Fix.** Those four leave room for both comparisons.

**Test.** `FullBatchHasRoomForTheIncarnationAndTheIdentityOfEtcd` in `tests/meta`, for merged updates.

**Cost.** Their largest transactions have two operations fewer.
