# Three ways around a disk's rate limits

Date: 2027-01-09. Commit: c6ca464. Status: fixed.

**Found by** models testing a secured cluster and NBD clients.

**Symptom.** One-byte write-zeroes made 514 times `--max-bandwidth` in history. Past states were read at 519 MiB/s under a limit of 1 MiB/s. One large write per
node gave 60 MiB/s under 4 MiB/s.

**Cause.** Requests were charged their payload. Past states had no limiter. A limiter let a request start before it was paid for, and each new owner had a new
one.

**Fix.** A write is charged every block that it touches, and a trim or write-zeroes each partial block, or at least one. A request starts once it is paid for,
and a new limiter has no burst, so no debt has to follow a move. The streams that have pinned past states of a disk divide its limits equally. Serving them at
the owner was rejected: they would depend on its health, and deleted disks have none.

**Test.** `RateLimitTest` and `RateLimitCountsWholeBlocksOfHistoryAndCacheRequests`.

**Cost.** Past states have an allowance of their own, so that a backup does not starve its VM; it also slows `disk export`. An idle reader's share is unused.
The first request after an attach or a move waits for its own cost. A stream reads the disk's record once a second while its past states are read, and lists the
pins if it has limits. The first read of a past state waits for one such attempt; if that fails, reads are unlimited until one succeeds.
