# A fold over a very slow link never completed

**Found** by a model testing the commands that wait for a fold. With 12 Mbit/s for all store ports and 32 MiB unfolded, three commands failed after 30 s, and the fold had not ended after 120 s. 6a6ba3d does the same.

**Cause.** The fold's queued puts exceeded their fixed timeout of 5 s. A request that times out is not withdrawn, so each retry queued behind the last one.

**Fix.** The timeout of hedged writes to a node is twice their longest latency or timeout of the last minute, from 5 s to 60 s. Hedging, pings, reads and background requests keep their timeouts, so a dead node is detected as before.
A retry resends only the objects that lack copies. A command keeps waiting after a failed fold while the next one stores blocks. The same scenario now folds in about 70 s.
A clone then still failed, because a collection cycle had begun during the fold and the time for retries had passed. That conflict is now always retried once.

**Rejected.** A smaller window of puts: it is at its minimum already, and does not help a slow device.

**Test.** `FoldCompletesAlthoughItsPutsTakeOverFiveSeconds`. It delays the puts by slow devices, not by a link. `CloneIsRetriedIfACollectionCycleBeginsDuringItsFold` shows the retry.

**Cost.** If so many devices stall that fewer than three nodes accept a put, it fails after 15 s instead of 10 s, and later ones after up to two minutes; computed, not measured.
