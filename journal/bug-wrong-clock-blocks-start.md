# One wrong clock keeps three of five nodes from starting

**Found by** a model reviewing the fix for [a minority that set the time](bug-minority-sets-cluster-time.md). **Open:** the wait remains, and now says how to end it.

**How it showed.** All nodes crashed, and three returned, one with a clock 2 s ahead. No disk served and no command worked. The guarantees said that only
timestamps depend on wall clocks, and no page said what to do.

**Cause.** Two right clocks with a wrong one read the same as two wrong clocks with a right one. In the second case their median silently misdates every write.

**Rejected, without building them.**

| option | why |
|---|---|
| Start on the median after a timeout, if the spread is small | A restore by time can then be silently wrong by that spread. |
| Start on the earliest clock, and step forward later | A host that boots in 1970 would make every earlier time ambiguous. |
| Start on the median, and refuse restores to times until the clocks have been verified | It can be safe, but only with a record in etcd for each node, since nodes can start on different medians. A node that dies unverified leaves its record open, which disables restores by time from then on. |

**Change.** The error of every command and `/health` list each clock's offset and the missing nodes, and name the two remedies: correct the clock, or start one
more node. Neither needs a restart. The guarantees and the operations page state the wait.

**Tests.** `WaitNamesTheWrongClockAndEndsWithEitherRemedy`, and `StartsWithTwoNodesDownAndOneWrongClock`, expected to fail, in `tests/meta`.
