# A move by the balancer made the health `degraded`

Date: 2027-01-10. Commit: 911aafb. Status: fixed.

**Found by** a model that recorded the health under load. Without a fault, the status said that a node had unfolded entries with fewer than three live copies.

**Cause.** A new owner counted all entries from another stream as degraded. That is right after a takeover. After a handover, the former owner's stream is live and its log nodes hold them.

**Fix.** Only entries of a fenced stream count. If a log node of the handed-over entries fails, the stream's record shows that, as for any other batch.

**Test.** `OnlyATakeoverMakesEntriesDegraded`.
