# A former owner whose clock stopped served a stale read

Date: 2027-01-09. Commit: 1f59eef. Status: fixed.

**Found** among the stated assumptions, by a model listing the promises.

**Symptom.** In the simulator, an owner is frozen and cut off, and its monotonic clock stops. A successor acknowledges a write. The former owner resumes, and serves the old
bytes on a connection that is still open, for up to the rest of its lease. It has not been shown on real processes, whose clocks run while they are stopped.

**Cause.** A read checked a lease against the local clock. So did block status, and the look-up that precedes an attachment or a command's request to the owner.

**Fix.** Each of them waits until three members of the segment have accepted a heartbeat that was sent after it arrived, as with Raft's ReadIndex. A successor seals all but two members before it serves, so
none had served when the request arrived. Rounds are numbered, not timed. One runs at a time, all requests since its start share the next, and a read does its work meanwhile.
A round goes to three members, and to the others after 10 ms. Older log nodes answer the same heartbeat. Recovery still waits out the lease, on which older owners rely.

**Rejected.** `CLOCK_BOOTTIME` covers only a suspend that the kernel knows of. To a paused virtual machine no time has passed, so no local check can notice.

**Tests.** `FormerOwnerWhoseClockStoppedServesNoStaleRead` and the rest of `StoppedClockTest`; `QuorumConfirmerTest`, which also covers an idle stream without etcd and two members.

**Cost.** Every read of a live disk takes one or two round trips to two other nodes, and a cached read no longer has a path without a coroutine. Past states and images are not affected.
In one run on a heavily loaded machine, the median cached 4 KiB read at depth 1 took 221 µs instead of 35 µs, and the slowest 37 ms while etcd was paused and two nodes were killed.
Reads need the same three members as the lease did, but stop at once without them instead of 200 ms later. A member that falls silent delays one round by 10 ms. No format or protocol changed.
