# A fold over a very slow link never completed

Date: 2027-01-09. Commit: 456646d. Status: fixed.

**Found** by a model testing the commands that wait for a fold. With 12 Mbit/s for all store ports and 32 MiB unfolded, three commands failed after 30 s, and the fold had not ended after 120 s. 6a6ba3d does the same.

**Cause.** The fold's queued puts exceeded their fixed timeout of 5 s. A request that times out is not withdrawn, so each retry queued behind the last one.

**Fix.** The timeout of hedged writes to a node is twice their longest latency or timeout, from 5 s to 60 s, until none has taken 2.5 s for five minutes. Pings, reads and background requests keep their timeouts, and a late node is suspected as early as before.
While most nodes have been that slow in the last minute, a late put to one of them goes to a fallback node only once it exceeds that longest latency, since that traffic fed the delay.
A retry resends only the objects that lack copies. A command keeps waiting after a failed fold while the next one stores blocks. The same scenario now folds in 67 to 103 s.
A clone then still failed, because a collection cycle had begun during the fold and the time for retries had passed. That conflict now [renews that time](../../gc/bugs/second-cycle-fails-clone.md).

**Limits.** With 8 MiB at 3 Mbit/s the fold took 170 s, and the commands failed after 60 s, since an attempt failed while the timeouts were still growing. A fold that loses its blocks to a collection cycle [is repeated](../../gc/bugs/cycle-fails-slow-fold.md).

**Rejected.** A smaller window of puts: it is at its minimum already, and does not help a slow device.

**Test.** `FoldCompletesAlthoughItsPutsTakeOverFiveSeconds`. It delays the puts by slow devices, not by a link. `CloneIsRetriedIfACollectionCycleBeginsDuringItsFold` shows the retry, and `SlowStoreTest` the fallback nodes. With 12 seeds, the fold of the first test ended within 3 minutes in 10, and after 5 to 10 minutes in 2. The cause of that difference is unknown.

**Cost.** If so many devices stall that fewer than three nodes accept a put, it fails after 15 s instead of 10 s, and later ones after up to two minutes; computed, not measured. While most nodes are slow, a put waits for a dead one for up to 30 s, or until its connection fails.
