# Repeated pauses of a node made reads wait for it

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found** by a model checking recorded requests. In 32 pauses of 0.9 s, four reads took over 0.4 s.

**Cause.** Each late response can triple a node's hedge delay, and a suspected node gets no reads that would lower it again.

**Fix.** The hedge delay of a get is at most four times that of all nodes together, which the other nodes' responses keep current.

**Test.** `RepeatedPausesDoNotDelayTheHedgesOfGets`.

**Cost.** A node that is always over four times as slow as the others has its reads hedged.
