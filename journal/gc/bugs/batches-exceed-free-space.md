# The compaction of stripes could take all reserves before any node was full

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found** in one of 42 fault runs, and again by a model testing saturation: a cycle that began with 297 MiB free dropped no stripe, and writes got `ENOSPC`.

**Cause.** Until a node was marked as full, each collector ran three batches of 16 MiB of survivors, whatever the free space. A batch that fails partway frees nothing.

**Fix.** Below 192 MiB of headroom per node, a batch shrinks in proportion, down to one stripe. A put of compaction that times out is no longer reported as a lack of space, which ended the copying.

**Tests.** `CompactionOfStripesLeavesTheReserves`, `TimeoutOfACompactionIsNoLackOfSpace`. The two original runs are too rare to repeat, so this cause is inferred for them.

**Cost.** Small or nearly full nodes commit more verdicts per cycle.
