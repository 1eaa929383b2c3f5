# An older gateway never completed a read of a rate-limited past state

Date: 2027-01-09. Commit: e933ad0. Status: fixed.

**Found by** a model testing the clients.

**How it showed.** With upgraded nodes and a gateway of 6a6ba3d, a read of 8 MiB at 1 MiB/s had no reply after 70 s and 21 resumptions.

**Cause.** That gateway ignores [progress reports](../../disk/bugs/limited-past-state-restarts.md), and opens the state on another node at least every 4 s. The wait began again on each.

**Fix.** Before a node resumes a past state of a limited disk, it asks the streams that hold the attachment's pins. If only the limit keeps one from replying, it refuses as unavailable,
and the gateway keeps its connection. It does not ask if the gateway reports its node as unresponsive, and resumes if the question fails or takes 800 ms.
The read now took 8 s, and 17 s with one restart on an overloaded machine.

**Rejected.** Starting a resumed attachment's first request before it is paid for, since any client could then avoid the limit by resuming for each request.

**Test.** `PastStateIsNotResumedElsewhereWhileItWaitsForItsLimit` in `tests/disk`.

**Cost.** One read of etcd for each such resumption, and for a limited disk two more and a probe. The probe has two optional fields; an older node's reply permits the resumption.
