# Less garbage, or fewer copies

Date: 2027-01-10. Commit: 844bc4dc. Status: current.

**Problem.** `bench/soak` allows 1.3 stored bytes per retained byte and redundancy, in every sample. It [reached 1.74](../../store/decisions/default-layout.md) at its defaults, and 2.3 with a retention of 30 s.

**Method.** The soak at half its size: disks of 32 MiB, 5 MiB/s, 180 s of retention, 480 s, with its node kills. One run of each variant, on tmpfs, at load averages of 80 to 390.
The table covers the last 240 s. Copies and CPU time are those of the two nodes that are never killed, with the copies scaled to five. The CPU time also depends on which of them is the controller, so only large differences count.
tmpfs reports no device bytes. By computation each copy adds 1.67 per written byte.

| variant | stripes compacted at | garbage in packs | marks per freed object | mean | peak | copies per written block | cores |
|---|---|---|---|---|---|---|---|
| before | 50% | 30% | 10 | 1.47 | 1.63 | 0.6 | 0.24 |
| lower ratios, and a cleanup after each cycle | 33% | 20% | 10 | 1.42 | 1.72 | 1.2 | 0.20 |
| the same | 25% | 10% | 30 | 1.33 | 1.54 | 1.6 | 0.32 |
| **drops are freed at once** | **33%** | 22% | **10** | 1.32 | 1.46 | 1.0 | 0.17 |
| the same | 30% | 20% | 30 | 1.28 | 1.37 | 1.3 | 0.30 |
| the same, with twice the estimates | 15% | 5% | 100 | 1.24 | 1.52 | 3.2 | 0.33 |

**The peaks were not garbage.** A cycle copied survivors at once, but a node punched the holes of dropped fragments only at its next cleanup, up to 10 s later, and after any running compaction of packs.
That added 0.2 to 0.3 to a sample. Lower ratios copy more, so by themselves they raised the peak.

**Decision.**

- A node frees dropped records at once when they exceed 1% of its bytes and 1 MiB, also between the groups of a compaction. A collector drops its dead stripes before each full batch of copies.
- Stripes are compacted at a third of garbage instead of half, unless the later [budget](garbage-budget.md) raises that. Under uniformly random overwrites that computes to 0.22 bytes of garbage per live byte instead of 0.39, for two copies per written block instead of one.
  Where collection cannot copy that fast, its cycles get longer, and it finds more garbage in each stripe.

| rejected | why |
|---|---|
| 22% of garbage in packs | With three copies it stored 1.35 times the live bytes, and copied 1.3 blocks per written one. The tests allow 1.3 and 1, and no ratio meets both. With stripes, packs stay far below either ratio. |
| 30 marks per freed object | It lowers the peak by 0.1, but the target at full scale is 12 marks per write. |
| Frequent cycles in small stores only | That would pass the soak, and change nothing in a large cluster. |
| A setting `low_garbage`, with 15%, 7% and 100 | At the soak's full size it had a mean of 1.32 and a peak of 1.51 in 12 minutes on the loaded machine, since its cycles took up to 20 s. The commit "Leave less garbage, and free dropped stripes at once" has it. |

**The whole soak,** once at its defaults on the loaded machine, and still with 22% in packs, had a mean of 1.35 and a peak of 1.55 after its first third. One earlier sample had 1.59. Its memory criterion passed with 1.065.

**What remains.** The soak still misses 1.3. Locators, metadata and the index add 0.07, history that awaits its expiry and garbage in stripes about 0.1, and narrow stripes and dead copies after the kills 0.03 to 0.1.
Garbage that awaits the next cycle adds up to 0.15, and up to three batches of copies per node are in flight.

**Memory.** In these short runs its criterion was 1.03 to 1.16, against a limit of 1.1. A node's resident size is its peak, and it jumps by about 100 MiB at its first compaction, and by 250 MiB when it takes over the disks.
A run passes if both precede its last third.

**Tests.** `OverwritesLeaveAtMost130PercentOfTheInitialBytes` and `SpaceOfDroppedStripesIsFreedBeforeTheCleanupDelay`. `SteadyOverwritesStoreAtMost130PercentOfTheLiveBytes`, of packs, is still expected to fail.
