# A node counts a partition from the store nodes as their slowness

Date: 2027-01-09. Commit: 6bb5d8f. Status: fixed.

**Found by** a model testing [the fix for a node's own pause](own-pause-delays-fallback-puts.md).

**Symptom.** A node's links to the other store ports were cut for 8 or 25 s during a fold. Seconds later another node's file system stalled, and a resize waited 5.5 s, against 0.4 s without the cut. It succeeded.

**Cause.** The cut counts as the latency of every put in flight. For a minute most nodes then [count as slow](../../disk/bugs/fold-fails-on-slow-link.md), and a late put goes to a fallback node only once it exceeds that latency, at most 30 s. A pause of most store nodes does the same.

**Tried.** Counting only puts that succeed, not timeouts. The test still failed, since the put that is in flight when the link returns succeeds late. To its sender, a cut looks like a slow link that has recovered.
Ending the slow state at a fast response was [rejected before](own-pause-delays-fallback-puts.md), since the fallback traffic on a slow link would return. A stall of seconds is the smaller fault.

**Fix.** A late put is [compared only with concurrent ones](../decisions/deadlines-on-progress.md).

**Test.** `PartitionOfTheClientDoesNotDelayLaterFallbackPuts`.
