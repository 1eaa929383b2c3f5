# The writes of stalled disks stopped the large writes of other disks

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing large writes.

**Symptom.** Eight disks that the history quota throttled each had one pending write of 32 MiB. A write of 512 KiB to another project's disk took 30 s. Beside disks that could not be folded, it never completed.

**Cause.** A connection's first waiting write could take any part of its thread's buffer pool, and kept it while it waited for its own disk.

**Fix.** While a disk is stalled by a hold, the quota or a missing object, its writes take only spare space, which is half of the pool. Otherwise they wait before their payload is read.
A disk can also stall after its payloads have arrived. While others wait for the pool, the stalled payloads beyond that half move to an overflow of the same size.

Always waiting before the payload was rejected, since the connection's reads would wait too. So was closing such connections, which a client without a gateway would notice.

**Tests.** `ItsWritesStopNoOtherDisk`, `WritesThatHadFilledThePoolBeforeTheStallStopNoOtherDisk`.

**Cost.** Up to 128 MiB more per server thread. The move takes up to 375 ms. The pool can still fill if further disks stall with 128 MiB of received payloads while the overflow is full.
