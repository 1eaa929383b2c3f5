# The soak's limits had been raised, and stripes exceed even those

Date: 2027-01-09. Commit: 9d51ce0. Status: open.

**Open. Found** by a model reading the history of the tests. Commit 8599490 raised the space limit from 1.3 to 1.9 times the retained data, and shrank the caches to 8 MiB.

**Run.** One with stripes, of 420 s with 30 s of retention, at load averages of 34 to 94. It **failed** the space limit with 2.26. After 90 s that ratio moved between 1.6 and 2.3, without a trend.
The restores were exact, and purging emptied the store.

**Space.** Compaction leaves 30% of garbage in packs, and a stripe is compacted only at half garbage. Both are deliberate, and they multiply.
Meeting 1.3 took [5% in packs](../measurements/faults-on-real-machines.md#soak), which copies a block three to five times instead of 0.6. I did not change either ratio, and did not try a lower one.

`bench/soak` checks 1.3 again, as an expected failure, and still fails above 1.9. `SteadyOverwritesStoreAtMost130PercentOfTheLiveBytes` and `OverwritesLeaveAtMost130PercentOfTheInitialBytes` show each cause, and are expected to fail.

[A later change](../../gc/decisions/garbage-or-copies.md) lowered the ratio of stripes, and fixed the second.

**Memory.** That criterion passed with 1.04. But in the last 220 s the two nodes that are never killed still grew from 635 to 678 MiB and from 367 to 384, the first in steps.
A node disables the allocator's decommit, so its resident size is the peak so far. That fits the steps, and [a level heap](../../store/decisions/default-layout.md), but that run showed no bound. No short test can show this.

**What grows.** A later run with stripes sampled the allocator's own page tables in those two nodes every 10 s, from minute 12 to minute 38.

| | node 1, by thirds | node 2 |
|---|---|---|
| median of the allocated MiB | 164, 182, 176 | 81, 84, 84 |
| their maximum | 296, 263, 253 | 180, 186, 180 |
| segments of 32 MiB at the end | 41, 42, 42 | 36, 36, 37 |
| resident MiB at the end | 735, 746, 755 | 400, 406, 443 |

So nothing leaks at that rate. Each thread has its own segments, and a page that it has once used stays resident. What grows is the used part of those segments, towards the sum of the threads' peaks and their fragmentation;
it cannot exceed the segments, of which each node added one. The growth fell to about 2 MiB per minute. A leak of under 1 MiB per minute would not show in this run. Nothing was changed.

The small caches stay. With the default ones, a run measures caches of over 1 GiB that are still filling, which a correct node fails. With small ones the same 10% is fewer bytes, so it finds a smaller leak. It would miss a cache that exceeds its default size.
